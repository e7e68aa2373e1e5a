package idindex

import (
	"cmp"
	"encoding/binary"
	"slices"
)

// A tick is about a second of the clock in a UUIDv7.
type tick uint64

func tickOf(id *[16]byte) tick { return tick(binary.BigEndian.Uint64(id[:]) >> (16 + 10)) }

// A period is the ticks from one to another, inclusive, and how many ids lie there.
type period struct {
	from, to tick
	ids      uint64
}

// A timeline lists, in order, periods that together hold the time of every
// time-ordered id in a run. An id from any other time skips the run.
//
// A minimum and a maximum would do if all clocks were right, but one id from next
// year would then make its run worth asking for a year. Here it gets a period of
// its own, and costs a probe for a second.
type timeline []period

// maxPeriods bounds a timeline in memory.
const maxPeriods = 256

// search returns the first period that does not end before t.
func (l timeline) search(t tick) int {
	low, high := 0, len(l)
	for low < high {
		if middle := (low + high) / 2; l[middle].to < t {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// has reports whether any id may have this time.
func (l timeline) has(t tick) bool {
	i := l.search(t)
	return i < len(l) && l[i].from <= t
}

// idsDuring counts the ids in those of l's periods that overlap any of other's.
func (l timeline) idsDuring(other timeline) (ids uint64) {
	for len(l) > 0 && len(other) > 0 {
		if other[0].to < l[0].from {
			other = other[1:]
			continue
		}
		if other[0].from <= l[0].to {
			ids += l[0].ids
		}
		l = l[1:]
	}
	return ids
}

func (l *timeline) add(t tick) {
	i := l.search(t)
	if i < len(*l) && (*l)[i].from <= t {
		(*l)[i].ids++
		return
	}
	*l = slices.Insert(*l, i, period{t, t, 1})
	if len(*l) > maxPeriods {
		*l = l.simplified(maxPeriods / 2)
	}
}

// simplified returns at most limit periods, in order, that include all of l's,
// which may be in any order and overlap.
//
// To get there it closes the gaps that are smallest for their distance from the
// busiest period. That period is "now" as most clients saw it, so the gaps near
// it are the ones that later ids will fall in.
func (l timeline) simplified(limit int) timeline {
	l = slices.Clone(l)
	slices.SortFunc(l, func(a, b period) int { return cmp.Compare(a.from, b.from) })
	l = l.joined(func(before, after period) bool { return after.from <= before.to+1 })
	if len(l) <= limit {
		return l
	}
	now := slices.MaxFunc(l, func(a, b period) int { return cmp.Compare(a.ids, b.ids) }).to
	worth := func(before, after period) float64 {
		distance := max(after.from, now) - min(before.to, now)
		return float64(after.from-before.to) / float64(distance)
	}
	worths := make([]float64, len(l)-1)
	for i := range worths {
		worths[i] = worth(l[i], l[i+1])
	}
	slices.Sort(worths)
	threshold := worths[len(l)-limit-1]
	return l.joined(func(before, after period) bool { return worth(before, after) <= threshold })
}

// joined merges, in place, the neighbours for which join holds.
func (l timeline) joined(join func(before, after period) bool) timeline {
	kept := l[:min(len(l), 1)]
	for _, p := range l[len(kept):] {
		if last := &kept[len(kept)-1]; join(*last, p) {
			last.to, last.ids = max(last.to, p.to), last.ids+p.ids
		} else {
			kept = append(kept, p)
		}
	}
	return kept
}
