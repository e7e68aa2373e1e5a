// Package idindex answers the question that every operation asks before it is
// executed: has this id been used before, and at which position?
//
// The index is a local hint, derived from the log. It names candidate positions,
// which the caller confirms against the records. A candidate may be false, but a
// true one is never left out: where the index cannot be sure, it says so, and
// the caller feeds it the missing segments again. So it needs no log of its own
// and no manifest, and its answer to any damage is to throw the file away.
//
// Nearly every answer is "no", and the design is about giving that answer
// without touching the disk:
//
//   - An id is reduced to a 48-bit hash (key.go).
//   - The newest ids sit in hash tables in memory (table.go).
//   - Older ones are in runs: immutable files, each covering a span of positions,
//     in which a key's page is computed rather than searched for (run.go).
//   - In front of each run stands a filter that costs one cache line to ask
//     (filter.go). Filters are the only memory that grows with history. When they
//     no longer fit, the least useful stay on disk (budget.go).
//   - Time-ordered ids are kept apart from the rest, and ask only the runs that
//     hold ids from the same second (timeline.go).
//   - Neighbouring runs are merged, so that there are few to ask (plan.go), in
//     small steps that keep pace with the arrival of ids (work.go).
package idindex

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// ErrDamaged reports that an answer would be incomplete, because a run has rotted
// or some positions were never indexed. [Index.Covers] tells which segments to add.
var ErrDamaged = errors.New("id index is damaged or incomplete")

// Options are an index's sizes. Zero means the default.
type Options struct {
	// MemoryBytes bounds tables, filters and buffers. The ids of the unsealed
	// segment, at 16 bytes each, are held whatever it says. Default 1.5 GiB.
	MemoryBytes int64
	// BlockBytes is the unit of reading and checksumming: a power of two from
	// 256 to the default, 4096. Smaller blocks forgo direct I/O, and are for tests.
	BlockBytes int
	// StepBytes is how much one call of Work writes. Default 256 KiB.
	StepBytes int
}

func (o Options) withDefaults() (Options, error) {
	o.MemoryBytes = cmp.Or(o.MemoryBytes, 1536<<20)
	o.BlockBytes = cmp.Or(o.BlockBytes, vfs.BlockSize)
	o.StepBytes = cmp.Or(o.StepBytes, 256<<10)
	if o.MemoryBytes < 0 || o.StepBytes < 0 {
		return o, errors.New("id index: sizes must not be negative")
	}
	if o.BlockBytes < 256 || o.BlockBytes > vfs.BlockSize || bits.OnesCount(uint(o.BlockBytes)) != 1 {
		return o, fmt.Errorf("id index: block size %d: use a power of two from 256 to %d", o.BlockBytes, vfs.BlockSize)
	}
	o.StepBytes = max(o.StepBytes/o.BlockBytes, 1) * o.BlockBytes
	return o, nil
}

// An Index maps ids to candidate positions. Add and Seal must be called from one
// goroutine at a time, and so must Work, and so must Scrub. Everything else is
// safe from anywhere, but nothing may run beside Close.
type Index struct {
	disk   disk
	budget budget

	// mu is never held across I/O, nor for longer than one piece of a batch takes.
	mu       sync.RWMutex
	tables   []*table // oldest first; all but the last are full or sealed
	spares   []*table // cleared, so that Add need not allocate
	capacity int      // of the next table
	runs     []*run   // by position; none lies wholly within another
	retired  []*run   // out of use, for Work to delete
	expired  uint64   // positions before this are no longer wanted

	sequence atomic.Uint64 // numbers the files
	changed  atomic.Bool   // Work has something to look at
	merging  atomic.Bool   // a merge is under way
	credit   atomic.Int64  // bytes that merges may write
	full     atomic.Bool
	counters counters

	chores chores
	scrub  scrubPlace
}

type counters struct {
	finds, probes, reads, written, damaged atomic.Int64
}

