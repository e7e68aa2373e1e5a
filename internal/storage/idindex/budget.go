package idindex

import (
	"cmp"
	"math/bits"
	"slices"
)

// A budget is the memory that an index may use: an eighth for tables and buffers,
// and the rest for filters.
//
// Short of memory, the index gets slower by degrees and never fails: the filters
// that save the fewest reads for their size stay on disk. Those are the later
// filters of large runs, since a false alarm costs one read whatever the size of
// the run (Dayan, Athanassoulis and Idreos, "Monkey", 2017).
type budget int64

func (b budget) backlogBytes() int64 { return int64(b) / 24 }
func (b budget) filterBytes() int64  { return int64(b) - int64(b)/8 }

// filtersFor says how many filters of a size a new section gets. They are built in
// memory, of which other unfinished runs have taken some, so it leaves out those
// that do not fit or would push too many others out. A large section also leaves out
// those that could never stay, which would push others out for all of a long merge.
func (b budget) filtersFor(filterBytes, taken, scatteredIDs int64) int64 {
	if filterBytes == 0 {
		return 0
	}
	most := int64(maxFilters)
	if filterBytes > int64(b)/128 {
		most = min(most, ceilDivide(b.filterBytes()*8, max(scatteredIDs, 1)*filterBitsPerID))
	}
	return min(max(min(int64(b)/4, b.filterBytes()-taken), 0)/filterBytes, most)
}

// gatedIDs is the most scattered ids for which gates are used. It leaves each run four
// filters of its own, which make up for there being so many runs.
func (b budget) gatedIDs() int64 { return b.filterBytes() * 8 / ((gateFilters + 4) * filterBitsPerID) }

func (b budget) gateBytes() int64 { return int64(b) / 16 }

func (b budget) fullGateBlocks(blockBytes int) int64 {
	return min(b.gateBytes()/gateFilters/int64(blockBytes), filterBlocksFor(maxRunSpan/2, blockBytes))
}

// maxFullGates is the memory that gates may have. Some are partly empty or partly expired.
const maxFullGates = 8

// gateBlocks sizes the filters of a new gate, for a history that may be just beginning.
func (b budget) gateBlocks(scatteredIDs int64, blockBytes int) int64 {
	return min(filterBlocksFor(10*scatteredIDs, blockBytes), b.fullGateBlocks(blockBytes))
}

// mergeIDs bounds a new merge, given the memory that unfinished ones have taken. Its
// filters push others out, so large merges go one at a time.
func (b budget) mergeIDs(taken int64) uint64 {
	if taken < int64(b)/8 {
		return maxRunSpan
	}
	return uint64(b) / 16 * 8 / (maxFilters * filterBitsPerID)
}

// slackBytes must be left over for a filter to be loaded, so that the comings and
// goings of small runs do not push it in and out. Nor should those of gates, if it is
// one that a run behind a gate can well do without.
func (b budget) slackBytes(p offer) int64 {
	if p.spare {
		return b.gateBytes()
	}
	return int64(b) / 32
}

// tableIDs is the capacity of the largest table.
func (b budget) tableIDs() int {
	ids := min(max(int64(b)/32/tableBytesPerID, minTableIDs), maxTableIDs)
	return 1 << (bits.Len64(uint64(ids)) - 1)
}

// timedDiscount says how much more seldom an old timed section is asked than a
// scattered one: only by retries and by clients whose clocks are off.
// Where runs are left unmerged, behind gates, each has a far smaller part of those.
const (
	timedDiscount      = 16
	gatedTimedDiscount = 16 << 10
)

// A place names one filter of one run.
type place struct {
	run    *run
	class  class
	number int
}

func (p place) filter() *filter { return &p.run.sections[p.class].filters[p.number] }
func (p place) blocks() int64   { return p.run.sections[p.class].filterBlocks }
func (p place) bytes() int64    { return p.blocks() * int64(p.run.blockBytes) }

