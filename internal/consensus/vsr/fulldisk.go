package vsr

// A replica whose disk is full can store no more entries. The safety argument needs no new
// case for that. At first the replica drops the entries that it is sent, as the network
// might. Later it gives up its vote, as a restart would.

// SetDiskFull says whether the disk is too full for more entries. If so, a follower drops the
// entries that the primary sends, and reports that it is pulling, so that no more are sent. It
// still answers elections and roll calls, because storing a view takes no new space.
func (r *Replica) SetDiskFull(full bool) {
	if full && !r.diskFull {
		r.diskFullSince = r.now
	}
	r.diskFull = full
}

// tickFullDisk gives up the vote once the disk has been full for Tuning.Stall. Otherwise this
// voter's replies could sustain a primary that can commit nothing, not even another replica's
// seat. The voter first waits until all that it holds is durable, so that giving up the vote
// is exactly a restart.
func (r *Replica) tickFullDisk() {
	durable := r.write == nil && r.syncedHardState == r.hardState && r.log.durable == r.log.head().Index
	fullForLong := r.diskFull && r.now-r.diskFullSince > r.tuning.Stall
	if r.voter && durable && fullForLong {
		r.probe("voter with a full disk gives up its vote")
		r.reincarnate()
	}
}
