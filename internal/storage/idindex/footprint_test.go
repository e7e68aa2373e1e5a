package idindex

import (
	"slices"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

func TestTheFootprintBoundsWhatIsWritten(t *testing.T) {
	const segmentIDs = 5000
	fs, ids := memfs.New(), sameSecondIDs(newRand(), 80*segmentIDs)
	x, first := open(t, fs, Options{Secret: 1}), uint64(1)
	for segment := range slices.Chunk(ids, segmentIDs) {
		x.Add(first, segment)
		x.Seal()
		first += segmentIDs
		// As in a replica, compactions may use only what the headroom sets aside for them.
		footprint := x.Footprint()
		x.LimitCompactions(footprint.CompactionBytes)
		fs.SetCapacity(fs.Bytes() + footprint.UnwrittenBytes + footprint.CompactionBytes)
		for x.Due() {
			check(t, x.Work())
			x.LimitCompactions(x.Footprint().CompactionBytes)
		}
	}
	if runs := x.Stats().Runs; runs > 33 {
		t.Errorf("compactions had too little space: there are %d runs", runs)
	}
}

func TestCompactionsGiveTheirSpaceBack(t *testing.T) {
	fs, ids := memfs.New(), sameSecondIDs(newRand(), 250_000)
	x := open(t, fs, Options{Secret: 1, StepBytes: 8 << 10})
	x.LimitCompactions(0)
	feed(t, x, 1, ids, 5000)
	if runs := x.Stats().Runs; runs < 50 {
		t.Fatalf("with no space for compactions, 50 segments became %d runs", runs)
	}
	before := fs.Bytes()
	x.LimitCompactions(1 << 30)
	for fs.Bytes() == before {
		check(t, x.Work())
	}
	x.LimitCompactions(-1)
	finishWork(t, x)
	if fs.Bytes() != before {
		t.Errorf("the index took %d bytes before a compaction, and %d after abandoning it", before, fs.Bytes())
	}
	check(t, findAll(t, x, 1, ids))
}

func TestACompactionKeepsToALimitThatHasFallen(t *testing.T) {
	const stepBytes, limitBytes = 8 << 10, 16 << 10
	fs, ids := memfs.New(), sameSecondIDs(newRand(), 250_000)
	x := open(t, fs, Options{Secret: 1, StepBytes: stepBytes})
	x.LimitCompactions(0)
	feed(t, x, 1, ids, 5000)
	x.LimitCompactions(1 << 30)
	for before := fs.Bytes(); fs.Bytes() == before; {
		check(t, x.Work())
	}
	x.LimitCompactions(limitBytes)
	fs.SetCapacity(fs.Bytes() + limitBytes + maxParallelism*stepBytes) // the limit is checked between steps
	finishWork(t, x)
	check(t, findAll(t, x, 1, ids))
}
