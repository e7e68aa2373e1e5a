package vsr

import (
	"time"
)

// A rollCall is the caller's state in a roll call, which restarts a cluster that has no
// quorum of voters left, as after a power cut.
//
// Only disks remember anything then, and up to f of them may be blank, or be old images
// that cannot know it. But each committed entry was written to f+1 of the slots that the
// log lists. So if every listed slot answers, at least one answer comes from a disk that
// still holds the entry, and the best log holds the entry too. The steps are:
//
//  1. considerRollCall: a poll shows that the call can finish, and that this log is the best;
//  2. callRoll, onRollCall: each replica gives up its seat, stores the new view, and answers;
//  3. advanceRollCall: every listed slot has answered, and no answer shows a better log;
//  4. onConfirmation: every answerer is asked again, and is unchanged;
//  5. closeRollCall: the caller becomes primary, and appends an opening entry that seats them;
//  6. commitOpening: that entry commits on a quorum of every roster that may be in force.
//
// docs/protocol.md gives the safety argument, with the same numbers. A [shortCall] relaxes step 3.
type rollCall struct {
	founding bool          // the call is to found the cluster
	deadline time.Duration // when to give up
	sent     time.Duration // when the call, or the second ask, was last sent
	answers  peerReports   // the answers so far; frozen once the second ask begins
	short    *shortCall    // set if the call may close without some listed slots

	nonce     uint64         // the second ask's nonce; zero until the answers are complete
	doubted   SlotSet        // see Poll.Doubted
	confirmed [MaxSlots]bool // the slots that have confirmed their answers
}

// electionsFailAfter is how many election timeouts a quorum of voters gets to
// elect a primary before a roll call is tried instead.
const electionsFailAfter = 10

// inRollCall reports whether this incarnation called or answered a roll call in the current view.
func (r *Replica) inRollCall() bool {
	return r.recovery.caller != 0 && r.recovery.calledIn == r.hardState.View
}

// considerRollCall calls the roll if a call is needed and the poll shows that it can finish.
// Answering costs a voter its seat, so a call that cannot finish makes things worse.
func (r *Replica) considerRollCall() {
	if r.hardState.Hole != (Hole{}) {
		r.mendLog()
		return
	}
	withoutPrimary := r.now - r.election.contactEnds
	hasHistory := r.hardState.EverSeated && r.log.founded()
	if !hasHistory || !r.mayCampaign() || withoutPrimary < r.tuning.Election {
		return
	}
	// A replica that has a working primary would ignore the call, so it counts as silent.
	willing := r.poll.reports
	for slot, report := range willing {
		if report.InTouch {
			willing[slot] = peerReport{}
		}
	}
	// A build that may not be seated counts as silent too, although its log may outdo this one.
	// So does a disk that might not be able to store the call's view, and a replica whose answer might not arrive.
	counted := willing
	doubtful := willing.where(func(report peerReport) bool { return report.Unchecked || report.Returned })
	for slot := range (r.unseatable(&willing) | doubtful).All {
		counted[slot] = peerReport{}
	}
	short := r.shortCallAfterWait()
	complete := r.enoughAnswered(&counted) || r.enoughForShortCall(short, &counted)
	if !complete {
		short = r.callOfIncumbents(&counted)
		complete = r.enoughForShortCall(short, &counted)
	}
	if !complete {
		r.catchUpUnasked(&r.poll.reports)
		return
	}
	if !r.reachesQuorums(&counted, 0) {
		return
	}
	r.noteStalemate()
	if r.awaitsElection(&willing) {
		return
	}
	if r.seesBetterLog(&willing) {
		r.copyBetterLog(&willing)
		return
	}
	if r.hearsOfLaterPrimary() {
		return
	}
	if r.awaitsLagging(&counted) {
		r.probe("roll call waits for replicas to catch up")
		r.election.lagging, r.election.laggingUntil = counted.where(r.mustCatchUp), r.now+2*r.tuning.Election
		return
	}
	if withoutPrimary < electionsFailAfter*r.tuning.Election && r.callsAfterAnEqual(&willing) {
		return
	}
	r.callRoll(r.poll.reports.highestView(), false)
	r.call.short = short
}

// reachesQuorums reports whether a call's entry could commit without some lagging slots, and those whose reports were relayed.
// Entries and acknowledgements are never relayed.
func (r *Replica) reachesQuorums(reports *peerReports, lagging SlotSet) bool {
	excluded := lagging | reports.where(func(report peerReport) bool { return report.from.Relayed })
	withHistory := reports.where(r.hasOwnHistory)
	direct, blank := withHistory&^excluded, r.answering(reports)&^withHistory
	return excluded == 0 || r.log.everyListedRoster(func(roster *Roster) bool {
		everyAnswerer := withHistory&roster.Members&excluded == 0 && roster.Members&roster.Seated()&^r.answering(reports) != 0
		return majority(direct, roster.Members) && (majority((direct|blank)&roster.Seated(), roster.Members) || everyAnswerer)
	})
}

