package idindex

import "errors"

// These bound the size of a run, with its filters and parity. Measured runs take 8 blocks
// for 100 ids, 17 bytes an id for 5,000, and 13.3 bytes an id for a million.
const (
	diskBytesPerID = 20
	blocksPerRun   = 8
)

// DiskBytes bounds the space that so many ids take, once they are written.
func DiskBytes(ids int64) int64 { return ids * diskBytesPerID }

// A Footprint is the disk space that an index may still come to use.
type Footprint struct {
	// UnwrittenBytes must be written before more ids can be added: the tables, and one gate.
	UnwrittenBytes int64
	// MergeBytes is what merges may borrow, beyond what they have written so far. A merge
	// keeps its inputs until its output is whole.
	MergeBytes int64
}

// Footprint returns the space that the index may still come to use.
func (x *Index) Footprint() Footprint {
	x.mu.RLock()
	defer x.mu.RUnlock()
	var tableIDs, largestGate, runBytes int64
	for _, t := range x.tables {
		tableIDs += t.count.Load()
	}
	for _, g := range x.gates {
		largestGate = max(largestGate, g.bytes)
	}
	for _, r := range x.runs {
		runBytes += r.blocks() * int64(r.blockBytes)
	}
	return Footprint{
		UnwrittenBytes: DiskBytes(tableIDs) + int64(len(x.tables)*blocksPerRun*x.disk.blockBytes) + largestGate,
		MergeBytes:     max(runBytes/minShares-x.mergedBytes.Load(), 0),
	}
}

// LimitMerges says how many more bytes merges may write. No merge begins that would not
// fit, and a negative limit abandons those under way. Until it is called there is no limit.
func (x *Index) LimitMerges(bytes int64) {
	x.mergeLimit.Store(&bytes)
	if bytes < 0 && x.mergedBytes.Load() > 0 {
		x.changed.Store(true)
	}
}

// mergeableIDs returns how many ids, at most so many, a new merge has the disk space for.
func (x *Index) mergeableIDs(most uint64) uint64 {
	limit := x.mergeLimit.Load()
	if limit == nil {
		return most
	}
	bytes := *limit + x.mergedBytes.Load()
	for _, b := range x.chores.merges {
		bytes -= int64(b.run.span.size()) * diskBytesPerID
	}
	return min(most, uint64(max(bytes, 0)/diskBytesPerID))
}

// dropMerges abandons the merges under way if the disk needs their space back.
func (x *Index) dropMerges() (more bool, err error) {
	limit := x.mergeLimit.Load()
	if limit == nil || *limit >= 0 || len(x.chores.merges) == 0 {
		return false, nil
	}
	for _, b := range x.chores.merges {
		err = errors.Join(err, b.abandon())
	}
	x.chores.merges = nil
	return true, err
}

// countMergedBytes publishes how much the merges under way have written.
func (x *Index) countMergedBytes() {
	var blocks int64
	for _, b := range x.chores.merges {
		blocks += b.next
	}
	x.mergedBytes.Store(blocks * int64(x.disk.blockBytes))
}
