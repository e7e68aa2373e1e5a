package rebuild

import (
	"math"

	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// A diskCredit is credit-based flow control on disk space. Without it, a fast copy could write
// more than the disk has free between two measurements of the disk. Each request spends credit,
// and each measurement grants more. Until the first grant there is no limit.
type diskCredit struct {
	limited      bool  // there has been a grant
	limitBytes   int64 // requests stop once spentBytes exceeds this
	spentBytes   int64 // the disk space for all the data ever requested
	largestBytes int64 // the most that one request has asked for
}

func (c *diskCredit) grant(limitBytes int64) {
	c.limited = true
	c.limitBytes = limitBytes
}

// spend accounts for a request whose reply will take up to so many bytes of the disk.
func (c *diskCredit) spend(bytes int) {
	c.spentBytes += int64(bytes)
	c.largestBytes = max(c.largestBytes, int64(bytes))
}

// left returns the credit that has not been spent, in bytes. It may be negative.
func (c *diskCredit) left() int64 {
	if !c.limited {
		return math.MaxInt64
	}
	return c.limitBytes - c.spentBytes
}

// storedBytes implements [Agent.StoredBytes]. It assumes that every outstanding request is as large as the largest.
func (r *Receiver) storedBytes() int64 {
	outstanding := int64(r.scheduler.PendingRequests()+r.archive.pending) * r.credit.largestBytes
	return r.credit.spentBytes - int64(r.unwrittenBytes()) - outstanding
}

// diskHasRoom reports whether the disk has room for another reply. The credit doesn't apply
// while the disk is full, because blobsForFullDisk then decides what may be fetched.
func (r *Receiver) diskHasRoom() bool { return r.local.DiskFull || r.credit.left() >= 0 }

// advanceCopyOnFullDisk takes the place of the usual copy while the disk is full.
//
// A replica with a full disk can't store the log entry that would expire its history, so it could
// never free space by itself. Instead it follows its peers' checkpoints, fetches only their
// manifests, and deletes the segments that those manifests show to have expired.
//
// After that it cannot execute its log. So it first waits for the checkpoints of the entries that it has, which may free the space.
func (r *Receiver) advanceCopyOnFullDisk() {
	c := &r.copy
	if !c.active() && r.now-r.spaceChangedAt < checkpointTime {
		return
	}
	r.releaseExpiredSegments()
	newest := r.newestUsefulCheckpoint()
	switch {
	case c.phase == fetchingManifest && r.blobs.Has(c.target.Manifest):
		r.startPlanning()
	case newest.Base.Index > c.target.Base.Index:
		r.host.Probe("rebuild: a full replica follows a manifest")
		r.setTarget(newest, false)
	case c.phase == fetchingManifest && r.vanished(c.target.Manifest):
		r.refreshDownloads()
	}
}

// blobsForFullDisk lists the blobs to download while the disk is full: at most the target's manifest.
func (r *Receiver) blobsForFullDisk() []blob.Ref {
	manifest := r.copy.target.Manifest
	// Besides the manifest, the store writes its table of chunk hashes, and a marker of the target.
	neededBytes := 2*manifest.Size + 4*vfs.BlockSize
	if !r.copy.awaitsPlan() || r.local.DiskFreeBytes < neededBytes {
		return nil
	}
	return []blob.Ref{manifest}
}

// StateIsUseless reports whether only a peer's checkpoint can help this replica, and its own checkpoints
// and entries can help nobody: it has deleted some of their history, a quorum has a later checkpoint,
// and the entries between the two are gone. It is false while the peers' checkpoints are shrinking, since a later one may fit.
func (a *Agent) StateIsUseless() bool {
	r := a.receiver
	return !r.copy.plan.Shrinking && r.copy.releasedFor > r.learned() && r.copy.phase != installing && r.peers.entryUnavailable(r.now, r.learned()+1)
}
