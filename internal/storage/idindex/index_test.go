package idindex

import (
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, fs vfs.FS, options Options) *Index {
	t.Helper()
	x, err := Open(fs, testKey, options)
	check(t, err)
	t.Cleanup(func() { check(t, x.Close()) })
	return x
}

func newRand() *rand.Rand { return rand.New(rand.NewPCG(1, 2)) }

func generate(count int, id func(i int) [16]byte) [][16]byte {
	ids := make([][16]byte, count)
	for i := range ids {
		ids[i] = id(i)
	}
	return ids
}

func randomIDs(rng *rand.Rand, count int) [][16]byte {
	return generate(count, func(int) [16]byte { return v4(rng) })
}

// sameSecondIDs come from a stopped clock. Each must check every run, and no shared filter helps.
func sameSecondIDs(rng *rand.Rand, count int) [][16]byte {
	return generate(count, func(int) [16]byte { return v7(rng, testEpoch) })
}

// mixedIDs are half random and half time-ordered, one a millisecond.
func mixedIDs(rng *rand.Rand, count int) [][16]byte {
	return generate(count, func(i int) [16]byte {
		if i%2 == 0 {
			return v4(rng)
		}
		return v7(rng, testEpoch+uint64(i))
	})
}

// feed adds ids from position first, in segments, with Work keeping up.
func feed(t testing.TB, x *Index, first uint64, ids [][16]byte, segmentIDs int) {
	t.Helper()
	for segment := range slices.Chunk(ids, segmentIDs) {
		x.Add(first, segment)
		x.Seal()
		finishWork(t, x)
		first += uint64(len(segment))
	}
}

// findAll looks up ids that lie at consecutive positions from first.
func findAll(t testing.TB, x *Index, first uint64, ids [][16]byte) error {
	t.Helper()
	found := make([]bool, len(ids))
	err := x.Find(first, first+uint64(len(ids))-1, ids, func(i int, position uint64) {
		found[i] = found[i] || position == first+uint64(i)
	})
	if i := slices.Index(found, false); err == nil && i >= 0 {
		t.Errorf("the id at position %d was not found", first+uint64(i))
	}
	return err
}

// costOfAbsent returns the mean number of filter checks and of disk reads for some new ids.
func costOfAbsent(t testing.TB, x *Index, last uint64, ids [][16]byte) (checks, reads float64) {
	t.Helper()
	before := x.Stats()
	check(t, x.Find(1, last, ids, func(i int, _ uint64) { t.Errorf("new id %x has a candidate", ids[i]) }))
	after := x.Stats()
	return float64(after.FilterChecks-before.FilterChecks) / float64(len(ids)), float64(after.Reads-before.Reads) / float64(len(ids))
}

func TestOnARealDisk(t *testing.T) {
	fs, err := vfs.OS(t.TempDir())
	check(t, err)
	ids := mixedIDs(newRand(), 600_000)
	x := open(t, fs, Options{Secret: 1})
	feed(t, x, 1, ids, 60_000)
	check(t, x.Close())

	x = open(t, fs, Options{Secret: 2})
	for first := 0; first < len(ids); first += 50_000 {
		check(t, findAll(t, x, uint64(first+1), ids[first:first+200]))
	}
}

func TestNewIDsSeldomCostARead(t *testing.T) {
	counter := func(i int) [16]byte { return [16]byte{byte(i), 13: byte(i >> 24), byte(i >> 16), byte(i >> 8)} }
	for name, ids := range map[string][][16]byte{"random": randomIDs(newRand(), 400_000), "counter": generate(400_000, counter)} {
		x := open(t, memfs.New(), Options{})
		feed(t, x, 1, ids[:200_000], 10_000)
		if checks, reads := costOfAbsent(t, x, 200_000, ids[200_000:]); reads > checks/5000 {
			t.Errorf("%s ids: %.5f reads for %.1f checks an id", name, reads, checks)
		}
	}
}

