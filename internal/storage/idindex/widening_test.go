package idindex

import (
	"math/rand/v2"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

const wideSegmentIDs = 500

// reopenedWithPartitions returns an index that has just been opened with runs of both kinds, and their ids followed by as many new ones.
func reopenedWithPartitions(t *testing.T, count int, memoryBytes int64) (*Index, [][16]byte) {
	fs, ids := memfs.New(), randomIDs(newRand(), 2*count)
	options := Options{BlockBytes: 256, StepBytes: 2048, SplitIDs: int64(count) * 3 / 20, MemoryBytes: memoryBytes}
	feed(t, open(t, fs, options), 1, ids[:count], wideSegmentIDs)
	x := open(t, fs.Clone(), options)
	if len(x.runs.lists[0]) == 0 || len(x.runs.lists[unpartitioned]) == 0 {
		t.Fatal("one kind of run is missing")
	}
	return x, ids
}

func TestWithAmpleMemoryANewIDChecksAboutOneFilter(t *testing.T) {
	const count = 20_000
	x, ids := reopenedWithPartitions(t, count, 0)
	absent := generate(2000, func(i int) [16]byte { return [16]byte{1, byte(i), byte(i >> 8)} })
	before, _ := costOfAbsent(t, x, count, absent)
	for end := count + wideSegmentIDs; end <= len(ids); end += wideSegmentIDs {
		feed(t, x, uint64(end-wideSegmentIDs+1), ids[end-wideSegmentIDs:end], wideSegmentIDs)
		if end%(8*wideSegmentIDs) == 0 || end < count+4*wideSegmentIDs {
			check(t, findAll(t, x, 1, ids[:end]))
		}
	}
	if after, _ := costOfAbsent(t, x, 2*count, absent); before < 4 || after > 1.5 {
		t.Errorf("a new id made %.1f checks at the start, and makes %.1f now", before, after)
	}
}

func TestARestartReadsEachRandomIDOnceAndMergesNothing(t *testing.T) {
	const segmentIDs, newSegments = 4000, 12
	for _, segments := range []int{20, 27, 34} {
		count, fs, options := segments*segmentIDs, memfs.New(), Options{BlockBytes: 256, StepBytes: 2048}
		ids, first := mixedIDs(newRand(), count+newSegments*segmentIDs), open(t, fs, options)
		feed(t, first, 1, ids[:count-segmentIDs], segmentIDs)
		var meter vfs.Meter
		x := open(t, meter.Wrap(fs.Clone()), options)
		finishWork(t, x)
		opened := meter.ReadBytes.Load()
		check(t, x.AddSegment(uint64(count-segmentIDs+1), ids[count-segmentIDs:count])) // its memtable was lost
		x.Settle()
		finishWork(t, x)
		feed(t, x, uint64(count+1), ids[count:], segmentIDs)
		reads := float64(meter.ReadBytes.Load()-opened) / float64(count/2*entryBytes)
		writes := float64(x.Stats().WrittenBytes) / float64(first.Stats().WrittenBytes/int64(segments-1)*(newSegments+1))
		if checks, _ := costOfAbsent(t, x, uint64(len(ids)), randomIDs(rand.New(rand.NewPCG(7, 7)), 1000)); reads > 1.3 || writes > 1.05 || checks > 1.5 {
			t.Errorf("%d segments: the old ids were read %.2f times, the new ids were written %.2f times, and an id makes %.1f checks", segments, reads, writes, checks)
		}
	}
}

func TestAWideFilterGoesWhenMemoryGetsShort(t *testing.T) {
	const count = 20_000
	x, ids := reopenedWithPartitions(t, count, 28*count)
	more := append(ids, generate(count, func(i int) [16]byte { return [16]byte{2, byte(i), byte(i >> 8)} })...)
	feed(t, x, count+1, more[count:count+5*wideSegmentIDs], wideSegmentIDs)
	wide := x.runs.lists[0][0].shared
	feed(t, x, count+5*wideSegmentIDs+1, more[count+5*wideSegmentIDs:], wideSegmentIDs)
	if wide == nil || x.runs.lists[0][0].shared != nil {
		t.Errorf("a partition had the filter %p, and has %p", wide, x.runs.lists[0][0].shared)
	}
	check(t, findAll(t, x, 1, more))
}

func TestNoFlippedBitInAWideningHidesAnID(t *testing.T) {
	const count = 20_000
	for name, flip := range map[string]func(*widening){
		"page":   func(w *widening) { w.input.unread[len(w.input.unread)-100] ^= 4 },
		"cursor": func(w *widening) { w.input.next ^= 1 },
		"slice":  func(w *widening) { w.slices.nextSlice ^= 1 << 20 },
	} {
		ids, x := randomIDs(newRand(), 3*count), open(t, memfs.New(), Options{BlockBytes: 256, StepBytes: 2048})
		check(t, x.AddSegment(1, ids[:count]))
		flipped, end := false, count
		for ; !flipped && end < 2*count; end += wideSegmentIDs {
			x.Add(uint64(end+1), ids[end:end+wideSegmentIDs])
			x.Seal()
			for x.Due() {
				check(t, x.Work())
				if w := x.background.widening; w != nil && w.ids > 0 && len(w.input.unread) > 0 && !flipped {
					flip(w)
					flipped = true
				}
			}
		}
		feed(t, x, uint64(end+1), ids[end:end+count/2], wideSegmentIDs)
		if err := findAll(t, x, 1, ids[:end]); err != nil || !flipped || !x.corruptMemory.Load() {
			t.Errorf("%s: flipped is %t, noticed is %t, and a search gave %v", name, flipped, x.corruptMemory.Load(), err)
		}
	}
}
