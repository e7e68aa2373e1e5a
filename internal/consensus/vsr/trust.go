package vsr

import (
	"cmp"
	"slices"
)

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
	// A slot that has answered from another branch is running no cluster, unless that branch is a rival.
	accounted := r.answering(reports) | r.forked()&^r.rivals()
	return r.knownSlots(reports) &^ accounted &^ (harmless &^ r.Membership().Slots())
}

// knownSlots returns the slots of this log, and those that this replica or an answerer has an
// address for. A cluster file may name machines that were added after this log ends.
func (r *Replica) knownSlots(reports *peerReports) SlotSet {
	known := r.Membership().Slots() | r.contacts
	for _, report := range reports {
		known |= report.Contacts
	}
	return known&^r.retired | r.Membership().Slots()
}

// SetRetired names the slots that an entry which is not yet executed strikes from the addresses. Such an entry follows
// the commit of the slot's removal, so a cold start need not await the slot, whether or not that entry commits.
func (r *Replica) SetRetired(slots SlotSet) { r.retired = slots }

// historyQuorums reports whether every roster that the log lists has a quorum of members whose
// disks have history, and have not been replaced.
func (r *Replica) historyQuorums(reports *peerReports) bool {
	counted := reports.where(r.hasOwnHistory)
	return r.log.everyListedRoster(func(roster *Roster) bool { return majority(counted, roster.Members) })
}

func (r *Replica) hasOwnHistory(report peerReport) bool { return report.History && !r.replaced(report) }

// answering returns the slots whose reports count as answers to a roll call. A replaced disk does not answer
// for its slot: the disk that replaced it may hold commits that every answerer lacks.
func (r *Replica) answering(reports *peerReports) SlotSet {
	return reports.where(func(report peerReport) bool {
		// A better log stops the call in any case. It may also show that this log names the wrong disk.
		return report.received() && (!r.succeeded(report) || r.showsBetterLog(report))
	})
}

// AnsweredByReplaced returns the slots in which the host reaches a replaced disk, while no answerer has a primary. A roll
// call awaits each such slot, and the disk's successor may be running at another address. Only direct answers to the
// current poll count, since any other may be from a process that the host no longer dials.
func (r *Replica) AnsweredByReplaced() SlotSet {
	if r.poll == nil || r.poll.reports.anyInTouch() {
		return 0
	}
	direct := r.poll.reports.where(func(report peerReport) bool { return report.received() && !report.from.Relayed })
	return direct &^ r.answering(&r.poll.reports)
}

// succeeded reports whether a report is from a disk with history, and a listed roster names another disk in its slot.
func (r *Replica) succeeded(report peerReport) bool {
	return report.History && report.Disk.Replaced(r.log.appendListedDisks(make([]DiskID, 0, usualRosters), report.from.Slot)...)
}

// replaced reports whether another disk or a copy has taken the place of a report's disk. The report's
// disk then lacks whatever its successor acknowledged, just as a blank disk does.
func (r *Replica) replaced(report peerReport) bool {
	named := r.log.appendListedDisks(make([]DiskID, 0, usualRosters), report.from.Slot)
	// A disk keeps its whole id while it is vouched for. So if no seat names it, a copy has taken its place.
	copied := report.Vouched && report.Disk != 0 && len(named) > 0 && !slices.Contains(named, report.Disk)
	return r.succeeded(report) || copied
}

// usualRosters is room on the stack for the disks of the listed rosters.
const usualRosters = 4

// appendListedDisks appends the disks that the listed rosters name in a slot. An earlier build may have named none.
func (w *logTail) appendListedDisks(disks []DiskID, slot Slot) []DiskID {
	w.everyListedRoster(func(roster *Roster) bool {
		if disk := roster.Disks[slot]; disk != 0 {
			disks = append(disks, disk)
		}
		return true
	})
	return disks
}

// diskStateOf returns the state that a report gives its disk, unless this log shows the disk to be replaced.
func (r *Replica) diskStateOf(report peerReport) DiskState {
	if report.History && r.replaced(report) {
		return Replaced
	}
	return report.diskState()
}

// rememberNewDisk notes in the hard state any entry, of those about to be committed, that gives this slot to
// another disk. Until a log shows that commit, it lists rosters that name both disks, and neither disk counts.
// So the new disk does not vote before it can report that commit after any crash.
func (r *Replica) rememberNewDisk(through Index) {
	disk := r.log.committed.Roster.Disks[r.slot]
	for _, e := range r.log.rosters {
		next := e.Roster.Disks[r.slot]
		if e.Index <= through && next.Replaced(disk) {
			r.hardState.NewDiskAt = e.Point
		}
		disk = cmp.Or(next, disk)
	}
}

// hearsOfLaterPrimary reports whether a peer that has a working primary knows of a commit which this log
// lacks. Such a peer would ignore a call, and so counts as silent, but it proves that the log is out of date.
func (r *Replica) hearsOfLaterPrimary() bool {
	recent := r.recentReports()
	return recent.where(func(report peerReport) bool { return report.InTouch && r.lacks(report.Commit) }) != 0
}

// lacksWatermark reports whether a report's watermark names a commit that this replica's log lacks.
// A watermark outlives its disk, so even a blank answerer may prove that the log is out of date.
func (r *Replica) lacksWatermark(report peerReport) bool {
	return report.Watermark.Log == r.logID && r.lacks(report.Watermark.Stored)
}

// checkOldDisks guards the two changes that fewAreSilent cannot allow for. A log that misses an addition
// does not know that the new slot is silent. A log that misses a shrinking takes a quorum for too few.
// Either log may be on a disk that is down, or in a snapshot, so the primary cannot rule that log out.
func (c Change) checkOldDisks() Refusal {
	if c.AllowOldDisks || c.Add == 0 && c.Demote.Len() <= c.Promote.Len() {
		return Refusal{}
	}
	return Refusal{Reason: OldSnapshots}
}

// everyListedRoster reports whether a condition holds for the last committed roster and every later one.
func (w *logTail) everyListedRoster(holds func(*Roster) bool) bool {
	return holds(&w.committed.Roster) && !slices.ContainsFunc(w.rosters, func(e *Entry) bool { return !holds(e.Roster) })
}
