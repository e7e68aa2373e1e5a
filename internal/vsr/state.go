package vsr

// A State is a replica as its host sees it.
type State struct {
	Sender
	Promise
	Head    Point
	Durable Index
	Commit  Point
	Roster  Roster // the latest in its log

	// InTouch says that it is, or hears, a working primary, in slot Primary.
	InTouch bool
	Primary Slot
	Leading bool
	// RollCall says that it has called or answered a roll call, or a founding,
	// and has no seat yet.
	RollCall bool
	// Behind says that committed entries must be fetched from peers and given to
	// [Replica.Learn], because the primary will not push them.
	Behind bool
	// Taken says that another live process seems to hold its slot.
	Taken bool

	AppendedBytes    int64 // only rises, but for entries that are replaced
	UnwrittenBytes   int64
	UncommittedBytes int64
}

// State describes the replica.
func (r *Replica) State() State {
	head := r.log.head()
	return State{
		Sender: r.Self(), Promise: r.promise,
		Head: head, Durable: r.log.durable, Commit: r.log.committed.Point, Roster: r.log.roster(),
		InTouch: r.inTouch(), Primary: r.owner(r.promise.View), Leading: r.lead != nil,
		RollCall:         !r.voter && r.inRollCall(),
		Behind:           r.recovery.pulling && r.recovery.admitted && r.lead == nil && r.call == nil,
		Taken:            r.recovery.taken,
		AppendedBytes:    r.log.bytesThrough(head.Index),
		UnwrittenBytes:   r.log.bytesAfter(r.log.durable),
		UncommittedBytes: r.log.bytesAfter(r.log.committed.Index),
	}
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
