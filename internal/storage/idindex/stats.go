package idindex

import "sync/atomic"

// counters are the running totals behind [Stats].
type counters struct {
	finds, checks, reads, written, damaged atomic.Int64
}

// Stats describes an index, and counts what it has done since it was opened.
type Stats struct {
	Runs          int
	SharedFilters int
	Evicted       int   // filters that are left on disk for lack of memory
	IDs           int64 // ids held, including expired ids in runs that have not wholly expired
	MemoryBytes   int64 // memory of memtables, shared filters, and the filters of finished runs
	DiskBytes     int64 // size of the finished runs
	// RandomShare is the fraction of the ids in runs that are not ordered by time.
	RandomShare float64

	Finds        int64 // ids looked up
	FilterChecks int64 // checks of one id against one run or one shared filter
	Reads        int64 // checks that no filter ruled out, and so went to the disk
	WrittenBytes int64 // bytes written by flushes, compactions, AddSegment and shared filters
	Damaged      int64 // runs dropped because they were corrupt
}

// Stats returns the index's current figures.
func (x *Index) Stats() Stats {
	x.mu.RLock()
	defer x.mu.RUnlock()
	c := &x.counters
	stats := Stats{
		Runs: len(x.runs), SharedFilters: len(x.sharedFilters), MemoryBytes: x.sharedFilterBytes(),
		Finds: c.finds.Load(), FilterChecks: c.checks.Load(), Reads: c.reads.Load(),
		WrittenBytes: c.written.Load(), Damaged: c.damaged.Load(),
	}
	for _, t := range x.allMemtables() {
		stats.IDs += t.count.Load()
		stats.MemoryBytes += t.bytes()
	}
	var randomIDs, runIDs int64
	for _, r := range x.runs {
		randomIDs += r.sections[random].ids
		runIDs += r.sections[random].ids + r.sections[timeOrdered].ids
		stats.DiskBytes += r.blocks() * int64(r.blockBytes)
		for _, p := range r.filterRefs(nil) {
			stats.MemoryBytes += int64(len(p.filter().bytes))
			if !p.filter().resident() {
				stats.Evicted++
			}
		}
	}
	stats.IDs += runIDs
	stats.RandomShare = float64(randomIDs) / float64(max(runIDs, 1))
	return stats
}
