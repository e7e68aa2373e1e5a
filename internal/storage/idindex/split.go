package idindex

import "slices"

// A split is a series of compactions, one for each partition, from the same unpartitioned runs.
// Those runs are retired once every partition covers their positions.
type split struct {
	runs []*run
	next partition // the first partition whose compaction has not begun
}

// split plans the next compaction of the split that is under way, or of a new split.
func (p *planner) split() *compactionPlan {
	s := p.background.split
	if p.ended(s) {
		p.background.split = split{}
		s = split{}
	}
	if s.runs == nil {
		s.runs = slices.Clone(p.pickSplit())
	}
	for ; s.runs != nil && s.next < partitions; s.next++ {
		if coverageOf(p.runs.lists[s.next]).includes(spanOf(s.runs).from(p.firstWanted())) {
			continue // as after a crash, or when one partition has lost a run
		}
		plan := p.plan(s.runs, s.next)
		if plan != nil {
			plan.split = &split{s.runs, s.next + 1}
		}
		return plan
	}
	if p.background.split.runs != nil {
		p.background.split.next = partitions
	}
	return nil
}

// ended reports whether a split has nothing more to do. If it was interrupted, its runs may be split
// again, for the partitions that still lack them.
func (p *planner) ended(s split) bool {
	if slices.ContainsFunc(s.runs, func(r *run) bool { return r.retired }) {
		return true
	}
	return s.next == partitions && !slices.ContainsFunc(p.background.compactions, func(b *builder) bool { return b.reads(s.runs[0]) })
}

// pickSplit returns adjacent unpartitioned runs that should be split, or none.
func (p *planner) pickSplit() []*run {
	for _, stretch := range p.stretches(p.runs.lists[unpartitioned]) {
		for len(stretch) > 0 {
			runs, checked, large := p.nextGroup(stretch)
			size := sizeOf(runs, 0)
			due := large && size <= p.retained/runCapDivisor || p.stranded(runs, checked)
			if due && int64(size) <= p.diskIDs {
				return p.widened(runs, stretch)
			}
			stretch = stretch[len(runs):]
		}
	}
	return nil
}

// widened extends the leading runs of a stretch by as many more as one split may take, if the index is settling. A split
// makes a run in every partition, however few its ids, and a rebuild waits until all those have been merged.
func (p *planner) widened(runs, stretch []*run) []*run {
	limit := min(p.retained/runCapDivisor, uint64(p.diskIDs))
	for p.mode == settling && len(runs) < min(len(stretch), maxCompactionInputs) {
		more := stretch[:len(runs)+1]
		if more[len(runs)].oftenCheckedIDs() == 0 || sizeOf(more, 0) > limit {
			break
		}
		runs = more
	}
	return runs
}

// nextGroup returns the fewest leading runs of a stretch that are large enough to split, or else as
// many as one compaction can take. It also reports whether new ids often check any of them.
func (p *planner) nextGroup(stretch []*run) (runs []*run, checked, large bool) {
	// One or two runs are often checked even if all ids are time-ordered, and need no split.
	const minRuns = 4
	runs = stretch[:min(len(stretch), maxCompactionInputs)]
	var checkedRuns, checkedIDs int64
	for i, r := range runs {
		if ids := r.oftenCheckedIDs(); ids > 0 {
			checkedRuns, checkedIDs = checkedRuns+1, checkedIDs+ids
		}
		if checkedRuns >= minRuns && checkedIDs >= p.splitIDs {
			return runs[:i+1], true, true
		}
	}
	return runs, checkedRuns > 0, false
}

// stranded reports whether unpartitioned runs lie among the partitioned ones, or are checked and lie
// before them. No new runs will join such runs, and they keep full compactions from covering all
// positions.
func (p *planner) stranded(runs []*run, checked bool) bool {
	s, old := spanOf(runs), p.runs.partitioned
	return p.need.fewerReads && p.mode != ingesting && s.first < old.end && (checked || s.end > old.first)
}

func (r *run) oftenCheckedIDs() (ids int64) {
	for c := range classes {
		if r.lookupShare.byClass[c] >= oftenChecked*r.sharedPassRate() {
			ids += r.sections[c].ids
		}
	}
	return ids
}