// Open opens the index in the directory "index". The key seeds the hashing; files
// that were written under another key, or are damaged, are deleted.
func Open(fs vfs.FS, key [16]byte, options Options) (*Index, error) {
	options, err := options.withDefaults()
	if err != nil {
		return nil, err
	}
	x := &Index{
		disk:     disk{fs: fs, seed: xxh3.Hash(key[:]), blockBytes: options.BlockBytes, stepBytes: options.StepBytes},
		budget:   budget(options.MemoryBytes),
		capacity: minTableIDs,
	}
	if err := x.recover(); err != nil {
		return nil, errors.Join(fmt.Errorf("open id index: %w", err), x.Close())
	}
	x.changed.Store(len(x.runs)+len(x.retired) > 0)
	return x, nil
}

// recover finds the runs and loads their filters. A crash during a merge leaves
// either a temporary file, or inputs that lie within the output; both are dropped.
func (x *Index) recover() error {
	if err := x.disk.fs.MkdirAll(directory); err != nil {
		return err
	}
	names, err := x.disk.fs.List(directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		r, err := x.disk.openRun(name)
		if errors.Is(err, ErrDamaged) {
			err = x.disk.fs.Remove(directory + "/" + name)
		} else if err == nil {
			x.runs = append(x.runs, r)
			x.sequence.Store(max(x.sequence.Load(), r.sequence))
		}
		if err != nil {
			return err
		}
	}
	x.prune()
	for more := true; more && err == nil; {
		more, err = x.balanceFilters(openStepFactor * x.disk.stepBytes)
	}
	return err
}

// openStepFactor lengthens the reads at start-up, when there is no log to disturb.
const openStepFactor = 32

// Add indexes ids at consecutive positions from first. It touches only memory.
//
// It does not skip positions that a run already covers, as they do after a
// restart: that run could rot, and an unsealed segment cannot be read again.
func (x *Index) Add(first uint64, ids [][16]byte) {
	x.earn(len(ids))
	for len(ids) > 0 {
		x.mu.Lock()
		added := x.tableFor(first).add(x.disk.seed, ids[:min(len(ids), pieceIDs)])
		x.mu.Unlock()
		first, ids = first+uint64(added), ids[added:]
	}
}

// tableFor returns a table that has room for position as its next.
func (x *Index) tableFor(position uint64) *table {
	if n := len(x.tables); n > 0 && !x.tables[n-1].sealed {
		switch t := x.tables[n-1]; {
		case t.span().end != position:
			x.seal()
		case t.room() > 0:
			return t
		default:
			// Tables grow until one holds a segment. None is ever rehashed.
			x.capacity = min(x.capacity*tableGrowth, x.budget.tableIDs())
		}
	}
	var t *table
	if i := slices.IndexFunc(x.spares, func(t *table) bool { return t.room() == x.capacity }); i >= 0 {
		t = x.spares[i]
		x.spares = slices.Delete(x.spares, i, i+1)
	} else {
		t = newTable(x.capacity)
	}
	t.first = position
	x.tables = append(x.tables, t)
	return t
}

// Seal marks the end of a segment: what was added so far may be written out.
func (x *Index) Seal() {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.seal()
}

func (x *Index) seal() {
	for _, t := range x.tables {
		t.sealed = true
	}
	x.noteBacklog()
	x.changed.Store(true)
}

// noteBacklog works out what Full reports. Only sealed tables count, because
// only those can be relieved by waiting.
func (x *Index) noteBacklog() {
	var bytes int64
	for _, t := range x.tables {
		if t.sealed {
			bytes += t.bytes()
		}
	}
	x.full.Store(bytes > x.budget.backlogBytes())
}

// AddSegment durably indexes a whole segment, whose first id is at position first.
// Segments may come in any order, and more than once.
func (x *Index) AddSegment(first uint64, ids [][16]byte) error {
	if len(ids) == 0 || x.onDisk(span{first, first + uint64(len(ids))}) {
		return nil
	}
	segment := idList{first: first, keys: make([]key, 0, len(ids))}
	segment.append(x.disk.seed, ids)
	b, err := x.buildFromList(&segment)
	for done := false; !done && err == nil; {
		done, err = x.advance(b)
	}
	x.earn(len(ids))
	return err
}

