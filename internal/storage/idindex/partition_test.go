package idindex

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// These tests use a small scale model, with the bits of memory for each id that 16 GiB gives to 34
// billion ids. At full scale, less memory is lost to whole blocks and to memtables.
const (
	scaledHistory    = 400_000
	scaledSegmentIDs = 500
)

var scaledOptions = Options{MemoryBytes: scaledHistory / 2, BlockBytes: 256, StepBytes: 4096, Secret: 1}

func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("it writes millions of entries")
	}
}

// ingest adds ids newest first, as a rebuild on a very fast link does, and waits until the index has
// settled. It calls afterEach once for each segment.
func ingest(t *testing.T, x *Index, ids [][16]byte, afterEach func()) {
	t.Helper()
	workWhileCrowded := func() {
		for check(t, x.Work()); x.Backlog().Waits(); check(t, x.Work()) {
			if !x.Due() {
				t.Fatal("the index is crowded, but has no work due")
			}
		}
	}
	for first := len(ids) - scaledSegmentIDs; first >= 0; first -= scaledSegmentIDs {
		check(t, x.AddSegment(uint64(first+1), ids[first:first+scaledSegmentIDs]))
		workWhileCrowded()
		afterEach()
	}
	x.Settle()
	workWhileCrowded()
}

// rebuilt returns the disk of a settled index of the given ids.
func rebuilt(t *testing.T, ids [][16]byte, options Options) *memfs.FS {
	t.Helper()
	fs := memfs.New()
	x := open(t, fs, options)
	ingest(t, x, ids, func() {})
	finishWork(t, x)
	return fs.Clone()
}

func TestFourBitsForEachIDCostLessThanOneRead(t *testing.T) {
	skipIfShort(t)
	rng, fs := newRand(), memfs.New()
	x := open(t, fs, scaledOptions)
	next, worstReads, peakDisk := uint64(1), 0.0, int64(0)
	for next < scaledHistory*3/2 {
		feed(t, x, next, randomIDs(rng, 20*scaledSegmentIDs), scaledSegmentIDs)
		next += 20 * scaledSegmentIDs
		oldest := max(next, scaledHistory+1) - scaledHistory
		x.Expire(oldest)
		before := x.Stats().FalseReads
		check(t, x.Find(oldest, next-1, randomIDs(rng, 1000), func(int, uint64) {}))
		worstReads, peakDisk = max(worstReads, float64(x.Stats().FalseReads-before)/1000), max(peakDisk, fs.Bytes())
	}
	written, predicted := x.Stats().WrittenBytes/int64(next), PredictReads(scaledHistory, scaledOptions.MemoryBytes)
	if worstReads > min(1, 3*predicted) || worstReads < predicted/2 || written > 250 || peakDisk > 15*scaledHistory {
		t.Errorf("an id costs up to %.2f reads (%.2f predicted), %d bytes of writing and %d of disk", worstReads, predicted, written, peakDisk/scaledHistory)
	}
}

func TestARebuildKeepsToItsLimitsAndEndsSettled(t *testing.T) {
	skipIfShort(t)
	ids := randomIDs(newRand(), scaledHistory+2000)
	x := open(t, memfs.New(), scaledOptions)
	var announced int64
	ingest(t, x, ids[:scaledHistory], func() {
		announced = x.Backlog().Bytes
		if stats := x.Stats(); stats.MemoryBytes > scaledOptions.MemoryBytes || stats.Runs > 1200 {
			t.Fatalf("%d runs take %d bytes of memory", stats.Runs, stats.MemoryBytes)
		}
	})
	stats := x.Stats()
	_, reads := costOfAbsent(t, x, scaledHistory, ids[scaledHistory:])
	if reads > 2*PredictReads(scaledHistory, scaledOptions.MemoryBytes) || stats.WrittenBytes > 110*scaledHistory {
		t.Errorf("a new id costs %.2f reads, after %d bytes were written for each id", reads, stats.WrittenBytes/scaledHistory)
	}
	if announced < stats.DiskBytes/2 || x.Backlog() != (Backlog{}) {
		t.Errorf("a backlog of %d bytes was announced for an index of %d, and %v is left", announced, stats.DiskBytes, x.Backlog())
	}
	check(t, findAll(t, x, 1, ids[:scaledHistory]))
}

