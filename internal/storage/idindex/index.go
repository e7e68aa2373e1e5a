package idindex

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
)

// ErrDamaged reports that an answer would be incomplete, because a run is corrupt or some positions
// were never indexed. [Index.Covers] tells which segments to add again.
var ErrDamaged = errors.New("id index is damaged or incomplete")

// An Index is an LSM tree that maps ids to candidate positions, with no false negatives.
//
// Its methods fall into three groups that each allow one caller at a time: Add and Seal; Work; and
// Scrub. The groups may run concurrently with each other, and the other methods may be called from
// any goroutine, unless they say otherwise. Close must run alone.
type Index struct {
	disk    disk
	budget  budget
	scratch keyPool

	splitIDs        int64  // see Options
	parallelReadIDs uint64 // see Options
	scheduler       work.Scheduler

	// mu guards the next group of fields. It is never held during I/O, nor for longer than one
	// piece of a batch takes (see pieceIDs).
	mu               sync.RWMutex
	memtables        []*memtable // oldest first; all but the last are full or sealed
	spare            *memtable   // an empty memtable that is ready for Add, or nil
	memtableCapacity int         // ids that the next new memtable will hold
	segmentBytes     int64       // memory of the memtables that the last seal closed
	runs             runSet
	expired          uint64  // the first position whose id is still wanted
	thinned          Thinned // as last given to Thin
	dropped          uint64  // the position last given to DropBefore, or zero
	checkpointed     uint64  // the position last given to MarkCheckpointed, or zero
	mode             mode

	sequence atomic.Uint64 // the highest file number so far
	addedEnd atomic.Uint64 // the position after the ids of the latest Add, unless those have been forgotten
	changed  atomic.Bool   // Work may have something to do
	pacer    pacer
	full     atomic.Bool // the write stall that Full reports
	starved  atomic.Bool // see Starved
	counters counters

	corruptMemory atomic.Bool // a flipped bit has been reported

	lost    atomic.Pointer[span]    // the positions of lost runs, until scrubSuspects has finished
	backlog atomic.Pointer[Backlog] // what Work last found, or nil

	compactionLimit atomic.Pointer[int64] // the most that compactedBytes may reach, or nil
	compactedBytes  atomic.Int64          // bytes that unfinished compactions have written

	background backgroundState
	scrub      scrubCursor
}

// Add indexes ids at consecutive positions, starting at first. It does no I/O.
//
// After a restart, a run may cover these positions already. Add retires such a run, because every
// id that is executed again would match the run's filters and cost a disk read. Any earlier
// positions in that run are then no longer covered; [Index.MarkCheckpointed] keeps this loss small.
// A partitioned run may hold all of history, so Add only shortens its span.
func (x *Index) Add(first uint64, ids [][16]byte) {
	var in Inserter
	in.Begin(x, first, first)
	var keys [groupSize]key
	for group := range slices.Chunk(ids, groupSize) {
		for i := range group {
			keys[i] = x.disk.hasher.keyOf(&group[i])
		}
		in.Warm(keys[:len(group)])
		for i := range group {
			in.add(keys[i], &group[i])
		}
	}
	in.Flush()
}

// forget makes sure that no run claims any position of s. The caller holds x.mu for writing.
func (x *Index) forget(s span) {
	if !x.runs.holdsAnyOf(s) {
		return
	}
	for r := range x.runs.all() {
		if r.span.overlaps(s) && r.partition != unpartitioned && r.span.first < s.first {
			r.update(func() { r.span.end = s.first })
			x.runs.shortened = append(x.runs.shortened, r)
		}
	}
	x.runs.sample = nil // its positions may not come again for a long time
	x.retire(func(r *run) bool { return r.span.overlaps(s) })
}

// MarkCheckpointed promises that no restart will add a position before end again, because a
// checkpoint covers those positions.
//
// Runs that reach past end are then compacted only when that is pressing, and never together with
// earlier unpartitioned runs. A restart retires them (see [Index.Add]), and would lose the earlier ids too.
func (x *Index) MarkCheckpointed(end uint64) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.checkpointed = end
	if x.runs.count > 0 {
		x.changed.Store(true)
	}
}