// Covers reports whether every position from first to last is indexed.
func (x *Index) Covers(first, last uint64) bool {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return covered(through(first, last), x.runs, x.tables)
}

func (x *Index) onDisk(s span) bool {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return covered(s, x.runs, nil)
}

// covered reports whether the runs and the tables hold all of s between them.
func covered(s span, runs []*run, tables []*table) bool {
	for s.first < s.end {
		before := s.first
		for _, r := range runs {
			if r.span.contains(s.first) {
				s.first = r.span.end
			}
		}
		for _, t := range tables {
			if t.span().contains(s.first) {
				s.first = t.span().end
			}
		}
		if s.first == before {
			return false
		}
	}
	return true
}

// Expire gives up the positions before the given one. Work deletes each run once
// all of it has expired.
func (x *Index) Expire(before uint64) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if before > x.expired {
		x.expired = before
		x.prune()
	}
}

// prune puts the runs in order, and retires those that add nothing.
func (x *Index) prune() {
	slices.SortFunc(x.runs, func(a, b *run) int {
		return cmp.Or(cmp.Compare(a.span.first, b.span.first), cmp.Compare(b.span.end, a.span.end),
			cmp.Compare(b.sequence, a.sequence))
	})
	reached, kept := x.expired, x.runs[:0]
	for _, r := range x.runs {
		if r.span.end > reached {
			reached, kept = r.span.end, append(kept, r)
		} else {
			x.retired = append(x.retired, r)
			x.changed.Store(true)
		}
	}
	clear(x.runs[len(kept):])
	x.runs = kept
}

// dropIfDamaged takes r out of use if err says that it has rotted.
func (x *Index) dropIfDamaged(r *run, err error) (damaged bool) {
	if !errors.Is(err, ErrDamaged) {
		return false
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	if i := slices.Index(x.runs, r); i >= 0 {
		x.runs = slices.Delete(x.runs, i, i+1)
		x.retired = append(x.retired, r)
		x.counters.damaged.Add(1)
		x.changed.Store(true)
	}
	return true
}

// Due reports whether Work should be called. It never blocks.
func (x *Index) Due() bool {
	return x.changed.Load() || x.merging.Load() && x.credit.Load() > 0
}

// Full reports that Add should wait for Work to write tables out. It never blocks.
func (x *Index) Full() bool { return x.full.Load() }

// Stats describes an index, and counts what it has done since it was opened.
type Stats struct {
	Runs        int
	Unfiltered  int   // sections of runs whose filter is not in memory
	IDs         int64 // held, including expired ones that share a run with others
	MemoryBytes int64 // tables, and the filters of finished runs
	DiskBytes   int64 // finished runs

	Finds        int64 // ids looked up
	Probes       int64 // filters asked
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
		Runs: len(x.runs), Finds: c.finds.Load(), Probes: c.probes.Load(), Reads: c.reads.Load(),
		WrittenBytes: c.written.Load(), Damaged: c.damaged.Load(),
	}
	for _, t := range slices.Concat(x.tables, x.spares) {
		stats.IDs += int64(len(t.keys))
		stats.MemoryBytes += t.bytes()
	}
	for _, r := range x.runs {
		stats.DiskBytes += r.blocks() * int64(r.blockBytes)
		for i := range r.sections {
			s := &r.sections[i]
			stats.IDs += s.ids
			stats.MemoryBytes += int64(len(s.filter.bytes))
			if s.ids > 0 && !s.filter.resident() {
				stats.Unfiltered++
			}
		}
	}
	return stats
}

// Close releases files and memory. It writes nothing out: whatever was only in
// memory is found uncovered after the next Open.
func (x *Index) Close() error {
	errs := []error{x.chores.abandon()}
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, t := range slices.Concat(x.tables, x.spares) {
		t.free()
	}
	for _, r := range slices.Concat(x.runs, x.retired) {
		errs = append(errs, r.close())
	}
	x.tables, x.spares, x.runs, x.retired = nil, nil, nil, nil
	return errors.Join(errs...)
}
