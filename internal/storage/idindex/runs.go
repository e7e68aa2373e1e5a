package idindex

import (
	"cmp"
	"errors"
	"slices"
	"sort"
)

// runLinks caches what a search needs to know about a run's neighbours. There may be a thousand
// runs, of which a time-ordered id checks one or two, so a search must be able to find those
// without visiting the others.
type runLinks struct {
	contiguousTo uint64        // this run and later ones leave no gap before this position
	latest       timeBucket    // the latest time in this run or any earlier run
	shared       *sharedFilter // the shared filter that covers this run, or nil
}

// reindexRuns recomputes all that is derived from the lists of runs and shared filters. Call it
// after every change to either list, with x.mu held for writing.
func (x *Index) reindexRuns() {
	var latest timeBucket
	x.randomIDCount = 0
	for _, r := range x.runs {
		x.randomIDCount += r.sections[random].ids
		if n := len(r.times); n > 0 {
			latest = max(latest, r.times[n-1].to)
		}
		r.latest = latest
	}
	for i, r := range slices.Backward(x.runs) {
		r.contiguousTo = r.span.end
		if i+1 < len(x.runs) && x.runs[i+1].span.first <= r.span.end {
			r.contiguousTo = x.runs[i+1].contiguousTo
		}
	}
	x.linkSharedFilters()
	x.generation++
}

// endingAfter returns the runs that end after a position.
func endingAfter(runs []*run, position uint64) []*run {
	return runs[sort.Search(len(runs), func(i int) bool { return runs[i].span.end > position }):]
}

// overlapping returns the runs that hold any of a span.
func overlapping(runs []*run, s span) []*run {
	runs = endingAfter(runs, s.first)
	return runs[:sort.Search(len(runs), func(i int) bool { return runs[i].span.first >= s.end })]
}

// runsSince skips the leading runs whose time-ordered ids are all from before t.
func runsSince(runs []*run, t timeBucket) []*run {
	return runs[sort.Search(len(runs), func(i int) bool { return runs[i].latest >= t }):]
}

// covered reports whether the runs and the memtables together hold every position in s.
func covered(s span, runs []*run, memtables []*memtable) bool {
	for s.first < s.end {
		before := s.first
		runs = endingAfter(runs, s.first)
		if len(runs) > 0 && runs[0].span.contains(s.first) {
			s.first = runs[0].contiguousTo
		}
		for _, t := range memtables {
			if t.span().contains(s.first) {
				s.first = t.span().end
			}
		}
		if s.first == before {
			return false
		}
	}
	return true
}

// prune sorts the runs by position. It retires each run that has expired or adds no position to the
// runs before it.
func (x *Index) prune() {
	slices.SortFunc(x.runs, func(a, b *run) int {
		return cmp.Or(cmp.Compare(a.span.first, b.span.first), cmp.Compare(b.span.end, a.span.end),
			cmp.Compare(b.sequence, a.sequence))
	})
	reached := x.expired
	x.retire(func(r *run) bool {
		redundant := r.span.end <= reached
		reached = max(reached, r.span.end)
		return redundant
	})
}

// retire moves the unwanted runs to the list that Work deletes. It calls unwanted once for each
// run, in order.
func (x *Index) retire(unwanted func(*run) bool) {
	kept := x.runs[:0]
	for _, r := range x.runs {
		if unwanted(r) {
			x.retired = append(x.retired, r)
			x.changed.Store(true)
		} else {
			kept = append(kept, r)
		}
	}
	clear(x.runs[len(kept):])
	x.runs = kept
	x.reindexRuns()
}

const dropRemedy = "dropped this file of the id index, which is made again from the segments"

// dropIfDamaged retires r if err says that r is corrupt, and reports whether err says so.
func (x *Index) dropIfDamaged(r *run, err error) (damaged bool) {
	if !errors.Is(err, ErrDamaged) {
		return false
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	if slices.Contains(x.runs, r) {
		x.retire(func(each *run) bool { return each == r })
		x.counters.damaged.Add(1)
		x.disk.repairs.Record(r.path(), dropRemedy)
	}
	return true
}
