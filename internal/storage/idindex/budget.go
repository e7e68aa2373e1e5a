package idindex

import (
	"cmp"
	"math/bits"
	"slices"
)

// A budget is the memory that an index may use, in bytes. An eighth is for memtables and buffers,
// and the rest is for Bloom filters.
//
// An index that is short of memory gets gradually slower, and never fails: the filters that save
// the fewest reads for their size are left on disk. Those are the later filters of large runs,
// since a false positive costs one read whatever the size of the run (Dayan, Athanassoulis and
// Idreos, "Monkey", 2017).
type budget int64

// backlogBytes is the memory in sealed memtables above which writes stall.
func (b budget) backlogBytes() int64 { return int64(b) / 24 }

// filterBytes is the memory for all filters, shared or not.
func (b budget) filterBytes() int64 { return int64(b) - int64(b)/8 }

// filtersFor returns how many filters a new section gets, if each filter has filterBytes. Filters
// are built in memory, of which unfinished runs already hold taken bytes. A section's filters may
// use what is left, but at most a quarter of the budget.
//
// A large section also gets no more filters than the budget can keep for every random id. Further
// filters would evict useful ones during a long compaction, only to be evicted at its end.
func (b budget) filtersFor(filterBytes, taken, randomIDCount int64) int64 {
	if filterBytes == 0 {
		return 0
	}
	most := int64(maxFilters)
	if filterBytes > int64(b)/128 {
		most = min(most, ceilDivide(b.filterBytes()*8, max(randomIDCount, 1)*filterBitsPerID))
	}
	return min(max(min(int64(b)/4, b.filterBytes()-taken), 0)/filterBytes, most)
}

// maxSharedIDs is the number of random ids up to which shared filters are used. It leaves memory
// for four filters in each run besides. Those are needed because uncompacted runs are many, and
// each run adds false positives.
func (b budget) maxSharedIDs() int64 {
	return b.filterBytes() * 8 / ((sharedFilterDepth + 4) * filterBitsPerID)
}

// sharedFilterBytes is the most memory for one shared filter.
func (b budget) sharedFilterBytes() int64 { return int64(b) / 16 }

// fullSharedFilterBlocks is the number of blocks in each filter of a full-sized sharedFilter.
func (b budget) fullSharedFilterBlocks(blockBytes int) int64 {
	return min(b.sharedFilterBytes()/sharedFilterDepth/int64(blockBytes), filterBlocksFor(maxRunSpan/2, blockBytes))
}

// maxFullSharedFilters bounds the memory of all shared filters, in units of a full-sized one. It
// allows for shared filters that are partly empty or partly expired.
const maxFullSharedFilters = 8

// sharedFilterBlocks is the number of blocks in each filter of a new sharedFilter. While history is
// short, that is less than the full size: enough for ten times the ids so far.
func (b budget) sharedFilterBlocks(randomIDCount int64, blockBytes int) int64 {
	return min(filterBlocksFor(10*randomIDCount, blockBytes), b.fullSharedFilterBlocks(blockBytes))
}

// maxCompactionIDs bounds the ids in a new compaction, when the filters of unfinished compactions
// hold taken bytes. A compaction's filters evict other filters, so only one large compaction runs
// at a time.
func (b budget) maxCompactionIDs(taken int64) uint64 {
	if taken < int64(b)/8 {
		return maxRunSpan
	}
	return uint64(b) / 16 * 8 / (maxFilters * filterBitsPerID)
}

// slackBytes is the memory that must remain free after a filter is loaded. This hysteresis stops a
// filter from being loaded and evicted each time that a small run comes or goes. An optional filter
// needs enough slack for a whole shared filter to come and go.
func (b budget) slackBytes(p rankedFilter) int64 {
	if p.optional {
		return b.sharedFilterBytes()
	}
	return int64(b) / 32
}

// memtableIDs is the capacity of the largest memtable, a power of two.
func (b budget) memtableIDs() int {
	ids := min(max(int64(b)/32/memtableBytesPerID, minMemtableIDs), maxMemtableIDs)
	return 1 << (bits.Len64(uint64(ids)) - 1)
}

// These multiply the cost of the filters of an old time-ordered section, which is checked far less
// often than a random section: only for retries, and for clients whose clocks are wrong. Runs under
// a shared filter are not compacted, so each of them is small and gets a far smaller share of those
// checks.
const (
	timeOrderedPenalty       = 16
	sharedTimeOrderedPenalty = 16 << 10
)

// A filterRef names one filter of one run, whether or not the filter is in memory.
type filterRef struct {
	run    *run
	class  class
	number int // index into the section's filters
}

