package vsr

import "time"

// A frame of cluster version 4 names no generation. So a replica that has joined a copy of the cluster cannot tell
// from one frame that the real primary is of another branch, and not merely deposed. Time tells them apart:
// a primary keeps its office only with a quorum. A replica that keeps hearing a primary which it does not follow,
// and which its log does not seat, is therefore within reach of two clusters. It cannot know which is real, so:
//
//   - a disk that was never seated asks for no seat while it hears such a primary;
//   - a follower answers no client, if it heard that primary before it had a vote, or for longer than a deposed one lasts.
//
// The replica keeps its vote and tells no peer, and a primary always goes on. So a copy cannot halt the real cluster.

// secondPrimaries is what a replica has heard from primaries that it does not follow.
type secondPrimaries struct {
	heard       [MaxSlots]primaryRun
	proven      Slot          // the slot of the latest such primary that counts as working
	provenUntil time.Duration // until when that proof counts
}

// A primaryRun is an unbroken run of Prepares from one incarnation.
type primaryRun struct {
	incarnation      Incarnation
	since, sinceSent time.Duration // when the run began, on this replica's clock and on the primary's
	lastSent         time.Duration // the latest Prepare.Sent
	until            time.Duration // when the run ends, unless another Prepare comes
}

// isSecondPrimary reports whether a process that leads is neither this replica's primary, nor a former one that still has its seat.
func (r *Replica) isSecondPrimary(slot Slot, incarnation Incarnation) bool {
	return incarnation != r.upstream.incarnation && !r.log.latestRoster().Has(slot, incarnation)
}

// noteSecondPrimary takes in every Prepare, before it is accepted or refused.
func (r *Replica) noteSecondPrimary(from Sender, m Prepare) {
	generationsDecide := from.Generation != 0 && !r.usesEras()
	if generationsDecide || !from.Voter || !r.isSecondPrimary(from.Slot, from.Incarnation) {
		return
	}
	s := &r.secondPrimaries
	run := &s.heard[from.Slot]
	if paused := m.Sent-run.lastSent > r.tuning.Election; paused || r.now >= run.until || run.incarnation != from.Incarnation {
		*run = primaryRun{incarnation: from.Incarnation, since: r.now, sinceSent: m.Sent}
	}
	run.lastSent = max(run.lastSent, m.Sent)
	run.until = r.now + r.tuning.Election
	if !r.inTouch() { // only one primary is heard, which may yet become this replica's
		run.since, run.sinceSent = r.now, m.Sent
		return
	}
	// The proof outlasts an election on the other side, whose next primary then renews it at once.
	proofTakes := contradictionTimeouts * r.tuning.Election
	outlasted := min(r.now-run.since, m.Sent-run.sinceSent) > proofTakes
	if outlasted || !r.voter || r.now < s.provenUntil {
		s.proven, s.provenUntil = from.Slot, r.now+proofTakes
	}
}

// doubtsFirstSeat reports whether this disk was never seated, and a second primary has been heard within an election timeout.
func (r *Replica) doubtsFirstSeat() bool {
	if r.hardState.EverSeated {
		return false
	}
	for slot, run := range r.secondPrimaries.heard {
		if r.now < run.until && r.isSecondPrimary(Slot(slot), run.incarnation) {
			return true
		}
	}
	return false
}

// provenSecondPrimary returns the slot of a second primary that keeps this follower from answering clients, or no slot.
func (r *Replica) provenSecondPrimary() SlotSet {
	if s := &r.secondPrimaries; r.now < s.provenUntil && r.lead == nil && r.usesEras() {
		return SetOf(s.proven)
	}
	return 0
}
