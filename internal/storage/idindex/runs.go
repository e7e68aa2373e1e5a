package idindex

import (
	"cmp"
	"errors"
	"iter"
	"slices"
	"sort"
)

// A runSet holds the runs that are in use. An id at some position is either in an unpartitioned run,
// or in a run of the id's own partition. Index.mu guards a runSet.
type runSet struct {
	// lists has the runs of each partition, and last the unpartitioned runs. A list is sorted by
	// position, and no run lies wholly within another run of its list.
	lists     [partitions + 1][]*run
	retired   []*run // runs that are out of use, for Work to delete
	shortened []*run // runs whose span is shorter than their file's name says, for Work to rename
	// sample is the run that brought the newest ids, or nil. It stays the sample when it is retired,
	// because the output of a compaction has older ids too.
	sample *run

	// The other fields are derived from the lists.
	generation  uint64        // counts the changes
	covered     coverage      // the positions that are indexed for every hash
	partitioned span          // the least span that includes all partitioned runs
	shares      []filterShare // one for each shared filter of a run with random ids, and one for no filter
	withRandom  []*run        // the unpartitioned runs that have random ids; there may be hundreds of others
	count       int
	bytes       int64
	ids         [classes]int64 // including expired ids that no compaction has dropped yet
	check       uint64         // see checkword.go
}

// A filterShare describes the runs that have one shared filter, which may be nil.
type filterShare struct {
	filter      *sharedFilter
	partitioned bool // some of the runs are
}

func (set *runSet) uses(sf *sharedFilter) bool {
	return slices.ContainsFunc(set.shares, func(s filterShare) bool { return s.filter == sf })
}

// unpartitionedWith returns a list that includes every unpartitioned run with ids of a class.
func (set *runSet) unpartitionedWith(c class) []*run {
	if c == random {
		return set.withRandom
	}
	return set.lists[unpartitioned]
}

func (set *runSet) noteRandomIDs(r *run) {
	if r.partition == unpartitioned {
		set.withRandom = append(set.withRandom, r)
	}
	if !set.uses(r.shared) {
		set.shares = append(set.shares, filterShare{r.shared, r.partition != unpartitioned}) // partitioned runs come first
	}
}

func (set *runSet) all() iter.Seq[*run] {
	return func(yield func(*run) bool) {
		for p := range set.lists {
			for _, r := range set.lists[p] {
				if !yield(r) {
					return
				}
			}
		}
	}
}

// add adds a run. The caller must then call [Index.prune].
func (set *runSet) add(r *run) {
	set.lists[r.partition] = append(set.lists[r.partition], r)
	if set.sample == nil || r.span.end > set.sample.span.end {
		set.sample = r
	}
}

// holdsAnyOf reports whether any run overlaps s.
func (set *runSet) holdsAnyOf(s span) bool {
	lists := set.lists[:]
	if !set.partitioned.overlaps(s) {
		lists = lists[unpartitioned:]
	}
	return slices.ContainsFunc(lists, func(list []*run) bool { return len(overlapping(list, s)) > 0 })
}

// remove moves the unwanted runs of one list to set.retired. It calls unwanted once for each run,
// in order.
func (set *runSet) remove(p partition, unwanted func(*run) bool) {
	set.lists[p] = slices.DeleteFunc(set.lists[p], func(r *run) bool {
		r.retired = unwanted(r)
		if r.retired {
			set.retired = append(set.retired, r)
			set.shortened = slices.DeleteFunc(set.shortened, func(each *run) bool { return each == r })
		}
		return r.retired
	})
}

// prune sorts the lists, and retires each run that adds no position at or after firstWanted to the
// other runs. So it retires the inputs of a finished compaction. Then it updates the derived fields.
func (set *runSet) prune(firstWanted uint64) {
	for p := range set.lists {
		slices.SortFunc(set.lists[p], func(a, b *run) int {
			return cmp.Or(cmp.Compare(max(a.span.first, firstWanted), max(b.span.first, firstWanted)),
				cmp.Compare(b.span.end, a.span.end), cmp.Compare(b.sequence, a.sequence))
		})
		reached := firstWanted
		set.remove(partition(p), func(r *run) bool {
			redundant := r.span.end <= reached
			reached = max(reached, r.span.end)
			return redundant
		})
	}
	everyPartition := coverageOf(set.lists[0])
	for _, list := range set.lists[1:partitions] {
		everyPartition = everyPartition.intersection(coverageOf(list))
	}
	set.remove(unpartitioned, func(r *run) bool { return everyPartition.includes(r.span.from(firstWanted)) })
	set.covered = everyPartition.union(coverageOf(set.lists[unpartitioned]))
	set.summarize()
	set.check = set.sum()
}

