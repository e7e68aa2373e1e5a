package statemachine

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// A hashedLog is an [expiringLog] that remembers every segment that it has sealed.
type hashedLog struct {
	*expiringLog
	sealed []checkpoint.Sealed
}

func newHashedLog(t *testing.T, version vsr.Version) *hashedLog {
	l := &expiringLog{t: t, fs: memfs.New(), log: newDatedChain(version), rng: rand.New(rand.NewPCG(1, 1))}
	l.Machine = open(t, l.fs, tiny)
	settings := Settings{SegmentBytes: 512, CheckpointBytes: 1 << 30, ChunkBytes: 256, RetainAge: time.Minute}
	l.apply(l.log.next(vsr.KindFounding, settings.Encode()))
	l.apply(l.log.operations(opening(0), opening(1)))
	return &hashedLog{expiringLog: l}
}

// sealAndThin adds some segments, and then thins all history.
func (l *hashedLog) sealAndThin(segments int) {
	l.pay(50*segments, false)
	l.checkpointAfter(0)
	for _, s := range written(l.Machine) {
		l.sealed = append(l.sealed, checkpoint.Sealed{First: s.First, Fingerprint: s.Fingerprint()})
	}
	for l.manifest().FirstRecord() < l.manifest().End() {
		l.checkpointAfter(2 * time.Minute)
	}
}

func (l *hashedLog) manifest() *checkpoint.Manifest { return l.store.Newest().Contents }

func (l *hashedLog) upgrade() {
	l.log.version++
	l.apply(l.log.next(vsr.KindUpgrade, nil))
}

func (l *hashedLog) backfill(segments []checkpoint.Sealed) {
	b := checkpoint.Backfill{From: segments[0].First}
	for _, s := range segments {
		b.Rows = append(b.Rows, s.Fingerprint)
	}
	l.apply(l.log.next(vsr.KindArchive, EncodeBackfill(b)))
}

func expectListed(t *testing.T, m *Machine, want []checkpoint.Sealed) {
	t.Helper()
	index := m.Past().Hashes()
	var got []checkpoint.Sealed
	for p := ledger.Position(1); p < index.End(); p++ {
		if s := must(index.At(p)); !s.IsBlank() {
			got = append(got, s)
		}
	}
	got = slices.Compact(got)
	if !slices.Equal(got, want) || index.IsComplete() != (len(want) > 0 && want[0].First == 1) {
		t.Errorf("the log lists %v, want %v; complete: %v", got, want, index.IsComplete())
	}
}

// expectReplayAgrees executes the log on another disk, with a restart after every few entries.
func (l *hashedLog) expectReplayAgrees(t *testing.T) {
	t.Helper()
	fs := memfs.New()
	replayed := open(t, fs, Options{})
	for end := range l.entries {
		applyAll(t, replayed, l.entries[:end+1]...)
		if end%7 == 0 {
			check(t, replayed.Close())
			replayed = open(t, fs, Options{})
		}
	}
	if got, want := replayed.State().Checkpoint, l.State().Checkpoint; got != want {
		t.Errorf("a replay ends in the checkpoint %+v, want %+v", got, want)
	}
}

func TestEverySegmentsHashOutlastsItsRecords(t *testing.T) {
	l := newHashedLog(t, checkpoint.HashesVersion)
	var parts []checkpoint.HashPart
	for _, segments := range []int{1, 9, 2, 6} {
		l.sealAndThin(segments)
		expectListed(t, l.Machine, l.sealed)
		table := l.manifest().Hashes
		if !slices.Equal(table.Parts[:len(parts)], parts) || len(table.Tail) >= checkpoint.HashRows(256) {
			t.Errorf("the parts %v have become the table %+v", parts, table)
		}
		parts = table.Parts
	}
	if len(parts) < 4 {
		t.Errorf("the table has only %d parts", len(parts))
	}
	l.expectReplayAgrees(t)
}

