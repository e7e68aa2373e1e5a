package storage

import (
	"errors"
	"fmt"
	"sort"
	"sync/atomic"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// A view is history as it stood after one entry. It never changes, so a reader
// can hold it across a read of the disk without holding up execution.
type view struct {
	applied        vsr.Base
	hash           uint64
	settings       Settings
	accounts       ledger.Directory
	lacking        *checkpoint.Manifest
	sealed         []*sealed
	entryBytes     int64 // since the last checkpoint
	lastCheckpoint vsr.Index
	sealedBytes    int64
	open           segment.Image
	corruption     *corruption
}

// A sealed segment starts in memory, is then on disk as well, and ends on disk
// alone. Its ref is set before its image is dropped.
type sealed struct {
	segment.Span
	image atomic.Pointer[segment.Image]
	ref   atomic.Pointer[blob.Ref]
}

func (v *view) last() ledger.Position { return v.open.End() - 1 }

func (v *view) oldest() ledger.Position {
	if len(v.sealed) == 0 {
		return v.open.First
	}
	return v.sealed[0].First
}

// holder returns the sealed segment that has a position.
func (v *view) holder(p ledger.Position) *sealed {
	return v.sealed[sort.Search(len(v.sealed), func(i int) bool { return v.sealed[i].End() > p })]
}

// read appends records from a retained position, as [segment.Reader] describes.
// The ids of their accounts are not filled in.
func (s *Store) read(v *view, records []segment.Record, from ledger.Position, limit, maxBytes int) ([]segment.Record, error) {
	if from >= v.open.First {
		return v.readImage(&v.open, records, from, limit, maxBytes)
	}
	holder := v.holder(from)
	if image := holder.image.Load(); image != nil {
		return v.readImage(image, records, from, limit, maxBytes)
	}
	ref := *holder.ref.Load()
	file := segment.File{Span: holder.Span, Fetch: func(offset int64, length int) ([]byte, error) {
		b := make([]byte, length)
		return b, s.blobs.ReadAt(ref, b, offset)
	}}
	records, err := file.Read(records, from, limit, maxBytes)
	if errors.Is(err, segment.ErrDamaged) {
		s.options.Probe("store: a read found rot")
		s.blobs.MarkDamaged(ref)
	}
	return records, asDamage(err)
}

// readImage reads a segment that is in memory, and reports a failed checksum as corruption.
func (v *view) readImage(image *segment.Image, records []segment.Record, from ledger.Position, limit, maxBytes int) ([]segment.Record, error) {
	records, err := image.Read(records, from, limit, maxBytes)
	if err != nil {
		v.corruption.report(fmt.Errorf("history in memory at position %d: %w", from, err))
	}
	return records, asDamage(err)
}

// isDamage reports whether an error is about stored bytes that a peer can replace.
func isDamage(err error) bool {
	return errors.Is(err, blob.ErrDamaged) || errors.Is(err, blob.ErrMissing) || errors.Is(err, segment.ErrDamaged)
}

// isFatal reports whether an error is one that no repair or wait will end.
func isFatal(err error) bool {
	return err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrBusy)
}

// asDamage makes such an error match [ErrDamaged], and leaves any other alone.
func asDamage(err error) error {
	if isDamage(err) {
		return fmt.Errorf("%w (%w)", ErrDamaged, err)
	}
	return err
}