// memtableFor returns a memtable whose next free position is the given one. It returns nil if a
// large memtable would have to be allocated, which the caller does without the lock.
//
// It uses the spare even if the spare is smaller than memtableCapacity, since a segment may end
// just after the capacity has risen.
func (x *Index) memtableFor(position uint64) *memtable {
	if n := len(x.memtables); n > 0 && !x.memtables[n-1].sealed {
		if t := x.memtables[n-1]; !t.endsAt(position) {
			x.seal()
		} else if t.room() > 0 {
			return t
		}
	}
	t := x.spare
	x.spare = nil
	if t == nil {
		if x.memtableCapacity*memtableBytesPerID >= minMappedBytes {
			return nil
		}
		t = newMemtable(x.memtableCapacity)
	}
	t.begin(position)
	x.memtables = append(x.memtables, t)
	x.wantSpare()
	return t
}

// nextCapacity returns the capacity for the memtable after t, once t holds the given number of ids.
// It returns zero if t is still too empty to call for growth.
func (x *Index) nextCapacity(t *memtable, ids int) int {
	filling := len(t.all) / 4 * 3
	if t.memory.mapped {
		filling = len(t.all) / 4 // decide early: a large memtable takes long to prepare
	}
	if ids <= filling {
		return 0
	}
	return min(len(t.all)*memtableGrowth, x.budget.memtableIDs())
}

// Warm prepares a memtable of the largest size. Call it if ids will arrive from the start faster
// than a series of growing memtables could be prepared.
func (x *Index) Warm() {
	x.mu.Lock()
	x.memtableCapacity = x.budget.memtableIDs()
	x.mu.Unlock()
	_, _ = x.prepareSpare() // it does no I/O, so it cannot fail
}

// lacksSpare reports whether Work should prepare the next memtable. The first touch of fresh memory
// can take 4 ms a MiB in a virtual machine, which is too slow for Add. A sealed memtable of the
// right size counts as a spare, because it is recycled after its flush.
func (x *Index) lacksSpare() bool {
	willDo := func(t *memtable) bool { return len(t.all) == x.memtableCapacity && (t.sealed || t == x.spare) }
	return x.memtableCapacity*memtableBytesPerID >= minMappedBytes && !slices.ContainsFunc(x.allMemtables(), willDo)
}

// wantSpare makes Work due if a spare memtable is needed.
func (x *Index) wantSpare() {
	if x.lacksSpare() {
		x.changed.Store(true)
	}
}

// allMemtables returns the memtables in use and the spare.
func (x *Index) allMemtables() []*memtable {
	if x.spare == nil {
		return x.memtables
	}
	return append(slices.Clip(x.memtables), x.spare)
}

// Seal marks the end of a segment. It makes the memtables immutable, so that Work may flush them.
// The flush of a large memtable is paced by the arrival of further ids.
func (x *Index) Seal() {
	x.mu.Lock()
	defer x.mu.Unlock()
	// A checkpoint can end a segment very soon after the previous one, whose memtable has not been
	// flushed and recycled yet. Sealing now would stall Add while a new memtable is allocated. So a
	// large memtable that is less than half full stays open.
	if n := len(x.memtables); n > 1 && x.spare == nil && x.memtables[n-2].sealed {
		if t := x.memtables[n-1]; t.memory.mapped && t.room() > len(t.keys) {
			return
		}
	}
	x.seal()
}

func (x *Index) seal() {
	x.segmentBytes = 0
	for _, t := range x.memtables {
		if !t.sealed {
			t.sealed = true
			x.segmentBytes += t.bytes()
		}
	}
	x.noteBacklog()
	x.changed.Store(true)
}

// noteBacklog updates the write stall that Full reports. Only sealed memtables count, because a
// flush can free only those. The memtables of one segment are always allowed, or else a small
// budget would stall Add at every seal.
func (x *Index) noteBacklog() {
	var bytes int64
	for _, t := range x.memtables {
		if t.sealed {
			bytes += t.bytes()
		}
	}
	x.full.Store(bytes > max(x.budget.backlogBytes(), x.segmentBytes))
}

