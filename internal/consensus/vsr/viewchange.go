package vsr

import (
	"cmp"
	"time"
)

// A view change has two phases: a pre-vote, which is a poll and changes nothing, and then
// an election.
//
// In the paper, the new primary collects the voters' logs and adopts the best. Here, as in
// Raft, the candidate must already hold the best log, and a vote that shows a better log is
// not counted. So no log is ever sent to a primary, which matters when two logs may differ
// by a terabyte.

// An electionTimer is the failure detector for the primary, and the backoff between
// attempts to replace the primary. It affects only when an election or a roll call is
// tried, never safety.
type electionTimer struct {
	contactEnds  time.Duration // the primary counts as working until this time
	backoffUntil time.Duration // no new attempt begins until this time, so that the current attempt can finish
	retired      bool          // this process is about to stop, and must not become primary
	designated   bool          // the last primary named this replica as its successor
	attempts     int           // elections and roll calls since the last working primary

	rivalUntil [MaxSlots]time.Duration // a voter that has polled counts as a rival candidate until this time
	yieldEnds  time.Duration           // when this replica stops yielding to rivals; zero until it first yields
	missedView View                    // the latest view whose election this replica learned of only from reports

	stalemate stalemate
	levelling levelling

	lagging      SlotSet       // the slots whose catching up is all that keeps this replica from calling the roll
	laggingUntil time.Duration // until when that counts; it outlasts a poll
}

// A campaign is the state of a candidate that has won its pre-vote and is collecting votes.
type campaign struct {
	deadline time.Duration     // when to give up
	sent     time.Duration     // when StartViewChange was last sent
	votes    [MaxSlots]voterID // the votes that count, by slot
}

// inTouch reports whether this replica has a working primary, which may be itself.
func (r *Replica) inTouch() bool { return r.now < r.election.contactEnds }

// keepContact restarts the election timeout, and clears the backoff.
func (r *Replica) keepContact() {
	r.election = electionTimer{contactEnds: r.now + r.tuning.Election, retired: r.election.retired}
	r.attendance.quorumUntil = 0 // the next cold start waits in full
}

// loseContact ends the election timeout now.
func (r *Replica) loseContact() { r.election.contactEnds = min(r.election.contactEnds, r.now) }

// PeerDown reports that a peer's connection was closed, which reveals a killed primary
// long before the election timeout. A false report is harmless, because of the pre-vote.
func (r *Replica) PeerDown(slot Slot) {
	if r.lead == nil && slot == r.primaryOf(r.hardState.View) {
		r.loseContact()
	}
}

// Retire keeps this replica from ever campaigning or calling the roll again. It still votes.
func (r *Replica) Retire() { r.election.retired = true }

// deferTo lets a designated successor campaign first. The successor polls at once, and
// every other replica backs off for two heartbeats.
func (r *Replica) deferTo(successor Slot) {
	if successor != r.slot {
		r.letOthersGoFirst()
		return
	}
	r.election.designated, r.election.backoffUntil = true, r.now
	if r.voter {
		r.beginPoll()
	}
}

func (r *Replica) letOthersGoFirst() {
	r.election.designated = false
	r.election.backoffUntil = r.now + 2*r.tuning.Heartbeat
}

// beginAttempt notes that an election or a roll call has begun, and returns when to give up
// on it. The timeout backs off exponentially, with jitter, in case slow disks made the last
// attempt fail: it doubles every second attempt, up to eight election timeouts.
func (r *Replica) beginAttempt() (deadline time.Duration) {
	timer := &r.election
	span := r.tuning.Election << min(timer.attempts/2, 3)
	timer.attempts++
	timer.yieldEnds = 0
	timer.backoffUntil = r.now + span + time.Duration(r.rand.Int64N(int64(span/4)+1))
	return timer.backoffUntil
}

// mayCampaign reports whether it is this replica's turn to begin an election or a roll call.
// A replica whose disk is stuck on a write never takes a turn.
//
// A standby's turn comes last, but it must come. A member that is being demoted already counts
// itself a standby, and may hold the only log that can win.
func (r *Replica) mayCampaign() bool {
	timer := r.election
	turn := timer.contactEnds
	if !timer.designated {
		turn += time.Duration(r.hints.Rank) * r.tuning.Heartbeat / 4
	}
	if !r.isMember() {
		turn += r.tuning.Election
	}
	if r.hints.Reluctant && !timer.designated {
		turn += 2 * r.tuning.Election
	}
	return !timer.retired && r.now >= max(turn, timer.backoffUntil) && r.writingFor() <= r.tuning.Election
}