func TestADamagedPartOfTheHashesStopsNoCheckpoint(t *testing.T) {
	l := newHashedLog(t, checkpoint.HashesVersion)
	l.sealAndThin(5)
	part := l.manifest().Hashes.Parts[0].Ref
	check(t, l.fs.Remove(part.Path()))
	check(t, l.Close())
	l.Machine = open(t, l.fs, tiny)
	l.sealAndThin(5)
	if _, err := l.Past().Hashes().At(1); !errors.Is(err, storage.ErrDamaged) || !slices.Contains(l.store.Damaged(), part) {
		t.Errorf("a read says %v, and %v await repair", err, l.store.Damaged())
	}
	l.expectReplayAgrees(t)
}

func TestABackfillCountsOnlyIfItAdjoinsTheTable(t *testing.T) {
	l := newHashedLog(t, checkpoint.HashesVersion-1)
	l.sealAndThin(6)
	old := len(l.sealed)
	expectListed(t, l.Machine, nil)
	l.upgrade()
	l.sealAndThin(5)
	expectListed(t, l.Machine, l.sealed[old:])
	l.backfill(l.sealed[:old-1])
	l.backfill(l.sealed[2 : old+1])
	expectListed(t, l.Machine, l.sealed[old:])
	for range 2 {
		l.backfill(l.sealed[2:old])
		expectListed(t, l.Machine, l.sealed[2:])
	}
	l.backfill(l.sealed[:2])
	l.sealAndThin(3)
	expectListed(t, l.Machine, l.sealed)
	l.expectReplayAgrees(t)
}

func TestABackfillIsUnreadableIfItOverlapsOrPrecedesItsVersion(t *testing.T) {
	overlapping := checkpoint.Backfill{From: 1, Rows: []checkpoint.Fingerprint{{5, 1}, {5, 2}}}
	if _, err := DecodeArchiveEntry(EncodeBackfill(overlapping)); err == nil {
		t.Error("rows that overlap are decoded")
	}
	l := newHashedLog(t, checkpoint.HashesVersion-1)
	early := l.log.next(vsr.KindArchive, EncodeBackfill(checkpoint.Backfill{From: 1, Rows: overlapping.Rows[:1]}))
	if _, _, err := l.Apply([]*vsr.Entry{early}, false); !errors.Is(err, wire.ErrUnknownFormat) {
		t.Errorf("execution says %v", err)
	}
}

func TestAnOldReadDoesNotWaitForACheckpoint(t *testing.T) {
	l := newHashedLog(t, checkpoint.HashesVersion)
	l.sealAndThin(2)
	unlisted := l.manifest().End()
	l.pay(50, false)
	l.log.wait(2 * time.Minute)
	done, _, err := l.Apply([]*vsr.Entry{l.log.next(vsr.KindCheckpoint, nil)}, false) // and nothing is flushed
	if done != 1 || err != nil || l.Past().Oldest() <= unlisted {
		t.Fatalf("%d entries were executed, with %v, and history begins at %d", done, err, l.Past().Oldest())
	}

	expectListed(t, l.Machine, l.sealed)
	past := l.Past().RetainingFrom(l.Past().Hashes().End())
	var records recordList
	check(t, past.Scan(unlisted, 1, false, records.decode))
	if past.Oldest() != unlisted || records[0].Position != unlisted {
		t.Errorf("history begins at %d, and the record at %d is %+v", past.Oldest(), unlisted, records[0])
	}
	if oldest := past.RetainingFrom(1).Oldest(); oldest != unlisted {
		t.Errorf("thinned history is retained from %d", oldest)
	}
}

func TestOnlyHistoryThatWasThinnedBeforeAnyCheckpointListedItIsPending(t *testing.T) {
	l := newHashedLog(t, checkpoint.HashesVersion)
	l.sealAndThin(2)
	unlisted := l.manifest().End()
	l.pay(50, false)
	for range 2 { // the first checkpoint begins the thinning, and the second ends it; neither is flushed
		for l.Thinning() {
			check(t, l.Thin(false))
		}
		l.log.wait(2 * time.Minute)
		if done, _, err := l.Apply([]*vsr.Entry{l.log.next(vsr.KindCheckpoint, nil)}, false); done != 1 || err != nil {
			t.Fatalf("%d entries were executed, with %v", done, err)
		}
	}
	expectListed(t, l.Machine, l.sealed)
	if _, err := l.Past().Hashes().At(unlisted); !errors.Is(err, checkpoint.ErrHashPending) {
		t.Errorf("a thinned segment that no checkpoint lists gives %v", err)
	}
}
