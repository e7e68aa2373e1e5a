package idindex

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/storage/repair"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// smallBlocks returns the options of an index whose structures are small enough to flip every bit of them.
func smallBlocks() Options {
	return Options{BlockBytes: 256, StepBytes: 256, Repairs: repair.NewRecorder(slog.New(slog.DiscardHandler))}
}

func TestNoFlippedBitInMemoryHidesAnID(t *testing.T) {
	for name, memory := range map[string]func(*Index) []byte{
		"filter":        func(x *Index) []byte { return x.runs.lists[unpartitioned][0].sections[random].filters[0].bytes },
		"shared filter": func(x *Index) []byte { return x.runs.lists[unpartitioned][0].shared.bytes },
		"memtable":      func(x *Index) []byte { return x.memtables[0].memory.bytes },
	} {
		t.Run(name, func(t *testing.T) {
			options, ids := smallBlocks(), randomIDs(newRand(), 24)
			x := open(t, memfs.New(), options)
			feed(t, x, 1, ids[:12], 12)
			x.Add(13, ids[12:])
			bytes := memory(x)
			for bit := 0; bit < 8*len(bytes) && !t.Failed(); bit++ {
				bytes[bit/8] ^= 1 << (bit % 8)
				check(t, findAll(t, x, 1, ids))
				bytes[bit/8] ^= 1 << (bit % 8)
			}
			if options.Repairs.Counts().Repairs != 1 {
				t.Errorf("the operator was told %d times", options.Repairs.Counts().Repairs)
			}
		})
	}
}

func TestNoFlippedBitInTheDescriptionOfARunHidesAnID(t *testing.T) {
	for name, flip := range map[string]func(*Index, *run){
		"seed":       func(x *Index, _ *run) { x.disk.hasher.seeds[0] ^= 1 },
		"timeline":   func(_ *Index, r *run) { r.times[0].from ^= 1 << 40 },
		"home pages": func(_ *Index, r *run) { r.sections[random].homes ^= 1 << 10 },
	} {
		t.Run(name, func(t *testing.T) {
			ids := mixedIDs(newRand(), 24)
			x := open(t, memfs.New(), smallBlocks())
			feed(t, x, 1, ids, len(ids))
			flip(x, x.runs.lists[unpartitioned][0])
			_ = findAll(t, x, 1, ids) // an error would be no wrong answer
		})
	}
}

func TestAShortenedRunIsNotTakenForCorrupt(t *testing.T) {
	options, ids := smallBlocks(), randomIDs(newRand(), 6000)
	options.SplitIDs, options.StepBytes = 1000, 1<<16
	x := open(t, memfs.New(), options)
	feed(t, x, 1, ids, 500)
	end := x.runs.partitioned.end - 10
	check(t, x.Truncate(end))
	if x.runs.partitioned.end != end || !x.runs.sound() {
		t.Errorf("the partitioned runs end at %d, not %d, or one of them fails its check word", x.runs.partitioned.end, end)
	}
}

func TestARunWithAFlippedDescriptionIsIndexedAgain(t *testing.T) {
	for name, flip := range map[string]func(*run){
		"first":     func(r *run) { r.span.first ^= 8 },
		"end":       func(r *run) { r.span.end ^= 8 },
		"partition": func(r *run) { r.partition ^= unpartitioned },
		"parity":    func(r *run) { r.parity ^= 2 },
		"ids":       func(r *run) { r.sections[random].ids ^= 1 },
		"pages":     func(r *run) { r.sections[random].pages ^= 1 },
		"timeline":  func(r *run) { r.times[0].to ^= 1 << 30 },
	} {
		t.Run(name, func(t *testing.T) {
			x, ids := open(t, memfs.New(), smallBlocks()), mixedIDs(newRand(), 24)
			feed(t, x, 1, ids, len(ids))
			flip(x.runs.lists[unpartitioned][0])
			if err := findAll(t, x, 1, ids); !errors.Is(err, ErrDamaged) || x.Covers(1, 24) {
				t.Fatalf("the search ended with %v, and the run is still in use: %t", err, x.Covers(1, 24))
			}
			check(t, x.AddSegment(1, ids))
			finishWork(t, x)
			check(t, findAll(t, x, 1, ids))
		})
	}
}

func TestNoFlippedBitInTheShapeOfAFilterHidesAnID(t *testing.T) {
	x, ids := open(t, memfs.New(), smallBlocks()), randomIDs(newRand(), 12)
	feed(t, x, 1, ids, len(ids))
	x.runs.lists[unpartitioned][0].sections[random].filters[0].multiplier ^= 1 << 20
	_ = findAll(t, x, 1, ids) // an error would be no wrong answer
}

