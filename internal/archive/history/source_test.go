package history

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
	"github.com/ledgerlog/ledgerlog/internal/storage/postings"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

func TestListsReadEachRecordOnce(t *testing.T) {
	var meter vfs.Meter
	options := statemachine.Options{MemoryBytes: 1 << 10, Index: idindex.Options{MemoryBytes: 8 << 20}}
	options.Thresholds.Lists.LeafWidth = 2 * postings.SlicePositions
	s := newStore(t, meter.Wrap(memfs.New()), options, statemachine.Settings{SegmentBytes: 1 << 20, CheckpointBytes: 1 << 30, ChunkBytes: 4096})
	for entry := range uint64(50) {
		var body []byte
		for i := range uint64(1000) {
			op := ledger.Op{Kind: ledger.Transfer, ID: datedID(s.now, (1000*entry+i)<<2), Debit: ledger.ID{1}, Credit: ledger.ID{2}, Amount: 1}
			body = op.Append(body)
		}
		s.apply(vsr.Entry{Kind: vsr.KindOperations}, body, time.Millisecond)
	}
	before := meter.ReadBytes.Load()
	s.list(1000)
	if times := float64(meter.ReadBytes.Load()-before) / float64(s.machine.State().RetainedBytes); len(s.lists.Lists()) != 6 || times < 0.5 || times > 1.1 {
		t.Errorf("%d lists have read history %.2f times", len(s.lists.Lists()), times)
	}
}

func TestABitThatFlipsInAVerifiedBlockGivesNoList(t *testing.T) {
	f := newFixture(t, 1, 0)
	for range 30 {
		f.grow()
	}
	past := f.machine.Past()
	for bit := range 8 * segment.MinRecordBytes {
		adder := postingAdder{to: new(postings.Collector), directory: past.Directory()}
		f.must(past.Scan(1+ledger.Position(bit), 1, true, func(b segment.Block) ([]byte, bool) {
			b.Data[bit/8] ^= 1 << (bit % 8)
			return adder.addBlock(b)
		}))
		if !errors.Is(adder.err, postings.ErrCorrupted) {
			t.Fatalf("a flip of bit %d gave %v", bit, adder.err)
		}
	}
}