// summarize updates the totals, and each run's latest time.
func (set *runSet) summarize() {
	set.generation++
	set.withRandom = nil
	set.partitioned, set.shares, set.count, set.bytes, set.ids = span{}, set.shares[:0], 0, 0, [classes]int64{}
	for p := range set.lists {
		var latest timeBucket
		for _, r := range set.lists[p] {
			if n := len(r.times); n > 0 {
				latest = max(latest, r.times[n-1].to)
			}
			r.update(func() { r.latest = latest })
			if r.partition != unpartitioned {
				set.partitioned = cmp.Or(set.partitioned, r.span).union(r.span)
			}
			if r.sections[random].ids > 0 {
				set.noteRandomIDs(r)
			}
			set.count++
			set.bytes += r.blocks() * int64(r.blockBytes)
			for c := range classes {
				set.ids[c] += r.sections[c].ids
			}
		}
	}
}

// prune is [runSet.prune], and makes Work due. The caller holds x.mu for writing.
func (x *Index) prune() {
	x.dropCorruptRuns() // first, or their errors would pass into the derived fields
	x.runs.prune(x.firstWanted())
	if x.runs.count+len(x.runs.retired) > 0 {
		x.changed.Store(true)
	}
}

// retire takes the unwanted runs out of use. The caller holds x.mu for writing.
func (x *Index) retire(unwanted func(*run) bool) {
	for p := range x.runs.lists {
		x.runs.remove(partition(p), unwanted)
	}
	x.prune()
}

const dropRemedy = "dropped this file of the id index, which is made again from the segments"

// dropIfDamaged retires r if err says that r is corrupt, and reports whether err says so.
func (x *Index) dropIfDamaged(r *run, err error) (damaged bool) {
	if !errors.Is(err, ErrDamaged) {
		return false
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	if !r.retired {
		x.retire(func(each *run) bool { return each == r })
		x.noteLoss(r)
		x.counters.damaged.Add(1)
		x.disk.repairs.Record(r.path(), dropRemedy)
	}
	return true
}

// overlapping returns the runs of a list that hold any of a span.
func overlapping(list []*run, s span) []*run {
	first, end := overlappingRange(list, s)
	return list[first:end]
}

func overlappingRange(list []*run, s span) (first, end int) {
	first = sort.Search(len(list), func(i int) bool { return list[i].span.end > s.first })
	rest := list[first:]
	return first, first + sort.Search(len(rest), func(i int) bool { return rest[i].span.first >= s.end })
}

// runsSince skips the leading runs of a list whose time-ordered ids are all from before t.
func runsSince(list []*run, t timeBucket) []*run {
	if len(list) == 0 || list[len(list)-1].latest < t {
		return nil
	}
	return list[sort.Search(len(list), func(i int) bool { return list[i].latest >= t }):]
}

// A coverage is a set of positions, as sorted spans that neither overlap nor touch.
type coverage []span

func coverageOf(list []*run) (c coverage) {
	for _, r := range list {
		c = c.extended(r.span)
	}
	return c
}

// extended adds a span that starts no earlier than any span of c.
func (c coverage) extended(s span) coverage {
	if last := len(c) - 1; last >= 0 && s.first <= c[last].end {
		c[last].end = max(c[last].end, s.end)
		return c
	}
	return append(c, s)
}

// reach returns the first position, at or after the given one, that is not in c.
func (c coverage) reach(position uint64) uint64 {
	i := sort.Search(len(c), func(i int) bool { return c[i].end > position })
	if i < len(c) && c[i].contains(position) {
		return c[i].end
	}
	return position
}

func (c coverage) includes(s span) bool { return c.reach(s.first) >= s.end }

func (c coverage) union(other coverage) (both coverage) {
	spans := slices.Concat(c, other)
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.first, b.first) })
	for _, s := range spans {
		both = both.extended(s)
	}
	return both
}

func (c coverage) intersection(other coverage) (both coverage) {
	for len(c) > 0 && len(other) > 0 {
		if c[0].overlaps(other[0]) {
			both = append(both, span{max(c[0].first, other[0].first), min(c[0].end, other[0].end)})
		}
		if c[0].end > other[0].end {
			c, other = other, c
		}
		c = c[1:]
	}
	return both
}
