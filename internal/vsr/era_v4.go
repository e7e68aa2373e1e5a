package vsr

import "time"

// A roll call that goes without the history of some slot may, beyond the fault budget, lose committed entries.
// The disk that it went without can return with them, on a branch that is longer and has had more elections.
// So such a call skips to a view that the lost branch has not reached: the first of a new era. Every entry, report
// and checkpoint names its view, and so shows which of two branches the cluster went on with.
//
// Any higher view is safe, and within the fault budget there is only one branch. So the clock that numbers
// the eras has no bearing on the promises. Nor does it choose between two branches that both began eras: see rivals_v4.go.

// An Era is a range of consecutive views.
type Era uint64

const (
	viewsPerEra = 100_000 // at least 6,250 elections
	// An era's number is the seconds from eraEpoch to its roll call, since the lost branch may have begun eras too.
	// maxClockEra leaves the highest views unused, whatever a clock says.
	eraEpoch    = 1_577_836_800 // the start of 2020, in Unix seconds
	maxClockEra = 2_000_000_000
)

// Era returns the era that a view belongs to.
func (v View) Era() Era { return Era(v / viewsPerEra) }

// Start returns an era's lowest view.
func (e Era) Start() View { return View(e) * viewsPerEra }

// newEra returns the start of the era that a roll call begins, given who will answer. It is zero if the call begins none.
// A standby or a vacant slot counts too: no call awaits it, but it may hold entries that this log lacks.
func (r *Replica) newEra(reports *peerReports) View {
	if r.log.latestRoster().Version >= generationsFrom || r.Membership().Slots()&^reports.where(r.hasOwnHistory) == 0 {
		return 0
	}
	r.probe("roll call begins an era")
	byClock := Era(min(max(r.wall/int64(time.Second)-eraEpoch, 0), maxClockEra))
	return max(byClock, r.eraAboveRivals(reports)).Start()
}

// supersedes reports whether a peer's committed entry is on a branch that the cluster has left: this log
// has committed an entry of a later era, at no higher an index. Views never fall along one log.
func (w *logTail) supersedes(committed Point) bool {
	return w.committed.Roster.Version < generationsFrom && committed.View.Era() < w.committed.View.Era() && committed.Index >= w.committed.Index
}

// holdsLongerBranch reports whether a peer has committed more than this log, on a branch that this log supersedes.
func (r *Replica) holdsLongerBranch(report peerReport) bool {
	return report.Commit.Index > r.log.committed.Index && r.log.supersedes(report.Commit)
}

// seesRivalCluster reports whether the disks with a longer, superseded branch are a quorum of their own members. The call
// that began the later era cannot have heard a quorum of those members. So this log may be the work of old
// disks, and the other branch the real cluster's. Only an operator can tell. The same holds if a quorum of other
// disks object to this branch.
func (r *Replica) seesRivalCluster(reports *peerReports) bool {
	if r.branches.objectors != 0 {
		return true
	}
	rivals := reports.where(func(report peerReport) bool { return report.History && r.holdsLongerBranch(report) })
	return rivals.Where(func(slot Slot) bool { return reports[slot].Membership.HasQuorum(rivals) }) != 0
}

// noteCommitted records that some replica knows an entry of a view to be committed. A blank replica
// does not know its log yet, and may hear from several.
func (r *Replica) noteCommitted(log LogID, view View) {
	if r.usesEras() {
		r.latestEras[log] = max(r.latestEras[log], view.Era())
	}
}

// donorEra returns the era that a peer's log must have reached, for this replica to copy from that peer. A log that
// ends earlier is either behind, or on a lost branch. A working primary always qualifies.
func (r *Replica) donorEra() Era {
	era := max(r.latestEras[r.logID], r.log.committed.View.Era())
	if r.inTouch() {
		return min(era, r.hardState.View.Era())
	}
	return era
}

// mustUndoEra reports whether this log ends in an era that nobody knows to have committed, while a disk with history
// holds a commit that this log lacks. The call that began the era has then lost nothing yet, and that commit is pulled.
func (r *Replica) mustUndoEra(reports *peerReports) bool {
	holdsMore := func(report peerReport) bool { return report.History && r.lacks(report.Commit) }
	return r.usesEras() && r.log.head().View.Era() > r.donorEra() && reports.where(holdsMore) != 0
}
