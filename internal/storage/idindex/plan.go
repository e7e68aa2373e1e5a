package idindex

const (
	maxMergeInputs = 16
	// minShares caps a run at a third of what is retained. Runs expire whole, so
	// this bounds both the disk spent on expired ids and that which a merge borrows.
	minShares = 3
	// tolerableRuns is how many there may be before time-ordered ids are merged.
	tolerableRuns = 24
)

// planMerge picks neighbouring runs that are worth merging, or none.
//
// There are no levels, because runs come in all sizes and from both ends: a
// rebuild adds old segments while new ones arrive. A merge is worth it if the
// result is 3.5 times its largest input, which bounds how often an id is rewritten
// by a logarithm. Near the cap, where growing that much is impossible, 1.5 times
// will do. Of all such merges, the one that costs least for each run that it
// removes comes first.
//
// A time-ordered id asks only the runs from its own second, however many others
// there are. So runs that hold little else are left alone until they are many.
func planMerge(runs []*run, expired uint64, busy func(*run) bool) []*run {
	var retained uint64
	for _, r := range runs {
		retained += r.span.end - max(r.span.first, expired)
	}
	limit := min(retained/minShares, maxRunSpan)

	var best []*run
	var bestCost uint64
	for i, first := range runs {
		if first.span.first < expired {
			continue // it is on its way out
		}
		var largest, scatteredIDs uint64
		for j := i; j < min(len(runs), i+maxMergeInputs); j++ {
			total := runs[j].span.end - first.span.first
			if total > limit || busy(runs[j]) || j > i && runs[j].span.first > runs[j-1].span.end {
				break
			}
			largest = max(largest, runs[j].span.size())
			scatteredIDs += uint64(runs[j].sections[scattered].ids)
			if len(runs) <= tolerableRuns && 8*scatteredIDs < total || 2*total < 7*largest && (2*total <= limit || 2*total < 3*largest) {
				continue
			}
			if cost := total / uint64(j-i); best == nil || cost < bestCost {
				best, bestCost = runs[i:j+1], cost
			}
		}
	}
	return best
}
