package idindex

import (
	"errors"
	"slices"
)

const (
	// sharedFilterTriggerReadAmp is the read amplification that adjacent runs must add up to before
	// they get a new shared filter. It is below targetReadAmp, so that the shared filter comes
	// before compaction would.
	sharedFilterTriggerReadAmp = targetReadAmp / 2
	// maxSorters is how many of the newest runs keep their keys in memory for a shared filter. More
	// than one is needed because a rebuild's segments arrive slightly out of order.
	maxSorters = 4
)

// A sharedFilterJob is the background work in progress on a shared filter: either extending the
// filter by one run, or saving the filter. The zero value means that there is no job.
type sharedFilterJob struct {
	shared    *sharedFilter
	stepBytes int // disk I/O in each step; zero if the job needs only memory

	// These are set for an extension.
	run    *run
	source cursor // the run's random ids

	// This is set for a save.
	saving *builder
}

func (job *sharedFilterJob) abandon() (err error) {
	if job.saving != nil {
		err = job.saving.abandon()
	}
	*job = sharedFilterJob{}
	return err
}

// sharedFiltersFit reports whether memory is plentiful enough for shared filters.
func (x *Index) sharedFiltersFit() bool { return x.randomIDCount <= x.maxSharedIDs }

// keepSorter keeps a new run's keys in memory, so that a shared filter can be extended without
// reading the run back. It releases the keys of older runs, and keeps none if shared filters are
// not in use.
func (x *Index) keepSorter(b *builder) {
	x.recentBuilders = append(x.recentBuilders, b)
	keep := maxSorters
	if len(x.sharedFilters) == 0 || !x.sharedFiltersFit() {
		keep = 0
	}
	for len(x.recentBuilders) > keep {
		x.scratch.giveBack(x.recentBuilders[0].sorter.partitioned)
		x.recentBuilders = slices.Delete(x.recentBuilders, 0, 1)
	}
}

// takeSorter removes and returns the keys that keepSorter kept for a run, or returns nil.
func (x *Index) takeSorter(r *run) *sorter {
	x.mu.Lock()
	defer x.mu.Unlock()
	i := slices.IndexFunc(x.recentBuilders, func(b *builder) bool { return b.run == r })
	if i < 0 {
		return nil
	}
	s := x.recentBuilders[i].sorter
	x.recentBuilders = slices.Delete(x.recentBuilders, i, i+1)
	return s
}

// advanceSharedFilterJob takes one step of the current job, and first starts a job if there is
// none. A step that uses the disk needs credit from the pacer, unless the work is urgent or the
// index is being rebuilt. A rebuild earns no credit.
func (x *Index) advanceSharedFilterJob() (more bool, err error) {
	job := &x.background.sharedJob
	x.mu.RLock()
	_, urgency := x.compactionPressure()
	rebuilding := x.rebuilding
	x.mu.RUnlock()
	if job.shared == nil {
		// A rebuild needs all of the disk's bandwidth, so it postpones saving while it can.
		maySave := !rebuilding || urgency > 1
		err := x.beginSharedFilterJob(maySave)
		if job.shared == nil {
			return false, err
		}
	}
	if job.stepBytes > 0 && !rebuilding && urgency <= 1 {
		if x.background.flushWaits || !x.pacer.allows() {
			return false, nil
		}
		if job.saving == nil {
			urgency = 1 // extend at full pace: until then, every lookup checks the run
		}
		x.pacer.spend(int(float64(job.stepBytes) / max(urgency, minUrgency)))
	}
	if job.saving != nil {
		return true, x.advanceSaving(job)
	}
	return true, x.advanceExtension(job)
}

// beginSharedFilterJob starts the job that pickSharedFilterJob chooses, if any.
func (x *Index) beginSharedFilterJob(maySave bool) (err error) {
	job := &x.background.sharedJob
	x.mu.RLock()
	sf, r := x.pickSharedFilterJob(maySave)
	blocks := x.budget.sharedFilterBlocks(x.randomIDCount, x.disk.blockBytes)
	x.mu.RUnlock()
	switch {
	case r == nil && sf == nil:
		return nil
	case r == nil:
		job.saving, err = x.beginSaving(sf)
		if err == nil {
			job.shared = sf
			job.stepBytes = len(job.saving.buffer)
		}
		return err
	case sf == nil:
		sf = x.newSharedFilter(r.span.first, blocks, len(x.sharedFilters)+1)
		x.mu.Lock()
		x.sharedFilters = append(x.sharedFilters, sf)
		x.reindexRuns()
		x.mu.Unlock()
	}
	*job = sharedFilterJob{shared: sf, run: r, source: r.cursor(random, 0)}
	if s := x.takeSorter(r); s != nil {
		job.source = s.cursor(random)
	} else {
		job.stepBytes = min(x.disk.stepBytes, int(r.sections[random].pages)*r.blockBytes)
	}
	sf.ids += r.sections[random].ids
	return nil
}

