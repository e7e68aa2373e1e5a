package idindex

import (
	"math"
	"math/bits"
)

// A budget is the memory that an index may use, in bytes. Memtables and buffers take up to an
// eighth, and the rest is for Bloom filters.
type budget int64

// backlogBytes is the memory in sealed memtables above which writes stall.
func (b budget) backlogBytes() int64 { return min(int64(b)/24, 2*maxMemtableIDs*memtableBytesPerID) }

// memtableIDs is the capacity of the largest memtable, a power of two.
func (b budget) memtableIDs() int {
	ids := min(max(int64(b)/32/memtableBytesPerID, minMemtableIDs), maxMemtableIDs)
	return 1 << (bits.Len64(uint64(ids)) - 1)
}

// filterBytes is the memory for all filters, when each memtable holds memtableIDs. It leaves room
// for the backlog, the open memtable, the spare, and two memtables' worth of buffers.
func (b budget) filterBytes(memtableIDs int) int64 {
	return int64(b) - min(int64(b)/8, 6*int64(memtableIDs)*memtableBytesPerID)
}

// slackBytes is the memory that must remain free after a filter is loaded. This hysteresis stops a
// filter from being loaded and evicted each time that a small run comes or goes.
func (b budget) slackBytes() int64 { return int64(b) / 32 }

// compactionFilterBytes is the most memory for the filters of all unfinished compactions.
func (b budget) compactionFilterBytes() int64 { return int64(b) / 4 }

// splitIDs is the default for [Options.SplitIDs]. All the filters of so many ids take a sixteenth of
// the budget. But each partition must get enough ids to fill a block of a filter.
func (b budget) splitIDs(blockBytes int) int64 {
	return max(int64(b)/16/maxFilters, partitions*int64(blockBytes)) * 8 / filterBitsPerID
}

// filtersFor returns how many filters a section of r should have in its file. The caller holds x.mu.
//
// Filters are built in memory, where they evict others. So a large section gets only as many as it
// can expect to keep: the number that the budget has for every id, and more if the section is a
// small part of the index (see [filterCache]).
func (x *Index) filtersFor(r *run, c class) int64 {
	bytes := r.filterBytes(c)
	if bytes == 0 {
		return 0
	}
	count := float64(maxFilters)
	if bytes > int64(x.budget)/partitions/maxFilters {
		// Time-ordered sections rank below random ones, so they compete with all ids.
		competing := x.runs.ids[random]
		if c == timeOrdered {
			competing += x.runs.ids[timeOrdered]
		}
		competingBytes := max(float64(competing)*filterBitsPerID/8, 1)
		fraction := min(float64(bytes)/r.partition.share()/competingBytes, 1)
		count = min(count, math.Ceil(float64(x.budget)/competingBytes-math.Log(fraction)/math.Log(filterGain)))
	}
	return min(int64(count), x.budget.compactionFilterBytes()/int64(classes)/bytes)
}

// allFilterBytes returns the size of all the filters in the run's file.
func (r *run) allFilterBytes() (bytes int64) {
	for c := range classes {
		bytes += r.sections[c].filterCount * r.filterBytes(c)
	}
	return bytes
}
