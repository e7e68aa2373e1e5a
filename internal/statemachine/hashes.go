package statemachine

import (
	"errors"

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

// ErrHashesPending refuses an old read on a replica whose disk is so far behind that expired history has no hashes yet.
var ErrHashesPending = errors.New("this replica has yet to write a checkpoint of that history: try again")

// Hashes returns an index of the log's sealed segments that reaches at least to the first retained position.
func (p Past) Hashes() (*checkpoint.Index, error) {
	manifest := &checkpoint.Manifest{Oldest: 1}
	if newest := p.m.store.Newest(); newest != nil {
		manifest = newest.Contents
	}
	if manifest.End() < p.Oldest() {
		return nil, ErrHashesPending
	}
	return manifest.Index(func(ref blob.Ref) ([]byte, error) {
		part, err := p.m.store.Blobs().ReadAll(ref)
		return part, storage.AsDamage(err)
	}), nil
}
