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
	gatedSegments, gatedSegmentIDs = 300, 2000
	gatedHistory                   = gatedSegments * gatedSegmentIDs
)

var gatedOptions = Options{MemoryBytes: 1536 << 20 / (1_150_000 / gatedSegmentIDs), BlockBytes: 512, StepBytes: 4096}

// asked counts what a random id must ask: the gates, and the runs that are behind none.
func asked(x *Index) int {
	return len(x.gates) + len(slices.DeleteFunc(slices.Clone(x.runs), func(r *run) bool { return r.gate != nil }))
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

func TestRandomIDsAreWrittenOnceAndAskFewFilters(t *testing.T) {
	ids, fs := randomIDs(newRand(), 2*gatedHistory+20_000), meteredFS{memfs.New(), new(atomic.Int64)}
	x := open(t, fs, gatedOptions)
	for at := 0; at < 2*gatedHistory; at += gatedSegmentIDs {
		feed(t, x, uint64(at+1), ids[at:at+gatedSegmentIDs], gatedSegmentIDs)
		x.Expire(uint64(max(at-gatedHistory, 1)))
		if used := x.Stats().MemoryBytes; used > gatedOptions.MemoryBytes || asked(x) > 16 {
			t.Fatalf("after %d ids: %d bytes of memory, and %d gates and runs to ask", at, used, asked(x))
		}
	}
	if written, read := x.Stats().WrittenBytes/(2*gatedHistory), fs.read.Load()/(2*gatedHistory); written > 18 || read > 3 {
		t.Errorf("an id cost %d bytes written and %d read", written, read)
	}
	if i := slices.IndexFunc(x.gates, func(g *gate) bool { return g.filters[0].stride != rackLanes }); i >= 0 {
		t.Errorf("gate %d is not in the rack", i)
	}
	before := x.Stats()
	check(t, x.Find(gatedHistory, 2*gatedHistory, ids[2*gatedHistory:], func(int, uint64) { t.Error("a new id has a candidate") }))
	if after := x.Stats(); after.FilterChecks-before.FilterChecks > 12*20_000 || after.Reads-before.Reads > 60 {
		t.Errorf("20,000 new ids cost %d probes and %d reads", after.FilterChecks-before.FilterChecks, after.Reads-before.Reads)
	}
	check(t, findAll(t, x, gatedHistory+1, ids[gatedHistory:2*gatedHistory]))
}

func TestARebuildNeitherMergesNorReadsBack(t *testing.T) {
	ids, fs := mixedIDs(newRand(), gatedHistory), meteredFS{memfs.New(), new(atomic.Int64)}
	x := open(t, fs, gatedOptions)
	for n := gatedSegments - 1; n >= 0; n-- {
		at := (n ^ 1) * gatedSegmentIDs // a little out of order
		check(t, x.AddSegment(uint64(at+1), ids[at:at+gatedSegmentIDs]))
		settle(t, x)
	}
	if runs, read := len(x.runs), fs.read.Load(); runs != gatedSegments || read > 2*gatedHistory || asked(x) > 20 {
		t.Errorf("%d runs, %d of them or their gates to ask, and %d bytes read", runs, asked(x), read)
	}
	check(t, findAll(t, x, 1, ids))
}

func TestGatesOutliveARestartUnlessDamaged(t *testing.T) {
	const history = gatedHistory / 3
	ids, sound := randomIDs(newRand(), history), memfs.New()
	feed(t, open(t, sound, gatedOptions), 1, ids, gatedSegmentIDs)
	x := open(t, sound.Clone().Crash(newRand()), gatedOptions)
	check(t, findAll(t, x, 1, ids))
	if asked(x) > crowdedBurden {
		t.Errorf("an id asks %d gates and runs", asked(x))
	}
	for _, g := range x.gates {
		fs := sound.Clone()
		image, err := vfs.ReadFile(fs, g.path)
		check(t, err)
		clear(image[:len(image)/2]) // more than its parity can mend
		check(t, vfs.WriteFileAtomic(fs, g.path, image))
		harmed := open(t, fs, gatedOptions)
		check(t, findAll(t, harmed, 1, ids))
		if len(harmed.gates) != len(x.gates)-1 {
			t.Errorf("%d of %d gates are left", len(harmed.gates), len(x.gates))
		}
	}
}

func TestAGateWithAnotherSecretIsDiscarded(t *testing.T) {
	const history = gatedHistory / 10
	ids, ours, theirs, options := randomIDs(newRand(), history), memfs.New(), memfs.New(), gatedOptions
	check(t, open(t, ours, options).AddSegment(1, ids[:gatedSegmentIDs]))
	options.Secret = 2
	other := open(t, theirs, options)
	feed(t, other, 1, ids, gatedSegmentIDs)
	image, err := vfs.ReadFile(theirs, other.gates[0].path)
	check(t, errors.Join(err, vfs.WriteFileAtomic(ours, other.gates[0].path, image)))
	check(t, findAll(t, open(t, ours, options), 1, ids[:gatedSegmentIDs]))
}

func TestMergesTakeOverWhenHistoryOutgrowsGates(t *testing.T) {
	const history = 2 * gatedHistory
	ids, fs := randomIDs(newRand(), history+5000), memfs.New()
	x := open(t, fs, gatedOptions)
	for end := history / 20; end <= history; end += history / 20 {
		feed(t, x, uint64(end-history/20+1), ids[end-history/20:end], gatedSegmentIDs)
		if probes, reads := costOfAbsent(t, x, uint64(end), ids[history:]); probes > 1.25*crowdedBurden || reads > 0.05 {
			t.Errorf("with %d ids, a new one costs %.1f probes and %.4f reads", end, probes, reads)
		}
	}
	names, err := fs.List(directory)
	check(t, err)
	if len(x.gates) > 0 || strings.Contains(strings.Join(names, ""), gateSuffix) {
		t.Errorf("%d gates are left, and the files %v", len(x.gates), names)
	}
	check(t, findAll(t, x, 1, ids[:history]))
}

func TestGatesAreWrittenAtThePaceOfIDs(t *testing.T) {
	const batchIDs = 100
	ids, x := randomIDs(newRand(), gatedHistory/2), open(t, memfs.New(), gatedOptions)
	saves := map[string]bool{}
	for at := 0; at < len(ids); at += batchIDs {
		x.Add(uint64(at+1), ids[at:at+batchIDs])
		before := x.counters.written.Load()
		settle(t, x)
		if x.counters.written.Load()-before > batchIDs*creditPerID {
			t.Fatalf("the batch at %d set off %d bytes of writing", at, x.counters.written.Load()-before)
		}
		if (at+batchIDs)%gatedSegmentIDs == 0 {
			x.Seal()
			settle(t, x)
		}
		for _, g := range x.gates {
			saves[g.path] = true
		}
	}
	if len(saves) < len(x.gates) {
		t.Errorf("%d gates were saved %d times", len(x.gates), len(saves))
	}
}

func TestGatesExpireWithTheirRuns(t *testing.T) {
	ids, fs := randomIDs(newRand(), gatedHistory/4), memfs.New()
	x := open(t, fs, gatedOptions)
	feed(t, x, 1, ids, gatedSegmentIDs)
	x.Expire(uint64(len(ids) + 1))
	settle(t, x)
	if fs.Bytes() != 0 || len(x.gates) > 0 {
		t.Errorf("%d gates and %d bytes are left", len(x.gates), fs.Bytes())
	}
}

func TestAMixedHistoryKeepsItsGatesToTheLimit(t *testing.T) {
	const history = 2 * gatedHistory
	rng, x := newRand(), open(t, memfs.New(), gatedOptions)
	for at := 0; at < 2*history; at += gatedSegmentIDs {
		feed(t, x, uint64(at+1), generate(gatedSegmentIDs, func(i int) [16]byte {
			return [][16]byte{v4(rng), v7(rng, testEpoch+uint64(5*(at+i)))}[i%2]
		}), gatedSegmentIDs)
		x.Expire(uint64(max(at-history, 1)))
	}
	if stats := x.Stats(); stats.SharedFilters == 0 || stats.WrittenBytes > 30*2*history {
		t.Errorf("%d gates, and %d bytes written an id", stats.SharedFilters, stats.WrittenBytes/(2*history))
	}
}

// TestAGateHidesNoIDsThatReplaceOthers gives up the end of the log, as an operator may
// after losing too many disks, and goes on from there with other ids.
func TestAGateHidesNoIDsThatReplaceOthers(t *testing.T) {
	const history = gatedHistory / 3
	rng, sound := newRand(), memfs.New()
	lost := randomIDs(rng, history)
	feed(t, open(t, sound, gatedOptions), 1, lost, gatedSegmentIDs)
	for _, kept := range []int{history / 10, history / 2, history - 5*gatedSegmentIDs} {
		fs := sound.Clone()
		ids, x := append(lost[:kept:kept], randomIDs(rng, history-kept)...), open(t, fs, gatedOptions)
		for at := kept; at < history; at += gatedSegmentIDs {
			feed(t, x, uint64(at+1), ids[at:at+gatedSegmentIDs], gatedSegmentIDs)
			check(t, findAll(t, x, uint64(at+1), ids[at:at+100]))
			if at%(10*gatedSegmentIDs) == 0 {
				fs = fs.Crash(rng)
				x, _ = Open(fs, testKey, gatedOptions)
				check(t, findAll(t, x, uint64(at+1), ids[at:at+100]))
			}
		}
		check(t, findAll(t, x, 1, ids))
	}
}

// TestOutgrownGatesGoEvenWithoutCredit is a rebuild of more history than gates can serve.
func TestOutgrownGatesGoEvenWithoutCredit(t *testing.T) {
	ids, options := randomIDs(newRand(), gatedHistory), gatedOptions
	options.MemoryBytes /= 2
	x := open(t, memfs.New(), options)
	for at := len(ids) - gatedSegmentIDs; at >= 0; at -= gatedSegmentIDs {
		check(t, x.AddSegment(uint64(at+1), ids[at:at+gatedSegmentIDs]))
		settle(t, x)
	}
	if len(x.gates) > 0 || len(x.runs) > crowdedBurdenCopying {
		t.Errorf("%d gates and %d runs are left", len(x.gates), len(x.runs))
	}
}

// Gates widen, are saved, and give their lanes of the rack to others, while searches go on.
func TestGatesChangeBesideReaders(t *testing.T) {
	const retained = gatedHistory / 2
	ids, x := randomIDs(newRand(), gatedHistory), open(t, memfs.New(), gatedOptions)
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
	racked := map[*gate]bool{}
	for at := 0; at < len(ids); at += gatedSegmentIDs {
		feed(t, x, uint64(at+1), ids[at:at+gatedSegmentIDs], gatedSegmentIDs)
		added.Store(int64(at + gatedSegmentIDs))
		x.Expire(uint64(max(at-retained, 1)))
		for _, g := range x.rack.lanes {
			racked[g] = true
		}
	}
	delete(racked, nil)
	if len(racked) <= len(x.gates) {
		t.Errorf("%d gates were in the rack, and %d are left", len(racked), len(x.gates))
	}
}
