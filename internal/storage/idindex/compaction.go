package idindex

import (
	"cmp"
	"math"
	"slices"
)

// Compaction is lazy. It reads and writes every id again, on the log's disk, and saves only checks
// of filters in memory. So it waits until the read amplification is too high.
//
// The read amplification is the number of runs that the average new id must check. A random id
// checks every run that no shared filter covers. A time-ordered id checks one or two runs, however
// many there are. journal/less-write-amplification.md has the measurements behind this policy.
const (
	// Above targetReadAmp, compaction begins slowly. At urgentReadAmp it reaches the pacer's full
	// rate, and above that it is not paced.
	targetReadAmp = 12
	urgentReadAmp = 32
	// urgentReadAmpRebuilding replaces urgentReadAmp during a rebuild. AddSegment earns no credit,
	// so a rebuild compacts only when that is urgent, and then many runs at once. The lower limit
	// keeps the rebuild from leaving such a burst for afterwards.
	urgentReadAmpRebuilding = 20

	// minReadAmp is the least that any run counts for, because even a run that no lookup checks
	// takes a file handle.
	minReadAmp = 1.0 / 64
	// minRandomReadAmp is the least for a run that has random ids and no shared filter, because
	// every lookup would check the run if clients changed to random ids.
	minRandomReadAmp = 1.0 / 8
	// unsavedReadAmp weights a run whose shared filter was last saved without the run. After a
	// restart, lookups would check the run directly for a while.
	unsavedReadAmp = 1.0 / 8

	maxCompactionInputs = 16
	// runCapDivisor caps a compaction's output at a third of the retained positions. Runs expire
	// whole, so the cap bounds the disk space of expired ids, as well as the temporary space of a
	// compaction.
	runCapDivisor = 3
)

// compact starts a compaction, or takes one step of the smallest unfinished one. It needs credit
// from the pacer unless compaction is urgent.
func (x *Index) compact() (more bool, err error) {
	bg := &x.background
	if bg.sharedJob.shared != nil {
		return false, nil // that job waits for credit, and saves more checks for each byte
	}
	inputs, urgency := x.nextCompaction()
	urgent := urgency > 1
	switch {
	case len(inputs) == 0 && len(bg.compactions) == 0:
		bg.unpaced = false
		if !bg.flushWaits {
			x.pacer.idle()
		}
		return false, nil
	case !urgent && (bg.flushWaits || !x.pacer.allows()):
		return false, nil
	case len(inputs) > 0 && len(bg.compactions) < maxCompactions:
		b, err := x.buildFromRuns(inputs)
		if err != nil {
			return false, err
		}
		bg.compactions = append(bg.compactions, b)
		slices.SortStableFunc(bg.compactions, func(a, b *builder) int { return cmp.Compare(a.run.span.size(), b.run.span.size()) })
		return true, nil
	}
	b := bg.compactions[0]
	// The filters of unfinished compactions hold memory, so the more they hold, the faster
	// compaction goes.
	urgency = max(urgency, minUrgency) + 2*float64(bg.filterBytes())/float64(x.budget)
	x.pacer.spend(int(float64(len(b.buffer)) / min(urgency, 1)))
	done, err := x.advance(b)
	if done || err != nil {
		bg.compactions = slices.Delete(bg.compactions, 0, 1)
	}
	if x.dropIfDamaged(b.failedInput(), err) {
		return true, nil
	}
	return urgent, err
}

// compactionPressure returns the read amplification, and how urgent it is to reduce it. The urgency
// is zero at targetReadAmp and one at urgentReadAmp. It is the share of the pacer's full rate at
// which compactions and shared filters may use the disk. Above one, they need no credit.
func (x *Index) compactionPressure() (readAmp, urgency float64) {
	readAmp = updateReadAmp(x.runs)
	if x.background.unpaced {
		return readAmp, math.Inf(1)
	}
	urgent := float64(urgentReadAmp)
	if x.rebuilding {
		urgent = urgentReadAmpRebuilding
	}
	return readAmp, (readAmp - targetReadAmp) / (urgent - targetReadAmp)
}

// nextCompaction returns the runs to compact next, if any, and the urgency of compaction. It
// discounts the read amplification that unfinished compactions will remove.
func (x *Index) nextCompaction() (inputs []*run, urgency float64) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	readAmp, urgency := x.compactionPressure()
	for _, b := range x.background.compactions {
		readAmp -= readAmpSaved(b.inputs)
	}
	// A run that lacks filters calls for compaction at the full rate. But not while shared filters
	// are in use, when compaction would only take yet more memory from the filters.
	if !x.sharedFiltersFit() && slices.ContainsFunc(x.runs, (*run).lacksFilters) {
		urgency = max(urgency, 1)
	} else if readAmp <= targetReadAmp {
		return nil, urgency
	}
	maxIDs := x.compactableIDs(x.budget.maxCompactionIDs(x.background.filterBytes()))
	// Only the smallest compaction advances, so a larger one would just hold memory.
	if len(x.background.compactions) > 0 {
		maxIDs = min(maxIDs, x.background.compactions[0].run.span.size()/2)
	}
	excluded := func(r *run) bool {
		pastCheckpoint := x.checkpointed > 0 && r.span.end > x.checkpointed
		return x.background.compactionOf(r) >= 0 || pastCheckpoint && urgency <= 1
	}
	return slices.Clone(pickCompaction(x.runs, x.expired, maxIDs, x.sharedFiltersFit(), excluded)), urgency
}

