package rebuild

import (
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// An allowance is credit-based flow control on disk space. A fast copy could write more
// between two measurements of the disk than is free. The zero allowance has no limit.
type allowance struct {
	limited      bool
	limitBytes   int64 // that askedBytes may reach
	askedBytes   int64 // ever, as they will be stored
	largestBytes int64 // of one request
}

func (w *allowance) spend(bytes int) {
	w.askedBytes += int64(bytes)
	w.largestBytes = max(w.largestBytes, int64(bytes))
}

func (w *allowance) usedUp() bool { return w.limited && w.askedBytes > w.limitBytes }

// StoredBytes returns how much of all that has been asked of donors can no longer come
// to the disk, because it is already there or was lost. It errs on the low side.
func (a *Agent) StoredBytes() int64 {
	bytes := a.allowance.askedBytes - int64(a.storing)
	for _, p := range a.peers.all {
		bytes -= int64(len(p.flow.pending)) * a.allowance.largestBytes
	}
	return bytes
}

// Allow stops requests once they exceed an earlier result of [Agent.StoredBytes] by the
// room that the disk had then.
func (a *Agent) Allow(storedBytes, roomBytes int64) {
	a.allowance.limited, a.allowance.limitBytes = true, storedBytes+roomBytes
}

// mayAsk reports whether the disk has room for another reply. While it is full, the wishlist decides.
func (a *Agent) mayAsk() bool { return a.local.DiskFull || !a.allowance.usedUp() }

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
	// Besides the manifest there are its table of hashes, and a marker.
	neededBytes := 2*a.copy.next.Manifest.Size + 4*vfs.BlockSize
	if a.copy.next == noCheckpoint || a.local.DiskFreeBytes < neededBytes {
		return nil
	}
	return []blob.Ref{a.copy.next.Manifest}
}
