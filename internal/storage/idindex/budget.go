package idindex

import (
	"cmp"
	"math/bits"
	"slices"
)

// A budget is the memory that an index may use: an eighth for tables and buffers,
// and the rest for filters.
//
// Short of memory, the index gets slower in two stages and never fails. First, the
// filters of large runs get fewer bits an id, since a false alarm costs the same
// read whatever the size of the run. Then whole filters stay on disk, and each of
// those costs a read for every id that asks its run.
type budget int64

func (b budget) backlogBytes() int64       { return int64(b) / 24 }
func (b budget) filterBytes() int64        { return int64(b) - int64(b)/8 }
func (b budget) largestFilterBytes() int64 { return int64(b) / 8 }

// slackBytes must be left over for a filter to be loaded, so that the comings and
// goings of small runs do not push a large filter in and out.
func (b budget) slackBytes() int64 { return int64(b) / 16 }

// tableIDs is the capacity of the largest table.
func (b budget) tableIDs() int {
	ids := min(max(int64(b)/96/tableBytesPerID, minTableIDs), maxTableIDs)
	return 1 << (bits.Len64(uint64(ids)) - 1)
}

// timedDiscount says how much more seldom a timed section is asked than a
// scattered one: only by retries and by clients whose clocks are off.
const timedDiscount = 16

// A place names one section of one run.
type place struct {
	run   *run
	class class
}

func (p place) section() *section  { return &p.run.sections[p.class] }
func (p place) filterBytes() int64 { return p.section().filterBlocks * int64(p.run.blockBytes) }

// price is the memory that a filter takes for each read that it saves.
func (p place) price() int64 {
	if p.class == timed {
		return p.section().ids * timedDiscount
	}
	return p.section().ids
}

// A load is a filter on its way into memory.
type load struct {
	place
	filter filter
	done   int // bytes
}

// balanceFilters takes one step toward having the most useful filters in memory.
func (x *Index) balanceFilters(stepBytes int) (more bool, err error) {
	evict, wanted := x.chooseFilters()
	for _, p := range evict {
		x.mu.Lock()
		evicted := p.section().filter
		p.section().filter = filter{}
		x.mu.Unlock()
		evicted.free()
	}
	l := &x.chores.load
	if !slices.Contains(wanted, l.place) {
		l.abandon()
		if len(wanted) == 0 {
			return false, nil
		}
		*l = load{place: wanted[0], filter: newFilter(wanted[0].section(), x.disk.blockBytes)}
	}
	piece := l.filter.bytes[l.done:min(l.done+stepBytes, len(l.filter.bytes))]
	if err := l.run.read(piece, l.run.firstFilterBlock(l.class)+int64(l.done/x.disk.blockBytes)); err != nil {
		if x.dropIfDamaged(l.run, err) {
			return true, nil
		}
		return false, err
	}
	if l.done += len(piece); l.done == len(l.filter.bytes) {
		x.mu.Lock()
		l.section().filter = l.filter
		x.mu.Unlock()
		*l = load{}
	}
	return true, nil
}

func (l *load) abandon() {
	l.filter.free()
	*l = load{}
}

// chooseFilters returns the filters that must leave memory, and those that should enter it.
func (x *Index) chooseFilters() (evict, wanted []place) {
	var places []place
	x.mu.RLock()
	for _, r := range x.runs {
		for c := range classes {
			if r.sections[c].filterBlocks > 0 {
				places = append(places, place{r, c})
			}
		}
	}
	x.mu.RUnlock()
	slices.SortStableFunc(places, func(a, b place) int { return cmp.Compare(a.price(), b.price()) })

	room := x.budget.filterBytes()
	for _, b := range x.chores.merges {
		for c := range classes {
			room -= place{b.run, c}.filterBytes()
		}
	}
	for _, p := range places {
		switch size, resident := p.filterBytes(), p.section().filter.resident(); {
		case resident && size <= room:
			room -= size
		case resident:
			evict = append(evict, p)
		case size <= room-x.budget.slackBytes():
			room -= size
			wanted = append(wanted, p)
		}
	}
	return evict, wanted
}
