package vsr

import "time"

// A shortCall lets one roll call close although some listed slots are silent.
//
// An ordinary call hears every listed slot, because any f answers may come from old images. A
// short call instead needs a quorum of disks that it trusts, in every roster that the log lists.
// A committed entry has f+1 witnesses in one of those rosters, so one trusted disk is a witness.
// That disk holds the entry, unless it has forgotten without knowing. By default the call needs
// more than a quorum, so that it hears two witnesses, and one such disk does no harm.
//
// There are two ways to such a call: waiting for Tuning.ColdStart, in this file, and an operator's
// command, in resume.go. A third kind, in incumbents.go, trusts no disk, and so risks nothing.
type shortCall struct {
	awaited SlotSet   // the slots that must answer all the same
	trusts  DiskState // the lowest state in which a disk counts toward the quorums
	ordered bool      // an operator has ordered the call, and so vouches that no silent slots run the cluster

	allButOne    bool // the trusted disks must also be all members but one, and more than a quorum
	ofIncumbents bool // the quorums are of incumbents, and not of trusted disks
}

// enoughForShortCall reports whether some answers complete a short call. It is false for nil.
func (r *Replica) enoughForShortCall(short *shortCall, reports *peerReports) bool {
	if short == nil || !short.ordered && !r.fewAreSilent(reports) {
		return false
	}
	quorums := r.trustedQuorums(reports, *short)
	if short.ofIncumbents {
		quorums = r.incumbentQuorums(reports)
	}
	return short.awaited&^r.answering(reports) == 0 && quorums
}

// trustedQuorums reports whether every roster that the log lists has enough members whose disks a call trusts.
// A replaced disk never counts. Nor, before cluster version 8, does a member without a seat.
func (r *Replica) trustedQuorums(reports *peerReports, call shortCall) bool {
	trusted := reports.where(func(report peerReport) bool { return r.diskStateOf(report) >= call.trusts })
	return r.log.everyListedRoster(func(roster *Roster) bool {
		// A watermark vouches only for what its own disk acknowledged: see DiskID.
		sameDisk := func(slot Slot) bool { return call.trusts < Vouched || reports[slot].Disk == roster.Disks[slot] }
		counted := (trusted & roster.Members).Where(sameDisk)
		if r.log.roster().Version < Version8 {
			counted &= roster.Seated()
		}
		members := roster.Members.Len()
		needed := members/2 + 1
		if call.allButOne {
			needed = max(needed+1, members-1)
		}
		return counted.Len() >= needed
	})
}

// silentListed returns the listed slots that have not answered.
func (r *Replica) silentListed(reports *peerReports) SlotSet {
	return (^r.answering(reports)).Where(r.log.listed)
}

// Absent returns the listed slots that a roll call went without, which are the bytes of its
// entry's body. It is empty for every other entry.
func (e *Entry) Absent() (absent SlotSet) {
	if e.Kind == KindRollCall {
		for _, slot := range e.Body {
			absent |= SetOf(Slot(slot))
		}
	}
	return absent
}

// An attendance is the failure detector for a cold start. It remembers who has been answering
// this replica's polls, and times how long each slot has been silent while enough vouched
// disks were waiting. Without that wait, "silent" would include "a little slower to boot".
type attendance struct {
	reports     peerReports             // the latest from each peer, whatever the poll
	recentUntil [MaxSlots]time.Duration // until when that report counts as recent

	quorumUntil time.Duration // the wait goes on until this time, unless a report renews it
	// silentSince is when the wait for each slot began, by the stopwatch of SetWitnessedTime. So a
	// clock that runs fast on this machine alone does not shorten the wait.
	silentSince [MaxSlots]time.Duration
	// neededSince is like silentSince, but no answer that is [Replica.dispensable] moves it.
	neededSince [MaxSlots]time.Duration
}

// recordAttendance takes in an answer to a poll. It restarts the wait for the slot that
// answered, and the wait for all slots if the vouched quorum has had a break.
func (r *Replica) recordAttendance(report peerReport) {
	a, slot := &r.attendance, report.from.Slot
	// No poll runs during an election or a roll call, so a report must outlast one of those.
	recentUntil := r.now + electionsFailAfter*r.tuning.Election
	a.reports[slot], a.recentUntil[slot] = report, recentUntil
	if !r.dispensable(report) {
		a.neededSince[slot] = r.witnessedTime
	}
	a.silentSince[slot] = r.witnessedTime

	recent := r.recentReports()
	for slot := range recent.where(r.dispensable).All {
		recent[slot] = peerReport{} // a call could not count that disk toward its quorum
	}
	if recent.anyInTouch() || !r.trustedQuorums(&recent, r.unorderedCall()) {
		a.quorumUntil = 0
		return
	}
	if r.now >= a.quorumUntil {
		for slot := range a.silentSince {
			a.silentSince[slot], a.neededSince[slot] = r.witnessedTime, r.witnessedTime
		}
	}
	a.quorumUntil = recentUntil
}

// dispensable reports whether the wait may take an answer for silence. A call ignores a replaced disk, and a
// build that it may not seat, so awaiting either would never end. But that disk may hold a commit that the others
// lack. So the answer must show that the disk would not have stopped this replica's call.
func (r *Replica) dispensable(report peerReport) bool {
	if r.seatable(report.from.Versions) && !r.succeeded(report) {
		return false
	}
	mayBeServing := report.InTouch || report.from.Voter
	holdsMore := r.showsBetterLog(report)
	knowsOtherSlots := report.Contacts&^(r.Membership().Slots()|r.contacts) != 0
	return !mayBeServing && !holdsMore && !knowsOtherSlots
}

