package idindex

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// A thinnedLog drives an index as a store does whose expired segments are thinned.
type thinnedLog struct {
	t       testing.TB
	rng     *rand.Rand
	fs      *memfs.FS
	options Options
	index   *Index

	segmentIDs, retainedSegments int
	randomShare, lateShare       float64 // a late id is time-ordered, and is kept

	ids     [][16]byte // by position; the zeroth is unused
	kept    []bool
	thinned Thinned
	first   uint64 // the first position whose id is wanted
}

func (l *thinnedLog) start(t testing.TB, seed uint64) *thinnedLog {
	l.t, l.rng, l.fs = t, rand.New(rand.NewPCG(seed, 0)), memfs.New()
	l.ids, l.kept, l.first = make([][16]byte, 1), make([]bool, 1), 1
	l.thinned.Read = func(from uint64, take func(*[16]byte, uint64)) (uint64, error) {
		end := min(from+uint64(l.segmentIDs)/2, l.thinned.end())
		for p := from; p < end; p++ {
			if l.kept[p] && keyOf(0, &l.ids[p]).class() == timeOrdered {
				take(&l.ids[p], p)
			}
		}
		return end, nil
	}
	l.open()
	t.Cleanup(func() { _ = l.index.Close() })
	return l
}

func (l *thinnedLog) end() uint64 { return uint64(len(l.ids)) }

// open opens the index, and adds again the segments that it lacks.
func (l *thinnedLog) open() {
	var err error
	l.index, err = Open(l.fs, testKey, l.options)
	check(l.t, err)
	l.checkpoint()
	for first := l.first; first < l.end(); first += uint64(l.segmentIDs) {
		end := first + uint64(l.segmentIDs)
		if first >= l.thinned.end() {
			check(l.t, l.index.AddSegment(first, l.ids[first:end]))
			continue
		}
		check(l.t, l.index.ScanKept(0, ThinnedSegment{First: first, End: end}, func(take func(*[16]byte, uint64)) error {
			for p := first; p < end; p++ {
				if l.kept[p] {
					take(&l.ids[p], p)
				}
			}
			return nil
		}))
	}
	l.index.Settle()
}

func (l *thinnedLog) checkpoint() {
	l.index.Expire(l.first)
	l.index.Thin(l.thinned)
	l.index.MarkCheckpointed(l.end())
}

func (l *thinnedLog) newID() (id [16]byte, kept bool) {
	switch draw, now := l.rng.Float64(), testEpoch+l.end(); {
	case draw < l.randomShare:
		return v4(l.rng), true
	case draw < l.randomShare+l.lateShare:
		return v7(l.rng, now-l.rng.Uint64N(1e8)), true
	default:
		return v7(l.rng, now), false
	}
}

// addSegment adds a segment, and thins the one that then expires.
func (l *thinnedLog) addSegment() {
	first := l.end()
	for range l.segmentIDs {
		id, kept := l.newID()
		l.ids, l.kept = append(l.ids, id), append(l.kept, kept)
	}
	l.index.Add(first, l.ids[first:])
	l.index.Seal()
	if from := max(l.thinned.end(), 1); l.end()-from > uint64(l.retainedSegments*l.segmentIDs) {
		s := ThinnedSegment{First: from, End: from + uint64(l.segmentIDs)}
		for p := s.First; p < s.End; p++ {
			if l.kept[p] {
				s.IDs++
				s.TimeOrderedIDs += int64(keyOf(0, &l.ids[p]).class())
			}
		}
		l.thinned.Segments = append(l.thinned.Segments, s)
	}
	l.checkpoint()
}

func (l *thinnedLog) run(segments int) *thinnedLog {
	for range segments {
		l.addSegment()
		finishWork(l.t, l.index)
	}
	return l
}

// requireAllFound looks up every id that is kept or retained, and returns how many there are.
func (l *thinnedLog) requireAllFound() int {
	var ids [][16]byte
	var missing []uint64
	for p := l.first; p < l.end(); p++ {
		if l.kept[p] || p >= l.thinned.end() {
			ids, missing = append(ids, l.ids[p]), append(missing, p)
		}
	}
	check(l.t, l.index.Find(l.first, l.end()-1, ids, func(i int, position uint64) {
		if missing[i] == position {
			missing[i] = 0
		}
	}))
	if i := slices.IndexFunc(missing, func(p uint64) bool { return p != 0 }); i >= 0 {
		l.t.Fatalf("the id at position %d is not found; positions before %d are thinned", missing[i], l.thinned.end())
	}
	return len(ids)
}

