package idindex

import (
	"cmp"
	"errors"
	"slices"
	"sort"
)

// There may be a thousand runs, of which a time-ordered id asks one or two. So each
// knows enough of its neighbours for a search to go straight to those.
type neighbourhood struct {
	unbrokenTo uint64 // the runs from this one on leave no gap before this position
	latest     tick   // in this run or any before it
	gate       *gate  // that it is behind, if any
}

// survey must follow every change to the runs or the gates.
func (x *Index) survey() {
	var latest tick
	x.scatteredIDs = 0
	for _, r := range x.runs {
		x.scatteredIDs += r.sections[scattered].ids
		if n := len(r.times); n > 0 {
			latest = max(latest, r.times[n-1].to)
		}
		r.latest = latest
	}
	for i, r := range slices.Backward(x.runs) {
		r.unbrokenTo = r.span.end
		if i+1 < len(x.runs) && x.runs[i+1].span.first <= r.span.end {
			r.unbrokenTo = x.runs[i+1].unbrokenTo
		}
	}
	x.surveyGates()
	x.surveys++
}

// reaching returns the runs that end after a position.
func reaching(runs []*run, position uint64) []*run {
	return runs[sort.Search(len(runs), func(i int) bool { return runs[i].span.end > position }):]
}

// overlapping returns the runs that hold any of a span.
func overlapping(runs []*run, s span) []*run {
	runs = reaching(runs, s.first)
	return runs[:sort.Search(len(runs), func(i int) bool { return runs[i].span.first >= s.end })]
}

// since leaves out the first runs, for as long as all their ids are from before t.
func since(runs []*run, t tick) []*run {
	return runs[sort.Search(len(runs), func(i int) bool { return runs[i].latest >= t }):]
}

// covered reports whether the runs and the tables hold all of s between them.
func covered(s span, runs []*run, tables []*table) bool {
	for s.first < s.end {
		before := s.first
		runs = reaching(runs, s.first)
		if len(runs) > 0 && runs[0].span.contains(s.first) {
			s.first = runs[0].unbrokenTo
		}
		for _, t := range tables {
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

// prune puts the runs in order, and retires those that add nothing.
func (x *Index) prune() {
	slices.SortFunc(x.runs, func(a, b *run) int {
		return cmp.Or(cmp.Compare(a.span.first, b.span.first), cmp.Compare(b.span.end, a.span.end),
			cmp.Compare(b.sequence, a.sequence))
	})
	reached := x.expired
	x.retire(func(r *run) bool {
		needless := r.span.end <= reached
		reached = max(reached, r.span.end)
		return needless
	})
}

// retire takes runs out of use. It asks about each once, in order.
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
	x.survey()
}

const dropRemedy = "dropped this file of the id index, which is made again from the segments"

// dropIfDamaged takes r out of use if err says that it has rotted.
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
