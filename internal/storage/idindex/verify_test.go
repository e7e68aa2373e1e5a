package idindex

import (
	"errors"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// A watchedSource calls a function whenever the merger asks for a slice.
type watchedSource struct {
	source
	onSlice func()
}

func (s watchedSource) appendSlice(entries []entry, lastHash key) ([]entry, error) {
	s.onSlice()
	return s.source.appendSlice(entries, lastHash)
}

// requireWrongBuildHidesNoID builds a run, and calls fault as the merger asks for its second slice, which is in
// the middle of a page. The builder's last write to that page and to the filters has then just happened.
func requireWrongBuildHidesNoID(t *testing.T, fault func(b *builder, lastWritten entry)) {
	options, ids := smallBlocks(), randomIDs(newRand(), 5000)
	x, list := open(t, memfs.New(), options), idList{first: 1}
	list.append(&x.disk.hasher, ids)
	b, err := x.buildFromList(&list)
	check(t, err)
	b.run.update(func() { b.run.shared = x.sharedFilterFor(int64(len(ids))) })
	m := &b.mergers[random]
	m.sources[0] = watchedSource{m.sources[0], func() {
		if len(m.sorted) > 0 {
			fault(b, m.sorted[len(m.sorted)-1])
		}
	}}
	for done := false; !done && err == nil; {
		done, err = x.advance(b)
	}
	if !errors.Is(err, errDiscarded) || options.Repairs.Counts().Repairs != 1 {
		t.Errorf("the build ended with %v, and the operator was told %d times", err, options.Repairs.Counts().Repairs)
	}
	check(t, x.AddSegment(1, ids)) // as the store does for a gap
	check(t, findAll(t, x, 1, ids))
}

// The filter lacks the bits of some ids and has the right parity, as if their places had been computed wrongly.
func TestAWrongPlaceInAFilterHidesNoID(t *testing.T) {
	for name, choose := range map[string]func(*run) *filter{
		"first":  func(r *run) *filter { return &r.sections[random].filters[0] },
		"last":   func(r *run) *filter { return &r.sections[random].filters[r.sections[random].filterCount-1] },
		"shared": func(r *run) *filter { return &r.shared.filter },
	} {
		t.Run(name, func(t *testing.T) {
			requireWrongBuildHidesNoID(t, func(b *builder, e entry) {
				f := choose(b.run)
				word, _ := f.locate(e.hash)
				if f == &b.run.shared.filter {
					word, _ = b.run.shared.locate(e.hash)
				}
				asWords[uint64](f.bytes)[word] = 0
			})
		})
	}
}

func TestAWrongPlaceInAPageHidesNoID(t *testing.T) {
	for name, fault := range map[string]func(*builder, page){
		"wrong hash":     func(_ *builder, p page) { p[2] ^= 1 },
		"wrong position": func(_ *builder, p page) { p[2+6] ^= 1 },
		"wrong order": func(b *builder, p page) {
			codec := b.run.codec()
			first, second := codec.get(p, 0), codec.get(p, 1)
			codec.set(p, 0, second)
			codec.set(p, 1, first)
		},
	} {
		t.Run(name, func(t *testing.T) {
			requireWrongBuildHidesNoID(t, func(b *builder, _ entry) { fault(b, b.buffer) })
		})
	}
}

// The builder has chosen the first entries of a page by another number of homes than searches will use.
func TestAWrongChoiceOfAPageHidesNoID(t *testing.T) {
	for name, wrongBy := range map[string]int64{"too early": -40, "too late": 40} {
		t.Run(name, func(t *testing.T) {
			requireWrongBuildHidesNoID(t, func(b *builder, _ entry) {
				b.run.update(func() { b.run.sections[random].homes += wrongBy })
			})
		})
	}
}

func TestAWrongSlotInAMemtableHidesNoID(t *testing.T) {
	options, ids := smallBlocks(), randomIDs(newRand(), 4)
	x := open(t, memfs.New(), options)
	x.Add(1, ids[:3])
	table := x.memtables[0]
	table.append(&x.disk.hasher, ids[3:])
	table.keys[3] ^= 1 << 63
	table.insert(3)
	table.keys[3] ^= 1 << 63
	table.publish(&x.disk.hasher, 3)
	check(t, findAll(t, x, 1, ids))
	if options.Repairs.Counts().Repairs != 1 {
		t.Errorf("the operator was told %d times", options.Repairs.Counts().Repairs)
	}
}

func TestACompactionThatStartsAtAWrongPageHidesNoID(t *testing.T) {
	x, ids := open(t, memfs.New(), smallBlocks()), randomIDs(newRand(), 1000)
	check(t, x.AddSegment(1, ids))
	in := input{run: x.runs.lists[unpartitioned][0], positions: through(1, 1000)}
	plan := &compactionPlan{inputs: []input{in}, ids: expectedIDs([]input{in}, unpartitioned)}
	plan.output = x.layOut(in.positions, unpartitioned, plan.ids)
	check(t, x.startCompaction(plan))
	c := x.background.compactions[0].mergers[random].sources[0].(*cursor)
	c.next++
	c.check = c.sum()
	check(t, x.advanceCompactions(1, 1000))
	check(t, findAll(t, x, 1, ids))
}
