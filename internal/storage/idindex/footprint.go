package idindex

import "errors"

// These give an upper bound on the size of a run, with its filters and parity. Measured runs take 8
// blocks for 100 ids, 17 bytes an id for 5,000, and 13.3 bytes an id for a million.
const (
	diskBytesPerID = 20
	blocksPerRun   = 8
)

// DiskBytes returns an upper bound on the space that a number of ids take in runs.
func DiskBytes(ids int64) int64 { return ids * diskBytesPerID }

// A Footprint is the further disk space that an index may need even if no more ids are added.
type Footprint struct {
	// UnwrittenBytes must be written before more ids can be added: the memtables, and one shared
	// filter.
	UnwrittenBytes int64
	// CompactionBytes is the temporary space that compactions may need, beyond what they have
	// written so far. A compaction keeps its inputs until its output is complete.
	CompactionBytes int64
}

// Footprint returns the further disk space that the index may need.
func (x *Index) Footprint() Footprint {
	x.mu.RLock()
	defer x.mu.RUnlock()
	var memtableIDs, largestSharedFilter, runBytes int64
	for _, t := range x.memtables {
		memtableIDs += t.count.Load()
	}
	for _, sf := range x.sharedFilters {
		largestSharedFilter = max(largestSharedFilter, sf.bytes)
	}
	for _, r := range x.runs {
		runBytes += r.blocks() * int64(r.blockBytes)
	}
	return Footprint{
		UnwrittenBytes:  DiskBytes(memtableIDs) + int64(len(x.memtables)*blocksPerRun*x.disk.blockBytes) + largestSharedFilter,
		CompactionBytes: max(runBytes/runCapDivisor-x.compactedBytes.Load(), 0),
	}
}

// LimitCompactions says how many more bytes compactions may write. No compaction begins that would
// not fit, and a negative limit abandons the unfinished ones. There is no limit until the first
// call.
func (x *Index) LimitCompactions(bytes int64) {
	x.compactionLimit.Store(&bytes)
	if bytes < 0 && x.compactedBytes.Load() > 0 {
		x.changed.Store(true)
	}
}

// compactableIDs returns how many ids a new compaction has disk space for, up to most.
func (x *Index) compactableIDs(most uint64) uint64 {
	limit := x.compactionLimit.Load()
	if limit == nil {
		return most
	}
	bytes := *limit + x.compactedBytes.Load()
	for _, b := range x.background.compactions {
		bytes -= int64(b.run.span.size()) * diskBytesPerID
	}
	return min(most, uint64(max(bytes, 0)/diskBytesPerID))
}

// abortCompactions abandons all unfinished compactions if the disk needs their space back.
func (x *Index) abortCompactions() (more bool, err error) {
	limit := x.compactionLimit.Load()
	if limit == nil || *limit >= 0 || len(x.background.compactions) == 0 {
		return false, nil
	}
	for _, b := range x.background.compactions {
		err = errors.Join(err, b.abandon())
	}
	x.background.compactions = nil
	return true, err
}

// countCompactedBytes publishes how much the unfinished compactions have written.
func (x *Index) countCompactedBytes() {
	var blocks int64
	for _, b := range x.background.compactions {
		blocks += b.next
	}
	x.compactedBytes.Store(blocks * int64(x.disk.blockBytes))
}
