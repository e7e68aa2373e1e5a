package idindex

import (
	"math/bits"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/base/cacheline"
)

const (
	// sharedFilterBitsPerID gives a false positive rate of sharedFilterPassRate when the filter is full.
	// Each false positive costs a cache miss for each of up to 48 runs.
	sharedFilterBitsPerID = 12
	sharedFilterPassRate  = 0.012
	// sharedFilterRuns is the most flushes that one sharedFilter is sized for.
	sharedFilterRuns = 48
)

// A sharedFilter is one Bloom filter over the random ids of the runs that were flushed since the
// last split. A lookup checks those runs only if it passes the shared filter. So the runs cost about
// one check in all, and need no compaction before they are split. Without it, each random id took
// nearly twice the processor time (journal/partitioned-id-index.md).
//
// It is never saved, so it has a layout of its own: a key sets four bits of one word, and the words are in order
// of hash. A flush therefore writes it from start to end.
//
// Invariant: the filter holds every random id of each run that points to it.
// While memory is ample, all runs point to one such filter: see widening.go. Otherwise the runs of a restart are checked
// one by one, until tiered compactions have merged them.
type sharedFilter struct {
	filter
	capacity, room int64 // in ids; only Work uses these fields
}

// sharedFilterFor returns the shared filter to which a flush should add its random ids, or nil.
func (x *Index) sharedFilterFor(ids int64) *sharedFilter {
	bg := &x.background
	if n := len(bg.sharedFilters); ids > 0 && n > 0 && bg.sharedFilters[n-1].room >= ids {
		bg.sharedFilters[n-1].room -= ids
		return bg.sharedFilters[n-1]
	}
	capacity := min(sharedFilterRuns*ids, x.splitIDs+ids, int64(x.budget)/16*8/sharedFilterBitsPerID)
	if ids == 0 || capacity < 2*ids {
		return nil
	}
	sf := x.newSharedFilter(capacity)
	sf.room -= ids
	bg.sharedFilters = append(bg.sharedFilters, sf)
	return sf
}

func (x *Index) newSharedFilter(capacity int64) *sharedFilter {
	blocks := filterBlocksFor(capacity*sharedFilterBitsPerID/filterBitsPerID, x.disk.blockBytes)
	return &sharedFilter{newFilter(maxFilters, unpartitioned, blocks, x.disk.blockBytes), capacity, capacity}
}

// freeSharedFilters frees the shared filters that nothing points to, and returns the
// memory of the others. The caller holds x.mu.
func (x *Index) freeSharedFilters() (keptBytes int64) {
	bg := &x.background
	all := x.runs.ids[random]
	var filling *sharedFilter // which widening has made, or adds to
	if n := len(bg.sharedFilters); n > 0 && all > 0 && 2*all <= x.budget.wideIDs() {
		filling = bg.sharedFilters[n-1]
	}
	bg.sharedFilters = slices.DeleteFunc(bg.sharedFilters, func(sf *sharedFilter) bool {
		inRuns := x.runs.uses(sf)
		if sf == filling || inRuns || bg.flush != nil && bg.flush.run.shared == sf || bg.widening != nil && bg.widening.filter == sf {
			keptBytes += int64(len(sf.bytes))
			return false
		}
		sf.free()
		return true
	})
	x.counters.sharedFilterBytes.Store(keptBytes)
	return keptBytes
}

// locate returns the index of the word for a hash, and the mask of its bits.
func (sf *sharedFilter) locate(hash key) (index, mask uint64) {
	index, _ = bits.Mul64(uint64(hash), uint64(len(sf.bytes)/8))
	mixed := uint64(hash>>16) * sf.multiplier
	return index, filterBits[mixed>>58] | filterBits[mixed>>52&63] | filterBits[mixed>>46&63] | filterBits[mixed>>40&63]
}

// addConcurrently adds sorted entries while searches may be reading the filter. Only Work writes it. The stores need no
// fence, since no search relies on these entries before their run is added under the lock.
//
//go:norace
func (sf *sharedFilter) addConcurrently(entries []entry) {
	if !sf.sound() {
		return // no search uses the filter any more
	}
	p := probes{words: asWords[uint64](sf.bytes)}
	for len(entries) > 0 {
		group := entries[:min(len(entries), groupSize)]
		for i := range group {
			index, mask := sf.locate(group[i].hash)
			p.set(i, index, mask)
		}
		cacheline.PrefetchForWrite(p.lines[:len(group)])
		for i := range group {
			word := &p.words[p.indexes[i]]
			added := p.masks[i] &^ *word
			*word = *word ^ added ^ odd(added)<<filterParityBit // a corrupt word stays corrupt
		}
		entries = entries[len(group):]
	}
}

// rulesOutAny reports whether a search would miss one of some entries. Only Work may call it.
func (sf *sharedFilter) rulesOutAny(entries []entry) bool {
	if !sf.sound() {
		return false
	}
	words := asWords[uint64](sf.bytes)
	for i := range entries {
		if index, mask := sf.locate(entries[i].hash); mask&^words[index] != 0 && odd(words[index]) == 0 {
			return true
		}
	}
	return false
}

// keepMatches is [filter.keepMatches] for this filter's layout.
func (sf *sharedFilter) keepMatches(passed, lookups []lookup) (_ []lookup, corrupt bool) {
	if !sf.sound() {
		return append(passed, lookups...), true
	}
	p := probes{words: asWords[uint64](sf.bytes)}
	for group := range slices.Chunk(lookups, groupSize) {
		for i := range group {
			index, mask := sf.locate(group[i].hash)
			p.set(i, index, mask)
		}
		passed = p.appendMatches(passed, group)
	}
	return passed, p.corrupt
}

// sharedPassRate returns the fraction of new random ids that get past the run's shared filter.
// Splits and the other filters are planned as if there were no widening, since a restart or a shortage of memory undoes it.
func (r *run) sharedPassRate() float64 {
	if !r.flushedShared {
		return 1
	}
	return sharedFilterPassRate
}
