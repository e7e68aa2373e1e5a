// Package idindex answers the question that every operation asks before it is
// executed: has this id been used before, and at which position?
//
// The index is a local hint, derived from the log. It names candidate positions,
// which the caller confirms against the records. A candidate may be false, but a
// true one is never left out: where the index cannot be sure, it says so, and
// the caller feeds it the missing segments again. So it needs no log of its own
// and no manifest, and a file with more damage than its parity can mend (parity.go)
// is just thrown away.
//
// Nearly every answer is "no", and the design is about giving that answer
// without touching the disk:
//
//   - An id is reduced to a 48-bit hash (key.go).
//   - The newest ids sit in hash tables in memory (table.go).
//   - Older ones are in runs: immutable files, each covering a span of positions,
//     in which a key's page is computed rather than searched for (run.go).
//   - In front of each run stand filters that cost about one cache miss to ask
//     (filter.go). Filters are the only memory that grows with history. When they
//     no longer fit, the least useful stay on disk (budget.go).
//   - While they do fit, neighbouring runs share their first filters, so that one
//     miss answers for fifty (gate.go, widen.go).
//   - Time-ordered ids are kept apart from the rest, and ask only the runs that
//     hold ids from the same second (timeline.go).
//   - Neighbouring runs are merged when there are still too many to ask (plan.go),
//     in small steps that keep pace with the arrival of ids (work.go, pace.go).
package idindex

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
)

// ErrDamaged reports that an answer would be incomplete, because a run has rotted
// or some positions were never indexed. [Index.Covers] tells which segments to add.
var ErrDamaged = errors.New("id index is damaged or incomplete")

// An Index maps ids to candidate positions. Add and Seal must be called from one
// goroutine at a time, and so must Work, and so must Scrub. Everything else is
// safe from anywhere, but nothing may run beside Close.
type Index struct {
	disk     disk
	budget   budget
	gatedIDs int64 // as the budget has it
	scratch  scratchpad

	// mu is never held across I/O, nor for longer than one piece of a batch takes.
	mu           sync.RWMutex
	tables       []*table   // oldest first; all but the last are full or sealed
	spare        *table     // empty, for Add to go on with
	capacity     int        // of the next table
	segmentBytes int64      // of the tables that were sealed last
	runs         []*run     // by position; none lies wholly within another
	gates        []*gate    // changed only by Work
	redone       span       // takes in all that Add was given again; see narrowGates
	surveys      uint64     // how often those have changed
	scatteredIDs int64      // in the runs
	recent       []*builder // of the newest runs, whose ids a gate may yet want
	retired      []*run     // out of use, for Work to delete
	expired      uint64     // positions before this are no longer wanted
	copying      bool       // ids last came from AddSegment, not from Add
	settled      uint64     // see Settle; zero if it was never called

	sequence atomic.Uint64 // numbers the files
	changed  atomic.Bool   // Work has something to look at
	pacer    pacer
	full     atomic.Bool
	counters counters

	mergeLimit  atomic.Pointer[int64] // see LimitMerges
	mergedBytes atomic.Int64          // written by the merges under way

	chores chores
	rack   rack
	scrub  scrubPlace
}

// Add indexes ids at consecutive positions from first. It touches only memory.
//
// After a restart a run may cover these positions already. It is dropped, for it
// would pass every id that is executed again through its filter, and each would
// cost a read. What it held of earlier positions is then not covered; see Settle.
func (x *Index) Add(first uint64, ids [][16]byte) {
	x.pacer.earn(len(ids))
	for len(ids) > 0 {
		if piece := ids[:min(len(ids), pieceIDs)]; x.addBesideReaders(first, piece) {
			first, ids = first+uint64(len(piece)), ids[len(piece):]
			continue
		}
		x.mu.Lock()
		t := x.tableFor(first)
		if t == nil {
			// Work was too late with the spare. Its first touch must hold up no reader.
			capacity := x.capacity
			x.mu.Unlock()
			x.offerSpare(newTable(capacity))
			continue
		}
		added := t.add(x.disk.seed, ids[:min(len(ids), pieceIDs)])
		x.copying = false
		x.growAfter(t)
		x.retireOverlapping(span{first, first + uint64(added)})
		x.mu.Unlock()
		first, ids = first+uint64(added), ids[added:]
	}
}

// addBesideReaders adds ids if that changes nothing but the newest table's contents,
// as it nearly always does. Execution then waits for no search to end.
func (x *Index) addBesideReaders(first uint64, ids [][16]byte) bool {
	x.mu.RLock()
	defer x.mu.RUnlock()
	if len(x.tables) == 0 || x.copying {
		return false
	}
	t, added := x.tables[len(x.tables)-1], span{first, first + uint64(len(ids))}
	if t.sealed || t.span().end != first || t.room() < len(ids) || x.nextCapacity(t, len(t.keys)+len(ids)) > x.capacity ||
		len(overlapping(x.runs, added)) > 0 {
		return false
	}
	t.add(x.disk.seed, ids)
	return true
}

func (x *Index) retireOverlapping(s span) {
	if len(overlapping(x.runs, s)) == 0 && !slices.ContainsFunc(x.gates, func(g *gate) bool { return g.span.overlaps(s) }) {
		return
	}
	x.retire(func(r *run) bool { return r.span.overlaps(s) })
	if x.redone.size() > 0 {
		s = s.union(x.redone)
	}
	x.redone = s
	x.changed.Store(true)
}

// Settle says that a restart will add no position before end again. Once it has
// been called, later runs are merged only if there are too many, so that a restart
// can drop them without losing older ids too.
func (x *Index) Settle(end uint64) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.settled = end
	if len(x.runs) > 0 {
		x.changed.Store(true)
	}
}