func TestTimeOrderedIDsSkipOldRunsDespiteBadClocks(t *testing.T) {
	const history, hour = 200_000, 3_600_000
	rng := newRand()
	x := open(t, memfs.New(), Options{})
	feed(t, x, 1, generate(history, func(i int) [16]byte {
		now := testEpoch + uint64(i)
		switch i % 100 {
		case 0:
			return v7(rng, now+hour)
		case 1:
			return v7(rng, now-hour)
		case 2, 3:
			return v7(rng, rng.Uint64N(1<<48))
		}
		return [][16]byte{v4(rng), v7(rng, now)}[i%2]
	}), 5_000)
	for _, later := range []uint64{2_000, hour / 2, 2 * hour} {
		ids := generate(1000, func(i int) [16]byte { return v7(rng, testEpoch+history+later+uint64(i)) })
		if checks, _ := costOfAbsent(t, x, history, ids); checks > 0 {
			t.Errorf("ids from %d ms after the history checked %.2f runs each", later, checks)
		}
	}
}

// One id in 100 has a false time. No new id checks its run until that time comes, and then all do at once.
func TestIDsWithFalseTimesCannotMakeLaterIDsCheckEveryRun(t *testing.T) {
	const segmentIDs, history, day = 1000, 150_000, 86_400_000
	rng := newRand()
	for name, falseTime := range map[string]func() uint64{
		"scattered": func() uint64 { return testEpoch + day/2 + rng.Uint64N(day) },
		"the same":  func() uint64 { return testEpoch + day },
	} {
		options := Options{BlockBytes: 256, MemoryBytes: history / 2}
		ids := generate(history, func(i int) [16]byte {
			if i%100 == 0 {
				return v7(rng, falseTime())
			}
			return v7(rng, testEpoch+uint64(10*i))
		})
		fed, ingested := open(t, memfs.New(), options), open(t, memfs.New(), options)
		feed(t, fed, 1, ids, segmentIDs)
		ingest(t, ingested, ids, func() {})
		finishWork(t, ingested)
		later := generate(1000, func(int) [16]byte { return v7(rng, testEpoch+day) })
		for how, x := range map[string]*Index{"executed": fed, "rebuilt": ingested} {
			if checks, reads := costOfAbsent(t, x, history, later); checks > 2*maxRunsSharingATime || reads > 3 {
				t.Errorf("%s, %s: an id from that time checks %.0f runs, and reads %.1f", name, how, checks, reads)
			}
			check(t, findAll(t, x, 1, ids[:2*segmentIDs]))
		}
	}
}

// One id in 20 of one segment is late, each from the time of another segment. So one run overlaps all the others.
func TestOneSegmentWithLateIDsStartsNoBurstOfCompaction(t *testing.T) {
	const segmentIDs, segments = 2000, 100
	const history = segments * segmentIDs
	rng := newRand()
	ids := generate(history+3*segmentIDs, func(i int) [16]byte {
		if late := i - history; late >= 0 && late < segmentIDs && late%20 == 0 {
			i = late * segments
		}
		return v7(rng, testEpoch+uint64(10*i))
	})
	x := open(t, memfs.New(), Options{BlockBytes: 256, StepBytes: 4096})
	feed(t, x, 1, ids[:history], segmentIDs)
	before := x.Stats().WrittenBytes
	feed(t, x, history+1, ids[history:], segmentIDs)
	if perID := (x.Stats().WrittenBytes - before) / (3 * segmentIDs); perID > creditPerID {
		t.Errorf("each new id made the index write %d bytes", perID)
	}
}

func TestRunsAreCompactedOnlyWhenReadAmplificationIsHigh(t *testing.T) {
	const segmentIDs = 200
	rng := newRand()
	for name, load := range map[string]struct {
		id         func(i int) [16]byte
		targetRuns int
	}{
		"random":        {func(int) [16]byte { return v4(rng) }, sharedFilterRuns},
		"stopped clock": {func(int) [16]byte { return v7(rng, testEpoch) }, maxUnpartitionedChecks - 2},
		"time-ordered":  {func(i int) [16]byte { return v7(rng, testEpoch+uint64(10*i)) }, (maxUnpartitionedChecks - 2) / oftenChecked},
	} {
		x, few := open(t, memfs.New(), Options{BlockBytes: 256}), load.targetRuns*segmentIDs
		ids := generate(5*few+1, load.id)
		feed(t, x, 1, ids[:few], segmentIDs)
		if x.runs.count < load.targetRuns {
			t.Errorf("%s: %d segments left %d runs", name, load.targetRuns, x.runs.count)
		}
		feed(t, x, uint64(few+1), ids[few:5*few], segmentIDs)
		if x.runs.count > 2*load.targetRuns {
			t.Errorf("%s: %d runs were left uncompacted", name, x.runs.count)
		}
		if checks, _ := costOfAbsent(t, x, uint64(5*few), ids[5*few:]); checks > 2*maxUnpartitionedChecks {
			t.Errorf("%s: a new id checks %.0f runs", name, checks)
		}
		check(t, findAll(t, x, 1, ids[:5*few]))
	}
}

