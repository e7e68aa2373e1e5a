package idindex

import (
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/ledgerlog/ledgerlog/internal/cacheline"
)

const (
	// sharedFilterBitsPerID gives a false positive rate of sharedFilterPassRate when the filter is full.
	sharedFilterBitsPerID = 8
	sharedFilterPassRate  = 0.05
	// sharedFilterRuns is the most flushes that one sharedFilter is sized for.
	sharedFilterRuns = 48
)

// A sharedFilter is one Bloom filter over the random ids of the runs that were flushed since the
// last split. A lookup checks those runs only if it passes the shared filter. So the runs cost about
// one check in all, and need no compaction before they are split. Without it, each random id took
// nearly twice the processor time (journal/partitioned-id-index.md).
//
// Invariant: the filter holds every random id of each run that points to it. It is never saved.
// After a restart those runs are checked one by one, until tiered compactions have merged them.
type sharedFilter struct {
	filter
	room int64 // ids that may still be added; only Work uses this field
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
	blocks := filterBlocksFor(capacity*sharedFilterBitsPerID/filterBitsPerID, x.disk.blockBytes)
	sf := &sharedFilter{newFilter(maxFilters, unpartitioned, blocks, x.disk.blockBytes), capacity - ids}
	bg.sharedFilters = append(bg.sharedFilters, sf)
	return sf
}

// freeSharedFilters frees the shared filters that no run and no flush points to, and returns the
// memory of the others. The caller holds x.mu.
func (x *Index) freeSharedFilters() (keptBytes int64) {
	bg := &x.background
	bg.sharedFilters = slices.DeleteFunc(bg.sharedFilters, func(sf *sharedFilter) bool {
		uses := func(r *run) bool { return r.shared == sf }
		if bg.flush != nil && uses(bg.flush.run) || slices.ContainsFunc(x.runs.lists[unpartitioned], uses) {
			keptBytes += int64(len(sf.bytes))
			return false
		}
		sf.free()
		return true
	})
	x.counters.sharedFilterBytes.Store(keptBytes)
	return keptBytes
}

// addConcurrently adds entries while searches may be reading the filter. Only Work writes it.
// An atomic write stalls until its word is in the cache, so the words of each group are prefetched first.
func (sf *sharedFilter) addConcurrently(entries []entry) {
	if !sf.sound() {
		return // no search uses the filter any more
	}
	words, shape := asWords[uint64](sf.bytes), sf.filterShape
	var indexes, masks [groupSize]uint64
	var lines [groupSize]cacheline.Address
	for group := range slices.Chunk(entries, groupSize) {
		for i := range group {
			indexes[i], masks[i] = shape.locate(group[i].hash)
			lines[i] = cacheline.Of(&words[indexes[i]])
		}
		cacheline.Prefetch(lines[:len(group)])
		for i := range group {
			word := &words[indexes[i]]
			atomic.StoreUint64(word, withBits(*word, masks[i]))
		}
	}
}

// keepMatches appends to passed the lookups that the filter cannot rule out. It overlaps its cache
// misses, and reports a corrupt word, as [keepMatchingChecks] does.
func (sf *sharedFilter) keepMatches(passed, lookups []lookup) (_ []lookup, corrupt bool) {
	if !sf.sound() {
		return append(passed, lookups...), true
	}
	words, shape := asWords[uint64](sf.bytes), sf.filterShape
	var indexes, masks, loaded [groupSize]uint64
	var lines [groupSize]cacheline.Address
	for group := range slices.Chunk(lookups, groupSize) {
		for i := range group {
			indexes[i], masks[i] = shape.locate(group[i].hash)
			lines[i] = cacheline.Of(&words[indexes[i]])
		}
		cacheline.Prefetch(lines[:len(group)])
		for i := range group {
			loaded[i] = atomic.LoadUint64(&words[indexes[i]])
		}
		for i := range group {
			masks[i] = missingBits(loaded[i], masks[i])
		}
		for matches := zeros(masks[:len(group)]); matches != 0; matches &= matches - 1 {
			i := bits.TrailingZeros64(matches)
			passed, corrupt = append(passed, group[i]), corrupt || odd(loaded[i]) != 0
		}
	}
	return passed, corrupt
}

// sharedPassRate returns the fraction of new random ids that get past the run's shared filter.
func (r *run) sharedPassRate() float64 {
	if r.shared == nil {
		return 1
	}
	return sharedFilterPassRate
}
