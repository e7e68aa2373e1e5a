package idindex

import (
	"errors"
	"math"
	"slices"
)

// While memory is ample, one shared filter covers every random id of the index, and a new id costs one cache miss however many runs there are.
// Widening is the background work that keeps it so. It makes a larger filter before the present one is full,
// and reads into the newest filter the runs that lack it: older runs, and those of a restart or a rebuild.
// journal/one-filter-for-the-whole-index.md has the measurements.

const (
	// A new filter has room for wideGrowth times the index's random ids. It is made only if it can have room for twice as many.
	wideGrowth = 4
	// maxWideFilterBytes bounds the work of filling one filter. It holds 700 million ids.
	maxWideFilterBytes = 1 << 30
	// minWideningShare is the share of new ids that must be random for the reads to pay.
	minWideningShare = 1.0 / 8
	// clearedPerRead is how many bytes of fresh memory take as long to touch as one byte of a run takes to add.
	clearedPerRead = 4
)

// wideIDs is the most ids for which one shared filter is made. With a quarter of the budget, and not an eighth,
// the runs' own filters were evicted before the index had outgrown that filter.
func (b budget) wideIDs() int64 {
	return min(int64(b)/8, maxWideFilterBytes) * 8 / sharedFilterBitsPerID
}

// A widening is either a new filter whose memory is being faulted in, or a run that is being added to a filter.
type widening struct {
	filter  *sharedFilter
	touched int // bytes of the new filter

	run    *run
	input  *cursor
	slices merger
	ids    int64  // added so far
	sum    uint64 // of their checksums, taken after they were added
}

// widen takes one step toward a shared filter that every run has.
func (x *Index) widen() (more bool, err error) {
	bg := &x.background
	if bg.widening == nil {
		bg.widening = x.chooseWidening()
	}
	w := bg.widening
	if w == nil || bg.awaitsCredit {
		return false, nil
	}
	if !x.pacer.allows() {
		bg.awaitsCredit = true
		return false, nil
	}
	if w.run == nil {
		x.touch(w)
		return true, nil
	}
	before := w.ids
	done, err := w.add(int64(x.disk.stepBytes / entryBytes))
	x.pacer.spend(int(w.ids-before) * entryBytes)
	if done || err != nil {
		bg.widening = nil
	}
	switch {
	case errors.Is(err, errCorruptBuffer): // the extra bits do no harm, and the run is chosen again
		x.noteCorruptMemory()
		x.repairDescriptions()
	case err != nil && !x.dropIfDamaged(w.run, err):
		return false, err
	case done:
		x.mu.Lock()
		defer x.mu.Unlock()
		w.run.update(func() { w.run.shared = w.filter })
		x.prune()
	}
	return true, nil
}

// worthWidening reports whether enough new ids are random. The caller holds x.mu.
func (x *Index) worthWidening() bool { return x.runs.randomShare() >= minWideningShare }

// canGrowFilter reports whether memory allows a wide filter with room for twice the random ids. The caller holds x.mu.
func (x *Index) canGrowFilter() bool { return 2*x.runs.ids[random] <= x.budget.wideIDs() }

// noteWidening tells each unpartitioned run whether widening takes care of its checks. Widening reads only the random ids, and
// writes nothing, so a tiered compaction for the same purpose would cost five times the bytes. But widening waits for
// new ids, and the runs of a copy must be cheap to check before those come. The caller holds x.mu.
func (x *Index) noteWidening() {
	soon := x.worthWidening() && x.canGrowFilter()
	list := x.runs.lists[unpartitioned]
	// Tiny runs are mostly headers and padding, on disk and in their filters. To merge them costs little, and frees both.
	tiny := sumOver(list, idsOf)*entryBytes < float64(len(list)*blocksPerRun*x.disk.blockBytes)
	for _, r := range list {
		r.widens = !tiny && (r.shared != nil || soon && (x.mode == serving || !r.ingested))
	}
}