func TestOneRunTooManyTriggersOneCompaction(t *testing.T) {
	const segmentIDs = 2000
	rng, x := newRand(), open(t, memfs.New(), Options{BlockBytes: 256, StepBytes: 256})
	for n := uint64(0); len(x.background.compactions) == 0; n += segmentIDs {
		feed(t, x, n+1, generate(segmentIDs, func(i int) [16]byte { return v7(rng, testEpoch+n+uint64(i)) }), segmentIDs)
	}
	x.pacer.earn(segmentIDs)
	finishWork(t, x)
	if len(x.background.compactions) > 1 {
		t.Errorf("%d compactions began", len(x.background.compactions))
	}
}

func TestTheNewestTimeOrderedRunIsTheLastToLoseFilters(t *testing.T) {
	const segmentIDs, segments = 2000, 40
	rng := newRand()
	x := open(t, memfs.New(), Options{BlockBytes: 256, MemoryBytes: segments * segmentIDs})
	feed(t, x, 1, generate(segments*segmentIDs, func(i int) [16]byte { return v7(rng, testEpoch+uint64(i)) }), segmentIDs)
	late := generate(2000, func(int) [16]byte { return v7(rng, testEpoch+segments*segmentIDs-1) })
	if _, reads := costOfAbsent(t, x, segments*segmentIDs, late); x.Stats().Evicted == 0 || reads > 0.02 {
		t.Errorf("with %d filters evicted, a new id costs %.3f reads", x.Stats().Evicted, reads)
	}
}

func TestLessMemoryCostsReadsByDegrees(t *testing.T) {
	const history = 200_000
	ids := randomIDs(newRand(), history+5000)
	plenty := memfs.New()
	feed(t, open(t, plenty, Options{BlockBytes: 512}), 1, ids[:history], 2_000)
	for _, limit := range []struct {
		bitsPerID int64
		reads     float64
	}{{32, 0.005}, {16, 0.05}, {8, 1}, {2, 6}} {
		options := Options{MemoryBytes: limit.bitsPerID * history / 8, BlockBytes: 512}
		// The first index has less memory than before, and must compact without any new id.
		reduced := open(t, plenty.Clone(), options)
		finishWork(t, reduced)
		// The second never had more memory, and must meet the limits as soon as it opens.
		fs := memfs.New()
		feed(t, open(t, fs, options), 1, ids[:history], 2_000)
		for name, x := range map[string]*Index{"reduced to": reduced, "reopened with": open(t, fs.Clone(), options)} {
			check(t, findAll(t, x, 1000, ids[999:3000]))
			_, reads := costOfAbsent(t, x, history, ids[history:])
			if used := x.Stats().MemoryBytes; used > options.MemoryBytes || reads > limit.reads {
				t.Errorf("%s %d bits an id: %d of %d bytes used, and %.4f reads an id", name, limit.bitsPerID, used, options.MemoryBytes, reads)
			}
		}
	}
}

func TestRetentionBoundsEverything(t *testing.T) {
	const retained, segmentIDs, memory = 60_000, 500, 128 << 10
	rng, fs := newRand(), memfs.New()
	x := open(t, fs, Options{MemoryBytes: memory, BlockBytes: 512, StepBytes: 2048})
	next := uint64(1)
	for next < 5*retained {
		ids := mixedIDs(rng, segmentIDs/2+rng.IntN(segmentIDs))
		feed(t, x, next, ids, len(ids))
		next += uint64(len(ids))
		x.Expire(max(next, retained) - retained)
		finishWork(t, x)
		stats := x.Stats()
		if used := stats.MemoryBytes + x.background.filterBytes(); used > memory || stats.Runs > 24 || fs.Bytes() > 24*retained {
			t.Fatalf("at position %d: %d bytes of memory, %d runs, %d bytes of disk", next, used, stats.Runs, fs.Bytes())
		}
	}
	if written := x.Stats().WrittenBytes; written > 7*15*int64(next) { // seven writes of 15 bytes
		t.Errorf("wrote %d bytes an id", written/int64(next))
	}
	x.Expire(next)
	finishWork(t, x)
	if fs.Bytes() != 0 {
		t.Errorf("%d bytes are left after everything expired", fs.Bytes())
	}
}

