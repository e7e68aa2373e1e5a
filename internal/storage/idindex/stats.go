package idindex

import "sync/atomic"

// counters are the running totals behind [Stats].
type counters struct {
	finds, checks, reads, falseReads, written, damaged atomic.Int64
	sharedFilterBytes                                  atomic.Int64 // a gauge
}

// Stats describes an index, and counts what it has done since it was opened.
type Stats struct {
	Runs        int
	Evicted     int   // filters that are left on disk for lack of memory, or have yet to be loaded
	IDs         int64 // ids held, including expired ids that no compaction has dropped yet
	RandomIDs   int64 // those in runs that are not ordered by time
	MemoryBytes int64 // memory of memtables, shared filters, and the filters of finished runs
	DiskBytes   int64 // size of the finished runs
	// RandomShare is the fraction of the ids in runs that are not ordered by time.
	RandomShare float64

	Finds        int64 // ids looked up
	FilterChecks int64 // checks of one id against one run
	Reads        int64 // checks that no filter ruled out, and so went to the disk
	FalseReads   int64 // reads that found nothing
	WrittenBytes int64 // bytes written by flushes, compactions and AddSegment
	Damaged      int64 // runs dropped because they were corrupt
}

// Stats returns the index's current figures. It visits every filter.
func (x *Index) Stats() Stats {
	x.mu.RLock()
	defer x.mu.RUnlock()
	c := &x.counters
	stats := Stats{
		Runs: x.runs.count, IDs: x.runs.ids[random] + x.runs.ids[timeOrdered], RandomIDs: x.runs.ids[random], DiskBytes: x.runs.bytes,
		Finds: c.finds.Load(), FilterChecks: c.checks.Load(), Reads: c.reads.Load(), FalseReads: c.falseReads.Load(),
		WrittenBytes: c.written.Load(), Damaged: c.damaged.Load(), MemoryBytes: c.sharedFilterBytes.Load(),
	}
	stats.RandomShare = float64(x.runs.ids[random]) / float64(max(stats.IDs, 1))
	for _, t := range x.allMemtables() {
		stats.IDs += t.count.load()
		stats.MemoryBytes += t.bytes()
	}
	for r := range x.runs.all() {
		for c := range classes {
			for number := range r.sections[c].filterCount {
				f := &r.sections[c].filters[number]
				stats.MemoryBytes += int64(len(f.bytes))
				if !f.resident() {
					stats.Evicted++
				}
			}
		}
	}
	return stats
}
