package vsr

import (
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/lineage"
)

// A logTail is the end of the log, in memory. It holds every entry that is not yet both
// committed and durable. It also caches earlier entries, up to Tuning.WindowBytes, for
// followers that fall a little behind.
//
// Its invariants: the entries form a hash chain from start; start <= committed <= head;
// and start <= durable <= writing <= head.
type logTail struct {
	start   Point // the entry before entries[0]
	entries []*Entry
	ends    []int64 // ends[i] is the running total of bytes appended, through entries[i]
	origin  int64   // the running total through start

	committed Base     // the committed prefix
	rosters   []*Entry // the uncommitted entries that set a roster, in order

	generations lineage.List // through the head

	lastShortCall *Entry   // see ColdStart.LastShortCall
	dropped       []*Entry // the entries that have been replaced, until [Replica.merge] takes them

	durable Index  // the log is on disk through this index
	writing Index  // what durable will be when the write in flight completes
	reset   *Point // set from resetTo until the next write, which discards the log on disk
}

func newLogTail(base Base, tail []*Entry) logTail {
	w := logTail{start: base.Point, committed: base, generations: base.Generations}
	for _, e := range tail {
		w.append(e)
	}
	w.durable, w.writing = w.head().Index, w.head().Index
	return w
}

func (w *logTail) head() Point { return w.pointAt(w.start.Index + Index(len(w.entries))) }

func (w *logTail) headTime() int64 {
	if len(w.entries) == 0 {
		return w.committed.Time
	}
	return w.entries[len(w.entries)-1].Time
}

func (w *logTail) headAge() time.Duration {
	if len(w.entries) == 0 {
		return w.committed.Age
	}
	return w.entries[len(w.entries)-1].Age
}

// recordedCommit returns the commit number that a restart would find in the log, once all of it is durable.
func (w *logTail) recordedCommit() Index {
	if len(w.entries) == 0 {
		return w.start.Index
	}
	return w.entries[len(w.entries)-1].Commit
}

func (w *logTail) at(i Index) *Entry { return w.entries[i-w.start.Index-1] }

func (w *logTail) pointAt(i Index) Point {
	if i == w.start.Index {
		return w.start
	}
	return w.at(i).Point
}

// has reports whether the log is known to hold the entry p. It reports false for an
// entry before the start of the tail.
func (w *logTail) has(p Point) bool {
	return p.Index >= w.start.Index && p.Index <= w.head().Index && w.pointAt(p.Index) == p
}

// contradicts reports whether the committed prefix and a point can't be parts of one log. It can compare
// hashes only in memory. Elsewhere it relies on the fact that views never fall along a log.
func (w *logTail) contradicts(p Point) bool {
	if p.Index > w.committed.Index {
		return false
	}
	if p.Index < w.start.Index {
		return p.View > w.start.View
	}
	return !w.has(p)
}

// bytesThrough returns the running total of bytes appended through an index. An index
// before the tail counts as the tail's start.
func (w *logTail) bytesThrough(i Index) int64 {
	if i <= w.start.Index {
		return w.origin
	}
	return w.ends[i-w.start.Index-1]
}

func (w *logTail) bytesAfter(i Index) int64 {
	return w.bytesThrough(w.head().Index) - w.bytesThrough(i)
}

// slice copies out the entries in (after, through], stopping once they amount to
// maxBytes.
func (w *logTail) slice(after, through Index, maxBytes int64) []*Entry {
	last := after
	for last < through && w.bytesThrough(last)-w.bytesThrough(after) < maxBytes {
		last++
	}
	return slices.Clone(w.entries[after-w.start.Index : last-w.start.Index])
}

// roster returns the latest roster in the log, committed or not.
func (w *logTail) roster() Roster { return *w.latestRoster() }

// latestRoster is like roster, but makes no copy. The caller must not change or keep the result.
func (w *logTail) latestRoster() *Roster {
	if len(w.rosters) == 0 {
		return &w.committed.Roster
	}
	return w.rosters[len(w.rosters)-1].Roster
}

// founded reports whether a founding entry is known to have committed. A salvaged log has
// committed entries before that, but its roster seats nobody.
func (w *logTail) founded() bool { return w.committed.Roster.Seated() != 0 }

