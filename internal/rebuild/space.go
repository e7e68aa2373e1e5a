package rebuild

import "github.com/ledgerlog/ledgerlog/internal/storage/blob"

// PendingBytes returns how much has been asked of donors, or has come, and is not yet on the disk.
func (a *Agent) PendingBytes() int64 {
	bytes := a.storing
	for _, p := range a.peers.all {
		bytes += p.flow.bytes
	}
	return int64(bytes)
}

// steerWhileFull replaces steerCopy while the disk is full. Such a replica cannot take the
// entry that expires its history, so it could never free any space by itself. Instead it
// follows its peers' checkpoints, fetching only their manifests, and deletes what those expire.
func (a *Agent) steerWhileFull() {
	c := &a.copy
	a.makeRoom()
	best := a.peers.newest(a.now, a.usefulBeyond())
	switch {
	case c.next != noCheckpoint && a.blobs.Has(c.next.Manifest):
		a.plan()
	case best.Base.Index > c.target().Base.Index:
		a.host.Probe("rebuild: a full replica follows a manifest")
		a.choose(best, false)
	case a.forgotten(c.next.Manifest):
		a.listWishes()
	}
}

// wishesWhileFull is the wishlist while the disk is full.
func (a *Agent) wishesWhileFull() []blob.Ref {
	if a.copy.next == noCheckpoint || a.local.DiskExhausted {
		return nil
	}
	return []blob.Ref{a.copy.next.Manifest}
}
