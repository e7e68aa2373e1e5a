package statemachine

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

func TestACheckpointThatIsPassedOverKeepsItsIntactFiles(t *testing.T) {
	fs := memfs.New()
	s := open(t, fs, tiny)
	applyAll(t, s, payments(&chain{}, small, 30)...)
	newest := s.store.Newest()
	part := newest.Contents.Table(checkpoint.BalancesTable).Parts[0].Ref
	sound := must(s.store.Blobs().ReadAll(part))
	corruptBlob(t, fs, part)

	fs = fs.Clone()
	fallen := open(t, fs, tiny)
	if fallen.State().Checkpoint == newest.Checkpoint {
		t.Fatal("the machine did not fall back")
	}
	check(t, fallen.store.Collect())
	must(fallen.store.Blobs().Put(sound, int(part.ChunkBytes)))
	if state := open(t, fs.Clone(), tiny).State(); state.Checkpoint != newest.Checkpoint || state.Damaged > 0 {
		t.Errorf("with its one bad file repaired, the newest checkpoint gave %+v", state)
	}
}

func TestAnEmptyMarkerOfAnEarlierReleaseGetsItsCopyOfTheManifest(t *testing.T) {
	fs := memfs.New()
	s := open(t, fs, tiny)
	applyAll(t, s, payments(&chain{}, small, 30)...)
	fs = fs.Clone()
	marker := must(checkpoint.Markers(fs))[0]
	check(t, vfs.WriteFileAtomic(fs, marker.Path(), nil))
	open(t, fs, tiny)

	fs = fs.Clone()
	corruptBlob(t, fs, marker.Manifest)
	if state := open(t, fs, tiny).State(); state.Checkpoint != s.State().Checkpoint || state.Damaged > 0 {
		t.Errorf("resumed as %+v", state)
	}
	if problems := must(Verify(fs)).Problems; len(problems) > 0 {
		t.Error(problems)
	}
}

// A copy indexes a peer's kept receipts, which lack the UUIDv7 ids. The log then overtakes the copy,
// and the process dies before the index has deleted that run.
func TestKeptReceiptsOfAnInterruptedCopyHideNoIDBeforeABookmark(t *testing.T) {
	own, peer := newExpiringLog(t, Options{}), newExpiringLog(t, Options{})
	for _, l := range []*expiringLog{own, peer} {
		l.pay(2000, false) // their receipts end a file
		l.checkpointAfter(0)
		for range 3 {
			l.thinAll()
		}
	}
	shared := len(peer.entries)
	paid := append(peer.pay(1000, true), peer.pay(2000, false)...) // several files, so the open segment overlaps only the last
	overtaking := peer.entries[shared:]
	peer.checkpointAfter(time.Second)
	peer.thinAll()
	check(t, copyCheckpoint(t, peer.Machine, own.Machine))

	for i := range overtaking {
		own.Bookmark()
		if done, _, err := own.Apply(overtaking[i:i+1], false); done == 0 {
			t.Fatalf("execution stops at entry %d: %v", i, err)
		}
		for own.State().FlushDue {
			check(t, own.Flush())
		}
	}
	s := open(t, own.fs.Clone(), Options{})
	check(t, s.SkipToBookmark(func(vsr.Point) bool { return true }))
	settle(t, s)
	if s.State().Applied != own.State().Applied {
		t.Fatal("the restart used no bookmark")
	}
	own.log.head = s.State().Applied
	if receipt := applyAll(t, s, own.log.operations(paid[0]))[0]; !receipt.Duplicate {
		t.Errorf("a retry got %+v", receipt)
	}
}
