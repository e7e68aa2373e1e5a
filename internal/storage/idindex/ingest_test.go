package idindex

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// ingestion describes what a copy has cost the index.
type ingestion struct {
	writtenBytesPerID  float64
	settlingBytesPerID float64 // the part of that after the last segment
	parallelism        float64 // the mean number of compactions that advanced together, for each byte that they wrote
}

// ingestCopy adds segments newest first, as fast as the index lets a copy bring them, and then lets the index settle.
// Each segment has two seconds of ids.
func ingestCopy(t *testing.T, segments int, timed bool) (cost ingestion) {
	const segmentIDs, memoryBytes = 1100, 16 << 20 // a thousandth of their real sizes
	x, err := Open(memfs.New(), testKey, Options{MemoryBytes: memoryBytes, BlockBytes: 256, StepBytes: 1 << 10})
	check(t, err)
	defer x.Close()
	var compactedBytes float64
	workWhileWaiting := func() {
		for once := true; once || x.Backlog().Waits(); once = false {
			before, together := x.counters.written.Load(), min(len(x.background.compactions), maxParallelism)
			check(t, x.Work())
			bytes := float64(x.counters.written.Load() - before)
			compactedBytes, cost.parallelism = compactedBytes+bytes, cost.parallelism+bytes*float64(together)
		}
	}
	rng, ids := rand.New(rand.NewPCG(1, 1)), make([][16]byte, segmentIDs)
	for n := segments - 1; n >= 0; n-- {
		for i := range ids {
			high := rng.Uint64()&^0xf000 | 0x4000
			if timed {
				high = uint64(1<<40+2000*n+2000*i/segmentIDs)<<16 | 0x7000
			}
			binary.BigEndian.PutUint64(ids[i][:], high)
			binary.BigEndian.PutUint64(ids[i][8:], rng.Uint64()>>2|1<<63)
		}
		check(t, x.AddSegment(uint64(1+n*segmentIDs), ids))
		workWhileWaiting()
	}
	x.Settle()
	before := compactedBytes
	workWhileWaiting()
	return ingestion{float64(x.counters.written.Load()) / float64(segments*segmentIDs), (compactedBytes - before) / float64(segments*segmentIDs), cost.parallelism / max(compactedBytes, 1)}
}

func TestAShortCopyLeavesLittleCompactionForItsEnd(t *testing.T) {
	for _, segments := range []int{30, 45, 60, 120} {
		cost := ingestCopy(t, segments, false)
		t.Logf("%d segments: %+v", segments, cost)
		if cost.settlingBytesPerID > 7 {
			t.Error("the vote waits for over half of the index to be written again")
		}
	}
}

// One compaction has about half the pace of a copy at 10 Gbit/s.
func TestALongCopyOfTimeOrderedIDsIsCompactedOnceAndInParallel(t *testing.T) {
	cost := ingestCopy(t, 1500, true)
	t.Logf("%+v", cost)
	if cost.writtenBytesPerID > 31 || cost.parallelism < 3 {
		t.Error("want at most two writes of 15 bytes for each id, by three compactions at once")
	}
}

// Each split makes a run in every partition, and settling ends only once those have been merged.
func TestASettlingIndexSplitsItsBacklogInFewParts(t *testing.T) {
	const segments, each = 120, 16
	x := open(t, memfs.New(), Options{MemoryBytes: 4 << 10, SplitIDs: 4 * each, BlockBytes: 256, StepBytes: 512})
	ids := randomIDs(newRand(), segments*each)
	for at := 0; at < len(ids); at += each {
		check(t, x.AddSegment(uint64(1+at), ids[at:at+each]))
	}
	x.Settle()
	most := 0
	for x.Backlog().Waits() {
		check(t, x.Work())
		most = max(most, len(x.runs.lists[0]))
	}
	if most == 0 || most > runCapDivisor+1 {
		t.Errorf("a partition had up to %d runs", most)
	}
	check(t, findAll(t, x, 1, ids))
}

// A copy leaves as many runs of time-ordered ids as may be open. No new id checks those, so merging them would save nothing.
func TestNewIDsDoNotCauseMergesOfRunsThatTheyNeverCheck(t *testing.T) {
	const segmentIDs, oldSegments, newSegments = 500, 3000, 300
	const history = segmentIDs * oldSegments
	rng := newRand()
	old := generate(history, func(i int) [16]byte { return v7(rng, testEpoch-10*history+uint64(4*i)) })
	written := func(old [][16]byte, ids [][16]byte) int64 {
		x := open(t, memfs.New(), Options{MemoryBytes: 16 << 20, BlockBytes: 256, StepBytes: 1 << 10})
		ingest(t, x, old, func() {})
		before := x.Stats().WrittenBytes
		feed(t, x, uint64(len(old)+1), ids, segmentIDs)
		if x.runs.count > maxUnpartitionedRuns+maxCompactionInputs {
			t.Errorf("%d runs are open", x.runs.count)
		}
		return (x.Stats().WrittenBytes - before) / int64(len(ids))
	}
	for name, ids := range map[string][][16]byte{
		"mixed":        mixedIDs(rng, newSegments*segmentIDs),
		"time-ordered": generate(newSegments*segmentIDs, func(i int) [16]byte { return v7(rng, testEpoch+uint64(4*i)) }),
	} {
		alone, afterHistory := written(nil, ids), written(old, ids)
		t.Logf("%s: %d bytes for each new id, and %d after a long history", name, alone, afterHistory)
		if afterHistory > alone+20 {
			t.Error("the history has cost each new id more than one further write")
		}
	}
}
