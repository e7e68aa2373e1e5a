package statemachine

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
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
	check(t, s.search(new(search), s.snapshot.Load(), 1, sought{keys: ids}, func(int, *firstUse) {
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

// withWideHolds returns a machine of version 6 with two accounts and some open holds, whose ids are numbered from 100.
func withWideHolds(t *testing.T, settings Settings, count uint64) (*Machine, *chain, *memfs.FS) {
	disk := memfs.New()
	log, s := newDatedChain(6), open(t, disk, Options{})
	applyAll(t, s, log.next(vsr.KindFounding, settings.Encode()), log.operations(opening(0), opening(1)))
	for n := range count {
		applyAll(t, s, log.operations(wideHold(100+n, log)))
	}
	applyAll(t, s, log.next(vsr.KindCheckpoint, nil))
	return s, log, disk
}

func TestAnEntryMakesNoMoreCutsThanAreKept(t *testing.T) {
	s, log, _ := withWideHolds(t, DefaultSettings(), 0)
	requireFewCutsPerEntry(t, s, log)
}

func requireFewCutsPerEntry(t *testing.T, s *Machine, log *chain) {
	for entry := range byte(2) {
		var ops []ledger.Op
		for n := range byte(10) {
			ops = append(ops, cutNamed(1+10*entry+n))
		}
		for i, got := range applyAll(t, s, log.operations(ops...)) {
			if (got.Outcome == ledger.TooManyCuts) != (i >= KeptCuts) {
				t.Fatalf("cut %d of an entry is %v", i, got.Outcome)
			}
		}
	}
}

func TestThePauseBetweenCutsCountsLegsAlsoAfterARestart(t *testing.T) {
	s, log, disk := withWideHolds(t, DefaultSettings(), 20)
	applyAll(t, s, log.operations(cutNamed(1)))
	restarted := open(t, disk.Clone(), Options{})
	for i, want := range []ledger.Outcome{ledger.TooManyCuts, ledger.Applied} {
		log.wait(3 * time.Millisecond)
		e := log.operations(cutNamed(byte(2 + i)))
		for _, m := range []*Machine{s, restarted} {
			if got := applyAll(t, m, e)[0].Outcome; got != want {
				t.Errorf("with 5,120 legs, a cut after %d ms is %v", 3*(i+1), got)
			}
		}
	}
}

func TestTheLegsThatResolvesWriteCountTowardTheNextCheckpoint(t *testing.T) {
	const holds = 300
	settings := DefaultSettings()
	settings.CheckpointBytes = 64 << 10
	s, log, _ := withWideHolds(t, settings, holds)
	for n := range uint64(holds) {
		applyAll(t, s, log.operations(must(ledger.NewResolve(numbered(1000+n), ledger.ResolveTerms{Hold: numbered(100 + n), Action: ledger.Post}))))
		if size := s.state.history.Open().Span().Size; size > settings.CheckpointBytes+int64(ledger.MaxRecordBytes) {
			t.Fatalf("%d bytes of history have no checkpoint", size)
		}
	}
}
