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
// that do not fit or would push too many others out.
func (b budget) filtersFor(c class, filterBytes, taken int64) int64 {
	if filterBytes == 0 {
		return 0
	}
	// An id asks few large runs, and a time-ordered id few of any size.
	most := int64(maxFilters)
	if c == timed || filterBytes > int64(b)/128 {
		most--
	}
	return min(max(min(int64(b)/4, b.filterBytes()-taken), 0)/filterBytes, most)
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
// goings of small runs do not push a large filter in and out.
func (b budget) slackBytes() int64 { return int64(b) / 32 }

// tableIDs is the capacity of the largest table.
func (b budget) tableIDs() int {
	ids := min(max(int64(b)/32/tableBytesPerID, minTableIDs), maxTableIDs)
	return 1 << (bits.Len64(uint64(ids)) - 1)
}

// timedDiscount says how much more seldom an old timed section is asked than a
// scattered one: only by retries and by clients whose clocks are off.
const timedDiscount = 16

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
	price := p.blocks()
	for range p.number {
		price *= filterGain
	}
	if p.class == timed && p.run.demand.shares[timed]*timedDiscount < 1 {
		price *= timedDiscount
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
	if l.done += len(piece); l.done == len(l.partial.bytes) {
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
	c, room := &x.chores, x.budget.filterBytes()-x.chores.filterBytes()
	x.mu.RLock()
	if c.chosen == (choice{x.surveys, room}) {
		x.mu.RUnlock()
		return
	}
	c.chosen, c.wanted = choice{x.surveys, room}, nil
	runs := slices.Clone(x.runs)
	x.mu.RUnlock()

	var places []place
	weigh(runs)
	for _, r := range runs {
		places = r.places(places)
	}
	slices.SortStableFunc(places, func(a, b place) int { return cmp.Compare(a.price(), b.price()) })
	for _, p := range places {
		switch size, resident := p.bytes(), p.filter().resident(); {
		case resident && size <= room:
			room -= size
		case resident:
			x.evict(p)
		case size <= room-x.budget.slackBytes():
			room -= size
			c.wanted = append(c.wanted, p)
		}
	}
}

func (x *Index) evict(p place) {
	x.mu.Lock()
	evicted := *p.filter()
	*p.filter() = filter{}
	x.mu.Unlock()
	evicted.free()
}
