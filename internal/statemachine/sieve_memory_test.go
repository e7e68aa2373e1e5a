package statemachine

import (
	"math/rand/v2"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/kept"
)

// BenchmarkSieveOfOpenings sifts a segment of accounts with UUIDv7 ids.
func BenchmarkSieveOfOpenings(b *testing.B) {
	const openings = 2_800_000
	var record ledger.StoredRecord
	record.Op = opening(1)
	record.Op.ID = datedID(rand.New(rand.NewPCG(1, 1)), 1<<60)
	b.ReportAllocs()
	for b.Loop() {
		var s sieve
		var share sieveShare
		count := 0
		keep := func(*kept.Receipt) { count++ }
		for range openings {
			share.block, share.candidates = append(share.block[:0], record), share.candidates[:0]
			share.takeBlock(ledger.Directory{})
			s.take(&share, keep)
		}
		s.finish(keep)
		if count != openings {
			b.Fatalf("%d receipts were kept", count)
		}
	}
}
