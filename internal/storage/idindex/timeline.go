package idindex

import (
	"cmp"
	"encoding/binary"
	"slices"
)

// A timeBucket is the timestamp of a UUIDv7, in units of 1,024 ms.
type timeBucket uint64

func timeBucketOf(id *[16]byte) timeBucket {
	return timeBucket(binary.BigEndian.Uint64(id[:]) >> (16 + 10))
}

// A period is an inclusive range of time buckets, with the number of ids in that range.
type period struct {
	from, to timeBucket
	ids      uint64
}

// A timeline is a range filter on time: a sorted list of disjoint periods that together contain the
// time of every time-ordered id in a run. A lookup for any other time skips the run.
//
// A minimum and a maximum would be enough if all clients' clocks were right. But then one id dated
// next year would make lookups check its run for a year. In a timeline that id gets a period of its
// own, and causes needless checks for only a second.
type timeline []period

// maxPeriods bounds a timeline in memory.
const maxPeriods = 256

// search returns the index of the first period that does not end before t.
func (l timeline) search(t timeBucket) int {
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
func (l timeline) has(t timeBucket) bool {
	i := l.search(t)
	return i < len(l) && l[i].from <= t
}

// idsDuring counts the ids in each period of l that overlaps a period of other.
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

// add records one id with the given time, and returns about where its period is.
func (l *timeline) add(t timeBucket) int {
	i := l.search(t)
	if i < len(*l) && (*l)[i].from <= t {
		(*l)[i].ids++
		return i
	}
	*l = slices.Insert(*l, i, period{t, t, 1})
	if len(*l) > maxPeriods {
		*l = l.simplified(maxPeriods / 2)
	}
	return i
}

// addNear is add with a guess at the index of the time's period. It returns a guess for the next call.
func (l *timeline) addNear(guess int, t timeBucket) int {
	if guess < len(*l) && (*l)[guess].from <= t && t <= (*l)[guess].to {
		(*l)[guess].ids++
		return guess
	}
	return l.add(t)
}

// simplified returns a timeline of at most limit periods that contains all of l's periods. The
// periods of l may overlap, and may be in any order.
//
// To meet the limit, it closes the gaps that are smallest in proportion to their distance from the
// period with the most ids. That period is the present time as most clients saw it, so the gaps
// near it are the most valuable: later ids will fall in them.
func (l timeline) simplified(limit int) timeline {
	l = slices.Clone(l)
	slices.SortFunc(l, func(a, b period) int { return cmp.Compare(a.from, b.from) })
	l = l.joined(func(before, after period) bool { return after.from <= before.to+1 })
	if len(l) <= limit {
		return l
	}
	now := slices.MaxFunc(l, func(a, b period) int { return cmp.Compare(a.ids, b.ids) }).to
	gapWeight := func(before, after period) float64 {
		distance := max(after.from, now) - min(before.to, now)
		return float64(after.from-before.to) / float64(distance)
	}
	weights := make([]float64, len(l)-1)
	for i := range weights {
		weights[i] = gapWeight(l[i], l[i+1])
	}
	slices.Sort(weights)
	threshold := weights[len(l)-limit-1]
	return l.joined(func(before, after period) bool { return gapWeight(before, after) <= threshold })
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