func (p place) firstBlock() int64 {
	return p.run.firstFilterBlock(p.class) + int64(p.number)*p.blocks()
}

// price is the memory that a filter takes for each read that it saves.
func (p place) price() int64 {
	price, earlier := p.blocks(), p.number
	idle := p.class == timed && p.run.demand.shares[timed]*timedDiscount < 1
	switch {
	case idle && p.run.gate != nil:
		price *= gatedTimedDiscount
	case idle:
		price *= timedDiscount
	case p.class == scattered && p.run.gate != nil:
		earlier += gateFilters
	}
	for range earlier {
		price *= filterGain
	}
	return price
}

// places appends the places of all a run's filters, in memory or not.
func (r *run) places(places []place) []place {
	for c := range classes {
		for number := range int(r.sections[c].filterCount) {
			places = append(places, place{r, c, number})
		}
	}
	return places
}

// A load is a filter on its way into memory.
type load struct {
	place
	partial filter
	done    int // bytes
}

// balanceFilters takes one step toward having the most useful filters in memory.
func (x *Index) balanceFilters(stepBytes int) (more bool, err error) {
	x.chooseFilters()
	c, l := &x.chores, &x.chores.load
	if !slices.Contains(c.wanted, l.place) {
		l.abandon()
		if len(c.wanted) == 0 {
			return false, nil
		}
		*l = load{place: c.wanted[0], partial: newFilter(c.wanted[0].number, c.wanted[0].blocks(), x.disk.blockBytes)}
	}
	piece := l.partial.bytes[l.done:min(l.done+stepBytes, len(l.partial.bytes))]
	if err := l.run.read(piece, l.firstBlock()+int64(l.done/x.disk.blockBytes)); err != nil {
		if x.dropIfDamaged(l.run, err) {
			return true, nil
		}
		return false, err
	}
	l.done += len(piece)
	if l.done == len(l.partial.bytes) {
		x.mu.Lock()
		*l.filter() = l.partial
		x.mu.Unlock()
		c.wanted = slices.DeleteFunc(c.wanted, func(p place) bool { return p == l.place })
		*l = load{}
	}
	return true, nil
}

func (l *load) abandon() {
	l.partial.free()
	*l = load{}
}

// A choice is all that the best set of filters depends on.
type choice struct {
	surveys uint64
	room    int64
}

// chooseFilters evicts the filters that must leave memory, and lists those that should enter it.
func (x *Index) chooseFilters() {
	c, room := &x.chores, x.budget.filterBytes()-x.chores.filterBytes()-x.gateBytes()
	x.mu.RLock()
	if c.chosen == (choice{x.surveys, room}) {
		x.mu.RUnlock()
		return
	}
	c.chosen, c.wanted = choice{x.surveys, room}, nil
	weigh(x.runs)
	var offers []offer
	for _, r := range x.runs {
		for _, p := range r.places(nil) {
			offers = append(offers, offer{p, p.price(), r.gate != nil && (p.class == timed || p.number >= gateFilters)})
		}
	}
	x.mu.RUnlock()

	slices.SortStableFunc(offers, func(a, b offer) int { return cmp.Compare(a.price, b.price) })
	var unwanted []place
	for _, o := range offers {
		switch size, resident := o.bytes(), o.filter().resident(); {
		case resident && size <= room:
			room -= size
		case resident:
			unwanted = append(unwanted, o.place)
		case size <= room-x.budget.slackBytes(o):
			room -= size
			c.wanted = append(c.wanted, o.place)
		}
	}
	if len(unwanted) > 0 {
		x.evict(unwanted)
	}
}

// An offer is a filter at the price that it had when the choice began.
type offer struct {
	place
	price int64
	spare bool
}

func (x *Index) evict(places []place) {
	evicted := make([]filter, len(places))
	x.mu.Lock()
	for i, p := range places {
		evicted[i], *p.filter() = *p.filter(), filter{}
	}
	x.mu.Unlock()
	for i := range evicted {
		evicted[i].free()
	}
}
