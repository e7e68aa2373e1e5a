package vsr

// A replica whose disk is full can store no more entries. To the protocol that is nothing
// new: first the entries that it is sent are lost, and then it restarts.

// SetDiskFull says whether the disk is too full for more entries. If so, a follower drops
// those that the primary sends, and is Behind, so that no more are sent. It still answers
// elections and roll calls, whose promises take no new space.
func (r *Replica) SetDiskFull(full bool) {
	if full && !r.diskFull {
		r.diskFullSince = r.now
	}
	r.diskFull = full
}

// tickFullDisk gives up the vote once the disk has been full for long. Otherwise this voter
// could keep a primary in office that can commit nothing, not even another replica's seat.
// It waits until all that it holds is durable, so that the step is exactly a restart.
func (r *Replica) tickFullDisk() {
	durable := r.write == nil && r.stored == r.hardState && r.log.durable == r.log.head().Index
	if r.diskFull && r.voter && durable && r.now-r.diskFullSince > r.tuning.Stall {
		r.probe("voter with a full disk gives up its vote")
		r.reincarnate()
	}
}