// advancePreVote begins an election if the poll shows that this replica would win: a quorum
// of voters has no primary and no better log. So a replica that returns from a partition
// cannot depose a working primary. advancePreVote reports whether the pre-vote was won, even
// if this replica then waits for another candidate.
func (r *Replica) advancePreVote() bool {
	reports, head := &r.poll.reports, r.log.head()
	if !r.mayCampaign() || !r.log.roster().counts(r.Self().voterID()) || !r.quorumOf(func(slot Slot) voterID {
		report := reports[slot]
		return report.from.voterID().when(!report.InTouch && !report.Head.Beats(head))
	}) {
		return false
	}
	timer, view := &r.election, reports.highestView()
	// Voters that have just voted in a higher view have no primary yet either. Wait once for
	// their candidate to finish, or this election would depose the winner.
	if view > max(r.hardState.View, timer.missedView) && !timer.designated {
		r.probe("candidate gives way to an election that it has missed")
		timer.missedView = view
		timer.backoffUntil = r.now + 2*r.tuning.Heartbeat
		return true
	}
	if r.yieldsToRival() {
		r.probe("candidate gives way to a rival")
		return true
	}
	r.enterView(r.ownViewAbove(view))
	r.campaign = &campaign{deadline: r.beginAttempt()}
	r.requestVotes()
	return true
}

// yieldsToRival reports whether to wait for a voter in a lower slot, which is polling too
// and whose log may be as good. Both replicas could win their pre-votes, and the second to
// campaign would then depose the first. The wait is short, since the rival may never win.
func (r *Replica) yieldsToRival() bool {
	timer := &r.election
	for slot, report := range r.poll.reports[:r.slot] {
		worse := report.received() && r.log.head().Beats(report.Head)
		if r.now < timer.rivalUntil[slot] && !worse && !timer.designated {
			timer.yieldEnds = cmp.Or(timer.yieldEnds, r.now+2*r.tuning.Heartbeat)
			return r.now < timer.yieldEnds
		}
	}
	return false
}

func (r *Replica) requestVotes() {
	r.campaign.sent = r.now
	for slot := range r.others {
		r.send(slot, StartViewChange{View: r.hardState.View, Head: r.log.head()})
	}
}

// tickCampaign resends the request for votes, or gives up at the deadline.
func (r *Replica) tickCampaign() {
	if r.now >= r.campaign.deadline {
		r.probe("election fails")
		r.stepDown()
	} else if r.now-r.campaign.sent >= r.tuning.Heartbeat {
		r.requestVotes()
	}
}

// onStartViewChange votes for the candidate. A view belongs to one slot, so there is no choice
// between candidates to remember. The vote reports this replica's log, and the candidate
// decides whether the vote counts.
func (r *Replica) onStartViewChange(from Sender, m StartViewChange) {
	if !r.voter || m.View < r.hardState.View || from.Slot != r.primaryOf(m.View) {
		return
	}
	if m.View > r.hardState.View {
		r.enterView(m.View)
		if r.log.head().Beats(m.Head) {
			r.election.backoffUntil = r.now // this vote will not count, so do not wait for the candidate
		} else {
			r.beginAttempt()
		}
	}
	// The view must be on disk before the vote leaves. Otherwise, after a power cut, a roll
	// call could miss a view that this vote helped to win, and call a view that is no higher.
	r.sendDurably(from.Slot, DoViewChange{View: m.View, Head: r.log.head(), Commit: r.log.committed.Point})
}

// onDoViewChange counts a vote, if its log is no better and its sender is seated.
func (r *Replica) onDoViewChange(from Sender, m DoViewChange) {
	if r.campaign == nil || m.View != r.hardState.View {
		return
	}
	// The pre-vote does not settle this: the voter may have acknowledged more entries from the
	// old primary between its report and its vote, and those entries may have committed.
	if m.Head.Beats(r.log.head()) {
		r.probe("vote shows a better log")
		return
	}
	// The vote may come from an incarnation that has since been wiped and replaced.
	if !r.log.roster().counts(from.voterID()) {
		r.probe("unseated vote is dropped")
		return
	}
	r.campaign.votes[from.Slot] = from.voterID()
	r.LearnCommit(from, m.Commit)
	// That commit may have unseated this replica, which ends its campaign.
	if r.campaign != nil {
		r.countVotes()
	}
}

// countVotes makes this candidate the primary once a quorum has voted.
func (r *Replica) countVotes() {
	if r.syncedHardState.View != r.hardState.View {
		return // the candidate's own vote also waits for the view to be stored
	}
	votes := &r.campaign.votes
	votes[r.slot] = r.Self().voterID()
	if r.quorumOf(func(slot Slot) voterID { return votes[slot] }) {
		r.probe("view change")
		r.becomePrimary(Entry{Kind: KindNoop}, nil)
	}
}