// opening returns the log's last entry if that is a roll call's or a founding's entry
// and has not committed. Otherwise it returns nil. Such an "opening entry" commits by
// rules of its own: see [Replica.openingHasQuorums].
func (w *logTail) opening() *Entry {
	if n := len(w.rosters); n > 0 && w.rosters[n-1].Kind.replacesRoster() && w.rosters[n-1].Point == w.head() {
		return w.rosters[n-1]
	}
	return nil
}

// listed reports whether a slot is a seated member of the last committed roster or of any later
// roster. As far as this log can tell, such a slot may have been voting. An uncommitted
// vacancy does not unlist a slot, because that vacancy may never commit.
func (w *logTail) listed(slot Slot) bool {
	return w.committed.Roster.seatsMember(slot) ||
		slices.ContainsFunc(w.rosters, func(e *Entry) bool { return e.Roster.seatsMember(slot) })
}

func (w *logTail) append(e *Entry) {
	assert(e.Follows(w.head()), "entries join the head")
	w.generations = generationsAfter(w.generations, w.head(), e)
	w.ends = append(w.ends, w.bytesThrough(e.Index-1)+int64(len(e.encoded)))
	w.entries = append(w.entries, e)
	if e.Kind.SetsRoster() {
		w.rosters = append(w.rosters, e)
	}
}

// merge takes in consecutive entries from a log that is at least as good as this log.
// It reports whether this log now holds the last of those entries.
//
// merge drops an entry only in favour of an entry that contradicts it. In particular, a
// delayed Prepare whose entries are all here already drops nothing. A log is never cut
// in the hope of getting a better one, which is how the paper's state transfer loses writes.
func (w *logTail) merge(entries []*Entry) bool {
	for _, e := range entries {
		if w.contradicts(e.Point) {
			return false
		}
		if e.Index <= w.committed.Index || w.has(e.Point) {
			continue
		}
		if e.Index > w.head().Index+1 || !e.Follows(w.pointAt(e.Index-1)) {
			return false
		}
		w.truncate(e.Index - 1)
		w.append(e)
	}
	return w.has(entries[len(entries)-1].Point)
}

// truncate drops the entries after last. It lowers writing too, so that the write in
// flight, which holds dropped entries, does not mark their replacements as durable.
func (w *logTail) truncate(last Index) {
	assert(last >= w.committed.Index, "committed entries stay")
	keep := last - w.start.Index
	w.dropped = append(w.dropped, w.entries[keep:]...)
	clear(w.entries[keep:])
	w.entries, w.ends = w.entries[:keep], w.ends[:keep]
	w.rosters = slices.DeleteFunc(w.rosters, func(e *Entry) bool { return e.Index > last })
	w.generations = w.committed.Generations // the dropped entries may have thinned the list
	for _, e := range w.rosters {
		w.generations = generationsAfter(w.generations, w.pointAt(e.Index-1), e)
	}
	w.durable, w.writing = min(w.durable, last), min(w.writing, last)
}

// commit extends the committed prefix through an index. A lower index changes nothing.
func (w *logTail) commit(through Index) {
	for w.committed.Index < through {
		e := w.at(w.committed.Index + 1)
		w.committed.Advance(e)
		if e.Kind.SetsRoster() {
			w.rosters = w.rosters[1:]
		}
		if e.Absent() != 0 {
			w.lastShortCall = e
		}
	}
}

// resetTo replaces the log with a checkpoint that is already durable.
func (w *logTail) resetTo(base Base) {
	*w = logTail{
		start: base.Point, origin: w.bytesThrough(w.head().Index), committed: base,
		durable: base.Index, writing: base.Index, reset: &base.Point, generations: base.Generations,
	}
}

// shrink evicts the oldest entries from memory until about keepBytes are left. It evicts
// only entries that are both committed and durable, and none after the index pinned.
func (w *logTail) shrink(keepBytes int64, pinned Index) {
	for w.start.Index < min(w.committed.Index, w.durable, pinned) &&
		w.bytesAfter(w.start.Index)+entryOverheadBytes*int64(len(w.entries)) > keepBytes {
		w.start, w.origin = w.entries[0].Point, w.ends[0]
		w.entries[0] = nil
		w.entries, w.ends = w.entries[1:], w.ends[1:]
	}
}

// entryOverheadBytes is what an entry in memory is charged beyond its size, which bounds the number of tiny entries.
const entryOverheadBytes = 256
