package idindex

import "sync/atomic"

type counters struct {
	finds, probes, reads, written, damaged atomic.Int64
}

// Stats describes an index, and counts what it has done since it was opened.
type Stats struct {
	Runs          int
	SharedFilters int
	Evicted       int   // filters left on disk for want of memory
	IDs           int64 // held, including expired ones that share a run with others
	MemoryBytes   int64 // tables, gates, and the filters of finished runs
	DiskBytes     int64 // finished runs

	Finds        int64 // ids looked up
	FilterChecks int64 // runs and gates asked
	Reads        int64 // pages read for look-ups
	WrittenBytes int64
	Damaged      int64 // runs dropped because they had rotted
}

// Stats returns the index's current figures.
func (x *Index) Stats() Stats {
	x.mu.RLock()
	defer x.mu.RUnlock()
	c := &x.counters
	stats := Stats{
		Runs: len(x.runs), SharedFilters: len(x.gates), MemoryBytes: x.gateBytes(),
		Finds: c.finds.Load(), FilterChecks: c.probes.Load(), Reads: c.reads.Load(),
		WrittenBytes: c.written.Load(), Damaged: c.damaged.Load(),
	}
	for _, t := range x.allTables() {
		stats.IDs += t.count.Load()
		stats.MemoryBytes += t.bytes()
	}
	for _, r := range x.runs {
		stats.DiskBytes += r.blocks() * int64(r.blockBytes)
		stats.IDs += r.sections[scattered].ids + r.sections[timed].ids
		for _, p := range r.places(nil) {
			stats.MemoryBytes += int64(len(p.filter().bytes))
			if !p.filter().resident() {
				stats.Evicted++
			}
		}
	}
	return stats
}
