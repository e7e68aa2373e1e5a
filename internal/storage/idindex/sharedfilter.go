package idindex

import (
	"cmp"
	"errors"
	"slices"
)

// sharedFilterDepth is the number of filters in a sharedFilter. Together they have a false positive
// rate of one in 240.
const sharedFilterDepth = 3

// A sharedFilter is a Bloom filter over the random ids of many adjacent runs. A lookup checks the
// runs within the shared filter's span only if the id passes the shared filter.
//
// So fifty runs cost about as many checks as one, and need no compaction: a shared filter gives
// compaction's drop in read amplification without its write amplification. False positive rates
// multiply, so a bit in a shared filter is as useful as a bit in a run's own filter. But more runs
// mean more false positives in all, so shared filters are used only while memory is plentiful (see
// sharedFiltersFit). Beyond that, compaction takes over.
// journal/shared-bloom-filters.md has the measurements.
//
// Invariant: the filters hold every random id at the positions in span. That is a fact about the
// log and not about particular runs, so it stays true when runs are compacted, lost or made again.
// A shared filter starts empty, and is extended by one adjacent run at a time
// (sharedfilter_job.go).
type sharedFilter struct {
	filters [sharedFilterDepth]filter
	bytes   int64 // memory of the filters, without an interleaved one

	// Index.mu guards these fields.
	span        span // extended only after the filters hold the new ids
	coveredRuns int  // runs within span that have random ids
	// overLimit says that history is half as large again as shared filters can serve. The read
	// amplification then ignores this filter, so that compaction gets to its runs.
	overLimit bool

	// Only Work uses these fields.
	ids      int64  // ids added to the filters
	saved    span   // span when the file was written
	savedIDs int64  // ids when the file was written
	path     string // the file, or "" if there is none
}

// newSharedFilter makes an empty shared filter at a position, with the given number of blocks in
// each of its filters. The number of shared filters that the index will then have, expectedCount,
// decides whether interleaving is worth while.
func (x *Index) newSharedFilter(at uint64, blocks int64, expectedCount int) *sharedFilter {
	sf := &sharedFilter{span: span{at, at}}
	blockBytes := x.disk.blockBytes
	interleaved := false
	if blocks == x.budget.fullSharedFilterBlocks(blockBytes) && expectedCount >= minInterleavedFilters {
		interleaved = x.interleaved.assign(sf, blocks, blockBytes)
	}
	for i := range sf.filters {
		if i > 0 || !interleaved {
			sf.filters[i] = newFilter(maxFilters+i, blocks, blockBytes)
			sf.bytes += blocks * int64(blockBytes)
		}
	}
	return sf
}

func (x *Index) freeSharedFilter(sf *sharedFilter) {
	x.interleaved.release(sf)
	for i := range sf.filters {
		sf.filters[i].free()
	}
}

// capacity returns the number of ids that the shared filter is sized for.
func (sf *sharedFilter) capacity() int64 { return sf.filters[0].capacity() }

// sharedFilterBytes returns the memory of all shared filters.
func (x *Index) sharedFilterBytes() int64 {
	bytes := x.interleaved.size.Load()
	for _, sf := range x.sharedFilters {
		bytes += sf.bytes
	}
	return bytes
}

// linkSharedFilters points each run at the shared filter that covers it, and updates each shared
// filter's coveredRuns and overLimit.
func (x *Index) linkSharedFilters() {
	for _, r := range x.runs {
		r.shared = nil
	}
	for _, sf := range x.sharedFilters {
		sf.coveredRuns = 0
		sf.overLimit = x.randomIDCount > x.maxSharedIDs+x.maxSharedIDs/2
		for _, r := range overlapping(x.runs, sf.span) {
			if r.shared == nil && sf.span.includes(r.span) {
				r.shared = sf
				if r.sections[random].ids > 0 {
					sf.coveredRuns++
				}
			}
		}
	}
}

// truncateSharedFilters shortens each shared filter to end before the positions that were added
// again, and deletes its file.
//
// Those positions usually get the same ids as before, but not if an operator has discarded the end
// of the log. A shared filter would then hide the new ids. Work does this before any flush, so
// until then the new ids are in memtables, where no filter applies.
func (x *Index) truncateSharedFilters() (more bool, err error) {
	x.mu.RLock()
	none := x.readded.size() == 0
	x.mu.RUnlock()
	if none {
		return false, nil
	}
	var truncated []*sharedFilter
	x.mu.Lock()
	for _, sf := range x.sharedFilters {
		if sf.span.overlaps(x.readded) {
			sf.span.end = max(sf.span.first, x.readded.first)
			truncated = append(truncated, sf)
		}
	}
	x.readded = span{}
	x.reindexRuns()
	x.mu.Unlock()
	for _, sf := range truncated {
		if x.background.sharedJob.shared == sf {
			err = errors.Join(err, x.background.sharedJob.abandon())
		}
		sf.saved, sf.savedIDs = span{}, 0
		err = errors.Join(err, sf.replaceFile(&x.disk, ""))
	}
	if len(truncated) > 0 {
		err = errors.Join(err, x.disk.fs.SyncDir(directory))
	}
	return true, err
}