// callsAfterAnEqual reports whether a replica with the same log as this one should call first.
// Among equal logs a member goes before a standby, and a lower slot before a higher.
func (r *Replica) callsAfterAnEqual(reports *peerReports) bool {
	equals := reports.where(func(report peerReport) bool { return report.History && report.Head == r.log.head() })
	first := r.Membership().Members
	if r.isMember() {
		first &= FirstSlots(int(r.slot))
	}
	return equals&first != 0
}

// enoughAnswered reports whether every listed slot has answered, few others are silent, and a quorum of
// the members have history. "No history" counts as an answer. A bare quorum would not do: it could
// be f old images and one replica that was behind, all of which lack a committed entry.
func (r *Replica) enoughAnswered(reports *peerReports) bool {
	return r.silentListed(reports) == 0 && r.fewAreSilent(reports) && r.historyQuorums(reports)
}

// seesBetterLog reports whether an answer shows that this replica's log is not the best. If a
// disk with history holds a better log, that disk's replica will call the roll itself.
func (r *Replica) seesBetterLog(reports *peerReports) bool {
	return reports.where(r.showsBetterLog) != 0
}

func (r *Replica) showsBetterLog(report peerReport) bool {
	if report.History && report.Head.Beats(r.log.head()) {
		return true
	}
	return r.lacks(report.Commit) || r.lacksWatermark(report) || r.lacksStanding(report.from.Standing)
}

// lacks reports whether this replica's log is missing a committed entry.
//
// While at most f disks have forgotten, such a log also loses the comparison with
// some answer that has history. This check does not depend on that limit, or on the
// order of views: it turns a loss that any answerer could prove into a stall.
func (r *Replica) lacks(committed Point) bool {
	return committed.Index > r.log.committed.Index && !r.log.has(committed)
}

// callRoll begins a roll call, in a view of this slot's that is above the given view.
func (r *Replica) callRoll(above View, founding bool) {
	r.probe("roll call begins")
	r.joinRollCall(r.ownViewAbove(above), founding)
	r.recovery.caller = r.incarnation
	r.call = &rollCall{founding: founding, deadline: r.election.backoffUntil}
	r.sendCall()
}

// joinRollCall enters a roll call's view and gives up the seat. Storing the view would not be
// enough, because this disk may forget it later. With the incarnation gone, no earlier view can
// count this slot toward a quorum again.
func (r *Replica) joinRollCall(view View, founding bool) {
	if founding && !r.hardState.EverSeated {
		// A founding seats blank disks. One that drew another id for a repeated founding would look replaced.
		r.storeDiskID()
	}
	r.enterView(view)
	r.giveUpVoteForCall()
	r.hardState.Hole = Hole{}
	r.recovery.knowsView = true
	r.recovery.calledIn = view
	r.beginAttempt()
}

// sendCall sends the call, or later the second ask, to each slot that has yet to reply to it.
func (r *Replica) sendCall() {
	call := r.call
	call.sent = r.now
	for slot := range r.others {
		switch answered := call.answers[slot].received(); {
		case call.nonce == 0 && !answered:
			r.sendDurably(slot, RollCall{View: r.hardState.View, Founding: call.founding})
		case call.nonce != 0 && answered && !call.confirmed[slot]:
			r.send(slot, Poll{Nonce: call.nonce, View: r.hardState.View, Doubted: call.doubted})
		}
	}
}

// tickRollCall resends the call, or gives up at the deadline.
func (r *Replica) tickRollCall() {
	if r.now >= r.call.deadline {
		r.probe("roll call fails")
		r.stepDown()
	} else if r.now-r.call.sent >= r.tuning.Heartbeat {
		r.sendCall()
	}
}

// onRollCall answers a roll call. A repeated call gets another answer from the same
// incarnation. A new call is ignored unless its view is higher and this replica has no working
// primary. A founding is ignored by a replica that knows of a committed entry.
func (r *Replica) onRollCall(from Sender, m RollCall) {
	if from.Slot != r.primaryOf(m.View) {
		return
	}
	repeated := m.View == r.hardState.View && r.inRollCall() && r.recovery.caller == from.Incarnation
	if !repeated {
		alreadyFounded := m.Founding && r.log.founded()
		if m.View <= r.hardState.View || r.inTouch() || alreadyFounded || r.OutsideWatermark(from) && !r.hasFoundLog(from.Log) {
			return
		}
		r.joinRollCall(m.View, m.Founding)
		r.recovery.caller = from.Incarnation
		if from.Generation == 0 { // a founder will not say whom to doubt
			r.tenure = Tenure{}
		}
		r.heedCaller(from)
	}
	r.sendDurably(from.Slot, RollAnswer{Caller: from.Incarnation, Report: r.report(0)})
}

