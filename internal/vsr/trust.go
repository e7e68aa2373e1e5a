package vsr

import "slices"

// A roll call goes by the rosters of the best log that it hears, and that log may be out of date.
// Former members, machines that were replaced and old images all hold such logs, and agree with
// each other. This file has the rules that keep them from starting a second cluster beside the
// real one. docs/protocol.md, "Old machines", gives the argument and its limit.

// fewAreSilent reports whether at most f slots are silent, whether they are listed or not. Any
// f+1 slots may be a quorum of later members, of which this log knows nothing. A growth that
// may never have committed does not raise f.
func (r *Replica) fewAreSilent(reports *peerReports) bool {
	silent := r.silentKnown(reports).Len()
	return r.log.everyListedRoster(func(roster *Roster) bool { return silent <= roster.Members.Len()/2 })
}

// silentKnown returns the known slots that have not answered.
func (r *Replica) silentKnown(reports *peerReports) SlotSet {
	// The call goes only to the log's slots. Any other slot is heard through the polls.
	recent := r.recentReports()
	harmless := recent.where(func(report peerReport) bool { return report.received() && !report.InTouch && !r.showsBetterLog(report) })
	return r.knownSlots(reports) &^ reports.where(peerReport.received) &^ (harmless &^ r.Membership().Slots())
}

// knownSlots returns the slots of this log, and those that this replica or an answerer has an
// address for. A cluster file may name machines that were added after this log ends.
func (r *Replica) knownSlots(reports *peerReports) SlotSet {
	known := r.Membership().Slots() | r.contacts
	for _, report := range reports {
		known |= report.Contacts
	}
	return known
}

// historyQuorums reports whether every roster that the log lists has a quorum of members whose
// disks have history, and have not been replaced.
func (r *Replica) historyQuorums(reports *peerReports) bool {
	return r.log.everyListedRoster(func(roster *Roster) bool {
		counts := func(slot Slot) bool { return reports[slot].History && !r.replacedIn(roster, reports[slot]) }
		return majority(roster.Members.Where(counts), roster.Members)
	})
}

// replacedIn reports whether a roster seats another disk in the slot of a report's sender. The
// sender's disk then lacks whatever that other disk acknowledged, just as a blank disk does.
func (r *Replica) replacedIn(roster *Roster, report peerReport) bool {
	slot := report.from.Slot
	if roster.Disks[slot] == 0 || report.Disk == 0 {
		return false // the seat is vacant, or an earlier build gave one of the disks no id
	}
	if !report.Disk.sameOrigin(roster.Disks[slot]) {
		return true
	}
	// A disk keeps its whole id while it is vouched for. So if no seat names it, a copy has taken its place.
	return report.Vouched && r.log.everyListedRoster(func(other *Roster) bool { return other.Disks[slot] != report.Disk })
}

// lacksWatermark reports whether a report's watermark names a commit that this replica's log lacks.
// A watermark outlives its disk, so even a blank answerer may prove that the log is out of date.
func (r *Replica) lacksWatermark(report peerReport) bool {
	return report.Watermark.Log == r.logID && r.lacks(report.Watermark.Stored)
}

// checkOldDisks guards the two changes that fewAreSilent cannot allow for. A log that misses an addition
// does not know that the new slot is silent. A log that misses a shrinking takes a quorum for too few.
func (r *Replica) checkOldDisks(c Change) Refusal {
	if c.AllowOldDisks || c.Add == 0 && c.Demote.Len() <= c.Promote.Len() {
		return Refusal{}
	}
	members := r.log.latestRoster().Members
	// Snapshots of two machines would be a vouched quorum, although five members must tolerate them.
	if c.Add != 0 && members.Len() == 3 && r.tuning.ColdStart > 0 {
		return Refusal{Reason: OldSnapshots}
	}
	// A member that is down keeps a log without the change for as long as its disk exists.
	down := members.Where(func(slot Slot) bool { return slot != r.slot && r.silent(&r.lead.followers[slot]) })
	if down != 0 {
		return Refusal{WouldMiss, down}
	}
	return Refusal{}
}

// everyListedRoster reports whether a condition holds for the last committed roster and every later one.
func (w *logTail) everyListedRoster(holds func(*Roster) bool) bool {
	return holds(&w.committed.Roster) && !slices.ContainsFunc(w.rosters, func(e *Entry) bool { return !holds(e.Roster) })
}
