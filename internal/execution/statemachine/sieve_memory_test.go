package statemachine

import (
	"math/rand/v2"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/kept"
)

// BenchmarkSieveOfOpenings sifts a segment of accounts with UUIDv7 ids.
func BenchmarkSieveOfOpenings(b *testing.B) {
	const openings = 2_800_000
	op := opening(1)
	op.ID = datedID(rand.New(rand.NewPCG(1, 1)), 1<<60)
	block := new(ledger.RecordEncoder).Append(nil, &op, &ledger.Verdict{Outcome: ledger.Applied})
	b.ReportAllocs()
	for b.Loop() {
		var s sieve
		var share sieveShare
		count := 0
		keep := func(*kept.Receipt) { count++ }
		for range openings {
			share.reset()
			records, _, _ := share.skimmer.Skim(block, 0, 1)
			share.takeBlock(1, records, new(ledger.Directory))
			s.take(&share, keep)
		}
		s.finish(keep)
		if count != openings {
			b.Fatalf("%d receipts were kept", count)
		}
	}
}
