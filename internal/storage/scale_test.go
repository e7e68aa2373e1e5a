package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// segmentsIn2TB is the number of segments of the default size in 2 TB.
const segmentsIn2TB = 32_000

// A longHistory is a store with many segments of one record each, and no ids in its index.
type longHistory struct {
	testing.TB
	*Store
	fs       *memfs.FS
	appender *Appender
	entry    vsr.Index
}

func newLongHistory(t testing.TB, segments int) *longHistory {
	l := reopenLongHistory(t, memfs.New())
	_, err := l.OpenIndex(vsr.LogID{1})
	l.must(err)
	l.grow(segments, Retention{Bytes: 1 << 60, Age: time.Hour})
	return l
}

func reopenLongHistory(t testing.TB, fs *memfs.FS) *longHistory {
	s, err := Open(fs, fixedFormat, Options{MemoryBytes: 1})
	l := &longHistory{TB: t, Store: s, fs: fs}
	l.must(err)
	t.Cleanup(func() { _ = s.Close() })
	l.appender = s.NewAppender(nil)
	_, err = s.Resume(func(c *OpenCheckpoint) error {
		l.appender, l.entry = s.NewAppender(c.Contents), c.Base.Index
		return nil
	})
	l.must(err)
	s.Publish(new(l.appender.Snapshot()))
	return l
}

func (l *longHistory) must(err error) {
	l.Helper()
	if err != nil {
		l.Fatal(err)
	}
}

// grow adds segments, and then a checkpoint.
func (l *longHistory) grow(segments int, keep Retention) {
	a := l.appender
	for range segments {
		var record fixedRecord
		binary.BigEndian.PutUint64(record[:], uint64(a.Open().Span().First))
		buffer, twin, _ := a.Open().BeginRecord(1024)
		a.Open().EndRecord(append(buffer, record[:]...), append(twin, record[:]...), 0)
		a.Seal(64)
	}
	a.Expire(keep, 0)
	a.DropExpired()
	l.entry++
	base := vsr.Base{Point: vsr.Point{Index: l.entry}, Roster: vsr.Roster{Log: vsr.LogID{1}}}
	a.StageCheckpoint(checkpoint.Manifest{Base: base}, new(byteTable).snapshot(), 64)
	l.Publish(new(a.Snapshot()))
	a.Submit()
	for l.Status().FlushDue {
		l.must(l.Flush())
	}
}

func (l *longHistory) ref(i int) blob.Ref { return *l.history.Load().sealed[i].ref.Load() }

func (l *longHistory) corrupt(i int) {
	file, err := l.fs.Open(l.ref(i).Path(), vfs.Cached)
	l.must(err)
	_, err = file.WriteAt([]byte("bad"), 0)
	l.must(errors.Join(err, file.Close()))
}

// scrubSegment takes a step of one segment, and reports whether the round has ended.
func (l *longHistory) scrubSegment() bool {
	wrapped, err := l.Scrubber().Scrub(l.ref(0).Size)
	l.must(err)
	return wrapped
}

// BenchmarkQueriesOfTheLoop times what a replica's loop asks of the store just after a blob was made,
// while one segment is damaged and the index has a gap. The time must not follow the number of segments.
func BenchmarkQueriesOfTheLoop(b *testing.B) {
	for _, segments := range []int{32, segmentsIn2TB} {
		b.Run(fmt.Sprint(segments, " segments"), func(b *testing.B) {
			l := newLongHistory(b, segments)
			l.blobs.MarkDamaged(l.ref(segments / 2))
			h := l.history.Load()
			for n := 0; b.Loop(); n++ {
				_, err := l.blobs.Put(fmt.Append(nil, n), 64)
				l.must(err)
				l.DamagedCount()
				l.CompactDue(h)
				h.FirstRetained(Retention{Bytes: h.Bytes() / 2, Age: time.Hour}, 0, 0)
			}
		})
	}
}