// AddSegment durably indexes a whole segment, whose first id is at position first. It writes a run
// directly, like RocksDB's file ingestion. Segments may come in any order, and more than once.
func (x *Index) AddSegment(first uint64, ids [][16]byte) error {
	return x.ScanSegment(first, len(ids), func(take func([][16]byte)) error {
		take(ids)
		return nil
	})
}

// ScanSegment is [Index.AddSegment] for a segment that is read in parts. The function scan must
// call take with consecutive parts, which hold count ids in all.
func (x *Index) ScanSegment(first uint64, count int, scan func(take func(ids [][16]byte)) error) error {
	return x.scan(idList{first: first}, count, scan)
}

// ScanCopy is [Index.ScanSegment] for a segment of a peer's checkpoint, which is not part of this
// replica's own history yet. The runs remember the difference, for [Index.ForgetOwn].
//
// The caller has compared the segment with its own history, as far as comparedEnd. If Add takes any
// later position of the segment meanwhile, the run is discarded, because the two histories may differ.
func (x *Index) ScanCopy(comparedEnd, first uint64, count int, scan func(take func(ids [][16]byte)) error) error {
	return x.scan(idList{first: first, copied: true, comparedEnd: comparedEnd}, count, scan)
}

func (x *Index) scan(segment idList, count int, scan func(take func(ids [][16]byte)) error) error {
	first := segment.first
	if count == 0 || x.onDisk(span{first, first + uint64(count)}) {
		return nil
	}
	segment.keys = x.scratch.borrow(count)[:0]
	defer x.scratch.giveBack(segment.keys)
	if err := scan(func(ids [][16]byte) { segment.append(&x.disk.hasher, ids) }); err != nil {
		return err
	}
	return x.ingest(first, func() (*builder, error) { return x.buildFromList(&segment) })
}

// ingest writes the whole of a run that begins at a position.
func (x *Index) ingest(first uint64, begin func() (*builder, error)) error {
	x.mu.Lock()
	x.mode = ingesting
	if first < x.dropped {
		x.dropped = 0
	}
	x.mu.Unlock()
	b, err := begin()
	for done := false; !done && err == nil; {
		done, err = x.advance(b)
	}
	if errors.Is(err, errDiscarded) {
		return nil // the segment is still not covered, so the caller will add it again
	}
	return err
}

// Ahead reports whether the runs hold both a position and the next. If the position is the last one
// executed, the index is ahead of execution, as it can be after a restart.
func (x *Index) Ahead(position uint64) bool { return x.onDisk(through(position, position+1)) }

// Covers reports whether every position from first to last is indexed.
func (x *Index) Covers(first, last uint64) bool {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return x.covers(through(first, last))
}

// covers reports whether the runs and the memtables together hold every position in s. The caller
// holds x.mu.
func (x *Index) covers(s span) bool {
	for s.first < s.end {
		before := s.first
		s.first = x.runs.covered.reach(s.first)
		for _, t := range x.memtables {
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

// onDisk reports whether the runs alone cover s.
func (x *Index) onDisk(s span) bool {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return x.runs.covered.includes(s)
}

// Expire says that the ids before the given position are no longer wanted. Work deletes a run
// once all of its positions have expired, and a compaction leaves out the expired entries.
func (x *Index) Expire(before uint64) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if before > x.expired {
		x.expired = before
		x.prune()
	}
}

// DropBefore lets Work free the disk space of the positions before the given one. Unlike
// [Index.Expire], it makes no promise about the future. The positions may simply cease to be covered,
// as if their runs had been corrupt: Find refuses to search them, and they may be added again.
func (x *Index) DropBefore(position uint64) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if position > x.firstWanted() {
		x.dropped = position
		x.prune()
	}
}

// firstWanted returns the position before which entries may be deleted. The caller holds x.mu.
func (x *Index) firstWanted() uint64 { return max(x.expired, x.dropped) }

// Due reports whether Work should be called. It never blocks.
func (x *Index) Due() bool {
	return x.changed.Load() || x.pacer.due()
}

// Full reports a write stall: the caller should not call Add until Work has flushed some memtables.
// It never blocks.
func (x *Index) Full() bool { return x.full.Load() }
