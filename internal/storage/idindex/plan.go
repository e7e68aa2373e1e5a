package idindex

// A merge reads and writes every id again, on the log's disk, to save probes of
// memory. So merges are put off for as long as the probes are bearable. What counts is
// the burden: how many runs the average new id asks. That is every run for a random id,
// but for those behind gates, and one or two for a time-ordered one, however many others there are.
const (
	// Above tolerableBurden merges begin, gently. By crowdedBurden they go at full speed.
	tolerableBurden = 12
	crowdedBurden   = 32
	// AddSegment earns no credit, so a rebuild merges only when crowded, and many
	// runs at once. Its limit is lower, so that no such burst is left for afterwards.
	crowdedBurdenCopying = 20

	// A run that nobody asks still takes a file handle, and one that has any scattered
	// ids would be asked by all if clients changed their ways.
	leastBurden          = 1.0 / 64
	leastScatteredBurden = 1.0 / 8
	// A restart would leave some runs without their gate, for a while.
	unsavedBurden = 1.0 / 8

	maxMergeInputs = 16
	// minShares caps a run at a third of what is retained. Runs expire whole, so
	// this bounds both the disk spent on expired ids and that which a merge borrows.
	minShares = 3
)

// A demand is the share of new ids that ask each section of a run, going by the ids
// in the newest run.
type demand struct {
	shares [classes]float64
	sample uint64 // that run's sequence
}

// weigh brings the demand for each run up to date, and returns the burden of all.
func weigh(runs []*run) (burden float64) {
	for _, r := range runs {
		if newest := runs[len(runs)-1]; r.demand.sample != newest.sequence {
			ids := float64(newest.span.size())
			r.demand = demand{sample: newest.sequence, shares: [classes]float64{
				scattered: float64(newest.sections[scattered].ids) / ids,
				timed:     float64(newest.times.idsDuring(r.times)) / ids,
			}}
		}
		burden += r.burden()
	}
	return burden
}

func (r *run) burden() float64 {
	return max(r.demand.shares[timed]+r.scatteredBurden(), leastBurden)
}

func (r *run) scatteredBurden() float64 {
	share := r.demand.shares[scattered]
	switch {
	case r.sections[scattered].ids == 0:
		return 0
	case r.gate == nil || r.gate.outgrown:
		return max(share, leastScatteredBurden)
	case r.gate.saved.includes(r.span):
		return 0
	}
	return share * unsavedBurden
}

// relief is about how much of the burden a merge of these runs removes.
func relief(runs []*run) float64 {
	var sum, heaviest float64
	for _, r := range runs {
		sum, heaviest = sum+r.burden(), max(heaviest, r.burden())
	}
	return sum - heaviest
}

// starved reports whether new ids ask the run short of the filters that every run
// should have. A probe then often costs a read, and no burden is tolerable.
func (r *run) starved() bool {
	s, last := &r.sections[scattered], maxFilters-1
	if r.gate != nil {
		last = gateFilters - 1
	}
	return s.ids > 0 && r.demand.shares[scattered] >= leastScatteredBurden && !s.filters[last].resident()
}

// planMerge picks neighbouring runs that are worth merging, or none. They hold
// at most so many ids, and are behind the same gate or none, if gates are to be kept.
//
// There are no levels, because runs come in all sizes and from both ends: a
// rebuild adds old segments while new ones arrive. A merge is worth it if the
// result is 3.5 times its largest input, which bounds how often an id is rewritten
// by a logarithm. Near the cap, where growing that much is impossible, 1.5 times
// will do. Of all such merges, the one that costs least for the burden that it
// removes comes first.
func planMerge(runs []*run, expired, most uint64, keepGates bool, busy func(*run) bool) []*run {
	var retained uint64
	for _, r := range runs {
		retained += r.span.end - max(r.span.first, expired)
	}
	limit := min(retained/minShares, maxRunSpan)

	var best []*run
	var bestCost float64
	for i, first := range runs {
		if first.span.first < expired {
			continue // it is on its way out
		}
		var largest uint64
		for j := i; j < min(len(runs), i+maxMergeInputs); j++ {
			total := runs[j].span.end - first.span.first
			if total > min(limit, most) || busy(runs[j]) || j > i && runs[j].span.first > runs[j-1].span.end ||
				keepGates && runs[j].gate != first.gate {
				break
			}
			largest = max(largest, runs[j].span.size())
			if 2*total < 7*largest && (2*total <= limit || 2*total < 3*largest) {
				continue
			}
			if cost := float64(total) / relief(runs[i:j+1]); best == nil || cost < bestCost {
				best, bestCost = runs[i:j+1], cost
			}
		}
	}
	return best
}
