package idindex

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// The proportions of 20 GB of history in the default memory.
const (
	scaledSegments, scaledSegmentIDs = 300, 2000
	scaledHistory                    = scaledSegments * scaledSegmentIDs
)

var scaledOptions = Options{MemoryBytes: 1536 << 20 / (1_150_000 / scaledSegmentIDs), BlockBytes: 512, StepBytes: 4096}

// checksPerID counts what a random id must check: the shared filters, and the runs that none
// covers.
func checksPerID(x *Index) int {
	return len(x.sharedFilters) + len(slices.DeleteFunc(slices.Clone(x.runs), func(r *run) bool { return r.shared != nil }))
}

// A meteredFS counts the bytes that are read.
type meteredFS struct {
	vfs.FS
	read *atomic.Int64
}

type meteredFile struct {
	vfs.File
	read *atomic.Int64
}

func (m meteredFS) Create(name string, mode vfs.Mode) (vfs.File, error) {
	file, err := m.FS.Create(name, mode)
	return meteredFile{file, m.read}, err
}

func (m meteredFile) ReadAt(p []byte, offset int64) (int, error) {
	m.read.Add(int64(len(p)))
	return m.File.ReadAt(p, offset)
}

func TestRandomIDsAreWrittenOnceAndCheckFewFilters(t *testing.T) {
	ids, fs := randomIDs(newRand(), 2*scaledHistory+20_000), meteredFS{memfs.New(), new(atomic.Int64)}
	x := open(t, fs, scaledOptions)
	for at := 0; at < 2*scaledHistory; at += scaledSegmentIDs {
		feed(t, x, uint64(at+1), ids[at:at+scaledSegmentIDs], scaledSegmentIDs)
		x.Expire(uint64(max(at-scaledHistory, 1)))
		if used := x.Stats().MemoryBytes; used > scaledOptions.MemoryBytes || checksPerID(x) > 16 {
			t.Fatalf("after %d ids: %d bytes of memory, and %d shared filters and runs to check", at, used, checksPerID(x))
		}
	}
	if written, read := x.Stats().WrittenBytes/(2*scaledHistory), fs.read.Load()/(2*scaledHistory); written > 18 || read > 3 {
		t.Errorf("an id cost %d bytes written and %d read", written, read)
	}
	if i := slices.IndexFunc(x.sharedFilters, func(sf *sharedFilter) bool { return sf.filters[0].stride != interleavedColumns }); i >= 0 {
		t.Errorf("shared filter %d is not interleaved", i)
	}
	before := x.Stats()
	check(t, x.Find(scaledHistory, 2*scaledHistory, ids[2*scaledHistory:], func(int, uint64) { t.Error("a new id has a candidate") }))
	if after := x.Stats(); after.FilterChecks-before.FilterChecks > 12*20_000 || after.Reads-before.Reads > 60 {
		t.Errorf("20,000 new ids cost %d checks and %d reads", after.FilterChecks-before.FilterChecks, after.Reads-before.Reads)
	}
	check(t, findAll(t, x, scaledHistory+1, ids[scaledHistory:2*scaledHistory]))
}

func TestARebuildNeitherCompactsNorReadsBack(t *testing.T) {
	ids, fs := mixedIDs(newRand(), scaledHistory), meteredFS{memfs.New(), new(atomic.Int64)}
	x := open(t, fs, scaledOptions)
	for n := scaledSegments - 1; n >= 0; n-- {
		at := (n ^ 1) * scaledSegmentIDs // a little out of order
		check(t, x.AddSegment(uint64(at+1), ids[at:at+scaledSegmentIDs]))
		finishWork(t, x)
	}
	if runs, read := len(x.runs), fs.read.Load(); runs != scaledSegments || read > 2*scaledHistory || checksPerID(x) > 20 {
		t.Errorf("%d runs, %d of them or their shared filters to check, and %d bytes read", runs, checksPerID(x), read)
	}
	check(t, findAll(t, x, 1, ids))
}