// hasFoundLog reports whether a process of a log has lately answered a poll of this replica's. That tells a real
// restore, which is founded beside the old watermarks, from a drill whose cluster file has a live address.
func (r *Replica) hasFoundLog(log LogID) bool {
	recent := r.recentReports()
	return recent.where(func(report peerReport) bool { return report.from.Log == log }) != 0
}

// heedCaller has this replica copy from a caller's log, and from that branch of the log.
func (r *Replica) heedCaller(caller Sender) {
	r.takeGuide(caller)
	if caller.Log != (LogID{}) {
		r.logID = caller.Log
	}
}

// onRollAnswer records an answer to this incarnation's call. An answer to an earlier caller in
// this slot does not count, even in the same view: that answer may be arbitrarily old.
func (r *Replica) onRollAnswer(from Sender, m RollAnswer) {
	collecting := r.call != nil && r.call.nonce == 0
	if !collecting || m.Caller != r.incarnation || m.View != r.hardState.View {
		return
	}
	// A build that may not be seated counts as silent. It must not count as blank: its disk has
	// forgotten nothing, and will never hold this call's entry.
	if !r.seatable(from.Versions) {
		r.probe("roll call ignores a build that is too old")
		return
	}
	report := r.newPeerReport(from, m.Report)
	r.call.answers[from.Slot] = report
	r.LearnCommit(from, report.Commit)
	r.advanceRollCall()
}

// advanceRollCall gives up if an answer shows a better log, and begins the second ask once the
// answers are complete. The caller's own answer, like any other, waits for its view to be stored.
func (r *Replica) advanceRollCall() {
	call := r.call
	if call.nonce != 0 || r.syncedHardState != r.hardState {
		return
	}
	call.answers[r.slot] = peerReport{from: r.Self(), Report: r.report(0)}
	beaten := r.seesBetterLog(&call.answers)
	complete := r.enoughAnswered(&call.answers) || r.enoughForShortCall(call.short, &call.answers)
	if ordered := call.short != nil && call.short.ordered; !ordered { // an operator's order holds for one call only
		complete = complete && !r.awaitsLagging(&call.answers)
	}
	if call.founding {
		beaten, complete = r.foundingError(&call.answers) != nil, r.allAnswered(&call.answers)
	}
	switch {
	case beaten:
		r.probe("roll call finds a better log")
		r.stepDown()
	case complete:
		// The answers were given at different times. Meanwhile one answerer after another may have
		// been wiped and reseated, so that the answers include more than f forgotten disks although
		// there were never more than f at once. So ask again. If every answerer is unchanged, then
		// all the answers were true at one moment: now.
		call.doubted = r.doubtAbsent(&call.answers)
		call.nonce, call.confirmed[r.slot] = r.nonce(), true
		r.sendCall()
	}
}

// onConfirmation handles a reply to the second ask, and closes the call once every answerer
// has confirmed. An answerer that has changed never confirms, so the call times out.
func (r *Replica) onConfirmation(report peerReport) {
	call, slot := r.call, report.from.Slot
	if call.nonce == 0 || report.Nonce != call.nonce || !call.answers[slot].received() {
		return
	}
	// The same incarnation and view are not enough. An answerer can regain a vote without leaving
	// this view, if a second process in the caller's slot has been elected in the view.
	sameIncarnation := report.from.Incarnation == call.answers[slot].from.Incarnation
	if !sameIncarnation || report.View != r.hardState.View || report.from.Voter {
		r.probe("roll-call answer has gone stale")
		return
	}
	call.confirmed[slot] = true
	for slot, answer := range call.answers {
		if answer.received() && !call.confirmed[slot] {
			return
		}
	}
	r.closeRollCall()
}

// closeRollCall makes the caller the primary, with an opening entry that seats every answerer
// that has history of its own. An answerer that is far behind delays nobody: its seat is kept for it, and
// it votes once it has caught up.
func (r *Replica) closeRollCall() {
	answers := &r.call.answers
	if r.call.founding {
		r.appendFounding(answers)
		return
	}
	roster := r.log.roster()
	for slot := range roster.Seated().All {
		roster.vacate(slot)
	}
	// A replaced disk is left out, like a blank one: its successor may return without this entry.
	for slot := range (roster.Slots() & answers.where(r.hasOwnHistory)).All {
		if !r.log.listed(slot) {
			r.probe("roll call seats an unlisted disk")
		}
		if answers[slot].from.Relayed {
			r.probe("roll call seats a slot that it heard through a peer")
		}
		roster.seat(slot, answers[slot].from.Incarnation, answers[slot].Disk)
	}
	r.probe("roll call closes")
	if short := r.call.short; short != nil && short.ofIncumbents {
		r.probe("roll call closes on a quorum of incumbents")
	}
	var absent []byte // see Entry.Absent
	for slot := range r.silentListed(answers).All {
		r.probe("roll call goes without a listed slot")
		absent = append(absent, byte(slot))
	}
	r.becomePrimary(Entry{Kind: KindRollCall, Roster: &roster}, absent)
}