func TestRebuildFromBothEndsLeavesFewRuns(t *testing.T) {
	const segments, segmentIDs = 400, 100
	ids := mixedIDs(newRand(), segments*segmentIDs)
	x := open(t, memfs.New(), Options{BlockBytes: 256})
	add := func(segment int) {
		check(t, x.AddSegment(uint64(segment*segmentIDs+1), ids[segment*segmentIDs:][:segmentIDs]))
		finishWork(t, x)
	}
	for old, young := 299, 300; old >= 0; old-- {
		add(old)
		if old%3 == 0 {
			add(young)
			young++
		}
	}
	check(t, findAll(t, x, 1, ids))
	x.Settle()
	finishWork(t, x)
	checksPerID, _ := costOfAbsent(t, x, segments*segmentIDs, generate(1000, func(i int) [16]byte { return [16]byte{byte(i), byte(i >> 8)} }))
	if runs := x.Stats().Runs; runs > 40 || checksPerID > 40 {
		t.Errorf("%d runs are left, of which a new id checks %.0f", runs, checksPerID)
	}
}

func TestWritingKeepsPaceWithIDs(t *testing.T) {
	const stepBytes, batchIDs, segmentIDs = 16 << 10, 100, 70_000
	x := open(t, memfs.New(), Options{StepBytes: stepBytes})
	rng, next := newRand(), uint64(1)
	for next < 24*segmentIDs {
		x.Add(next, sameSecondIDs(rng, batchIDs))
		next += batchIDs
		if next%segmentIDs == 1 {
			x.Seal()
		}
		before := x.counters.written.Load()
		finishWork(t, x)
		// Until a memtable holds a whole segment there are small ones, which are not paced.
		if written := x.counters.written.Load() - before; next > 3*segmentIDs && written > batchIDs*creditPerID+stepBytes {
			t.Fatalf("the batch before position %d set off %d bytes of writing", next, written)
		}
	}
	if runs := x.Stats().Runs; runs > maxUnpartitionedChecks+6 || !x.onDisk(span{1, next - segmentIDs}) {
		t.Errorf("the writing fell behind: %d runs, %d memtables", runs, len(x.memtables))
	}
}

func TestAShortSegmentNeedsNoNewMemtable(t *testing.T) {
	x, ids := open(t, memfs.New(), Options{MemoryBytes: 256 << 20}), randomIDs(newRand(), 2*minPacedIDs)
	x.Warm()
	at := 0
	for _, segment := range []int{minPacedIDs, 10, 10} {
		x.Add(uint64(1+at), ids[at:at+1])
		_, _ = x.prepareSpare()
		x.Add(uint64(2+at), ids[at+1:at+segment])
		x.Seal()
		at += segment
		if x.spare == nil && x.memtables[len(x.memtables)-1].sealed {
			t.Fatalf("after %d ids, the next would have to wait for a memtable", at)
		}
	}
	check(t, findAll(t, x, 1, ids[:at]))
}

func TestAFullIndexDrainsWithoutFurtherIDs(t *testing.T) {
	x := open(t, memfs.New(), Options{MemoryBytes: 128 << 20})
	rng := newRand()
	for next := uint64(1); !x.Full(); next += 4 * minPacedIDs {
		x.Add(next, randomIDs(rng, 4*minPacedIDs))
		x.Seal()
	}
	finishWork(t, x)
	if x.Full() {
		t.Error("Add would wait for Work, and Work for Add")
	}
}

// TestAnyDamagedBlockIsCaught damages each block of a run in turn, in each of three ways.
func TestAnyDamagedBlockIsCaught(t *testing.T) {
	const blockBytes = 256
	options := Options{BlockBytes: blockBytes}
	ids := mixedIDs(newRand(), 600)
	sound := memfs.New()
	x := open(t, sound, options)
	check(t, x.AddSegment(1, ids))
	path := x.runs.lists[unpartitioned][0].path()
	image, err := vfs.ReadFile(sound, path)
	check(t, err)

	for at := 0; at < len(image); at += blockBytes {
		flipped, misplaced := slices.Clone(image), slices.Clone(image)
		flipped[at+at/blockBytes*7%blockBytes] ^= 4
		copy(misplaced[at:at+blockBytes], image[(at+blockBytes)%len(image):])
		for _, damaged := range [][]byte{flipped, misplaced, image[:at]} {
			fs := sound.Clone()
			check(t, vfs.WriteFileAtomic(fs, path, damaged))
			if err := findAll(t, open(t, fs.Clone(), options), 1, ids); err != nil && !errors.Is(err, ErrDamaged) {
				t.Fatal(err)
			}
			x := open(t, fs, options)
			_, err := x.Scrub(1 << 20)
			check(t, err)
			if now, _ := vfs.ReadFile(fs, path); x.Covers(1, 1) && !slices.Equal(now, image) {
				t.Fatalf("a scrub missed damage at byte %d", at)
			}
			check(t, x.AddSegment(1, ids))
			check(t, findAll(t, x, 1, ids))
		}
	}
}

