package statemachine

import (
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// A segment's hash is known only once the segment is on disk, for which execution does not wait. So the hashes are not in
// [replicatedState], but in the checkpoints, which peers compare: see [checkpoint.HashTable]. Execution only passes backfills on.

// EncodeBackfill returns the body of an entry of [vsr.KindArchive] that has only a backfill. The entry is a checkpoint.
func EncodeBackfill(b checkpoint.Backfill) []byte { return b.Append(ArchiveNote{}.Encode()) }

func (e *groupEntry) backfill() checkpoint.Backfill {
	if e.archived == nil {
		return checkpoint.Backfill{}
	}
	return e.archived.Backfill
}

// Hashes returns an index of the log's sealed segments.
// The index may end before the first retained position, if the disk is behind: see [Past.RetainingFrom].
func (p Past) Hashes() *checkpoint.Index {
	manifest := &checkpoint.Manifest{Oldest: 1}
	if newest := p.m.store.Newest(); newest != nil {
		manifest = newest.Contents
	}
	if unconfirmed := p.m.store.LastWritten(); unconfirmed != nil && manifest.End() < p.Oldest() {
		manifest = unconfirmed.Contents
	}
	index := manifest.Index(func(ref blob.Ref) ([]byte, error) {
		part, err := p.m.store.Blobs().ReadAll(ref)
		return part, storage.AsDamage(err)
	})
	index.PendingEnd = p.snap.history.FirstRecord()
	return index
}

// RetainingFrom returns the snapshot with its expired records from a position on, as far as they have not been thinned.
// An old read takes those from this replica if their segments have no hashes yet.
func (p Past) RetainingFrom(first ledger.Position) Past {
	p.oldest = min(p.oldest, max(first, p.snap.history.FirstRecord()))
	return p
}
