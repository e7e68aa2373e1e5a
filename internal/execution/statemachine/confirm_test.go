package statemachine

import (
	"bytes"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// confirming returns the options of a store that has peers.
func confirming() Options {
	options := tiny
	options.AwaitConfirmation = true
	return options
}

func smallSegments() []byte {
	settings := DefaultSettings()
	settings.SegmentBytes, settings.ChunkBytes = 256, 128
	return settings.Encode()
}

func TestRestartIgnoresAnUnconfirmedCheckpoint(t *testing.T) {
	var log chain
	fs := memfs.New()
	s := open(t, fs, confirming())
	applyAll(t, s, log.next(vsr.KindFounding, smallSegments()), log.operations(opening(0), opening(1)), log.next(vsr.KindCheckpoint, nil))
	first := s.State().Written
	applyAll(t, s, log.operations(transfer(2, 0, 1)), log.next(vsr.KindCheckpoint, nil))
	if state := s.State(); state.Checkpoint != (storage.Checkpoint{}) || state.Written.Base != log.head {
		t.Fatalf("with nothing confirmed, the state is %+v", state)
	}
	s.Confirm(first.Base.Index)
	settle(t, s)
	if got := open(t, fs.Clone(), confirming()).State(); got.Checkpoint != first || got.Applied != first.Base {
		t.Errorf("a restart resumed from %v, not %v", got.Applied.Point, first.Base.Point)
	}
}

// A diverged store may have put other ids at the same positions. Here two branches of a log stand for that.
func TestRollBackLeavesNoTrace(t *testing.T) {
	for count := uint64(1); count < 120; count += 7 {
		var log chain
		fs := memfs.New()
		s, sound := open(t, fs, confirming()), open(t, memfs.New(), tiny)
		shared := []*vsr.Entry{log.next(vsr.KindFounding, smallSegments()), log.operations(opening(0), opening(1)), log.next(vsr.KindCheckpoint, nil)}
		applyAll(t, sound, shared...)
		applyAll(t, s, shared...)
		s.Confirm(log.head.Index)

		wrong := log
		for n := range count {
			s.Bookmark()
			applyAll(t, s, wrong.operations(transfer(1000+n, 1, 0)))
		}
		check(t, s.RollBack())
		if got := s.State(); got.Applied != log.head || got.Hash != sound.State().Hash {
			t.Fatalf("after %d wrong entries, it rolled back to %+v", count, got)
		}

		// Each id is sent twice, so that the index must find it.
		for n := range 2 * count {
			e := log.operations(transfer(2+n%count, 0, 1))
			if got, want := applyAll(t, s, e), applyAll(t, sound, e); got[0] != want[0] {
				t.Fatalf("after %d wrong entries, transfer %d got %+v, want %+v", count, n, got, want)
			}
		}
		last := log.next(vsr.KindCheckpoint, nil)
		applyAll(t, sound, last)
		applyAll(t, s, last)
		s.Confirm(last.Index)
		settle(t, s)
		restarted := open(t, fs.Clone(), confirming())
		settle(t, restarted)
		for _, each := range []*Machine{s, restarted} {
			found, _, err := each.Lookup([]ledger.ID{numbered(2), numbered(1 + count), numbered(1000)})
			if err != nil || found[0] == nil || found[1] == nil || found[2] != nil || each.State().Checkpoint != sound.State().Checkpoint {
				t.Fatalf("after %d wrong entries, a look-up gave %v and %v, in state %+v", count, found, err, each.State())
			}
		}
	}
}

func TestOnlyConfirmedAccountsAreShortened(t *testing.T) {
	var log chain
	s := open(t, memfs.New(), confirming())
	applyAll(t, s, log.next(vsr.KindFounding, smallSegments()), log.operations(opening(0), opening(1), opening(2)))
	s.ConfirmAccounts(2)
	confirmed, unconfirmed := transfer(3, 0, 1), transfer(4, 0, 2)
	if whole := confirmed.Append(nil); bytes.Equal(s.Shorten(whole), whole) {
		t.Error("a transfer between confirmed accounts was not shortened")
	}
	if whole := unconfirmed.Append(nil); !bytes.Equal(s.Shorten(whole), whole) {
		t.Error("a transfer was shortened with an ordinal that no peer has confirmed")
	}
}

// The first replica to write a checkpoint waits for a second, and goes on writing bookmarks meanwhile.
func TestARestartBeforeAConfirmationStillHasABookmark(t *testing.T) {
	for earlier := range uint64(4) {
		for later := range uint64(4) {
			var log chain
			fs := memfs.New()
			s := open(t, fs, confirming())
			applyAll(t, s, log.next(vsr.KindFounding, smallSegments()), log.operations(opening(0), opening(1)))
			bookmark := func(first, count uint64) {
				for n := range count {
					s.Bookmark()
					applyAll(t, s, log.operations(transfer(first+n, 0, 1)))
					settle(t, s)
				}
			}
			requireRestartAt := func(want vsr.Index) {
				restarted := open(t, fs.Clone(), confirming())
				check(t, restarted.SkipToBookmark(func(vsr.Point) bool { return true }))
				if got := restarted.State().Applied.Index; got != want {
					t.Errorf("with %d and %d bookmarks, a restart resumed from entry %d, not %d", 1+earlier, later, got, want)
				}
			}
			bookmark(100, 1+earlier)
			checkpointed := log.next(vsr.KindCheckpoint, nil)
			applyAll(t, s, checkpointed)
			bookmark(200, later)
			requireRestartAt(checkpointed.Index - 1)
			s.Confirm(checkpointed.Index)
			settle(t, s)
			requireRestartAt(log.head.Index)
		}
	}
}