func TestACopyDoesNotWaitForCompactionsThatHaveNoSpace(t *testing.T) {
	x := open(t, memfs.New(), scaledOptions)
	x.LimitCompactions(0)
	ingest(t, x, randomIDs(newRand(), 150*scaledSegmentIDs), func() {})
}

func TestOpenLeavesMostFiltersForLater(t *testing.T) {
	skipIfShort(t)
	const history = scaledHistory / 4
	ids, options := randomIDs(newRand(), history+2000), scaledOptions
	options.StepBytes, options.OpenFilterBytes = 256, 1
	x := open(t, rebuilt(t, ids[:history], options), options)
	atOpen := x.Stats().MemoryBytes
	check(t, findAll(t, x, 1, ids[:2000]))
	finishWork(t, x)
	if _, reads := costOfAbsent(t, x, history, ids[history:]); atOpen > x.Stats().MemoryBytes/3 || reads > 0.05 {
		t.Errorf("Open loaded %d of %d bytes, and in the end a new id costs %.3f reads", atOpen, x.Stats().MemoryBytes, reads)
	}
}

func TestMoreMemoryHelpsWithoutNewIDs(t *testing.T) {
	skipIfShort(t)
	const history = scaledHistory / 2
	ids, starved := randomIDs(newRand(), history+2000), scaledOptions
	starved.MemoryBytes, starved.SplitIDs = history/16, 4000
	x := open(t, rebuilt(t, ids[:history], starved), scaledOptions)
	finishWork(t, x)
	if _, reads := costOfAbsent(t, x, history, ids[history:]); reads > 0.15 {
		t.Errorf("with eight bits for each id, a new id costs %.2f reads", reads)
	}
}

func TestTakingBackTheNewestPositionsKeepsTheOldOnes(t *testing.T) {
	const history, kept = 40_000, 30_000
	rng, options := newRand(), scaledOptions
	options.MemoryBytes, options.SplitIDs = history/2, 2000
	ids := randomIDs(rng, history)
	sound := rebuilt(t, ids, options)
	others := randomIDs(rng, history-kept)
	for name, takeBack := range map[string]func(x *Index){
		"Truncate": func(x *Index) { check(t, x.Truncate(kept+1)) },
		"Add":      func(x *Index) { feed(t, x, kept+1, others[:scaledSegmentIDs], scaledSegmentIDs) },
	} {
		fs := sound.Clone()
		takeBack(open(t, fs, options))
		x := open(t, fs.Clone().Crash(rng), options)
		if x.Covers(history-1000, history-1000) && x.Covers(kept+1, kept+1000) {
			t.Errorf("after %s and a power cut, the index still vouches for the old ids", name)
		}
		check(t, findAll(t, x, 1, ids[:kept]))
	}
}

// A compaction that began before the positions were taken back must not bring them back.
func TestACompactionDoesNotOutliveItsInputs(t *testing.T) {
	ids := sameSecondIDs(newRand(), 50*scaledSegmentIDs)
	fs := &observedFS{FS: memfs.New()}
	x := open(t, fs, Options{BlockBytes: 256, StepBytes: 256})
	for first := 0; first < len(ids); first += scaledSegmentIDs {
		check(t, x.AddSegment(uint64(first+1), ids[first:first+scaledSegmentIDs]))
	}
	check(t, x.Work())
	taken := x.background.compactions[0].run.span.first
	fs.beforeRename = func() { x.Add(taken, [][16]byte{{1}}) }
	for fs.beforeRename != nil {
		check(t, x.Work())
	}
	if x.onDisk(span{taken, taken + 1}) {
		t.Error("the compaction's output vouches for a position that has a new id")
	}
}

func TestALostPartitionIsMadeAgainAlone(t *testing.T) {
	const history = 40_000
	ids, options := randomIDs(newRand(), history), scaledOptions
	options.MemoryBytes, options.SplitIDs = history/2, 2000
	fs := rebuilt(t, ids, options)
	check(t, fs.Remove(open(t, fs.Clone(), options).runs.lists[7][0].path()))
	x := open(t, fs, options)
	other := x.runs.lists[8][0]
	if x.Covers(1, 1) {
		t.Fatal("the index covers a position that one partition lacks")
	}
	ingest(t, x, ids, func() {})
	check(t, findAll(t, x, 1, ids))
	if other.retired {
		t.Error("another partition was written again")
	}
}