func TestSharedFiltersSurviveARestartUnlessDamaged(t *testing.T) {
	const history = scaledHistory / 3
	ids, sound := randomIDs(newRand(), history), memfs.New()
	feed(t, open(t, sound, scaledOptions), 1, ids, scaledSegmentIDs)
	x := open(t, sound.Clone().Crash(newRand()), scaledOptions)
	check(t, findAll(t, x, 1, ids))
	if checksPerID(x) > urgentReadAmp {
		t.Errorf("an id checks %d shared filters and runs", checksPerID(x))
	}
	for _, sf := range x.sharedFilters {
		fs := sound.Clone()
		image, err := vfs.ReadFile(fs, sf.path)
		check(t, err)
		clear(image[:len(image)/2]) // more than its parity can repair
		check(t, vfs.WriteFileAtomic(fs, sf.path, image))
		damaged := open(t, fs, scaledOptions)
		check(t, findAll(t, damaged, 1, ids))
		if len(damaged.sharedFilters) != len(x.sharedFilters)-1 {
			t.Errorf("%d of %d shared filters are left", len(damaged.sharedFilters), len(x.sharedFilters))
		}
	}
}

func TestASharedFilterWithAnotherSecretIsDiscarded(t *testing.T) {
	const history = scaledHistory / 10
	ids, ours, theirs, options := randomIDs(newRand(), history), memfs.New(), memfs.New(), scaledOptions
	check(t, open(t, ours, options).AddSegment(1, ids[:scaledSegmentIDs]))
	options.Secret = 2
	other := open(t, theirs, options)
	feed(t, other, 1, ids, scaledSegmentIDs)
	image, err := vfs.ReadFile(theirs, other.sharedFilters[0].path)
	check(t, errors.Join(err, vfs.WriteFileAtomic(ours, other.sharedFilters[0].path, image)))
	check(t, findAll(t, open(t, ours, options), 1, ids[:scaledSegmentIDs]))
}

func TestCompactionTakesOverWhenHistoryOutgrowsSharedFilters(t *testing.T) {
	const history = 2 * scaledHistory
	ids, fs := randomIDs(newRand(), history+5000), memfs.New()
	x := open(t, fs, scaledOptions)
	for end := history / 20; end <= history; end += history / 20 {
		feed(t, x, uint64(end-history/20+1), ids[end-history/20:end], scaledSegmentIDs)
		if checks, reads := costOfAbsent(t, x, uint64(end), ids[history:]); checks > 1.25*urgentReadAmp || reads > 0.05 {
			t.Errorf("with %d ids, a new one costs %.1f checks and %.4f reads", end, checks, reads)
		}
	}
	names, err := fs.List(directory)
	check(t, err)
	if len(x.sharedFilters) > 0 || strings.Contains(strings.Join(names, ""), sharedFilterSuffix) {
		t.Errorf("%d shared filters are left, and the files %v", len(x.sharedFilters), names)
	}
	check(t, findAll(t, x, 1, ids[:history]))
}

func TestSharedFiltersAreWrittenAtThePaceOfIDs(t *testing.T) {
	const batchIDs = 100
	ids, x := randomIDs(newRand(), scaledHistory/2), open(t, memfs.New(), scaledOptions)
	saves := map[string]bool{}
	for at := 0; at < len(ids); at += batchIDs {
		x.Add(uint64(at+1), ids[at:at+batchIDs])
		before := x.counters.written.Load()
		finishWork(t, x)
		if x.counters.written.Load()-before > batchIDs*creditPerID {
			t.Fatalf("the batch at %d set off %d bytes of writing", at, x.counters.written.Load()-before)
		}
		if (at+batchIDs)%scaledSegmentIDs == 0 {
			x.Seal()
			finishWork(t, x)
		}
		for _, sf := range x.sharedFilters {
			saves[sf.path] = true
		}
	}
	if len(saves) < len(x.sharedFilters) {
		t.Errorf("%d shared filters were saved %d times", len(x.sharedFilters), len(saves))
	}
}

func TestSharedFiltersExpireWithTheirRuns(t *testing.T) {
	ids, fs := randomIDs(newRand(), scaledHistory/4), memfs.New()
	x := open(t, fs, scaledOptions)
	feed(t, x, 1, ids, scaledSegmentIDs)
	x.Expire(uint64(len(ids) + 1))
	finishWork(t, x)
	if fs.Bytes() != 0 || len(x.sharedFilters) > 0 {
		t.Errorf("%d shared filters and %d bytes are left", len(x.sharedFilters), fs.Bytes())
	}
}