// chooseWidening returns the next widening, or nil.
func (x *Index) chooseWidening() *widening {
	x.mu.RLock()
	defer x.mu.RUnlock()
	filters := x.background.sharedFilters
	if len(filters) == 0 || x.mode != serving || !x.worthWidening() {
		return nil
	}
	newest, all := filters[len(filters)-1], x.runs.ids[random]
	var last *run // unpartitioned runs come last, and must be added first, so that their split inherits the filter
	var lacking int64
	for r := range x.runs.all() {
		if ids := r.sections[random].ids; ids > 0 && r.shared != newest {
			last, lacking = r, lacking+ids
		}
	}
	// A filter that the runs would nearly fill must grow before they are read, or they would soon be read again.
	switch {
	case newest.room-lacking < max(newest.capacity/4, lacking) && x.canGrowFilter():
		capacity := wideGrowth * all
		if 2*capacity > x.budget.wideIDs() { // no larger filter could follow
			capacity = x.budget.wideIDs()
		}
		return &widening{filter: x.newSharedFilter(capacity)}
	case last == nil || lacking > newest.room || all > x.budget.wideIDs():
		return nil
	}
	newest.room -= last.sections[random].ids
	input := last.cursor(random, last.partition, span{0, math.MaxUint64}, x.disk.stepBytes)
	return &widening{
		filter: newest, run: last, input: input,
		slices: merger{sources: []source{input}, partition: last.partition, sliceBits: sliceBitsFor(last.sections[random].ids)},
	}
}

// touch faults in some of a new filter, which would take a flush too long. Once that is done, flushes add to the filter.
func (x *Index) touch(w *widening) {
	piece := w.filter.bytes[w.touched:]
	piece = piece[:min(len(piece), clearedPerRead*x.disk.stepBytes)]
	clear(piece)
	x.pacer.spend(len(piece) / clearedPerRead)
	w.touched += len(piece)
	if w.touched == len(w.filter.bytes) {
		x.background.sharedFilters, x.background.widening = append(x.background.sharedFilters, w.filter), nil
		x.background.filters.generation = 0 // so that the other filters make room
	}
}

// add adds about so many more of the run's ids. After the last, it verifies that the filter has them all.
func (w *widening) add(ids int64) (done bool, _ error) {
	for end := w.ids + ids; w.ids < end && !w.slices.ended(); {
		entries, err := w.slices.gather()
		if err != nil {
			return false, err
		}
		w.filter.addConcurrently(entries)
		if w.filter.rulesOutAny(entries) {
			return false, errCorruptBuffer
		}
		for _, e := range entries {
			w.sum += e.checksum(random)
		}
		w.ids += int64(len(entries))
	}
	if !w.slices.ended() {
		return false, nil
	}
	if w.sum != w.input.entrySum || w.ids != w.run.sections[random].ids {
		return false, errCorruptBuffer
	}
	err := w.input.verifyBuffer()
	return err == nil, err
}

// abandon frees a filter that is not in use yet. The widening may be nil.
func (w *widening) abandon() {
	if w != nil && w.run == nil {
		w.filter.free()
	}
}

// inheritSharedFilter gives the output of a compaction the shared filter that all the inputs with random ids have.
// The caller holds x.mu for writing.
func (x *Index) inheritSharedFilter(output *run, inputs []input) {
	first := slices.IndexFunc(inputs, func(in input) bool { return in.run.sections[random].ids > 0 })
	if first < 0 {
		return
	}
	shared := inputs[first].run.shared
	lacks := func(in input) bool {
		return in.run.corrupt() || in.run.sections[random].ids > 0 && in.run.shared != shared
	}
	if !slices.ContainsFunc(inputs, lacks) {
		output.update(func() { output.shared = shared })
	}
}

// narrow undoes all widening once memory is no longer ample. The caller holds x.mu for writing.
func (x *Index) narrow() {
	if x.runs.ids[random] <= x.budget.wideIDs() {
		return
	}
	for r := range x.runs.all() {
		if !r.flushedShared {
			r.update(func() { r.shared = nil })
		}
	}
}