var mixes = []struct{ random, late float64 }{{0, 0}, {0.001, 0.001}, {0, 0.1}, {0.1, 0}, {0.5, 0.01}, {1, 0}, {0, 1}}

func TestThinningNeverLosesAKeptID(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2 * len(mixes)) {
		mix := mixes[seed%uint64(len(mixes))]
		l := &thinnedLog{segmentIDs: 200, retainedSegments: 12, randomShare: mix.random, lateShare: mix.late}
		l.options = Options{MemoryBytes: 4 << 10 << (seed % 5), BlockBytes: 256, StepBytes: 1024, SplitIDs: 500}
		l.start(t, seed)
		for step := range 120 {
			l.addSegment()
			if l.rng.IntN(15) == 0 {
				l.fs.FailAfter(l.rng.IntN(60), errCrash)
			}
			if l.rng.IntN(40) == 0 && l.thinned.end() > l.first { // old receipts are dropped
				l.first += uint64(l.segmentIDs)
			}
			for steps := l.rng.IntN(600); steps > 0 && l.index.Due(); steps-- {
				if err := l.index.Work(); errors.Is(err, errCrash) {
					l.fs = l.fs.Crash(l.rng)
					l.open()
				} else {
					check(t, err)
				}
			}
			if step%20 == 19 {
				l.fs.FailAfter(0, nil)
				l.requireAllFound()
			}
		}
	}
}

func TestThinningFreesWhatWasNotKept(t *testing.T) {
	t.Parallel()
	for _, mix := range mixes {
		l := &thinnedLog{segmentIDs: 1000, retainedSegments: 20, randomShare: mix.random, lateShare: mix.late}
		l.options = Options{MemoryBytes: 256 << 10, BlockBytes: 256, StepBytes: 4096, SplitIDs: 4000}
		wanted, stats := l.start(t, 1).run(200).requireAllFound(), l.index.Stats()
		t.Logf("%+v: %d entries for %d ids, in %d runs of %d bytes; %d bytes written for each id", mix, stats.IDs, wanted, stats.Runs, stats.DiskBytes, stats.WrittenBytes/int64(l.end()))
		thinnedRuns := len(slices.DeleteFunc(slices.Clone(l.index.runs.lists[unpartitioned]), func(r *run) bool { return !r.thinned() }))
		if float64(stats.IDs) > 1.5*float64(wanted) || thinnedRuns > 8 {
			t.Errorf("%+v: the index has %d entries for %d ids, and %d thinned runs without a partition", mix, stats.IDs, wanted, thinnedRuns)
		}
	}
}

// Each run was once thinned alone, and merged with the earlier ones as the digits of a binary counter are.
func TestAKeptIDIsSeldomWrittenAgain(t *testing.T) {
	t.Parallel()
	l := &thinnedLog{segmentIDs: 4000, retainedSegments: 30, randomShare: 0.5, options: Options{BlockBytes: 256, StepBytes: 2048}}
	firstWrite := l.start(t, 1).run(30).index.Stats().WrittenBytes / 30
	l.run(120).requireAllFound()
	if times := float64(l.index.Stats().WrittenBytes) / float64(150*firstWrite); times > 1.6 {
		t.Errorf("the index wrote %.2f times as much as its flushes did", times)
	}
}

// A second index for kept receipts would double the reads when memory is short.
func TestKeptIDsCostANewRandomIDNoMoreReadsThanRetainedIDs(t *testing.T) {
	t.Parallel()
	reads := func(retainedSegments int) float64 {
		l := &thinnedLog{segmentIDs: 2000, retainedSegments: retainedSegments, randomShare: 1}
		l.options = Options{MemoryBytes: 16 << 10, BlockBytes: 256, StepBytes: 4096, SplitIDs: 4000}
		l.start(t, 1).run(100)
		_, reads := costOfAbsent(t, l.index, l.end()-1, randomIDs(l.rng, 5000))
		return reads
	}
	if halfKept, allRetained := reads(50), reads(100); halfKept > 1.02*allRetained || allRetained < 0.3 {
		t.Errorf("a new id costs %.2f reads if half the ids are kept, and %.2f if all are retained", halfKept, allRetained)
	}
}