func TestGapsAreFoundWithoutVisitingCoveredSegments(t *testing.T) {
	l := newLongHistory(t, 0)
	gaps := []int{segmentsIn2TB - 1, 20_001, 20_000, 7, 0}
	first := 0
	for _, gap := range slices.Backward(gaps) {
		l.must(l.Index().ScanSegment(uint64(first+1), gap-first, func(take func([][16]byte)) error {
			ids := make([][16]byte, gap-first)
			for i := range ids {
				binary.LittleEndian.PutUint64(ids[i][:], uint64(first+i))
			}
			take(ids)
			return nil
		}))
		first = gap + 1
	}
	visits := 0
	found := slices.Collect(l.uncovered(segmentsIn2TB, func(i int) segment.Span {
		visits++
		return segment.Span{First: Position(i + 1), Count: 1}
	}))
	if !slices.Equal(found, gaps) || visits > 16*len(gaps) {
		t.Errorf("found %v in %d visits", found, visits)
	}
}

func TestDamagedAgreesWithALookAtEverySegment(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	l := newLongHistory(t, 40)
	keep := Retention{Bytes: l.history.Load().Bytes(), Age: time.Hour}
	contents := map[blob.Ref][]byte{}
	for step := range 400 {
		ref := l.ref(random.IntN(l.history.Load().SealedCount()))
		if data, err := l.blobs.ReadAll(ref); err == nil {
			contents[ref] = data
		}
		switch random.IntN(6) {
		case 0:
			l.blobs.MarkDamaged(ref)
		case 1:
			_ = l.fs.Remove(ref.Path()) // it may have gone already
			l = reopenLongHistory(t, l.fs.Clone())
		case 2:
			l.grow(random.IntN(3), keep)
		default:
			_, err := l.blobs.Put(contents[ref], 64)
			l.must(err)
		}
		var want []blob.Ref
		for _, each := range l.history.Load().Written() {
			if !l.blobs.Has(each.Ref) {
				want = append(want, each.Ref)
			}
		}
		if got := l.Damaged(); !slices.Equal(got, want) {
			t.Fatalf("step %d: damaged are %v, want %v", step, got, want)
		}
	}
}

func TestARoundOfScrubbingEndsHoweverFastTheLogGrows(t *testing.T) {
	const segments = 30
	for _, growth := range []int{0, 1, 2, 5} {
		l := newLongHistory(t, segments)
		keep := Retention{Bytes: l.history.Load().Bytes(), Age: time.Hour}
		for steps := 0; !l.scrubSegment(); steps++ {
			if steps > 4*segments { // the manifest is as large as a few dozen of these segments
				t.Fatalf("no round ends while the log grows %d times as fast as it is scrubbed", growth)
			}
			l.grow(growth, keep)
		}
	}
}

func TestScrubbingResumesWhereAnEarlierProcessSavedIt(t *testing.T) {
	l := newLongHistory(t, 30)
	l.corrupt(25)
	l.corrupt(5)
	for l.DamagedCount() == 0 {
		l.scrubSegment()
	}
	l.scrubSegment()
	l.scrubSegment()
	endedAt := time.Unix(1_800_000_000, 0)
	l.must(l.Scrubber().SaveScrub(endedAt))

	l = reopenLongHistory(t, l.fs.Clone())
	if at, err := l.Scrubber().ResumeScrub(); err != nil || !at.Equal(endedAt) {
		t.Fatalf("the last round ended at %v: %v", at, err)
	}
	for !l.scrubSegment() {
	}
	if got := l.Damaged(); !slices.Equal(got, []blob.Ref{l.ref(5)}) {
		t.Errorf("the rest of the round found %v, want only the older segment", got)
	}

	l.must(vfs.WriteFileAtomic(l.fs, scrubFile, []byte("garbage")))
	if at, err := l.Scrubber().ResumeScrub(); err != nil || !at.IsZero() {
		t.Errorf("a corrupt file gave %v: %v", at, err)
	}
}

func TestScrubbingResumesWithinTheIndex(t *testing.T) {
	const segments, stepsBetweenRestarts = 30, 20
	l := newLongHistory(t, segments)
	for !l.Indexed(l.history.Load()) {
		l.must(l.Compact())
	}
	for !l.scrubber.index {
		l.scrubSegment()
	}
	for range 2 * segments {
		for range stepsBetweenRestarts {
			if l.scrubSegment() {
				return
			}
		}
		l.must(l.Scrubber().SaveScrub(time.Time{}))
		l = reopenLongHistory(t, l.fs.Clone())
		_, err := l.Scrubber().ResumeScrub()
		l.must(err)
	}
	t.Error("the round has not ended")
}