// recentReports returns this replica's own report, and those of the peers that are answering.
func (r *Replica) recentReports() (recent peerReports) {
	for slot, report := range r.attendance.reports {
		if r.now < r.attendance.recentUntil[slot] {
			recent[slot] = report
		}
	}
	recent[r.slot] = peerReport{from: r.Self(), Report: r.report(0)}
	return recent
}

func (reports *peerReports) anyInTouch() bool {
	return reports.where(func(report peerReport) bool { return report.InTouch }) != 0
}

// waitingOut reports whether the wait for silent slots is running.
func (r *Replica) waitingOut() bool {
	return r.waitEnds() && r.now < r.attendance.quorumUntil
}

// waitEnds reports whether a call may ever go without a member by itself. All but one of three members are a bare quorum.
func (r *Replica) waitEnds() bool {
	byDefault := r.log.roster().Version >= Version8 && r.Membership().Faults() > 1
	return r.tuning.ColdStart != Forever && (r.tuning.BareQuorum || byDefault)
}

// unorderedCall returns the kind of call in which the wait ends.
func (r *Replica) unorderedCall() shortCall {
	return shortCall{trusts: Vouched, allButOne: !r.tuning.BareQuorum}
}

// waitLeft returns how much longer a slot must stay silent before a call may go without it.
func (r *Replica) waitLeft(slot Slot) time.Duration {
	a := &r.attendance
	since := a.silentSince[slot]
	if r.dispensable(a.reports[slot]) { // judged again, since this replica's log may have changed
		since = a.neededSince[slot]
	}
	return max(since+r.tuning.ColdStart-r.witnessedTime, 0)
}

// shortCallAfterWait returns the short call that the wait so far allows, or nil. The call still
// awaits every listed slot that has answered within the wait, unless its answers were dispensable.
func (r *Replica) shortCallAfterWait() *shortCall {
	if !r.waitingOut() {
		return nil
	}
	call := r.unorderedCall()
	call.awaited = FirstSlots(MaxSlots).Where(func(slot Slot) bool { return r.log.listed(slot) && r.waitLeft(slot) > 0 })
	return &call
}

// A ColdStart is what a replica knows about restarting without a quorum of voters.
type ColdStart struct {
	Answers []Answer // this replica, and the peers that have lately answered its polls
	// Waiting says that a roll call will go without the silent slots after TimeLeft.
	Waiting  bool
	TimeLeft time.Duration
	// TooManySilent has every silent slot, if they are so many that only an operator may go on without them.
	TooManySilent SlotSet
	// WaitNeverEnds says that no wait can end in a call without a member, whatever the disks are.
	WaitNeverEnds bool
	// WaitBlocked says that the wait would end in a roll call, if fewer slots were silent.
	WaitBlocked bool
	// ResumeWithout has the silent slots, if [Replica.Resume] would now make a plan to go without them.
	ResumeWithout SlotSet
	// Replaced has the slots that a roll call awaits although they answer, because their disks were replaced.
	Replaced SlotSet
	// AheadOfDisks has the slots whose watermarks or standings record a commit that no answering disk holds. No call goes on beside them.
	AheadOfDisks SlotSet
	// Lagging has the slots that must catch up, or get room on their disks, before a roll call can begin.
	Lagging SlotSet
	// LastShortCall is the entry of the latest roll call that went without a listed slot, if this
	// process saw the entry commit. Otherwise it is nil.
	LastShortCall *Entry
}

// An Answer is what one slot has reported about its disk.
type Answer struct {
	Slot     Slot
	Disk     DiskState
	Head     Point // the last entry of its log
	HeadTime int64 // that entry's time, in Unix nanoseconds
}

// ColdStart describes the wait for a roll call, for an operator.
func (r *Replica) ColdStart() ColdStart {
	recent := r.recentReports()
	c := ColdStart{Answers: r.answers(&recent), Lagging: r.lagging(), LastShortCall: r.log.lastShortCall}
	c.WaitNeverEnds = r.log.founded() && !r.waitEnds()
	if best, found := recent.bestHistory(); found {
		c.AheadOfDisks = recent.where(func(report peerReport) bool {
			standing := Point{Index: Index(report.from.Standing.Index), View: View(report.from.Standing.View)}
			return r.lacksWatermark(report) && report.Watermark.Stored.Beats(recent[best].Head) ||
				r.lacksStanding(report.from.Standing) && standing.Beats(recent[best].Head)
		})
	}
	if !r.fewAreSilent(&recent) {
		c.TooManySilent, c.WaitBlocked = r.silentKnown(&recent), r.waitingOut()
	} else if r.waitingOut() && c.AheadOfDisks == 0 {
		for slot := range r.silentListed(&recent).All {
			c.Waiting, c.TimeLeft = true, max(c.TimeLeft, r.waitLeft(slot))
		}
	}
	c.Replaced = (r.silentListed(&recent) | c.TooManySilent) & recent.where(r.succeeded)
	if without := (r.silentListed(&recent) | c.TooManySilent) &^ c.Replaced; !r.inTouch() && r.resumeError(without, r.resumeReports()) == nil {
		c.ResumeWithout = without
	}
	return c
}

func (r *Replica) answers(reports *peerReports) (answers []Answer) {
	for slot, report := range reports {
		if report.received() {
			answers = append(answers, Answer{Slot: Slot(slot), Disk: r.diskStateOf(report), Head: report.Head, HeadTime: report.HeadTime})
		}
	}
	return answers
}