func TestARunWhoseKeptIDsDoNotFitInMemoryIsThinnedInParts(t *testing.T) {
	l := &thinnedLog{segmentIDs: 500, retainedSegments: 2, lateShare: 0.05, options: Options{MemoryBytes: 1 << 10, BlockBytes: 256}}
	l.start(t, 1).run(10).requireAllFound()
}

func TestAHistoryThatIsNotThinnedYetGetsNoAnswerFromAThinnedRun(t *testing.T) {
	l := &thinnedLog{segmentIDs: 200, retainedSegments: 2, options: Options{BlockBytes: 256}}
	l.start(t, 1).run(6)
	l.fs = l.fs.Clone()
	x := open(t, l.fs, l.options)
	x.ForgetThinned(l.thinned.end(), l.end())
	if !x.Covers(1, l.end()-1) {
		t.Fatal("runs were retired although the history is the same")
	}
	x.ForgetThinned(l.thinned.end()-200, l.end())
	if err := findAll(t, x, l.thinned.end()-200, l.ids[l.thinned.end()-200:]); !errors.Is(err, ErrDamaged) {
		t.Errorf("a search of positions whose entries were dropped gave %v", err)
	}
}

// A year of UUIDv7 transfers is trillions of positions, of which a few are kept.
func TestAFewRunsSpanAnyNumberOfThinnedPositions(t *testing.T) {
	const segments, positions = 1500, 1 << 34
	fs, options := memfs.New(), Options{BlockBytes: 256, SplitIDs: 1000}
	x, ids := open(t, fs, options), mixedIDs(newRand(), 2*segments)
	positionOf := func(i int) uint64 { return 1 + uint64(i/2)*positions + uint64(i%2)*(positions-1) }
	for i := 0; i < len(ids); i += 2 {
		check(t, x.ScanKept(0, ThinnedSegment{First: positionOf(i), End: positionOf(i) + positions}, func(take func(*[16]byte, uint64)) error {
			take(&ids[i], positionOf(i))
			take(&ids[i+1], positionOf(i+1))
			return nil
		}))
		finishWork(t, x)
	}
	x = open(t, fs.Clone(), options)
	found := map[int]bool{}
	check(t, x.Find(1, segments*positions, ids, func(i int, position uint64) { found[i] = found[i] || position == positionOf(i) }))
	for i := range ids {
		if !found[i] {
			t.Fatalf("the id at position %d is not found", positionOf(i))
		}
	}
	if runs := x.Stats().Runs; runs > maxUnpartitionedRuns/2 {
		t.Errorf("%d ids take %d runs", len(ids), runs)
	}
}

// BenchmarkThinningModel counts what the index costs once nine tenths of history have been thinned. It times nothing.
func BenchmarkThinningModel(b *testing.B) {
	for _, mix := range mixes {
		b.Run(fmt.Sprintf("random=%v,late=%v", mix.random, mix.late), func(b *testing.B) {
			l := &thinnedLog{segmentIDs: 10_000, retainedSegments: 100, randomShare: mix.random, lateShare: mix.late}
			l.options = Options{MemoryBytes: 1 << 20, BlockBytes: 512, StepBytes: 16 << 10}
			l.start(b, 1).run(990)
			var checks, reads float64
			for range 10 {
				c, r := costOfAbsent(b, l.index, l.end()-1, generate(2000, func(int) [16]byte { id, _ := l.newID(); return id }))
				checks, reads = checks+c/10, reads+r/10
				l.run(1)
			}
			stats, wanted := l.index.Stats(), float64(l.requireAllFound())
			b.ReportMetric(reads, "reads/id")
			b.ReportMetric(checks, "checks/id")
			b.ReportMetric(float64(stats.WrittenBytes)/float64(l.end()), "written-B/id")
			b.ReportMetric(float64(stats.DiskBytes)/wanted, "disk-B/held-id")
			b.ReportMetric(float64(stats.Runs), "runs")
		})
	}
}
