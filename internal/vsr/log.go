package vsr

import (
	"slices"
	"time"
)

// A window is the end of the log, in memory: every entry that is not yet both
// committed and durable, and as many before those as are worth keeping for
// followers that fall a little behind.
type window struct {
	start   Point // the entry before the first one held
	entries []*Entry
	ends    []int64 // ends[i] counts the bytes ever appended, through entries[i]
	origin  int64   // the same count through start

	committed Base     // the committed prefix
	rosters   []*Entry // the uncommitted entries that set a roster

	durable Index  // how much of this log is on disk
	writing Index  // how much will be, once the write in flight completes
	reset   *Point // a checkpoint that the disk has yet to switch to
}

func newWindow(base Base, tail []*Entry) window {
	w := window{start: base.Point, committed: base}
	for _, e := range tail {
		w.append(e)
	}
	w.durable, w.writing = w.head().Index, w.head().Index
	return w
}

func (w *window) head() Point { return w.pointAt(w.start.Index + Index(len(w.entries))) }

func (w *window) headTime() int64 {
	if len(w.entries) == 0 {
		return w.committed.Time
	}
	return w.entries[len(w.entries)-1].Time
}

func (w *window) headAge() time.Duration {
	if len(w.entries) == 0 {
		return w.committed.Age
	}
	return w.entries[len(w.entries)-1].Age
}

func (w *window) at(i Index) *Entry { return w.entries[i-w.start.Index-1] }

func (w *window) pointAt(i Index) Point {
	if i == w.start.Index {
		return w.start
	}
	return w.at(i).Point
}

// has reports whether the log is known to pass through p.
func (w *window) has(p Point) bool {
	return p.Index >= w.start.Index && p.Index <= w.head().Index && w.pointAt(p.Index) == p
}

// bytesThrough counts the bytes appended through an index. Indexes before the
// window count as its start.
func (w *window) bytesThrough(i Index) int64 {
	if i <= w.start.Index {
		return w.origin
	}
	return w.ends[i-w.start.Index-1]
}

func (w *window) bytesAfter(i Index) int64 { return w.bytesThrough(w.head().Index) - w.bytesThrough(i) }

// slice copies out the entries in (after, through], stopping once they amount to
// maxBytes.
func (w *window) slice(after, through Index, maxBytes int64) []*Entry {
	last := after
	for last < through && w.bytesThrough(last)-w.bytesThrough(after) < maxBytes {
		last++
	}
	return slices.Clone(w.entries[after-w.start.Index : last-w.start.Index])
}

// roster returns the latest roster in the log, committed or not.
func (w *window) roster() Roster {
	if len(w.rosters) == 0 {
		return w.committed.Roster
	}
	return *w.rosters[len(w.rosters)-1].Roster
}

// opening returns the roll call's or founding's entry if the log ends in one
// that is not yet committed.
func (w *window) opening() *Entry {
	if n := len(w.rosters); n > 0 && w.rosters[n-1].Kind.replacesRoster() && w.rosters[n-1].Point == w.head() {
		return w.rosters[n-1]
	}
	return nil
}

// listed reports whether a slot is filled in the last committed roster or in any
// later one: whether, for all this log knows, that slot may have been voting.
func (w *window) listed(slot Slot) bool {
	return w.committed.Roster.Seats[slot] != 0 ||
		slices.ContainsFunc(w.rosters, func(e *Entry) bool { return e.Roster.Seats[slot] != 0 })
}

func (w *window) append(e *Entry) {
	assert(e.Follows(w.head()), "entries join the head")
	w.ends = append(w.ends, w.bytesThrough(e.Index-1)+int64(len(e.encoded)))
	w.entries = append(w.entries, e)
	if e.Kind.SetsRoster() {
		w.rosters = append(w.rosters, e)
	}
}

// merge takes in consecutive entries from a log that is at least as good, and
// reports whether this log now passes through the last of them.
//
// It is the only place where entries are dropped, and it drops them only in
// favour of one that contradicts them. A log is never cut in the hope of getting
// a better one, which is how the paper's state transfer loses writes.
func (w *window) merge(entries []*Entry) bool {
	for _, e := range entries {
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

func (w *window) truncate(last Index) {
	assert(last >= w.committed.Index, "committed entries stay")
	keep := last - w.start.Index
	clear(w.entries[keep:])
	w.entries, w.ends = w.entries[:keep], w.ends[:keep]
	w.rosters = slices.DeleteFunc(w.rosters, func(e *Entry) bool { return e.Index > last })
	w.durable, w.writing = min(w.durable, last), min(w.writing, last)
}

func (w *window) commit(through Index) {
	for w.committed.Index < through {
		e := w.at(w.committed.Index + 1)
		w.committed.Advance(e)
		if e.Kind.SetsRoster() {
			w.rosters = w.rosters[1:]
		}
	}
}

// resetTo replaces the log with a checkpoint that is already durable.
func (w *window) resetTo(base Base) {
	*w = window{
		start: base.Point, origin: w.bytesThrough(w.head().Index), committed: base,
		durable: base.Index, writing: base.Index, reset: &base.Point,
	}
}

// shrink forgets old entries until about keepBytes are left.
func (w *window) shrink(keepBytes int64) {
	// Each entry costs memory beyond its bytes, so tiny ones are bounded too.
	const overhead = 256
	for w.start.Index < min(w.committed.Index, w.durable) &&
		w.bytesAfter(w.start.Index)+overhead*int64(len(w.entries)) > keepBytes {
		w.start, w.origin = w.entries[0].Point, w.ends[0]
		w.entries[0] = nil
		w.entries, w.ends = w.entries[1:], w.ends[1:]
	}
}
