package storage

import (
	"math"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// AllSegments makes [Store.Lend] keep every segment.
const AllSegments = math.MaxInt

// A lease is the one checkpoint that the store keeps for peers that are copying it.
type lease struct {
	checkpoint *OpenCheckpoint // nil if there is no lease
	segments   int             // how many of its segments are kept too, from the newest
}

func (l lease) keptSegments() []checkpoint.Segment {
	if l.checkpoint == nil {
		return nil
	}
	held := l.checkpoint.held
	return held[len(held)-min(l.segments, len(held)):]
}

// Lend is like [Store.Pin], but keeps so many of the checkpoint's newest segments too, and replaces the last loan.
// The zero Checkpoint ends the loan. So does one that the store no longer keeps, for which Lend reports false.
//
// The loan reaches the disk with the next Flush. After a restart it keeps all the segments that are left, until the next call.
func (s *Store) Lend(c Checkpoint, segments int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	set := &s.checkpoints
	next := lease{checkpoint: set.find(c), segments: segments}
	// While a copy goes on, the segments that it has fetched can wait for the next checkpoint's collection.
	givesUpSegments := segments == 0 && set.lease.segments > 0 && set.lease.checkpoint != set.newest
	set.needsGC = set.needsGC || next.checkpoint != set.lease.checkpoint || next.checkpoint != nil && givesUpSegments
	set.lease = next
	return next.checkpoint != nil
}

// find returns a checkpoint whose state is kept on this disk, or nil.
func (set *checkpointSet) find(c Checkpoint) *OpenCheckpoint {
	all := set.complete()
	if i := slices.IndexFunc(all, func(each *OpenCheckpoint) bool { return each.Checkpoint == c }); i >= 0 {
		return all[i]
	}
	return nil
}

// writeLease records the lease on the disk. On a full disk it leaves that for a later call.
func (s *Store) writeLease(l lease) error {
	var leased Checkpoint
	if l.checkpoint != nil {
		leased = l.checkpoint.Checkpoint
	}
	if err := checkpoint.WriteLease(s.fs, leased.Manifest); !vfs.IsNoSpace(err) {
		return err
	}
	return nil
}

// resumeLease takes over the last process's lease, unless its manifest is gone.
func (s *Store) resumeLease() error {
	manifest, err := checkpoint.ReadLease(s.fs)
	if err != nil || !s.blobs.Has(manifest) {
		return err
	}
	open, err := s.openCheckpoint(manifest)
	if IsDamage(err) {
		return nil
	}
	s.checkpoints.lease = lease{checkpoint: open, segments: AllSegments}
	return err
}