func TestSmallCopiedSegmentsAreIndexedInGroups(t *testing.T) { copySmallSegments(t, false) }

func TestASegmentThatWaitsForItsGroupIsNotReadBack(t *testing.T) { copySmallSegments(t, true) }

func TestWaitingIDsWithAFlippedBitAreNotUsed(t *testing.T) {
	var w waitingIDs
	ids := make([]byte, 2*idBytes)
	w.put(blob.Ref{Size: 1}, checkedIDs{ids, crc32.ChecksumIEEE(ids)})
	ids[20] ^= 1
	if taken := w.take(blob.Ref{Size: 1}); taken != nil {
		t.Errorf("got %x", taken)
	}
}

func copySmallSegments(t *testing.T, fromMemory bool) {
	const segments = 8 * leastGaps
	donor, receiver := newLongHistory(t, segments), newLongHistory(t, 0)
	target := donor.Newest()
	fetch := func(ref blob.Ref) InMemorySegments {
		data, err := donor.blobs.ReadAll(ref)
		donor.must(err)
		verified, err := blob.Verify(ref, data)
		donor.must(errors.Join(err, receiver.blobs.PutAll([]blob.Verified{verified}, nil)))
		if !fromMemory || ref == target.Manifest {
			return nil
		}
		receiver.must(receiver.fs.Remove(ref.Path())) // so that reading it back fails
		return InMemorySegments{ref: bytes.NewReader(data)}
	}
	fetch(target.Manifest)
	plan, err := receiver.BeginInstall(target.Checkpoint, func(*checkpoint.Manifest) error { return nil })
	receiver.must(err)
	steps := 0
	for _, ref := range plan.Segments {
		for waiting, fresh := 1, fetch(ref); waiting > 0; steps, fresh = steps+waiting, nil {
			waiting, err = receiver.IndexCopied(fresh)
			receiver.must(err)
		}
	}
	if steps > leastGaps || !receiver.covers(1, segments+1) {
		t.Fatalf("after %d steps, the index covers everything: %v", steps, receiver.covers(1, segments+1))
	}
	for position := uint64(1); position <= segments; position++ {
		var id [16]byte
		binary.BigEndian.PutUint64(id[:], position)
		found := false
		receiver.must(receiver.Index().Find(1, segments, [][16]byte{id}, func(_ int, at uint64) { found = found || at == position }))
		if !found {
			t.Fatalf("the id at position %d is not found", position)
		}
	}
}

// A replica that read in turn took a minute to catch up on history in segments of 256 KiB.
func TestTheIndexOfSmallSegmentsIsReadInParallel(t *testing.T) {
	parallel := false
	index, err := idindex.Open(memfs.New(), vsr.LogID{1}, idindex.Options{Scheduler: func(string, int) int {
		parallel = true
		return 0
	}})
	check(t, err)
	defer index.Close()
	ids := make([][16]byte, 4000)
	for i := range ids {
		binary.LittleEndian.PutUint64(ids[i][:], uint64(i))
	}
	check(t, index.ScanSegment(1, len(ids), func(take func([][16]byte)) error { take(ids); return nil }))
	parallel = false
	check(t, index.Find(1, uint64(len(ids)), ids[:8], func(int, uint64) {}))
	if !parallel {
		t.Error("eight reads were made in turn")
	}
}

func TestALostIndexOfSmallSegmentsIsMadeAgainInGroups(t *testing.T) {
	const segments = 16 * leastGaps
	l := newLongHistory(t, segments)
	steps := 0
	l.options.Probe = func(name string) {
		if name == "store: segment indexed again" {
			steps++
		}
	}
	for !l.indexed(l.history.Load()) {
		l.must(l.Compact())
	}
	if steps > 2*leastGaps {
		t.Errorf("%d segments were indexed in %d steps", segments, steps)
	}
}
