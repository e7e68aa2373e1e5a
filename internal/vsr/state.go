package vsr

import "time"

// A State is a replica as its host sees it.
type State struct {
	Sender
	HardState
	Head    Point
	Durable Index
	Commit  Point
	Stored  Index  // the log on disk can be read, and is committed, up to here
	Roster  Roster // the latest in its log

	// InTouch says that it is, or hears, a working primary.
	InTouch            bool
	Primary            Slot
	PrimaryIncarnation Incarnation // the primary's, once heard
	Leading            bool
	// Resigned is why it last left that office, unless it was deposed.
	Resigned string
	// RollCall says that it has called or answered a roll call, or a founding,
	// and has neither a vote nor word of a working cluster yet.
	RollCall bool
	// Behind says that committed entries must be fetched from peers and given to
	// [Replica.Learn], because the primary will not push them.
	Behind bool
	// Taken says that another live process has been reported in its slot for
	// longer than a dead predecessor would be.
	Taken bool

	AppendedBytes    int64 // only rises, but for entries that are replaced
	UnwrittenBytes   int64
	UncommittedBytes int64
}

// State describes the replica.
func (r *Replica) State() State {
	head, leader := r.log.head(), r.upstream.incarnation
	if r.lead != nil {
		leader = r.incarnation
	}
	stored := min(r.log.durable, r.log.committed.Index)
	if r.log.reset != nil || r.write != nil && r.write.resets {
		stored = 0 // the disk still holds a log that was given up
	}
	return State{
		Stored: stored, PrimaryIncarnation: leader,
		Sender: r.Self(), HardState: r.hardState,
		Head: head, Durable: r.log.durable, Commit: r.log.committed.Point, Roster: r.log.roster(),
		InTouch: r.inTouch(), Primary: r.primaryOf(r.hardState.View), Leading: r.lead != nil, Resigned: r.resigned,
		RollCall:         !r.voter && r.inRollCall(),
		Behind:           r.recovery.pulling && r.recovery.admitted && r.lead == nil && r.call == nil,
		Taken:            r.recovery.taken && r.recovery.takenAt-r.recovery.takenSince > 2*r.tuning.Election,
		AppendedBytes:    r.log.bytesThrough(head.Index),
		UnwrittenBytes:   r.log.bytesAfter(r.log.durable),
		UncommittedBytes: r.log.bytesAfter(r.log.committed.Index),
	}
}

// HeadTime returns the stamp of the last entry, which is the latest of all.
func (r *Replica) HeadTime() int64 { return r.log.headTime() }

// HeadAge returns the log's age at its last entry.
func (r *Replica) HeadAge() time.Duration { return r.log.headAge() }

// After returns how many entries follow an index, and their bytes. It counts only the
// entries that are still in memory.
func (r *Replica) After(index Index) (entries, bytes int64) {
	head := r.log.head().Index
	index = min(max(index, r.log.start.Index), head)
	return int64(head - index), r.log.bytesAfter(index)
}

// Listed reports whether a roll call on this log would have to hear from a slot.
func (r *Replica) Listed(slot Slot) bool { return r.log.listed(slot) }

// Committed returns committed entries after an index, about maxBytes at most. It
// returns none if the first is no longer in memory; it is then on disk.
func (r *Replica) Committed(after Index, maxBytes int64) []*Entry {
	if after < r.log.start.Index || after >= r.log.committed.Index {
		return nil
	}
	return r.log.slice(after, r.log.committed.Index, maxBytes)
}

// Upcoming returns the entries after an index, committed or not, as far as about maxBytes
// beyond an earlier one. It returns none if what follows that one is no longer in memory.
func (r *Replica) Upcoming(after, earlier Index, maxBytes int64) []*Entry {
	if earlier < r.log.start.Index || after >= r.log.head().Index {
		return nil
	}
	return r.log.slice(after, r.log.head().Index, maxBytes-(r.log.bytesThrough(after)-r.log.bytesThrough(earlier)))
}