// dropSharedFilter deletes one shared filter that covers too few runs to be worth its memory.
func (x *Index) dropSharedFilter() (more bool, err error) {
	x.mu.RLock()
	needed := 1
	if len(x.sharedFilters) > 0 && !x.sharedFiltersFit() {
		needed = targetReadAmp // compaction is taking over, and needs the memory
	}
	i := slices.IndexFunc(x.sharedFilters, func(sf *sharedFilter) bool { return sf.coveredRuns < needed && sf != x.background.sharedJob.shared })
	x.mu.RUnlock()
	if i < 0 {
		return false, nil
	}
	x.mu.Lock()
	sf := x.sharedFilters[i]
	x.sharedFilters = slices.Delete(x.sharedFilters, i, i+1)
	x.reindexRuns()
	x.mu.Unlock()
	x.freeSharedFilter(sf)
	return true, sf.replaceFile(&x.disk, "")
}

// replaceFile records the shared filter's new file, or "" for none, and deletes its previous file.
// It does not sync the directory. If a crash brings a superseded file back, the next Open deletes
// that file.
func (sf *sharedFilter) replaceFile(d *disk, path string) error {
	previous := sf.path
	sf.path = path
	if previous == "" {
		return nil
	}
	return d.fs.Remove(previous)
}

// beginSaving starts to write a shared filter to disk, in the format of a run that has filters and
// no pages. The shared filter must not change until the builder is done.
func (x *Index) beginSaving(sf *sharedFilter) (b *builder, err error) {
	d := &x.disk
	r := d.newRun(sf.span, x.sequence.Add(1), sharedFilterSuffix)
	if r.file, err = d.fs.Create(r.path()+temporarySuffix, d.mode()); err != nil {
		return nil, err
	}
	s := &r.sections[random]
	s.ids, s.filterBlocks, s.filterCount = sf.ids, int64(sf.filters[0].blocks), sharedFilterDepth
	for i := range sf.filters {
		s.filters[i] = sf.filters[i]
		s.filters[i].mapped = false // r only borrows the memory, and must not free it on close
	}
	b = &builder{class: classes}
	b.allocateBuffers(d, r, r.blocks())
	return b, nil
}

// loadSharedFilters loads the files of shared filters that Open has found, largest span first, and
// closes them. It deletes any file that is corrupt, is superseded, or does not fit in memory.
func (x *Index) loadSharedFilters(files []*run) (err error) {
	slices.SortFunc(files, func(a, b *run) int { return cmp.Compare(b.span.size(), a.span.size()) })
	for _, r := range files {
		x.sequence.Store(max(x.sequence.Load(), r.sequence))
		if err == nil {
			if err = x.loadSharedFilter(r, len(files)); errors.Is(err, ErrDamaged) {
				err = x.disk.fs.Remove(r.path())
			}
		}
		err = errors.Join(err, r.close())
	}
	return err
}

// loadSharedFilter loads one file. It returns ErrDamaged for any file that should be deleted.
func (x *Index) loadSharedFilter(r *run, expectedCount int) error {
	s := &r.sections[random]
	compatible := len(x.runs) > 0 && r.seed == x.disk.seed && s.filterCount == sharedFilterDepth
	superseded := slices.ContainsFunc(x.sharedFilters, func(sf *sharedFilter) bool { return sf.span.includes(r.span) })
	if !compatible || superseded || !x.hasRoomForSharedFilter(s.filterBlocks) {
		return ErrDamaged
	}
	sf := x.newSharedFilter(r.span.first, s.filterBlocks, expectedCount)
	stepBlocks := min(int64(openStepFactor*x.disk.stepBytes/r.blockBytes), s.filterBlocks)
	memory := buffer(int(stepBlocks) * r.blockBytes)
	for i := range sf.filters {
		for block := int64(0); block < s.filterBlocks; block += stepBlocks {
			piece := memory[:int(min(stepBlocks, s.filterBlocks-block))*r.blockBytes]
			if err := r.read(piece, r.firstFilterBlock(random)+int64(i)*s.filterBlocks+block); err != nil {
				x.freeSharedFilter(sf)
				if errors.Is(err, ErrDamaged) {
					x.disk.repairs.Record(r.path(), dropRemedy)
				}
				return err
			}
			sf.filters[i].copyIn(piece, block)
		}
	}
	sf.span, sf.saved = r.span, r.span
	sf.ids, sf.savedIDs = s.ids, s.ids
	sf.path = r.path()
	x.sharedFilters = append(x.sharedFilters, sf)
	return nil
}

// hasRoomForSharedFilter reports whether the budget allows one more shared filter, with the given
// number of blocks in each of its filters.
func (x *Index) hasRoomForSharedFilter(blocks int64) bool {
	for _, sf := range x.sharedFilters {
		blocks += int64(sf.filters[0].blocks)
	}
	return blocks <= maxFullSharedFilters*x.budget.fullSharedFilterBlocks(x.disk.blockBytes)
}
