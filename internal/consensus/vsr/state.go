package vsr

import "time"

// A State is a copy of what a replica's host needs to know about the replica.
type State struct {
	Sender
	HardState
	Head            Point  // the last entry of the log
	Durable         Index  // the log is on disk through this index
	Commit          Point  // the last entry known to be committed
	ReadableThrough Index  // entries through this index are committed, and can be read from disk
	Roster          Roster // the latest roster in the log, committed or not
	// Version is the cluster version at Commit. Roster.Version is higher while an upgrade is being committed.
	Version Version
	// Membership is the cluster as this log shows it; see [Replica.Membership].
	Membership Membership

	// InTouch says that the replica is a working primary, or has lately heard from one.
	InTouch            bool
	Primary            Slot        // the slot that the current view belongs to
	PrimaryIncarnation Incarnation // zero until the primary has been heard from
	Leading            bool        // this replica is the primary
	// HasPrimary is like InTouch, but a poll that has lately found the primary counts too. A pull begins that early.
	HasPrimary bool
	// PollsInVain says that this non-voter's polls have found no quorum of voters for an election timeout.
	PollsInVain bool
	// Resigned is the reason that the replica gave when it resigned as primary. It is
	// empty if the replica has not resigned since it last became primary.
	Resigned string
	// RollCall says that the replica has called or answered a roll call or a founding,
	// and has not yet become a voter or found a working cluster.
	RollCall bool
	// CallsSoon says that the replica holds the best log, and will call the roll once enough replicas have caught up.
	// Their rebuilds may ask of it what they would ask of a primary.
	CallsSoon bool
	// MustPull says that the host must fetch committed entries from peers and give them
	// to [Replica.Learn], because the primary will not push them.
	MustPull bool
	// Forked has the peers that have lately reported another branch of the log.
	Forked SlotSet
	// BarredByWatermark says that this replica will not join a cluster that it hears, whose log lacks a commit that the watermark names.
	BarredByWatermark bool
	// Halted says that this side of a fork takes no writes and confirms no reads, because of the other side.
	Halted bool
	// StandingUnstored says that the host must not yet make any checkpoint its own, because the disk does not show what that relies on.
	StandingUnstored bool
	// Behind says that the replica still lacks entries that were committed before it last lost its primary,
	// or that a pull has ended and the primary's stream has yet to reach this log.
	Behind bool
	// Taken says that peers have reported another live process in this slot for longer
	// than a dead predecessor could seem alive.
	Taken bool
	// Outsider says that the primary does not list this slot, which has yet to be added to the cluster.
	Outsider bool

	AppendedBytes    int64 // bytes appended since the start; falls only when entries are replaced
	UnwrittenBytes   int64 // bytes of the entries after Durable
	UncommittedBytes int64 // bytes of the entries after Commit
}

// State describes the replica.
func (r *Replica) State() State {
	head := r.log.head()
	primary := r.upstream.incarnation
	if r.lead != nil {
		primary = r.incarnation
	}
	mayPull := r.recovery.knowsView || r.recovery.catchesUp || r.election.levelling.pulls
	mayPull = mayPull && r.syncedHardState.DataLog == r.logID // a disk names its log before it takes any of that log's files
	forked := r.forked()
	return State{
		ReadableThrough: r.readableThrough(), PrimaryIncarnation: primary, Version: r.log.committed.Roster.Version,
		Sender: r.Self(), HardState: r.hardState,
		Head: head, Durable: r.log.durable, Commit: r.log.committed.Point, Roster: r.log.roster(), Membership: r.Membership(),
		InTouch: r.inTouch(), Primary: r.primaryOf(r.hardState.View), Leading: r.lead != nil, Resigned: r.resigned,
		HasPrimary:       r.inTouch() || r.now < r.recovery.foundUntil,
		PollsInVain:      !r.voter && r.now >= max(r.recovery.foundUntil, r.recovery.began+r.tuning.Election),
		RollCall:         !r.voter && r.inRollCall(),
		CallsSoon:        r.lagging() != 0,
		MustPull:         r.recovery.pulling && mayPull && r.lead == nil && r.call == nil,
		Behind:           r.recovery.lackedCommit.Beats(r.log.committed.Point) || r.upstream.pulled,
		Forked:           forked,
		Halted:           r.haltedGiven(forked),
		StandingUnstored: r.standingUnstored(),
		Taken:            r.recovery.taken && r.recovery.takenAt-r.recovery.takenSince > 2*r.tuning.Election,
		Outsider:         r.recovery.outsider,
		AppendedBytes:    r.log.bytesThrough(head.Index),
		UnwrittenBytes:   r.log.bytesAfter(r.log.durable),
		UncommittedBytes: r.log.bytesAfter(r.log.committed.Index),

		BarredByWatermark: r.now < r.watermark.barredUntil,
	}
}

// CommittedBase returns the last entry that is known to be committed, with the roster as of that entry.
func (r *Replica) CommittedBase() Base { return r.log.committed }

// readableThrough returns the index through which the log is both committed and on disk.
func (r *Replica) readableThrough() Index {
	if r.log.reset != nil || r.write != nil && r.write.resets {
		return 0 // the disk still holds the log that a checkpoint has replaced
	}
	return min(r.log.durable, r.log.committed.Index)
}

// Holds reports whether the entries in memory include p, or begin just after p.
func (r *Replica) Holds(p Point) bool { return r.log.has(p) }

// HeadTime returns the last entry's timestamp, which is the highest in the log.
func (r *Replica) HeadTime() int64 { return r.log.headTime() }

// HeadAge returns the log's age at its last entry.
func (r *Replica) HeadAge() time.Duration { return r.log.headAge() }

// After returns how many entries follow an index, and their size in bytes. It counts
// only the entries that are still in memory.
func (r *Replica) After(index Index) (entries, bytes int64) {
	head := r.log.head().Index
	index = min(max(index, r.log.start.Index), head)
	return int64(head - index), r.log.bytesAfter(index)
}

// Unfounded reports whether this replica knows of no founding entry that has committed.
func (r *Replica) Unfounded() bool { return !r.log.founded() }

// Listed reports whether a roll call on this log would have to hear from a slot.
func (r *Replica) Listed(slot Slot) bool { return r.log.listed(slot) }

// Committed returns the committed entries after an index, up to about maxBytes. It
// returns none if the first of them is no longer in memory: read that from disk.
func (r *Replica) Committed(after Index, maxBytes int64) []*Entry {
	if after < r.log.start.Index || after >= r.log.committed.Index {
		return nil
	}
	return r.log.slice(after, r.log.committed.Index, maxBytes)
}

// Upcoming returns the entries that follow after, committed or not. It stops about
// maxBytes past earlier, which is an index at or before after. It returns none if the
// entry that follows earlier is no longer in memory.
func (r *Replica) Upcoming(after, earlier Index, maxBytes int64) []*Entry {
	if earlier < r.log.start.Index || after >= r.log.head().Index {
		return nil
	}
	return r.log.slice(after, r.log.head().Index, maxBytes-(r.log.bytesThrough(after)-r.log.bytesThrough(earlier)))
}
