package vsr

// A disk whose log has a hole has no history, and a cold start needs a quorum of disks that have. But if the end of
// that log is intact, the disk knows how much it has forgotten. It then copies from a peer, as in levelling.go. Once it holds a log
// that is no worse than the one it had, it is just a sound disk that has copied a better log, and has its history again.

// A Hole is what a disk knows of its state before its log was damaged. The zero Hole knows nothing.
// It is never stored, and a replica drops it on answering a roll call or finding a primary as a blank disk.
type Hole struct {
	Ended Point  // the log's last entry
	Disk  DiskID // the id that the disk lost with its history
}

// rememberHole keeps a disk's hole, unless the disk is an old image too, or nothing names its log.
// If the hole has taken the founding, the watermark may still name the log.
func (r *Replica) rememberHole(disk Disk) {
	log, mark := r.logID, disk.Watermark
	if log == (LogID{}) && mark != nil && mark.Stored.Index > 0 {
		log = mark.Log
	} else if !r.log.founded() {
		return
	}
	wentBack := mark != nil && mark.Log == log && (mark.View > disk.View || mark.Stored.Beats(disk.Hole.Ended))
	if disk.Hole != (Hole{}) && !wentBack {
		r.hole, r.logID = disk.Hole, log
	}
}

// mendLog acts on a poll that has found no primary. The copy waits a little, because a cold start may not need this disk.
func (r *Replica) mendLog() {
	reports, head := &r.poll.reports, r.log.head()
	if reports.anyInTouch() || !r.Membership().HasQuorum(reports.where(peerReport.received)) {
		return
	}
	if r.hole.Ended.Beats(head) {
		if holder, found := reports.bestHistory(); found && !r.hole.Ended.Beats(reports[holder].Head) {
			r.noteStalemate()
			r.copyBetterLog(reports)
		}
	} else if r.log.durable == head.Index && r.log.reset == nil && r.write == nil {
		r.probe("mended log has its history again")
		r.watermark.disk, r.hole = r.hole.Disk.Renewed(r.watermark.disk), Hole{}
		r.recordHistory()
	}
}
