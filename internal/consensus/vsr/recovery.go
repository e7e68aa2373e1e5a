package vsr

import (
	"errors"
	"time"
)

// recovery is a non-voter's progress toward a seat. A restart and a wipe take the same
// steps, and differ only in how long step 2 lasts:
//
//  1. poll until a quorum of voters answers, the latest view's primary among them;
//  2. pull the missing entries from peers, then follow the primary's stream;
//  3. poll again, and ask for the seat;
//  4. hold the seat's entry durably, and learn that the others have committed it.
//
// A voter that falls behind repeats step 2, and keeps its vote.
type recovery struct {
	began         time.Duration // when this incarnation began
	knowsView     bool          // step 1 is done, or a roll call has taken its place
	pulling       bool          // the log does not reach the primary's stream, so the host must pull
	catchesUp     bool          // a roll call awaits replicas that are behind; see catchUpFor
	lackedCommit  Point         // the latest committed entry that a poll showed while there was no primary
	readyToVote   bool          // the host's last call of SetReadyToVote
	offeredToVote bool          // while ready, this incarnation asked for a seat or acknowledged an opening entry
	outsider      bool          // the primary's log lacks this slot; see State.Outsider
	removedBy     SlotSet       // the peers that have shown this slot to be removed; see OnRemoval
	nextPoll      time.Duration // the earliest time of the next poll
	foundUntil    time.Duration // until then the working cluster that a poll found counts as recent

	caller   Incarnation // the caller of the roll call that made this incarnation, or zero
	calledIn View        // that roll call's view

	taken      bool          // peers are reporting that another process holds this slot
	takenSince time.Duration // when the first report of the present unbroken run came
	takenAt    time.Duration // when the latest report came

	takenSinceWitnessed time.Duration // takenSince, by the stopwatch of SetWitnessedTime
}

// ErrSlotTaken reports a second process on one slot.
var ErrSlotTaken = errors.New("another live process holds this slot; stop that one first, or start this one with its own slot")

// ErrMoved reports a machine that has been replaced by one at another address.
var ErrMoved = errors.New("this replica has moved to another machine, and has been rebuilt there; keep this one off, " +
	"or first move the replica back with `ledgerlog member set`")

// SetMoved says whether the log gives this slot another address than this process's own.
func (r *Replica) SetMoved(moved bool) { r.moved = moved }

// hasSuccessorElsewhere reports whether this slot has both another address and another disk. The log must be up to date.
// Either alone is no proof: a stalled cluster cannot log a move, and an operator may mount an earlier disk again.
func (r *Replica) hasSuccessorElsewhere() bool {
	return r.moved && r.hardState.EverSeated && r.watermark.disk.Replaced(r.log.roster().Disks[r.slot])
}

// SetReadyToVote says whether the host holds everything that is retained, without corruption,
// and has executed nearly all that is committed. Until then the replica asks for no seat.
func (r *Replica) SetReadyToVote(ready bool) {
	// A non-voter that has become ready may now be able to acknowledge an opening entry.
	r.upstream.ackDue = r.upstream.ackDue || ready && !r.recovery.readyToVote && !r.voter
	r.recovery.readyToVote = ready
}

// wantsSeat reports whether this non-voter has finished step 2, and its log has no seat for it.
func (r *Replica) wantsSeat() bool {
	return !r.voter && r.recovery.readyToVote && r.recovery.knowsView && !r.recovery.pulling && r.inTouch() &&
		!r.log.roster().Has(r.slot, r.incarnation) && r.versions.Supports(r.log.roster().Version)
}

// advanceRecovery does steps 1 and 3, and reports whether the poll has found a working cluster.
//
// Any view that has been won is known to a quorum of voters, so the quorum that answers
// here includes a voter that knows of it. That keeps a wiped replica from following a
// deposed primary.
func (r *Replica) advanceRecovery() bool {
	poll := r.poll
	primary, found := r.workingPrimary()
	if !found {
		return false
	}
	latest := primary.View

	r.logID = primary.from.Log
	r.takeGuide(primary.from)
	r.hardState.Hole = Hole{}
	r.recovery.knowsView = true
	r.recovery.foundUntil = r.now + r.tuning.Election
	r.recovery.caller = 0 // any roll call that this replica answered is over
	r.enterView(latest)
	if poll.forSeat && r.wantsSeat() {
		if r.hasSuccessorElsewhere() {
			r.err = ErrMoved
			return true
		}
		r.recovery.offeredToVote = true
		r.send(primary.from.Slot, SeatRequest{View: latest, Disk: r.watermark.disk})
	}
	r.poll = nil
	r.recovery.nextPoll = r.now + r.tuning.Heartbeat
	return true
}