// pickSharedFilterJob chooses the next job. Its results mean:
//   - a shared filter and a run: extend the filter by the run;
//   - only a shared filter: save the filter;
//   - only a run: start a new shared filter with the run;
//   - neither: there is nothing to do.
//
// A shared filter is saved when it is half full, and again when it is full. After a restart it is
// extended again by the runs that came after its last save. Until then, lookups check those runs
// one by one.
func (x *Index) pickSharedFilterJob(maySave bool) (*sharedFilter, *run) {
	for _, sf := range x.sharedFilters {
		next, full := x.nextRunFor(sf)
		unsaved := sf.ids - sf.savedIDs
		saveDue := unsaved >= sf.capacity()/2 || full && unsaved >= sf.capacity()/8
		if maySave && saveDue {
			return sf, nil
		}
		if next != nil {
			return sf, next
		}
	}
	return nil, x.firstRunForNewSharedFilter()
}

// nextRunFor returns an adjacent run by which the shared filter can be extended. If there is none,
// full says whether an adjacent run was passed over for lack of room although that run is small.
func (x *Index) nextRunFor(sf *sharedFilter) (next *run, full bool) {
	for _, r := range overlapping(x.runs, span{max(sf.span.first, 1) - 1, sf.span.end + 1}) {
		switch ids := r.sections[random].ids; {
		case !x.mayShareFilter(r):
		case sf.ids+ids <= sf.capacity():
			return r, false
		case ids*sharedFilterTriggerReadAmp <= sf.capacity():
			full = true
		}
	}
	return nil, full
}

// mayShareFilter reports whether a run may be added to a shared filter: none covers the run yet,
// memory allows it, and the run is not being compacted.
func (x *Index) mayShareFilter(r *run) bool {
	return r.shared == nil && x.sharedFiltersFit() && x.background.compactionOf(r) < 0
}

// firstRunForNewSharedFilter looks for adjacent small runs whose read amplification adds up to
// sharedFilterTriggerReadAmp. It returns the first of those runs, or nil.
func (x *Index) firstRunForNewSharedFilter() (first *run) {
	blockBytes := x.disk.blockBytes
	blocks := x.budget.sharedFilterBlocks(x.randomIDCount, blockBytes)
	if blocks == 0 || !x.sharedFiltersFit() || !x.hasRoomForSharedFilter(blocks) {
		return nil
	}
	var readAmp float64
	for i, r := range x.runs {
		ids := r.sections[random].ids
		if i > 0 && r.span.first > x.runs[i-1].span.end {
			first = nil
		}
		switch {
		case !x.mayShareFilter(r) || ids*sharedFilterTriggerReadAmp > filterCapacity(blocks, blockBytes):
			first = nil
		case ids == 0:
		case first == nil:
			first, readAmp = r, r.randomReadAmp()
		default:
			readAmp += r.randomReadAmp()
			if readAmp >= sharedFilterTriggerReadAmp {
				return first
			}
		}
	}
	return nil
}

// advanceExtension adds one step's worth of the run's ids to the shared filter.
func (x *Index) advanceExtension(job *sharedFilterJob) error {
	for room := x.disk.stepBytes / entryBytes; room > 0; room -= len(job.source.entries) {
		job.source.entries = nil
		if err := job.source.refill(x.disk.stepBytes); err != nil {
			if x.dropIfDamaged(job.run, err) {
				err = nil
			}
			return errors.Join(err, job.abandon())
		}
		if len(job.source.entries) == 0 {
			x.finishExtension(job)
			break
		}
		for i := range job.shared.filters {
			job.shared.filters[i].addConcurrently(job.source.entries)
		}
	}
	return nil
}

// finishExtension makes the shared filter cover the run, now that it holds all of the run's random
// ids.
func (x *Index) finishExtension(job *sharedFilterJob) {
	if s := job.source.sorter; s != nil {
		x.scratch.giveBack(s.partitioned)
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	job.shared.span = job.shared.span.union(job.run.span)
	x.reindexRuns()
	*job = sharedFilterJob{}
}

// advanceSaving writes one step of the shared filter's file. After the last step it deletes the
// previous file.
func (x *Index) advanceSaving(job *sharedFilterJob) error {
	sf, r := job.shared, job.saving.run
	done, err := x.write(job.saving)
	if done || err != nil {
		*job = sharedFilterJob{}
	}
	if !done {
		return err
	}
	sf.saved, sf.savedIDs = sf.span, sf.ids
	return errors.Join(r.close(), sf.replaceFile(&x.disk, r.path()))
}