func (ref filterRef) filter() *filter { return &ref.run.sections[ref.class].filters[ref.number] }
func (ref filterRef) blocks() int64   { return ref.run.sections[ref.class].filterBlocks }
func (ref filterRef) bytes() int64    { return ref.blocks() * int64(ref.run.blockBytes) }

// firstBlock returns the block at which the filter starts in the run's file.
func (ref filterRef) firstBlock() int64 {
	return ref.run.firstFilterBlock(ref.class) + int64(ref.number)*ref.blocks()
}

// cost is proportional to the memory that a filter takes for each disk read that it saves. Each
// filter that is checked earlier leaves filterGain times fewer reads to save.
func (ref filterRef) cost() int64 {
	cost := ref.blocks()
	earlier := ref.number // filters that an id must pass before this one
	idle := ref.class == timeOrdered && ref.run.lookupShare.byClass[timeOrdered]*timeOrderedPenalty < 1
	switch {
	case idle && ref.run.shared != nil:
		cost *= sharedTimeOrderedPenalty
	case idle:
		cost *= timeOrderedPenalty
	case ref.class == random && ref.run.shared != nil:
		earlier += sharedFilterDepth
	}
	for range earlier {
		cost *= filterGain
	}
	return cost
}

// filterRefs appends a reference to each of the run's filters.
func (r *run) filterRefs(refs []filterRef) []filterRef {
	for c := range classes {
		for number := range int(r.sections[c].filterCount) {
			refs = append(refs, filterRef{r, c, number})
		}
	}
	return refs
}

// A filterLoad is a filter that is being read into memory, a step at a time.
type filterLoad struct {
	filterRef
	partial filter // not yet visible to searches
	done    int    // bytes read so far
}

// balanceFilters takes one step toward having the most useful filters in memory.
func (x *Index) balanceFilters(stepBytes int) (more bool, err error) {
	x.chooseFilters()
	c := &x.background
	l := &c.load
	if !slices.Contains(c.wanted, l.filterRef) {
		l.abandon()
		if len(c.wanted) == 0 {
			return false, nil
		}
		*l = filterLoad{filterRef: c.wanted[0], partial: newFilter(c.wanted[0].number, c.wanted[0].blocks(), x.disk.blockBytes)}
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
		c.wanted = slices.DeleteFunc(c.wanted, func(ref filterRef) bool { return ref == l.filterRef })
		*l = filterLoad{}
	}
	return true, nil
}

func (l *filterLoad) abandon() {
	l.partial.free()
	*l = filterLoad{}
}

// A filterSelection holds the inputs of chooseFilters, which has nothing to do until they change.
type filterSelection struct {
	generation uint64 // see Index.generation
	room       int64  // bytes for the filters of finished runs
}

// chooseFilters fills the budget with the filters of lowest cost. It evicts the others at once, and
// lists the chosen filters that have yet to be loaded.
func (x *Index) chooseFilters() {
	c := &x.background
	room := x.budget.filterBytes() - c.filterBytes() - x.sharedFilterBytes()
	x.mu.RLock()
	if c.selectedFor == (filterSelection{x.generation, room}) {
		x.mu.RUnlock()
		return
	}
	c.selectedFor = filterSelection{x.generation, room}
	c.wanted = nil
	updateReadAmp(x.runs)
	var ranked []rankedFilter
	for _, r := range x.runs {
		for _, p := range r.filterRefs(nil) {
			optional := r.shared != nil && (p.class == timeOrdered || p.number >= sharedFilterDepth)
			ranked = append(ranked, rankedFilter{p, p.cost(), optional})
		}
	}
	x.mu.RUnlock()

	slices.SortStableFunc(ranked, func(a, b rankedFilter) int { return cmp.Compare(a.cost, b.cost) })
	var unwanted []filterRef
	for _, o := range ranked {
		switch size, resident := o.bytes(), o.filter().resident(); {
		case resident && size <= room:
			room -= size
		case resident:
			unwanted = append(unwanted, o.filterRef)
		case size <= room-x.budget.slackBytes(o):
			room -= size
			c.wanted = append(c.wanted, o.filterRef)
		}
	}
	if len(unwanted) > 0 {
		x.evict(unwanted)
	}
}

// A rankedFilter is a filter with its cost at the start of chooseFilters.
type rankedFilter struct {
	filterRef
	cost     int64
	optional bool // the run is under a shared filter, and loses little without this filter
}

// evict removes filters from their runs, and frees their memory after it has released the lock.
func (x *Index) evict(refs []filterRef) {
	evicted := make([]filter, len(refs))
	x.mu.Lock()
	for i, p := range refs {
		evicted[i], *p.filter() = *p.filter(), filter{}
	}
	x.mu.Unlock()
	for i := range evicted {
		evicted[i].free()
	}
}
