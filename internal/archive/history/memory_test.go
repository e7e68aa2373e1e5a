package history

import (
	"errors"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfault"
)

func TestACorruptIDInMemoryReachesNoReaderOfLegs(t *testing.T) { readWithACorruptID(t, false) }

func TestACorruptIDInMemoryReachesNoReaderOfTransfers(t *testing.T) { readWithACorruptID(t, true) }

func readWithACorruptID(t *testing.T, transfers bool) {
	refused := 0
	for seed := range uint64(20) {
		f := newFixture(t, seed, 0)
		for range 30 {
			f.grow()
		}
		f.must(new(memfault.Injector).Corrupt(f.machine, memfault.Terms, f.Rand))
		for _, want := range f.records {
			if isTransfer := want.Op.Kind == ledger.Transfer; isTransfer != transfers {
				continue // the read of another kind would find the corruption first
			}
			got, err := f.machine.RecordsThrough(want.Position, want.Position, 0)
			if errors.Is(err, storage.ErrDamaged) {
				refused++
			} else if err != nil || got[0].Digest() != want.Digest() {
				t.Fatalf("seed %d: the read of position %d gave %+v and %v", seed, want.Position, got, err)
			}
		}
	}
	if refused == 0 {
		t.Error("no read met the corruption")
	}
}