// openingHasQuorums reports whether an opening entry would commit if exactly the slots for
// which holds is true held the entry. Those processes are not voters yet, so this is the one
// quorum that does not go through [Roster.counts]. A founding needs every slot.
//
// A later roll call may start from a log that ends before this entry, and then hears only the
// slots of an earlier roster. So the entry needs a quorum of its own roster, and also of each
// earlier roster that may be the last committed one.
//
// A slot of an earlier roster that answered "no history" counts as holding the entry. It is among
// the f forgotten disks until it is seated again, and by then it does hold the entry. A slot that
// the call went without never counts: its disk may be sound, and may answer a later call.
//
// But a blank answerer may only be standing in for a sound disk, which a later call would trust. So
// a majority of each roster's members must also really hold the entry.
//
// A short call may have too few of a roster's seats, if members without seats made up its number. The
// entry then needs every member that it seats. A later call that lacks the entry has a quorum of disks
// with history, and each of those is an old image, or was left out of this call.
func (r *Replica) openingHasQuorums(opening *Entry, holds func(Slot) bool) bool {
	blank := ^opening.Roster.Seated() &^ opening.Absent()
	witnesses := func(roster *Roster) SlotSet {
		return roster.Seated().Where(func(slot Slot) bool { return blank.Has(slot) || holds(slot) })
	}
	if opening.Kind == KindFounding {
		return witnesses(opening.Roster) == opening.Roster.Seated()
	}
	holders := opening.Roster.Seated().Where(holds)
	return r.log.everyListedRoster(func(roster *Roster) bool {
		everyAnswerer := opening.Roster.Seated()&roster.Members&^holders == 0 && roster.Members&roster.Seated()&opening.Absent() != 0
		return (majority(witnesses(roster), roster.Members) || everyAnswerer) && majority(holders, roster.Members)
	})
}

// commitOpening commits an opening entry once enough have acknowledged it.
func (r *Replica) commitOpening(opening *Entry) {
	holds := func(slot Slot) bool {
		ack := r.ackOf(slot)
		return opening.Roster.Has(slot, ack.from.Incarnation) && ack.durable >= opening.Index
	}
	// A caller that is ready to vote lacks only its own sync. Waiting for that sync is quicker
	// than committing without the caller, resigning and holding an election.
	// But a standby whose log ends in its own removal has no seat to wait for.
	aboutToVote := r.recovery.readyToVote && opening.Roster.Has(r.slot, r.incarnation)
	if !r.openingHasQuorums(opening, holds) || aboutToVote && !holds(r.slot) {
		return
	}
	r.commit(opening.Index)
	if !r.voter {
		r.probe("roll call's caller is the one behind")
		r.resign(r.slot, "it is not yet ready to vote")
	}
}

// noteFailedOpening is for a caller that has resigned because its entry could not commit. One failure may come
// from a peer's restart. After a second, the caller's own links are suspect, so it waits until its equals have had their turn.
func (r *Replica) noteFailedOpening() {
	r.failedOpenings++
	if r.failedOpenings > 1 {
		r.probe("caller whose entries fail goes last")
		r.election.backoffUntil = r.now + 2*electionsFailAfter*r.tuning.Election
	}
}

// openingSupported reports whether an opening entry can still commit, judging by which
// processes have answered a message that was sent at or after a given time.
func (r *Replica) openingSupported(opening *Entry, since time.Duration) bool {
	answers := func(slot Slot) bool {
		// Another process in the slot may be answering, but only the seated process can acknowledge.
		f := &r.lead.followers[slot]
		return slot == r.slot || opening.Roster.Has(slot, f.process) && f.heard >= since
	}
	for slot := range r.others {
		// If a seated process is silent and another claims its slot, the replica has restarted. Only a
		// new call can seat it. Make that call, because the restarted replica may be hours of copying
		// ahead of the replicas that would otherwise have to complete the quorum.
		if opening.Roster.seatsMember(slot) && !answers(slot) && r.now < r.lead.followers[slot].claim.expires {
			return false
		}
	}
	return r.openingHasQuorums(opening, answers)
}