// tableFor returns a table that has room for position as its next, or nil if that
// would take much fresh memory. It takes a spare that has been outgrown, since a
// segment may end just after the capacity has risen.
func (x *Index) tableFor(position uint64) *table {
	if n := len(x.tables); n > 0 && !x.tables[n-1].sealed {
		if t := x.tables[n-1]; t.span().end != position {
			x.seal()
		} else if t.room() > 0 {
			return t
		}
	}
	t := x.spare
	x.spare = nil
	switch {
	case t != nil:
	case x.capacity*tableBytesPerID >= minMappedBytes:
		return nil
	default:
		t = newTable(x.capacity)
	}
	t.first = position
	x.tables = append(x.tables, t)
	x.wantSpare()
	return t
}

// growAfter makes the next table larger if t looks like filling up. So tables grow
// until one holds a segment, and none is ever rehashed.
func (x *Index) growAfter(t *table) {
	if larger := x.nextCapacity(t, len(t.keys)); larger > x.capacity {
		x.capacity = larger
		x.wantSpare()
	}
}

// nextCapacity returns what should follow t once it holds this many ids.
func (x *Index) nextCapacity(t *table, ids int) int {
	filling := len(t.all) / 4 * 3
	if t.memory.mapped {
		filling = len(t.all) / 4 // the next takes long to get ready
	}
	if ids <= filling {
		return 0
	}
	return min(len(t.all)*tableGrowth, x.budget.tableIDs())
}

// Warm gets a table of the largest size ready. It is for a caller who knows that
// ids will come fast from the start, faster than growing tables could be prepared.
func (x *Index) Warm() {
	x.mu.Lock()
	x.capacity = x.budget.tableIDs()
	x.mu.Unlock()
	_, _ = x.prepareSpare() // it touches only memory
}

// lacksSpare reports whether Work should get the next table ready. The first touch
// of fresh memory can take 4 ms a MiB in a virtual machine, which Add cannot afford.
// A sealed table will do, as it becomes the spare once it has been written out.
func (x *Index) lacksSpare() bool {
	willDo := func(t *table) bool { return len(t.all) == x.capacity && (t.sealed || t == x.spare) }
	return x.capacity*tableBytesPerID >= minMappedBytes && !slices.ContainsFunc(x.allTables(), willDo)
}

func (x *Index) wantSpare() {
	if x.lacksSpare() {
		x.changed.Store(true)
	}
}

// allTables includes the spare.
func (x *Index) allTables() []*table {
	if x.spare == nil {
		return x.tables
	}
	return append(slices.Clip(x.tables), x.spare)
}

// Seal marks the end of a segment: what was added so far may be written out.
// If that is much, it goes bit by bit as further ids arrive.
func (x *Index) Seal() {
	x.mu.Lock()
	defer x.mu.Unlock()
	// A checkpoint can end a segment just after the last, whose table has yet to
	// become the spare. Add would then stop for as long as a new one takes to make.
	if n := len(x.tables); n > 1 && x.spare == nil && x.tables[n-2].sealed {
		if t := x.tables[n-1]; t.memory.mapped && t.room() > len(t.keys) {
			return
		}
	}
	x.seal()
}

func (x *Index) seal() {
	x.segmentBytes = 0
	for _, t := range x.tables {
		if !t.sealed {
			t.sealed = true
			x.segmentBytes += t.bytes()
		}
	}
	x.noteBacklog()
	x.changed.Store(true)
}

// noteBacklog works out what Full reports. Only sealed tables count, because only
// those can be relieved by waiting. One segment's are always allowed, or else
// a small budget would stop Add at every seal.
func (x *Index) noteBacklog() {
	var bytes int64
	for _, t := range x.tables {
		if t.sealed {
			bytes += t.bytes()
		}
	}
	x.full.Store(bytes > max(x.budget.backlogBytes(), x.segmentBytes))
}

// AddSegment durably indexes a whole segment, whose first id is at position first.
// Segments may come in any order, and more than once.
func (x *Index) AddSegment(first uint64, ids [][16]byte) error {
	return x.ScanSegment(first, len(ids), func(take func([][16]byte)) error {
		take(ids)
		return nil
	})
}

// ScanSegment is [Index.AddSegment] for a number of ids that scan hands over a few at a time.
func (x *Index) ScanSegment(first uint64, count int, scan func(take func(ids [][16]byte)) error) error {
	if count == 0 || x.onDisk(span{first, first + uint64(count)}) {
		return nil
	}
	segment := idList{first: first, keys: x.scratch.borrow(count)[:0]}
	defer x.scratch.giveBack(segment.keys)
	if err := scan(func(ids [][16]byte) { segment.append(x.disk.seed, ids) }); err != nil {
		return err
	}
	x.mu.Lock()
	x.copying = true
	x.mu.Unlock()
	b, err := x.buildFromList(&segment)
	for done := false; !done && err == nil; {
		done, err = x.advance(b)
	}
	return err
}

// Ahead reports whether a run holds a position and also the next, as after a restart.
func (x *Index) Ahead(position uint64) bool {
	x.mu.RLock()
	defer x.mu.RUnlock()
	both := through(position, position+1)
	return slices.ContainsFunc(overlapping(x.runs, both), func(r *run) bool { return r.span.includes(both) })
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

// Due reports whether Work should be called. It never blocks.
func (x *Index) Due() bool {
	return x.changed.Load() || x.pacer.due()
}

// Full reports that Add should wait for Work to write tables out. It never blocks.
func (x *Index) Full() bool { return x.full.Load() }
