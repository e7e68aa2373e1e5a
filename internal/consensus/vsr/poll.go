package vsr

import (
	"errors"
	"fmt"
	"time"
)

// A poll asks every peer for a Report, and commits nobody to anything. The same exchange
// serves as the pre-vote, as the paper's recovery request, and as the check that a roll
// call or a founding makes before it takes anyone's seat away.
type poll struct {
	nonce         uint64        // proves that a report was made after this poll began
	began, sent   time.Duration // when the Poll was first and last sent
	commit        Point         // this log's last commit when the poll began
	forSeat       bool          // this replica already wanted a seat when the poll began
	checksDisks   bool          // see Poll.CheckDisk
	reports       peerReports   // includes this replica's own, once any peer has replied
	foreignVoters SlotSet       // the slots that replied as voters of a different log

	resendAt [MaxSlots]time.Duration // the earliest time at which a voter sends the Poll to each slot again
}

// A peerReport is a Report and its sender. The zero value means that no report has come.
type peerReport struct {
	from Sender
	Report
}

func (report peerReport) received() bool { return report.from.Incarnation != 0 }

// withBestRoute returns a report as if it had come by the same route as an earlier report from the
// same process, if the report is only a copy: see [Report.Returned].
func (report peerReport) withBestRoute(earlier peerReport) peerReport {
	if report.Returned && earlier.from.Incarnation == report.from.Incarnation {
		report.Returned, report.from.Relayed = earlier.Returned, earlier.from.Relayed
	}
	return report
}

// peerReports holds the latest report from each slot.
type peerReports [MaxSlots]peerReport

// where returns the slots whose reports meet a condition.
func (reports *peerReports) where(holds func(peerReport) bool) SlotSet {
	return FirstSlots(MaxSlots).Where(func(slot Slot) bool { return holds(reports[slot]) })
}

func (reports *peerReports) highestView() (view View) {
	for _, report := range reports {
		view = max(view, report.View)
	}
	return view
}

// ErrWrongLog reports a disk from another founding of the cluster.
var ErrWrongLog = errors.New("the data directory belongs to a different log than the running cluster")

// tickPoll begins a poll, resends the current poll, or replaces a poll that is older than
// an election timeout. A non-voter polls all the time. A voter polls only to campaign or found.
func (r *Replica) tickPoll() {
	if r.voter && r.founding == nil && !r.mayCampaign() {
		r.poll = nil
		r.keepSeat()
		return
	}
	// A voter resends sooner: it polls only when there is no primary, so clients are waiting.
	resend := r.tuning.Heartbeat
	if r.voter {
		resend /= 5
	}
	switch {
	case r.poll == nil && r.now >= r.recovery.nextPoll, r.poll != nil && r.now-r.poll.began > r.tuning.Election:
		r.beginPoll()
	case r.poll != nil && r.now-r.poll.sent >= resend:
		r.sendPoll()
	}
}

func (r *Replica) beginPoll() {
	r.poll = &poll{nonce: r.nonce(), began: r.now, commit: r.log.committed.Point, forSeat: r.wantsSeat(), checksDisks: r.stalemateLasted(electionsFailAfter)}
	r.sendPoll()
}

func (r *Replica) sendPoll() {
	r.poll.sent = r.now
	for slot := range ((r.Membership().Slots() | r.contacts) &^ SetOf(r.slot)).All {
		if r.voter && r.now < r.poll.resendAt[slot] {
			continue
		}
		r.poll.resendAt[slot] = r.now + min(r.hints.RoundTrips[slot], r.tuning.Election/2)
		r.send(slot, Poll{
			Nonce: r.poll.nonce, View: r.hardState.View, Blank: !r.hardState.EverSeated, Deaf: r.deaf(), CheckDisk: r.poll.checksDisks,
			CatchUp: r.lagging().Has(slot),
		})
	}
}

// report describes this replica, for a poll or a roll call.
func (r *Replica) report(nonce uint64) Report {
	var commit Point
	if r.log.founded() { // any commit that is reported rules out a founding
		commit = r.log.committed.Point
	}
	var mark Watermark
	if !r.hardState.EverSeated { // a disk with history holds all that its watermark names
		mark = r.watermark.stored
	}
	return Report{
		Nonce: nonce, View: r.hardState.View, History: r.hardState.EverSeated,
		Log: r.log.roster().Log, Head: r.log.head(), Commit: commit,
		InTouch: r.inTouch(), Leading: r.lead != nil, Membership: r.Membership(), Version: r.log.committed.Roster.Version,
		Vouched: r.hardState.Vouched, Disk: r.watermark.disk, WentBack: r.watermark.wentBack, Copied: r.hardState.Copied, HeadTime: r.log.headTime(),
		Contacts: r.contacts, Watermark: mark, Tenure: r.reportedTenure(), Readiness: r.readiness(),
	}
}

