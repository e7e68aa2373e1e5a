package statemachine

import (
	"errors"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

func expectUnknownFormat(t *testing.T, what string, err error) {
	t.Helper()
	if !errors.Is(err, wire.ErrUnknownFormat) || !storage.IsFatal(err) {
		t.Errorf("%s gave %v", what, err)
	}
}

func futureOperation() ledger.Op {
	op := transfer(9000, 0, 1)
	op.Kind = 200
	return op
}

// rewriteCheckpoint returns a disk whose newest manifest a later release has written.
func rewriteCheckpoint(t *testing.T, rewrite func(*Machine, checkpoint.Manifest) []byte) *memfs.FS {
	fs, log := memfs.New(), &chain{}
	s := open(t, fs, tiny)
	applyAll(t, s, append(payments(log, small, 30), log.next(vsr.KindCheckpoint, nil))...)
	ref := must(s.store.Blobs().Put(rewrite(s, *s.store.Newest().Contents), 256))
	check(t, checkpoint.Mark(fs, checkpoint.Marker{Index: log.head.Index + 1, Manifest: ref}))
	return fs.Clone()
}

func TestAnOperationOfAnUnknownKindStopsExecution(t *testing.T) {
	log, s := &chain{}, open(t, memfs.New(), tiny)
	applyAll(t, s, payments(log, small, 3)...)
	before := s.State()
	done, _, err := s.Apply([]*vsr.Entry{log.operations(transfer(900, 0, 1), futureOperation())}, false)
	expectUnknownFormat(t, "Apply", err)
	if done != 0 || s.State() != before {
		t.Errorf("did %d entries, and went from %+v to %+v", done, before, s.State())
	}
}

func TestAManifestInAnUnknownFormatIsNotPassedOver(t *testing.T) {
	fs := rewriteCheckpoint(t, func(_ *Machine, m checkpoint.Manifest) []byte {
		encoded := m.Encode()
		encoded[0]++
		return encoded
	})
	_, err := Open(fs, tiny)
	expectUnknownFormat(t, "Open", err)
	_, err = Inspect(fs)
	expectUnknownFormat(t, "Inspect", err)
}

func TestARecordInAnUnknownFormatIsNotDamage(t *testing.T) {
	var position ledger.Position
	fs := rewriteCheckpoint(t, func(s *Machine, m checkpoint.Manifest) []byte {
		position = m.End()
		b := segment.NewBuilder(position, segment.NewSupply())
		new(recordWriter).append(b, new(futureOperation()), &ledger.Verdict{Outcome: ledger.Applied, Time: m.Base.Time}, 0)
		b.Seal()
		var data []byte
		for part := b.Drain(); part != nil; part = b.Drain() {
			data = append(data, part...)
		}
		m.Segments = append(m.Segments, checkpoint.Segment{Span: b.Span(), Ref: must(s.store.Blobs().Put(data, 256))})
		return m.Encode()
	})
	_, err := Verify(fs)
	expectUnknownFormat(t, "Verify", err)

	s := open(t, fs, tiny)
	_, err = s.Records(position, 1<<10)
	expectUnknownFormat(t, "reading", err)
	for err = nil; err == nil && s.State().CompactDue; {
		err = s.Compact()
	}
	expectUnknownFormat(t, "indexing", err)
	if damaged := s.store.Damaged(); len(damaged) > 0 {
		t.Errorf("%v would be replaced", damaged)
	}
}
