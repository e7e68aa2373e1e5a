package statemachine

import (
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

func cutNamed(n byte) ledger.Op { return ledger.Op{Kind: ledger.Cut, ID: ledger.ID{n}} }

// withAccounts returns a machine at version 5 that has opened some accounts, and its log.
func withAccounts(t *testing.T, disk *memfs.FS, options Options, count uint64) (*Machine, *chain) {
	log, s := newDatedChain(5), open(t, disk, options)
	var ops []ledger.Op
	for n := range count {
		ops = append(ops, opening(n))
	}
	applyAll(t, s, log.next(vsr.KindFounding, DefaultSettings().Encode()), log.operations(ops...))
	return s, log
}

func TestOnlyANewCutThatIsNotTooSoonCostsACheckpoint(t *testing.T) {
	s, log := withAccounts(t, memfs.New(), Options{}, 3*cutRowsPerMillisecond)
	receipts, checkpoint := applyAll(t, s, log.operations(cutNamed(1), cutNamed(2))), log.head.Index
	log.wait(2 * time.Millisecond)
	receipts = append(receipts, applyAll(t, s, log.operations(cutNamed(3)))...)
	log.wait(time.Millisecond)
	receipts = append(receipts, applyAll(t, s, log.operations(cutNamed(1)))...)
	if at := s.State().CheckpointBegun; at != checkpoint {
		t.Errorf("the last checkpoint is at entry %d, and the cut at %d", at, checkpoint)
	}
	receipts = append(receipts, applyAll(t, s, log.operations(cutNamed(4)))...)
	for i, want := range []ledger.Outcome{ledger.Applied, ledger.TooManyCuts, ledger.TooManyCuts, ledger.Applied, ledger.Applied} {
		if receipts[i].Outcome != want {
			t.Errorf("cut %d got %v, want %v", i, receipts[i], want)
		}
	}
}

func TestCutsGoOnWhileTheLogsTimeStandsStill(t *testing.T) {
	s, log, disk := withWideHolds(t, DefaultSettings(), 20)
	applyAll(t, s, log.operations(cutNamed(1)))
	log.head.Age += 3 * time.Second
	applyAll(t, s, log.next(vsr.KindCheckpoint, nil))
	restarted, e := open(t, disk.Clone(), Options{}), log.operations(cutNamed(2), cutNamed(3))
	for _, m := range []*Machine{s, restarted} {
		if got := applyAll(t, m, e); got[0].Outcome != ledger.Applied || got[1].Outcome != ledger.TooManyCuts || m.State().CheckpointBegun != e.Index {
			t.Errorf("the cuts are %v and %v", got[0].Outcome, got[1].Outcome)
		}
	}
}

func TestACutIsReadOnlyOnceAPeerHasConfirmedIt(t *testing.T) {
	s, log := withAccounts(t, memfs.New(), confirming(), 2)
	entry := log.operations(transfer(5, 0, 1), cutNamed(1), transfer(6, 0, 1))
	applyAll(t, s, entry, log.operations(transfer(7, 0, 1)))
	if _, err := s.ReadCut(ledger.ID{1}, 0, 1000); !errors.Is(err, ErrCutPending) {
		t.Fatalf("an unconfirmed cut gave %v", err)
	}
	s.Confirm(entry.Index)
	settle(t, s)
	if page, err := s.ReadCut(ledger.ID{1}, 0, 1000); err != nil || page.Position != 4 || page.Accounts[1].Balance != 6 {
		t.Errorf("got %+v, %v", page, err)
	}
	if page, err := s.ReadCut(ledger.ID{1}, 1<<63, 1000); err != nil || len(page.Accounts) != 0 || page.Next != 0 {
		t.Errorf("past the end, got %+v, %v", page, err)
	}
}

func TestADamagedCutStopsNoExecutionAndIsRepairedFromAPeer(t *testing.T) {
	disk := memfs.New()
	s, log := withAccounts(t, disk, tiny, 5)
	peer, _ := withAccounts(t, memfs.New(), tiny, 5)
	first, second := log.operations(cutNamed(1)), log.operations(transfer(9, 0, 1), cutNamed(2))
	applyAll(t, peer, first, second)
	applyAll(t, s, first)
	lost := s.store.Newest().Contents.Table(s.state.cuts.kept[0].accountsTable()).Parts[0].Ref
	disk = disk.Clone()
	check(t, disk.Remove(lost.Path()))
	s = open(t, disk, tiny)
	applyAll(t, s, first, second)
	if _, err := s.ReadCut(ledger.ID{1}, 0, 1000); !errors.Is(err, storage.ErrDamaged) || !slices.Contains(s.store.Damaged(), lost) || s.State().Checkpoint != peer.State().Checkpoint {
		t.Fatalf("the read gave %v, and %v await repair", err, s.store.Damaged())
	}
	must(s.store.Blobs().Put(must(peer.store.Blobs().ReadAll(lost)), int(lost.ChunkBytes)))
	if got := must(readWholeCut(s, ledger.ID{1}, 0)); !reflect.DeepEqual(got, must(readWholeCut(peer, ledger.ID{1}, 1000))) {
		t.Errorf("the repaired cut is %+v", got)
	}
}

func TestVerifyComputesTheDigestsAgain(t *testing.T) {
	disk := memfs.New()
	s, log := withAccounts(t, disk, tiny, 2)
	applyAll(t, s, log.operations(cutNamed(1)))
	s.state.cuts.hasher.digest.AddRecord(&ledger.Record{Op: transfer(9, 0, 1)})
	applyAll(t, s, log.operations(cutNamed(2)))
	if problems := must(Verify(disk.Clone())).Problems; len(problems) != 1 || !strings.Contains(problems[0], "the cut at position 4 has the digest") {
		t.Errorf("got %q", problems)
	}
}

func TestExecutionDoesNotWaitForACut(t *testing.T) {
	options, disk := Options{MemoryBytes: 1 << 20}, memfs.New()
	s, log := withAccounts(t, disk, options, 3)
	settings := s.State().Settings.Successor(1)
	settings.SegmentBytes = 16 << 10
	applyAll(t, s, log.next(vsr.KindSettings, settings.Encode()))
	apply := func(e *vsr.Entry) {
		if done, _, err := s.Apply([]*vsr.Entry{e}, false); done != 1 {
			t.Fatalf("entry %d waits: %v", e.Index, err)
		}
	}
	hashed := false // this stands in for a cut of many accounts
	s.state.history.StageComputation(func() bool { return hashed })
	apply(log.next(vsr.KindCheckpoint, nil))
	apply(log.operations(cutNamed(1)))
	for n := range uint64(2 * options.MemoryBytes / ledger.MaxMemoBytes) {
		op := transfer(10+n, 0, 1)
		op.Memo = make([]byte, ledger.MaxMemoBytes)
		s.Bookmark()
		apply(log.operations(op))
		check(t, s.Flush())
	}
	hashed = true
	settle(t, s)
	s.Bookmark()
	applyAll(t, s, log.operations())
	check(t, s.store.Collect())

	restarted := open(t, disk.Clone(), options)
	check(t, restarted.SkipToBookmark(func(vsr.Point) bool { return true }))
	if got := restarted.State(); got.Applied != log.head || got.Hash != s.State().Hash {
		t.Fatalf("a restart reaches entry %d of %d", got.Applied.Index, log.head.Index)
	}
	second := log.operations(cutNamed(2))
	applyAll(t, s, second)
	applyAll(t, restarted, second)
	if problems := must(Verify(disk.Clone())).Problems; len(problems) > 0 || restarted.State().Checkpoint != s.State().Checkpoint {
		t.Errorf("the checkpoints differ, or have problems: %q", problems)
	}
}