func (r *Replica) onPoll(from Sender, m Poll) {
	r.tenure.Doubted |= m.Doubted
	r.notePoller(from)
	if r.lead != nil && m.View > r.hardState.View && r.Membership().Slots().Has(from.Slot) && r.log.generations.Admits(from.Standing) {
		// The asker has entered a higher view, for example in an election that failed, and a
		// view never falls. So the asker can never follow this primary. Only a new election, in
		// a view above the asker's, lets it rejoin.
		r.probe("stored view above the primary's")
		r.resign(r.slot, "a replica has promised a later view")
		r.deferTo(r.slot) // nothing is wrong with this replica, so it stands again at once
		r.enterView(m.View)
	}
	r.challengeClaim(from, m)
	// A voter that polls for answers is about to campaign; see yieldsToRival.
	if from.Voter && m.Nonce != 0 {
		r.election.rivalUntil[from.Slot] = r.now + r.tuning.Heartbeat
	}
	r.notePoll(from, m)
	if m.CatchUp {
		r.catchUpFor(from)
	}
	report := r.reportFor(from, m.Nonce)
	report.Taken = r.reportTaken(from)
	report.Unchecked = m.CheckDisk && !r.checkDisk()
	r.send(from.Slot, report)
	r.sendLogEnd(from.Slot, m.CopyAfter)
}

// onReport records a report, and acts as soon as the reports so far allow a decision.
func (r *Replica) onReport(from Sender, m Report) {
	report := r.newPeerReport(from, m)
	r.noteClaim(report)
	if r.call != nil {
		r.onConfirmation(report)
		return
	}
	if r.poll == nil || m.Nonce != r.poll.nonce {
		return
	}
	if !r.continuesBranch(from) || r.OutsideWatermark(from) {
		report.Taken = false // no other branch can stop this process
	} else {
		// A build that is too old says so before it copies anything.
		if report.Commit.Index > 0 && r.stopIfUnsupported(report.Version) {
			return
		}
		r.stopIfRemoved(report)
	}
	r.LearnCommit(from, report.Commit)
	if r.poll == nil {
		return // that commit changed this replica's seat, which ended the poll
	}
	if report.Commit.Beats(r.log.committed.Point) && !r.inTouch() {
		if report.Commit.Beats(r.recovery.lackedCommit) {
			r.recovery.lackedCommit = report.Commit
		}
		// There is no primary to push the missing entries. But a voter first gives an election
		// some time, because the new primary would send the same entries again.
		electing := r.voter && r.now-r.election.contactEnds < 2*r.tuning.Election
		r.recovery.pulling = r.recovery.pulling || !electing
	}
	r.poll.reports[from.Slot] = report.withBestRoute(r.poll.reports[from.Slot])
	r.poll.reports[r.slot] = peerReport{from: r.Self(), Report: r.report(m.Nonce)}
	r.recordAttendance(report)

	if !r.actOnPoll() {
		r.considerRollCall()
	}
}

// actOnPoll advances whatever the poll was started for, and reports whether that has
// made a roll call unnecessary.
func (r *Replica) actOnPoll() bool {
	if r.founding != nil && r.advanceFounding() {
		return true
	}
	r.stopIfSlotTaken()
	if r.voter && r.advancePreVote() {
		return true
	}
	return !r.voter && r.advanceRecovery()
}

// newPeerReport pairs a report with its sender. If the sender's entries belong to another
// log, as those left by an interrupted founding may, the sender counts as blank.
func (r *Replica) newPeerReport(from Sender, m Report) peerReport {
	if r.logID != (LogID{}) && m.Log != r.logID {
		m.History, m.Vouched, m.Head, m.Commit = false, false, Point{}, Point{}
	}
	// A log that lacks this one's commits is not the better, whatever view it ends in.
	if list, known := r.generationsOf(from); known && !list.Admits(r.standing()) && r.branch().Current() && m.Head.Beats(r.log.head()) {
		m.Head = Point{}
	}
	return peerReport{from, m}
}

// onForeignLog handles a message from a process that belongs to a different log. The
// message has no effect on the protocol. But polls are answered and the answers counted,
// so that a replica on the wrong directory finds a quorum against it, and exits.
func (r *Replica) onForeignLog(from Sender, message Message) {
	switch m := message.(type) {
	case Poll:
		r.send(from.Slot, Report{Nonce: m.Nonce})
	case Report:
		if r.poll == nil || m.Nonce != r.poll.nonce {
			return
		}
		if from.Voter {
			r.poll.foreignVoters |= SetOf(from.Slot)
		}
		if r.Membership().HasQuorum(r.poll.foreignVoters) {
			r.err = fmt.Errorf("%w: it holds log %s, and they run log %s; "+
				"keep this directory, which may hold the only copy of its log, and find out which log is the right one", ErrWrongLog, r.logID, from.Log)
		}
	}
}