// A lookupShare estimates the fraction of new ids that must check each section of a run. The ids of
// the newest run serve as a sample of new ids.
type lookupShare struct {
	byClass [classes]float64
	sample  uint64 // the file number of the run that was the sample
}

// updateReadAmp brings each run's lookupShare up to date, and returns the read amplification of all
// the runs.
func updateReadAmp(runs []*run) (readAmp float64) {
	for _, r := range runs {
		if newest := runs[len(runs)-1]; r.lookupShare.sample != newest.sequence {
			ids := float64(newest.span.size())
			r.lookupShare = lookupShare{sample: newest.sequence, byClass: [classes]float64{
				random:      float64(newest.sections[random].ids) / ids,
				timeOrdered: float64(newest.times.idsDuring(r.times)) / ids,
			}}
		}
		readAmp += r.readAmp()
	}
	return readAmp
}

// readAmp returns the run's contribution to the read amplification.
func (r *run) readAmp() float64 {
	return max(r.lookupShare.byClass[timeOrdered]+r.randomReadAmp(), minReadAmp)
}

// randomReadAmp returns the part of the run's read amplification that random ids cause.
func (r *run) randomReadAmp() float64 {
	share := r.lookupShare.byClass[random]
	switch {
	case r.sections[random].ids == 0:
		return 0
	case r.shared == nil || r.shared.overLimit:
		return max(share, minRandomReadAmp)
	case r.shared.saved.includes(r.span):
		return 0
	}
	return share * unsavedReadAmp
}

// readAmpSaved estimates the read amplification that compacting these runs would remove.
func readAmpSaved(runs []*run) float64 {
	var sum, largest float64
	for _, r := range runs {
		sum, largest = sum+r.readAmp(), max(largest, r.readAmp())
	}
	return sum - largest
}

// lacksFilters reports whether new random ids check the run often, although some filter that the
// run needs is not in memory. A check then often costs a disk read, so even a low read
// amplification is too high.
func (r *run) lacksFilters() bool {
	s := &r.sections[random]
	last := maxFilters - 1
	if r.shared != nil {
		last = sharedFilterDepth - 1
	}
	return s.ids > 0 && r.lookupShare.byClass[random] >= minRandomReadAmp && !s.filters[last].resident()
}

// pickCompaction is a size-tiered compaction policy. It returns adjacent runs that are worth
// compacting, or none. The runs hold at most maxIDs ids, and none of them is excluded. With
// keepSharedFilters, they all have the same shared filter, or all have none.
//
// There are no levels, because runs come in all sizes and arrive at both ends: a rebuild adds old
// segments while execution adds new ones. A compaction is worth doing if its output is at least 3.5
// times its largest input, which makes the write amplification logarithmic. An output of more than
// half the cap need only be 1.5 times its largest input, since more is seldom possible. Among these
// compactions, the one that writes the fewest ids for the read amplification that it removes is
// chosen.
func pickCompaction(runs []*run, expired, maxIDs uint64, keepSharedFilters bool, excluded func(*run) bool) []*run {
	var retained uint64
	for _, r := range runs {
		retained += r.span.end - max(r.span.first, expired)
	}
	limit := min(retained/runCapDivisor, maxRunSpan)

	var best []*run
	var bestCost float64
	for i, first := range runs {
		if first.span.first < expired {
			continue // part of the run has expired, and the rest will follow
		}
		var largest uint64
		for j := i; j < min(len(runs), i+maxCompactionInputs); j++ {
			total := runs[j].span.end - first.span.first
			adjacent := j == i || runs[j].span.first <= runs[j-1].span.end
			compatible := adjacent && (!keepSharedFilters || runs[j].shared == first.shared)
			if total > min(limit, maxIDs) || excluded(runs[j]) || !compatible {
				break
			}
			largest = max(largest, runs[j].span.size())
			nearCap := 2*total > limit
			growsEnough := 2*total >= 7*largest || nearCap && 2*total >= 3*largest
			if !growsEnough {
				continue
			}
			if cost := float64(total) / readAmpSaved(runs[i:j+1]); best == nil || cost < bestCost {
				best, bestCost = runs[i:j+1], cost
			}
		}
	}
	return best
}