func TestAPowerCutLosesNoRun(t *testing.T) {
	rng, fs := newRand(), memfs.New()
	ids := mixedIDs(rng, 4000)
	x := open(t, fs, Options{BlockBytes: 256})
	for end := 100; end <= len(ids); end += 100 { // enough to set off compactions
		check(t, x.AddSegment(uint64(end-99), ids[end-100:end]))
		finishWork(t, x)
		check(t, findAll(t, open(t, fs.Clone().Crash(rng), Options{BlockBytes: 256}), 1, ids[:end]))
	}
}

func TestForeignRunsAreDiscarded(t *testing.T) {
	ids := randomIDs(newRand(), 200)
	ours, theirs := memfs.New(), memfs.New()
	check(t, open(t, ours, Options{Secret: 1}).AddSegment(1, ids[:100]))
	other := open(t, theirs, Options{Secret: 2})
	check(t, other.AddSegment(101, ids[100:]))
	image, err := vfs.ReadFile(theirs, other.runs.lists[unpartitioned][0].path())
	check(t, errors.Join(err, vfs.WriteFileAtomic(ours, other.runs.lists[unpartitioned][0].path(), image)))
	if x := open(t, ours, Options{}); !x.Covers(1, 100) || x.Covers(101, 101) {
		t.Error("a run with another secret was kept, or ours was not")
	}

	x, err := Open(ours, [16]byte{9}, Options{})
	check(t, err)
	if x.Covers(1, 1) || ours.Bytes() != 0 {
		t.Error("another log's run was kept")
	}
}

func TestCollidingIDsSpillOverManyPages(t *testing.T) {
	rng := newRand()
	ids := append(randomIDs(rng, 300), slices.Repeat(randomIDs(rng, 1), 300)...)
	x := open(t, memfs.New(), Options{BlockBytes: 256})
	feed(t, x, 1, ids, 50)
	check(t, findAll(t, x, 1, ids))
}

func TestAFailingDiskIsNotMistakenForCorruption(t *testing.T) {
	ids := randomIDs(newRand(), 100)
	fs := memfs.New()
	x := open(t, fs, Options{})
	check(t, x.AddSegment(1, ids))
	fs.FailAfter(0, io.ErrClosedPipe)
	if err := findAll(t, x, 1, ids); !errors.Is(err, io.ErrClosedPipe) || errors.Is(err, ErrDamaged) || !x.Covers(1, 100) {
		t.Errorf("got %v", err)
	}
	fs.FailAfter(0, nil)
}

// TestAllLanesAtOnce is for the race detector, and for memory freed while in use:
// its memtables are large enough to be mapped, and its filters keep being evicted.
func TestAllLanesAtOnce(t *testing.T) {
	const copied, segmentIDs = 200_000, 20_000
	ids := mixedIDs(newRand(), 600_000)
	for _, memory := range []int64{1 << 20, 64 << 20} {
		x := open(t, memfs.New(), Options{MemoryBytes: memory})
		var added atomic.Int64
		var stop atomic.Bool
		var feeders, others sync.WaitGroup
		report := func(err error) {
			if err != nil {
				t.Error(err)
			}
		}
		feeders.Go(func() {
			for first := copied - segmentIDs; first >= 0; first -= segmentIDs {
				report(x.AddSegment(uint64(first+1), ids[first:first+segmentIDs]))
			}
		})
		feeders.Go(func() {
			for first := copied; first < len(ids); first += 500 {
				x.Add(uint64(first+1), ids[first:first+500])
				report(findAll(t, x, uint64(first+1), ids[first:first+500]))
				added.Store(int64(first - copied))
				if first%(3*segmentIDs) == 0 {
					x.Seal()
				}
			}
		})
		rng := newRand()
		for _, step := range []func() error{
			x.Work,
			func() error { _, err := x.Scrub(64 << 10); return err },
			func() error {
				if count := added.Load(); count > 0 {
					first := copied + rng.Int64N(count)
					return findAll(t, x, uint64(first+1), ids[first:first+50])
				}
				return nil
			},
		} {
			others.Go(func() {
				for !stop.Load() && !t.Failed() {
					report(step())
				}
			})
		}
		feeders.Wait()
		stop.Store(true)
		others.Wait()
		check(t, findAll(t, x, copied-5000, ids[copied-5001:copied+5000]))
	}
}