// workingPrimary returns a primary that this replica heeds, and that the poll shows to have a quorum of voters.
// A primary of another generation has voters of its own, so it hides no other primary.
func (r *Replica) workingPrimary() (primary peerReport, found bool) {
	reports := &r.poll.reports
	// A blank replica does not know its log yet, and voters of another log may answer too, so it needs a primary that is working.
	leaders := reports.where(func(report peerReport) bool {
		return report.from.Voter && report.Leading && (r.logID != LogID{} || report.InTouch) && r.heeds(report.from)
	})
	for slot := range leaders.All {
		primary = reports[slot]
		together := reports.where(func(report peerReport) bool { return report.from.Generation == primary.from.Generation })
		later := reports.where(func(report peerReport) bool { return report.View > primary.View })
		// A voter in a later view, whose election may have failed, counts as silent: if that view was won, the other voters are no quorum.
		voters := together &^ later & reports.where(func(report peerReport) bool { return report.from.Voter && report.from.Log == primary.from.Log })
		// This replica's own log may be old or empty, so the quorum goes by the primary's membership.
		isLatest := leaders&together&later == 0 && slot == r.primaryOf(primary.View) && primary.View >= r.hardState.View
		if isLatest && primary.Membership.HasQuorum(voters) {
			return primary, true
		}
	}
	return peerReport{}, false
}

// stopIfSlotTaken stops this process once its slot has been reported taken for Tuning.Taken.
// A single report proves nothing: after a restart, the dead predecessor seems alive to
// its peers for an election timeout.
//
// A voter stops too. If it was replaced while cut off, nobody dials it, so no entry will tell it that it has lost its seat.
func (r *Replica) stopIfSlotTaken() {
	s := &r.recovery
	s.taken = s.taken && r.now-s.takenAt <= r.tuning.Election
	for _, report := range r.poll.reports {
		if report.Taken {
			if !s.taken {
				s.taken, s.takenSince, s.takenSinceWitnessed = true, r.now, r.witnessedTime
			}
			s.takenAt = r.now
		}
	}
	takenFor := min(s.takenAt-s.takenSince, r.witnessedTime-s.takenSinceWitnessed)
	if s.taken && takenFor >= r.tuning.Taken {
		r.probe("second process on a slot gives up")
		r.err = ErrSlotTaken
	}
}

// recovered reports whether this replica has caught up enough to use a seat. A seat alone
// does not show that, because a roll call seats disks however far behind they are.
//
// Readiness need not last once the replica has offered to vote. If the replica then lags or
// finds corruption, it is no worse off than a voter to which the same happens.
func (r *Replica) recovered() bool {
	s := &r.recovery
	return s.offeredToVote || s.readyToVote && !s.pulling
}

// takeOrLoseSeat compares this incarnation with the committed roster. It is the only place where
// a replica gains its vote, which is step 4.
//
// The seat must be committed, so that an uncommitted roster adds no voter. The seat's entry
// must be on this disk, so that a voter holds everything that was committed before its seat,
// including whatever its predecessor acknowledged.
func (r *Replica) takeOrLoseSeat() {
	committed := &r.log.committed
	seated := committed.Roster.Has(r.slot, r.incarnation)
	switch {
	case r.voter && !committed.Roster.Slots().Has(r.slot):
		r.probe("removed replica stops")
		r.err = ErrRemoved
		r.reincarnate()
	case r.voter && !seated:
		r.probe("unseated voter starts over")
		r.reincarnate()
	case r.voter:
		// The voter keeps its seat.
	case seated && !r.recovered():
		// A replica has no say until it has recovered, even if a roll call has seated it.
	case seated && r.awaitsWatermark():
		// The watermark's next write ends this wait.
	case seated && committed.RosterAt.Index <= r.log.durable:
		// Store EverSeated before the first vote. Otherwise a power cut could leave a disk
		// that holds acknowledged entries, but that a roll call treats as blank.
		r.recordHistory()
		if r.syncedHardState.EverSeated && r.syncedHardState.NewDiskAt == r.hardState.NewDiskAt {
			if !r.recovery.offeredToVote && r.lead == nil {
				r.probe("roll call's seat is taken up late")
			}
			r.voter = true
			r.tenure = Tenure{Voter: r.incarnation}
			r.poll = nil
			r.upstream.ackDue = true
			r.recovery = recovery{knowsView: true, pulling: r.recovery.pulling, readyToVote: r.recovery.readyToVote}
		}
	case r.holdsOpening(): // acknowledging an opening entry needs EverSeated too
		r.recordHistory()
	}
}
