package vsr

import "slices"

// A disk whose log has a hole has no history, and a cold start needs a quorum of disks that have. But if the end of
// that log is intact, the disk knows how much it has forgotten. It then copies from a peer, as in levelling.go. If that peer's log
// reaches only across the hole, the disk goes on with its own entries past the hole, which their hashes join to the copy. Once it holds
// a log that is no worse than the one it had, it is just a sound disk that has copied a better log, and has its history again.

// A Hole is what a disk knows of its state before its log was damaged. The zero Hole knows nothing.
// A replica drops it on answering a roll call or finding a primary as a blank disk.
type Hole struct {
	Ended Point  // the log's last entry
	Disk  DiskID // the id that the disk lost with its history
}

// Stranded describes the consecutive intact entries that the host keeps from past a hole. The last of them is
// [Hole.Ended]. The zero Stranded describes none.
type Stranded struct {
	First  Index // of the first entry
	Parent Hash  // of the entry before, which the log has lost
}

// mending is a replica's progress with its stranded entries.
type mending struct {
	Stranded
	wanted  bool  // no peer's log suffices, so the host must look for those entries
	located bool  // the host has looked
	joined  Point // the last of those entries that the log has taken
}

// WantsStranded returns the log's old end, and whether the host should find the entries before it for [Replica.SetStranded].
// That reads whole files, so it is left until no peer can mend the log alone.
func (r *Replica) WantsStranded() (ended Point, wanted bool) {
	return r.hardState.Hole.Ended, r.mending.wanted && !r.mending.located
}

// SetStranded says which entries the host has found.
func (r *Replica) SetStranded(found Stranded) { r.mending = mending{Stranded: found, located: true} }

// rememberHole keeps a disk's hole, unless the disk is an old image too, or nothing names its log.
// If the hole has taken the founding, the watermark may still name the log.
func (r *Replica) rememberHole(disk Disk) {
	r.hardState.Hole = Hole{}
	log, mark := r.logID, disk.Watermark
	if log == (LogID{}) && mark != nil && mark.Stored.Index > 0 {
		log = mark.Log
	} else if !r.log.founded() {
		return
	}
	wentBack := mark != nil && mark.Log == log && (mark.View > disk.View || mark.Stored.Beats(disk.Hole.Ended))
	if disk.Hole != (Hole{}) && !wentBack {
		r.hardState.Hole, r.logID = disk.Hole, log
	}
}

// mendLog acts on a poll that has found no primary. The copy waits a little, because a cold start may not need this disk.
func (r *Replica) mendLog() {
	reports, head, hole := &r.poll.reports, r.log.head(), r.hardState.Hole
	if reports.anyInTouch() || !r.Membership().HasQuorum(reports.where(peerReport.received)) {
		return
	}
	if hole.Ended.Beats(head) {
		if holder, found := r.holderForHole(reports); found {
			r.noteStalemate()
			r.copyLogOf(reports[holder])
		}
	} else if r.log.durable == head.Index && r.log.reset == nil && r.write == nil {
		r.probe("mended log has its history again")
		r.watermark.disk = hole.Disk.Renewed(r.watermark.disk)
		r.recordHistory()
	}
}

// holderForHole returns a peer whose log is no worse than this disk's was, or else one whose log may reach the stranded
// entries. The second needs no history, because the hashes show whether its entries are the lost ones.
func (r *Replica) holderForHole(reports *peerReports) (holder Slot, found bool) {
	if best, ok := reports.bestHistory(); ok && !r.hardState.Hole.Ended.Beats(reports[best].Head) {
		return best, true
	}
	r.mending.wanted = true
	if r.mending.First == 0 || r.reachesStranded() {
		return 0, false
	}
	for slot, report := range reports {
		if report.received() && report.Head.Index+1 >= r.mending.First && (!found || report.Head.Beats(reports[holder].Head)) {
			holder, found = Slot(slot), true
		}
	}
	return holder, found
}

// replacesEntriesBeforeHole reports whether a part of a log that is worse than this disk's was would replace entries of this log.
// Those entries may have committed, and have no other intact copy.
func (r *Replica) replacesEntriesBeforeHole(m LogEnd) bool {
	replaces := func(e *Entry) bool {
		return e.Index > r.log.committed.Index && e.Index <= r.log.head().Index && !r.log.has(e.Point)
	}
	return r.hardState.Hole.Ended.Beats(m.Head) && slices.ContainsFunc(m.Entries, replaces)
}

// reachesStranded reports whether the log holds the entry before the stranded ones, or has committed past that entry.
func (r *Replica) reachesStranded() bool {
	before := r.mending.First - 1
	return r.mending.First != 0 && before <= r.log.head().Index &&
		(before < r.log.committed.Index || r.log.pointAt(before).Hash == r.mending.Parent)
}

// NextStranded returns the index from which the host should read stranded entries for [Replica.JoinStranded], or zero.
func (r *Replica) NextStranded() Index {
	head := r.log.head()
	if r.mending.First == 0 || !r.hardState.Hole.Ended.Beats(head) || !r.reachesStranded() || r.log.durable < head.Index || r.diskFull {
		return 0
	}
	next := max(r.mending.First, r.log.committed.Index+1)
	if joined := r.mending.joined; r.log.has(joined) {
		next = max(next, joined.Index+1)
	}
	return next
}

// JoinStranded puts consecutive stranded entries back in the log, and commits what their headers show to be
// committed, as a start does. If there are none, or they do not join, the replica asks for no more.
func (r *Replica) JoinStranded(entries []*Entry) {
	overtaken := len(entries) > 0 && entries[len(entries)-1].Index <= r.log.committed.Index
	if overtaken || !r.hardState.Hole.Ended.Beats(r.log.head()) || r.stopIfAnyUnsupported(entries) {
		return
	}
	if len(entries) == 0 || !r.merge(entries, r.log.generations.Last()) {
		r.SetStranded(Stranded{})
		return
	}
	r.probe("stranded entries join the log")
	last := entries[len(entries)-1]
	r.mending.joined = last.Point
	r.commit(last.Commit)
}
