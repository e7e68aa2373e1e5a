package idindex

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
)

// A date is the timestamp of a UUIDv7, in milliseconds.
type date uint64

func dateOf(id *[16]byte) date { return date(binary.BigEndian.Uint64(id[:]) >> 16) }

// A timeBucket is a date in units of 1,024 ms.
type timeBucket uint64

const bucketBits = 10

func (d date) bucket() timeBucket { return timeBucket(d >> bucketBits) }

// end returns the first date after the bucket.
func (t timeBucket) end() date { return date(t+1) << bucketBits }

// A period is an inclusive range of time buckets, with the number of ids in that range.
type period struct {
	from, to timeBucket
	ids      uint64
	// end is after the date of every id. It is not stored, so a run that is opened again has the end of its last bucket.
	// At a million ids a second, the newest runs share a bucket with each new id, and only this tells them apart.
	end date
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

// endIn returns a date that is after every id of a bucket. It is zero if the bucket has none.
func (l timeline) endIn(t timeBucket) date {
	if i := l.search(t); i < len(l) && l[i].from <= t {
		return l[i].end
	}
	return 0
}

// has reports whether any id may have this date.
func (l timeline) has(d date) bool { return d < l.endIn(d.bucket()) }

// appendMatches appends the lookups whose dates the timeline has.
func (l timeline) appendMatches(matches, lookups []lookup) []lookup {
	bucket, end := timeBucket(math.MaxUint64), date(0) // of the last lookup, which nearly always shares its bucket with the next
	for _, q := range lookups {
		if q.date.bucket() != bucket {
			bucket, end = q.date.bucket(), l.endIn(q.date.bucket())
		}
		if q.date < end {
			matches = append(matches, q)
		}
	}
	return matches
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

// add records one id with the given date, and returns about where its period is.
func (l *timeline) add(d date) int {
	t := d.bucket()
	i := l.search(t)
	if i < len(*l) && (*l)[i].from <= t {
		(*l)[i].add(d)
		return i
	}
	*l = slices.Insert(*l, i, period{t, t, 1, d + 1})
	if len(*l) > maxPeriods {
		*l = l.simplified(maxPeriods / 2)
	}
	return i
}

func (p *period) add(d date) { p.ids, p.end = p.ids+1, max(p.end, d+1) }

// addNear is add with a guess at the index of the date's period. It returns a guess for the next call.
func (l *timeline) addNear(guess int, d date) int {
	if guess < len(*l) && (*l)[guess].from <= d.bucket() && d.bucket() <= (*l)[guess].to {
		(*l)[guess].add(d)
		return guess
	}
	return l.add(d)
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
			last.to, last.ids, last.end = max(last.to, p.to), last.ids+p.ids, max(last.end, p.end)
		} else {
			kept = append(kept, p)
		}
	}
	return kept
}
