package idindex

// A lookupShare estimates the fraction of new ids that must check each section of a run, among the
// ids of the run's partition. The ids of [runSet.sample] stand for new ids.
type lookupShare struct {
	byClass [classes]float64
	sample  uint64 // the file number of the run that was the sample
}

// updateLookupShares brings each run's lookupShare up to date. Only Work may call it.
func (set *runSet) updateLookupShares() {
	newest := set.sample
	if newest == nil {
		return
	}
	set.markSharedTimes()
	randomShare := set.randomShare()
	timedIDs := float64(max(newest.times.idsDuring(newest.times), 1))
	for r := range set.all() {
		if r.lookupShare.sample == newest.sequence {
			continue
		}
		r.lookupShare = lookupShare{sample: newest.sequence}
		if r.sections[random].ids > 0 {
			r.lookupShare.byClass[random] = randomShare * r.sharedPassRate()
		}
		if r.sections[timeOrdered].ids > 0 {
			r.lookupShare.byClass[timeOrdered] = (1 - randomShare) * float64(newest.times.idsDuring(r.times)) / timedIDs
		}
	}
	for _, r := range set.lists[unpartitioned] {
		if r.sharesTimes {
			r.lookupShare.byClass[timeOrdered] = max(r.lookupShare.byClass[timeOrdered], oftenChecked)
		}
	}
}

// randomShare returns the fraction of new ids that are random, or zero if that is unknown.
func (set *runSet) randomShare() float64 {
	if set.sample == nil {
		return 0
	}
	return float64(set.sample.sections[random].ids) / float64(max(set.sample.ids(), 1))
}

// maxRunsSharingATime is how many unpartitioned runs may have one time in their timelines, before
// they count as often checked. That is twice what [maxUnpartitionedChecks] aims for.
const maxRunsSharingATime = 2 * maxUnpartitionedChecks

// markSharedTimes compares each new unpartitioned run's timeline with the others', and marks the runs
// if too many overlap. Marked runs are compacted even though no id checks them yet. Otherwise a few ids
// with false times could put one time into hundreds of runs. When that time came, every id would
// read all those runs, until the whole index had been compacted.
func (set *runSet) markSharedTimes() {
	young := set.lists[unpartitioned]
	for _, r := range young {
		if r.timesCompared {
			continue
		}
		r.timesCompared = true
		var overlapping []*run
		for _, other := range young {
			if r.times.idsDuring(other.times) > 0 {
				overlapping = append(overlapping, other)
			}
		}
		if len(overlapping) > maxRunsSharingATime {
			for _, other := range overlapping {
				other.sharesTimes = true
			}
		}
	}
}

// checks returns how often a new id of the run's partition checks the run.
func (r *run) checks() float64 {
	return r.lookupShare.byClass[random] + r.lookupShare.byClass[timeOrdered]
}

// weight is what a tiered compaction gains by removing the run, in checks for each new id, now or later.
func (r *run) weight() float64 {
	if r.sharesTimes {
		return max(r.presentWeight(), float64(maxUnpartitionedChecks)/maxRunsSharingATime)
	}
	return r.presentWeight()
}

// presentWeight is the weight without the checks that shared times may cause later.
// A partitioned run counts in full, because each of the 32 partitions has such a file.
func (r *run) presentWeight() float64 {
	if r.partition != unpartitioned {
		return 1
	}
	if r.sections[random].ids > 0 && r.widens {
		return max(r.lookupShare.byClass[timeOrdered], minRandomChecks)
	}
	if r.sections[random].ids > 0 {
		return max(r.checks(), minRandomChecks)
	}
	return r.checks()
}

func weightOf(runs []*run) float64 { return sumOver(runs, (*run).weight) }

func sumOver(runs []*run, value func(*run) float64) (sum float64) {
	for _, r := range runs {
		sum += value(r)
	}
	return sum
}
