package statemachine

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// wideHold returns a hold with the most legs, between accounts 0 and 1.
func wideHold(n uint64, log *chain) ledger.Op {
	terms := ledger.TransactionTerms{Expires: log.head.Time + int64(time.Hour)}
	for range ledger.MaxLegs {
		terms.Legs = append(terms.Legs, ledger.Leg{Debit: numbered(0), Credit: numbered(1), Amount: 1})
	}
	return must(ledger.NewTransaction(numbered(n), terms))
}

// An operation of 17 bytes may have the id of a record that takes 10 KB in memory.
func TestASearchHoldsFewRecordsHoweverManyItFinds(t *testing.T) {
	s, log := withAccounts(t, memfs.New(), Options{}, 2)
	applyAll(t, s, log.next(vsr.KindOperations, s.Shorten(new(wideHold(5, log)).Append(nil))))
	ids, before, found := slices.Repeat([][16]byte{numbered(5)}, 20_000), liveBytes(), 0
	check(t, s.search(new(search), s.snapshot.Load(), 1, ids, func(int, *firstUse) {
		found++
		if found == len(ids) && liveBytes()-before > 32<<20 {
			t.Errorf("the search holds %d MiB", (liveBytes()-before)>>20)
		}
	}))
	if found != len(ids) {
		t.Errorf("%d ids were found", found)
	}
}

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}