func TestAMixedHistoryKeepsItsSharedFiltersToTheLimit(t *testing.T) {
	const history = 2 * scaledHistory
	rng, x := newRand(), open(t, memfs.New(), scaledOptions)
	for at := 0; at < 2*history; at += scaledSegmentIDs {
		feed(t, x, uint64(at+1), generate(scaledSegmentIDs, func(i int) [16]byte {
			return [][16]byte{v4(rng), v7(rng, testEpoch+uint64(5*(at+i)))}[i%2]
		}), scaledSegmentIDs)
		x.Expire(uint64(max(at-history, 1)))
	}
	if stats := x.Stats(); stats.SharedFilters == 0 || stats.WrittenBytes > 30*2*history {
		t.Errorf("%d shared filters, and %d bytes written an id", stats.SharedFilters, stats.WrittenBytes/(2*history))
	}
}

// TestASharedFilterHidesNoIDsThatReplaceOthers gives up the end of the log, as an operator may
// after losing too many disks, and goes on from there with other ids.
func TestASharedFilterHidesNoIDsThatReplaceOthers(t *testing.T) {
	const history = scaledHistory / 3
	rng, sound := newRand(), memfs.New()
	lost := randomIDs(rng, history)
	feed(t, open(t, sound, scaledOptions), 1, lost, scaledSegmentIDs)
	for _, kept := range []int{history / 10, history / 2, history - 5*scaledSegmentIDs} {
		fs := sound.Clone()
		ids, x := append(lost[:kept:kept], randomIDs(rng, history-kept)...), open(t, fs, scaledOptions)
		for at := kept; at < history; at += scaledSegmentIDs {
			feed(t, x, uint64(at+1), ids[at:at+scaledSegmentIDs], scaledSegmentIDs)
			check(t, findAll(t, x, uint64(at+1), ids[at:at+100]))
			if at%(10*scaledSegmentIDs) == 0 {
				fs = fs.Crash(rng)
				x, _ = Open(fs, testKey, scaledOptions)
				check(t, findAll(t, x, uint64(at+1), ids[at:at+100]))
			}
		}
		check(t, findAll(t, x, 1, ids))
	}
}

// A rebuild, which earns no credit, brings more history than shared filters can serve.
func TestOutgrownSharedFiltersAreDroppedEvenWithoutCredit(t *testing.T) {
	ids, options := randomIDs(newRand(), scaledHistory), scaledOptions
	options.MemoryBytes /= 2
	x := open(t, memfs.New(), options)
	for at := len(ids) - scaledSegmentIDs; at >= 0; at -= scaledSegmentIDs {
		check(t, x.AddSegment(uint64(at+1), ids[at:at+scaledSegmentIDs]))
		finishWork(t, x)
	}
	if len(x.sharedFilters) > 0 || len(x.runs) > urgentReadAmpRebuilding {
		t.Errorf("%d shared filters and %d runs are left", len(x.sharedFilters), len(x.runs))
	}
}

// Shared filters are extended, are saved, and reuse interleaved columns, while searches go on.
func TestSharedFiltersChangeDuringSearches(t *testing.T) {
	const retained = scaledHistory / 2
	ids, x := randomIDs(newRand(), scaledHistory), open(t, memfs.New(), scaledOptions)
	var added atomic.Int64
	var reader sync.WaitGroup
	defer reader.Wait()
	defer added.Store(-1)
	reader.Go(func() {
		for rng, end := newRand(), 0; end >= 0; end = int(added.Load()) {
			if at := end - 100 - rng.IntN(retained); at >= 0 {
				_ = findAll(t, x, uint64(at+1), ids[at:at+100]) // they may have expired meanwhile
			}
		}
	})
	interleaved := map[*sharedFilter]bool{}
	for at := 0; at < len(ids); at += scaledSegmentIDs {
		feed(t, x, uint64(at+1), ids[at:at+scaledSegmentIDs], scaledSegmentIDs)
		added.Store(int64(at + scaledSegmentIDs))
		x.Expire(uint64(max(at-retained, 1)))
		for _, sf := range x.interleaved.columns {
			interleaved[sf] = true
		}
	}
	delete(interleaved, nil)
	if len(interleaved) <= len(x.sharedFilters) {
		t.Errorf("%d shared filters were interleaved, and %d are left", len(interleaved), len(x.sharedFilters))
	}
}
