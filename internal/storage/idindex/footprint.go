package idindex

import "math"

// These give an upper bound on the size of a run, with its filters and parity. A run takes 11 blocks
// for 100 ids, and 13.7 bytes an id for a million.
const (
	diskBytesPerID = 20
	blocksPerRun   = 20
)

// DiskBytes returns an upper bound on the space that a number of ids take in runs.
func DiskBytes(ids int64) int64 { return ids * diskBytesPerID }

// A Footprint is the further disk space that an index may need even if no more ids are added.
type Footprint struct {
	// UnwrittenBytes must be written before more ids can be added: the memtables.
	UnwrittenBytes int64
	// CompactionBytes is the temporary space that compactions may need, beyond what they have
	// written so far. A compaction keeps its inputs until its output is complete.
	CompactionBytes int64
	// RandomIDs is how many ids in runs are not ordered by time. Their space is never freed by thinning.
	RandomIDs int64
}

// Footprint returns the further disk space that the index may need.
func (x *Index) Footprint() Footprint {
	x.mu.RLock()
	defer x.mu.RUnlock()
	var memtableIDs int64
	for _, t := range x.memtables {
		memtableIDs += t.count.load()
	}
	// A compaction within a partition needs little space. A split needs as much as its inputs.
	largest := min(x.runs.bytes/runCapDivisor, max(x.runs.bytes/partitions*maxParallelism, DiskBytes(4*x.splitIDs)))
	return Footprint{
		UnwrittenBytes:  DiskBytes(memtableIDs) + int64(len(x.memtables)*blocksPerRun*x.disk.blockBytes),
		CompactionBytes: max(largest-x.compactedBytes.Load(), 0),
		RandomIDs:       x.runs.ids[random],
	}
}

// LimitCompactions says how many more bytes compactions may write. No compaction begins that would
// not fit, and the unfinished ones are abandoned once they have passed the limit. There is no limit until the first
// call.
func (x *Index) LimitCompactions(bytes int64) {
	x.compactionLimit.Store(new(x.compactedBytes.Load() + bytes))
	if bytes < 0 && x.compactedBytes.Load() > 0 {
		x.changed.Store(true)
	}
}

// compactableIDs returns how many ids a new compaction has disk space for.
func (x *Index) compactableIDs() int64 {
	limit := x.compactionLimit.Load()
	if limit == nil {
		return math.MaxInt64
	}
	bytes := *limit
	for _, b := range x.background.compactions {
		bytes -= DiskBytes(b.expectedIDs)
	}
	return max(bytes, 0) / diskBytesPerID
}

// stepsWithinLimit returns how many of the wanted steps each of count compactions may take. They pass the limit by one step at most.
func (x *Index) stepsWithinLimit(count, wanted int) int {
	limit := x.compactionLimit.Load()
	if limit == nil {
		return wanted
	}
	steps := (*limit - x.compactedBytes.Load()) / int64(count*x.disk.stepBytes)
	return int(min(max(steps, 1), int64(wanted)))
}

// abortCompactions abandons all unfinished compactions if the disk needs their space back.
func (x *Index) abortCompactions() (more bool, err error) {
	limit := x.compactionLimit.Load()
	if limit == nil || *limit >= x.compactedBytes.Load() || len(x.background.compactions) == 0 {
		return false, nil
	}
	x.background.split = split{}
	return true, x.background.abandonCompactions(func(*builder) bool { return true })
}

// countCompactedBytes publishes how much the unfinished compactions have written.
func (x *Index) countCompactedBytes() {
	var blocks int64
	for _, b := range x.background.compactions {
		blocks += b.next
	}
	x.compactedBytes.Store(blocks * int64(x.disk.blockBytes))
}
