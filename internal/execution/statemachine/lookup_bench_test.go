package statemachine

import (
	"math/rand/v2"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// BenchmarkLookup looks up 32 ids whose records are in memory.
func BenchmarkLookup(b *testing.B) {
	const first, count = 1 << 20, 500_000
	m, log := open(b, memfs.New(), Options{}), new(chain)
	applyAll(b, m, payments(log, DefaultSettings(), 0)...)
	ops := make([]ledger.Op, 1000)
	for n := 0; n < count; n += len(ops) {
		for i := range ops {
			ops[i] = transfer(uint64(first+n+i), 1, 2)
			ops[i].Memo = make([]byte, 32)
		}
		applyAll(b, m, log.operations(ops...))
	}
	ids, rng := make([]ledger.ID, 32), rand.New(rand.NewPCG(1, 2))
	for b.Loop() {
		for i := range ids {
			ids[i] = transfer(first+rng.Uint64N(count), 1, 2).ID
		}
		if found, _, err := m.Lookup(ids); err != nil || found[0] == nil {
			b.Fatal(found, err)
		}
	}
}
