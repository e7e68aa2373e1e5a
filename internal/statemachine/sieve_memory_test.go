package statemachine

import (
	"math/rand/v2"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/kept"
)

// BenchmarkSieveOfOpenings sifts a segment of accounts with UUIDv7 ids, all of whose receipts wait for its end.
func BenchmarkSieveOfOpenings(b *testing.B) {
	const openings = 2_800_000
	var record ledger.StoredRecord
	record.Op = opening(1)
	record.Op.ID = datedID(rand.New(rand.NewPCG(1, 1)), 1<<60)
	b.ReportAllocs()
	for b.Loop() {
		var s sieve
		count := 0
		keep := func(*kept.Receipt) { count++ }
		for range openings {
			s.take(&record, ledger.Directory{}, keep)
		}
		s.finish(keep)
		if count != openings {
			b.Fatalf("%d receipts were kept", count)
		}
	}
}