func BenchmarkFindAndAdd(b *testing.B) {
	const history, batchIDs, segmentIDs = 8 << 20, 256, 1 << 20
	for _, name := range []string{"random", "ordered"} {
		b.Run(name, func(b *testing.B) {
			rng, next, batch := newRand(), uint64(1), make([][16]byte, batchIDs)
			x := open(b, memfs.New(), Options{})
			step := func() {
				for i := range batch {
					batch[i] = v4(rng)
					if name == "ordered" {
						batch[i] = v7(rng, testEpoch+next/120)
					}
				}
				check(b, x.Find(max(next, history)-history+1, next-1, batch, func(int, uint64) {}))
				x.Add(next, batch)
				next += batchIDs
				if next%segmentIDs == 1 {
					x.Seal()
					x.Expire(max(next, history) - history)
				}
				finishWork(b, x)
			}
			for next < history {
				step()
			}
			for b.Loop() {
				step()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*batchIDs), "ns/id")
		})
	}
}

// BenchmarkGrowingIndex is the index's part in the scenario "capacity": large passes of the prefetch, and ids that are all kept.
// Run it with -benchtime=50000x, which adds 100 million ids.
func BenchmarkGrowingIndex(b *testing.B) {
	const batchIDs, segmentIDs = 2048, 1 << 20
	for _, name := range []string{"random", "ordered"} {
		b.Run(name, func(b *testing.B) {
			rng, next, batch := newRand(), uint64(1), make([][16]byte, batchIDs)
			for i := range batch {
				batch[i] = map[string][16]byte{"random": v4(rng), "ordered": v7(rng, testEpoch)}[name]
			}
			x, reads := open(b, memfs.New(), Options{}), 0
			var searching, adding, writing time.Duration
			for b.Loop() {
				for i := range batch {
					binary.BigEndian.PutUint32(batch[i][2:], uint32(next/2000)) // the low bits of a date, at two million ids a second
					binary.BigEndian.PutUint32(batch[i][12:], uint32(next))
				}
				began := time.Now()
				check(b, x.FindInMemory(1, next-1, batch, func(int, uint64) {}, func(int, uint64) { reads++ }))
				searched := time.Now()
				x.Add(next, batch)
				added := time.Now()
				next += batchIDs
				if next%segmentIDs == 1 {
					x.Seal()
				}
				for x.Due() {
					check(b, x.Work())
				}
				searching, adding, writing = searching+searched.Sub(began), adding+added.Sub(searched), writing+time.Since(added)
			}
			b.ReportMetric(float64(searching)/float64(next), "search-ns/id")
			b.ReportMetric(float64(adding)/float64(next), "add-ns/id")
			b.ReportMetric(float64(writing)/float64(next), "write-ns/id")
			b.ReportMetric(float64(reads)*1e6/float64(next), "reads/million")
		})
	}
}

func BenchmarkAddSegment(b *testing.B) {
	ids := mixedIDs(newRand(), 1<<20)
	for b.Loop() {
		x, err := Open(memfs.New(), testKey, Options{})
		check(b, err)
		check(b, errors.Join(x.AddSegment(1, ids), x.Close()))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(ids)), "ns/id")
}

// Segments end faster than Work flushes them, so a flush is always due.
func TestRunsStayBoundedWhileFlushesNeverEnd(t *testing.T) {
	x := open(t, memfs.New(), Options{MemoryBytes: 16 << 20})
	ids := randomIDs(newRand(), 3*maxRuns*10)
	for at := 0; at < len(ids); {
		if len(x.memtables) < 4 {
			x.Add(uint64(1+at), ids[at:at+10])
			x.Seal()
			at += 10
			continue
		}
		check(t, x.Work())
		if x.runs.count > maxRuns+partitions*maxCompactions {
			t.Fatalf("after %d segments the index has %d runs", at/10, x.runs.count)
		}
	}
	check(t, findAll(t, x, 1, ids))
}
