package vsr

import "time"

// A roll call takes every voter's seat, and from then on the cluster needs every listed slot. An
// election needs only a quorum. So while a quorum of voters exists, a roll call is the last resort:
// the voters first get their time to elect, and then every disk must show that the call can finish.
// These rules decide only when a call is begun, never whether it is safe.

// A stalemate measures for how long there has been no primary although enough replicas for a roll
// call were answering this one. Time without a primary would be the wrong measure, because an outage
// of the network uses that up before the voters can try even once.
type stalemate struct {
	lasted time.Duration
	seenAt time.Duration // when a poll last showed the stalemate; zero if none has
}

// noteStalemate records that the poll is complete, and shows no primary. A gap between two such polls
// counts for one election timeout at most, and a long gap starts the count again.
func (r *Replica) noteStalemate() {
	s := &r.election.stalemate
	if r.stalemateLasted(0) {
		s.lasted += min(r.now-s.seenAt, r.tuning.Election)
	} else {
		s.lasted = 0
	}
	s.seenAt = r.now
}

// stalemateLasted reports whether there is a stalemate, and it has lasted for some election timeouts.
func (r *Replica) stalemateLasted(timeouts time.Duration) bool {
	s := r.election.stalemate
	current := s.seenAt != 0 && r.now-s.seenAt <= electionsFailAfter*r.tuning.Election
	return current && s.lasted >= timeouts*r.tuning.Election
}

// awaitsElection reports whether to leave the work to an election.
func (r *Replica) awaitsElection(reports *peerReports) bool {
	return r.votersAreQuorum(reports) && !r.poll.checksDisks
}

// votersAreQuorum counts the voters by their own word, because this log may end in a vacancy of which their logs know nothing.
func (r *Replica) votersAreQuorum(reports *peerReports) bool {
	return r.Membership().HasQuorum(reports.where(func(report peerReport) bool { return report.from.Voter }))
}

// diskCheckLasts is for how many election timeouts a completed write shows that a disk works.
const diskCheckLasts = 3

// A diskCheck finds a disk that has failed or hung while there was nothing to write.
type diskCheck struct {
	passedUntil time.Duration // the disk counts as working until this time
	due         bool          // the next Drain must begin a write, even if nothing has changed
}

// checkDisk reports whether the disk has lately completed a write. If not, it has one begun.
func (r *Replica) checkDisk() bool {
	passed := r.now < r.diskCheck.passedUntil
	if !passed && r.write == nil {
		r.probe("disk is checked before a roll call")
		r.diskCheck.due = true
	}
	return passed
}