// A wrong copy of the seed makes one computation of each key wrong.
func TestOneWrongHashHidesNoID(t *testing.T) {
	for _, during := range []string{"add", "add a segment", "find"} {
		for computation := range 2 {
			t.Run(fmt.Sprint(during, "/", computation), func(t *testing.T) {
				fs, options, ids := memfs.New(), smallBlocks(), mixedIDs(newRand(), 24)
				x := open(t, fs, options)
				do := func(step string, action func()) {
					if step == during {
						x.disk.hasher.seeds[computation] ^= 1
						defer func() { x.disk.hasher.seeds[computation] ^= 1 }()
					}
					action()
				}
				do("add a segment", func() { check(t, x.AddSegment(1, ids[:12])) })
				do("add", func() { feed(t, x, 13, ids[12:], 12) })
				do("find", func() { check(t, findAll(t, x, 1, ids)) })
				if options.Repairs.Counts().Repairs != 1 {
					t.Errorf("the operator was told %d times", options.Repairs.Counts().Repairs)
				}
				check(t, x.Close())
				check(t, findAll(t, open(t, fs, options), 1, ids))
			})
		}
	}
}

// The word keeps the right parity, and changes after the builder has verified it. Only a peer can notice.
func TestADistrustedRunIsMadeAgain(t *testing.T) {
	x, ids := open(t, memfs.New(), smallBlocks()), randomIDs(newRand(), 12)
	check(t, x.AddSegment(1, ids))
	f := &x.runs.lists[unpartitioned][0].sections[random].filters[0]
	word, _ := f.locate(x.disk.hasher.keyOf(&ids[0]).hash())
	asWords[uint64](f.bytes)[word] = 0
	x.Distrust(ids[0], 1)
	if x.Covers(1, 1) {
		t.Fatal("the index still claims the position")
	}
	check(t, x.AddSegment(1, ids))
	check(t, findAll(t, x, 1, ids))
}

func TestAFlippedBitInAMemtableReachesNoFile(t *testing.T) {
	ids := mixedIDs(newRand(), 12)
	for bit := range 64 {
		x := open(t, memfs.New(), smallBlocks())
		x.Add(1, ids)
		x.memtables[0].keys[7] ^= 1 << bit
		x.Seal()
		finishWork(t, x)
		check(t, x.AddSegment(1, ids)) // as the store does for a gap
		check(t, findAll(t, x, 1, ids))
	}
}

func TestAFlippedBitInACompactionReachesNoFile(t *testing.T) {
	for name, flip := range map[string]func(*merger){
		"sorted entry": func(m *merger) { m.ready[len(m.ready)-1].position ^= 1 },
		"input page":   func(m *merger) { m.sources[0].(*cursor).unread[len(m.sources[0].(*cursor).unread)-200] ^= 1 },
	} {
		t.Run(name, func(t *testing.T) {
			options, ids := smallBlocks(), randomIDs(newRand(), 10_000)
			options.StepBytes = 4096
			x := open(t, memfs.New(), options)
			check(t, x.AddSegment(1, ids))
			in := input{run: x.runs.lists[unpartitioned][0], positions: through(1, 10_000)}
			plan := &compactionPlan{inputs: []input{in}, ids: expectedIDs([]input{in}, unpartitioned)}
			plan.output = x.layOut(in.positions, unpartitioned, plan.ids)
			check(t, x.startCompaction(plan))
			check(t, x.advanceCompactions(1, 1))
			flip(&x.background.compactions[0].mergers[random])
			check(t, x.advanceCompactions(1, 1000))
			check(t, findAll(t, x, 1, ids))
			if len(x.background.compactions) != 0 || options.Repairs.Counts().Repairs != 1 {
				t.Errorf("the compaction goes on, or was not reported: %+v", options.Repairs.Counts())
			}
		})
	}
}

func TestTheIndexOutlivesTheDeletionOfItsFiles(t *testing.T) {
	root := t.TempDir()
	fs, err := vfs.OS(root)
	check(t, err)
	options, ids := smallBlocks(), randomIDs(newRand(), 6000)
	options.SplitIDs, options.StepBytes = 1000, 1<<16
	x := open(t, fs, options)
	feed(t, x, 1, ids[:3000], 1000)
	check(t, os.RemoveAll(filepath.Join(root, directory)))
	check(t, x.Truncate(1500))
	x.Expire(3001)
	feed(t, x, 3001, ids[3000:], 1000)
	check(t, findAll(t, x, 3001, ids[3000:]))
}
