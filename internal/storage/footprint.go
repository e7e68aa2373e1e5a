package storage

import (
	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
)

// These bound what the encodings in packages ledger and checkpoint take.
const (
	balanceBytes      = 10
	termsBytes        = 16 + 3 + 10
	manifestItemBytes = 128 // for each segment that a manifest lists
)

// A Footprint is the disk space that a store may still need for the entries that it has
// executed, even if it is given no more operations.
type Footprint struct {
	// UnwrittenBytes are history and ids that are only in memory so far.
	UnwrittenBytes int64
	// CheckpointBytes is what one more checkpoint adds. Nothing expires without one.
	CheckpointBytes int64
	// SegmentBytes is what a restart writes again before it finds that it has that segment.
	SegmentBytes int64
	// MergeBytes is what merges of the id index may borrow.
	MergeBytes int64
}

// Footprint returns the space that the store may still need. It never waits for the disk.
func (s *Store) Footprint() Footprint {
	s.mu.Lock()
	unwritten, newest, aim := s.backlog.bytes, s.shelf.newest, s.shelf.aim
	s.mu.Unlock()

	// A copy has a few segments under way, and one call of IndexCopied writes the ids of a few.
	if aim != nil {
		var largest int64
		for _, listed := range aim.manifest.Segments {
			largest = max(largest, listed.Size+idindex.DiskBytes(int64(listed.Count)))
		}
		unwritten += maxIndexers * largest
	}

	v := s.view.Load()
	accounts, storedTerms := int64(v.accounts.Len()), int64(0)
	if newest != nil {
		accounts = max(accounts, int64(newest.manifest.Accounts()))
		// Checkpoints share the terms of every part but the last.
		for _, part := range newest.manifest.Parts[:len(newest.manifest.Lasting())] {
			storedTerms += int64(part.Accounts)
		}
	}
	f := Footprint{
		UnwrittenBytes:  unwritten,
		CheckpointBytes: accounts*balanceBytes + (accounts-storedTerms)*termsBytes + int64(len(v.sealed))*manifestItemBytes,
		SegmentBytes:    min(v.settings.SegmentBytes, v.sealedBytes+v.open.Size),
	}
	if index := s.index.get(); index != nil {
		ids := index.Footprint()
		f.UnwrittenBytes += ids.UnwrittenBytes
		f.MergeBytes = ids.MergeBytes
	}
	return f
}

// LimitMerges says how many more bytes merges of the id index may write. A negative limit
// abandons the merges under way, which frees what they have written.
func (s *Store) LimitMerges(bytes int64) {
	if index := s.index.get(); index != nil {
		index.LimitMerges(bytes)
	}
}

// Expand decodes operations that [Store.Shorten] returned.
func (s *Store) Expand(abridged []byte) ([]ledger.Op, error) {
	accounts := s.view.Load().accounts
	var ops []ledger.Op
	for len(abridged) > 0 {
		var op ledger.Op
		named, rest, err := ledger.DecodeLogged(abridged, &op)
		if err != nil {
			return nil, err
		}
		accounts.Expand(&op, named)
		ops, abridged = append(ops, op), rest
	}
	return ops, nil
}

// RetryReceipt returns the receipt for an operation whose id history has in a record.
func RetryReceipt(op *ledger.Op, first *ledger.Record) ledger.Receipt {
	return retry(op, &first.Op, ledger.Receipt{Position: first.Position, Time: first.Time, Outcome: first.Outcome})
}