// Each loss that is found later would cost another reading of all segments.
func TestOneLostPartitionLeadsToAllTheOthersAtOnce(t *testing.T) {
	const history = 40_000
	ids, options := randomIDs(newRand(), history), scaledOptions
	options.MemoryBytes, options.SplitIDs = history/2, 2000
	x := open(t, rebuilt(t, ids, options), options)
	finishWork(t, x)
	for _, p := range []partition{3, 9, 20} {
		_, err := x.runs.lists[p][0].file.WriteAt(make([]byte, 20*options.BlockBytes), int64(options.BlockBytes))
		check(t, err)
	}
	for x.Stats().Damaged == 0 {
		_, err := x.Scrub(1 << 20)
		check(t, err)
	}
	for x.Backlog().Crowded {
		check(t, x.Work())
	}
	if lost := x.Stats().Damaged; lost != 3 {
		t.Errorf("segments may be added when %d of 3 losses are known", lost)
	}
}

func TestAClientCannotCrowdOnePartition(t *testing.T) {
	rng := newRand()
	var ids [][16]byte
	for len(ids) < 20_000 { // the client guesses that there is no secret
		if id := v4(rng); keyOf(0, &id).partition() == 0 {
			ids = append(ids, id)
		}
	}
	options := scaledOptions
	options.MemoryBytes, options.SplitIDs = 10_000, 2000
	x := open(t, rebuilt(t, ids, options), options)
	for p, list := range x.runs.lists[:partitions] {
		if held := list[0].ids(); held < 400 || held > 800 {
			t.Errorf("partition %d holds %d of %d ids", p, held, len(ids))
		}
	}
}

func TestARepairTakesFewReadsHoweverLargeTheRun(t *testing.T) {
	const blockBytes = 256
	fs := &observedFS{FS: memfs.New()}
	x := open(t, fs, Options{BlockBytes: blockBytes})
	check(t, x.AddSegment(1, randomIDs(newRand(), 150_000)))
	r := x.runs.lists[unpartitioned][0]
	parity := r.parity.stripeParity()
	stripe := r.parity.stripeData() + parity
	for _, number := range []int64{0, 1, stripe - parity, stripe, stripe + 1, 2*stripe + 5, r.blocks() - parity - 2, r.blocks() - 2, r.blocks() - 1} {
		want, got := buffer(blockBytes), buffer(blockBytes)
		check(t, r.read(want, number))
		_, err := r.file.WriteAt(got, number*blockBytes)
		check(t, err)
		fs.reads.Store(0)
		check(t, r.read(got, number))
		if !slices.Equal(got, want) || fs.reads.Load() > 2 {
			t.Errorf("block %d of %d took %d reads, and is as it was: %v", number, r.blocks(), fs.reads.Load(), slices.Equal(got, want))
		}
	}
}

func TestNewRandomIDsAreWrittenOnceAndCheckFewFilters(t *testing.T) {
	const history = 40 * 2000
	ids := randomIDs(newRand(), history+2000)
	x := open(t, memfs.New(), Options{BlockBytes: 256})
	feed(t, x, 1, ids[:history], 2000)
	check(t, findAll(t, x, 1, ids[:history]))
	if checks, _ := costOfAbsent(t, x, history, ids[history:]); checks > 8 || x.Stats().WrittenBytes > 17*history {
		t.Errorf("a new id costs %.1f checks and %d bytes", checks, x.Stats().WrittenBytes/history)
	}
	x.Expire(history + 1)
	finishWork(t, x)
	if kept := len(x.background.sharedFilters); kept > 0 {
		t.Errorf("%d shared filters outlive their runs", kept)
	}
}

// An observedFS counts reads, and can run a function before the next rename.
type observedFS struct {
	vfs.FS
	reads        atomic.Int64
	beforeRename func()
	renaming     sync.Mutex // compactions may finish at once
}

type observedFile struct {
	vfs.File
	fs *observedFS
}

func (fs *observedFS) Create(name string, mode vfs.Mode) (vfs.File, error) {
	file, err := fs.FS.Create(name, mode)
	return observedFile{file, fs}, err
}

func (fs *observedFS) Rename(from, to string) error {
	fs.renaming.Lock()
	defer fs.renaming.Unlock()
	if do := fs.beforeRename; do != nil {
		fs.beforeRename = nil
		do()
	}
	return fs.FS.Rename(from, to)
}

func (f observedFile) ReadAt(p []byte, offset int64) (int, error) {
	f.fs.reads.Add(1)
	return f.File.ReadAt(p, offset)
}
