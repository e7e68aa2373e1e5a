package vsr

import (
	"cmp"
	"time"
)

// Hints are what the host's failure detector tells the protocol, with each [Replica.Tick]. They affect
// when a primary is replaced and by which replica, never safety. The zero value gives no hint.
type Hints struct {
	// ElectionTimeout, unless it is zero, replaces [Tuning.Election] from now on.
	ElectionTimeout time.Duration

	// Rank is how many replicas are better placed to be primary. This replica waits a
	// quarter of a heartbeat for each of them before it campaigns.
	Rank int

	// Reluctant says that this replica is known to be slow. It then leaves the others two election timeouts
	// before it campaigns: one to miss the primary, in case no Resign reaches them, and one to elect.
	Reluctant bool

	// Delayed are the replicas whose messages have queued for longer than an election timeout. Such
	// a message is no sign of a working primary: its sender may have resigned since.
	Delayed SlotSet

	// ReachedByOthers are the members that are cut off from this replica, but not from its followers.
	// A handover counts on their votes, and so does not take the quorum for a bare one.
	ReachedByOthers SlotSet

	// Learners are the peers to which this replica reports what it has stored: see learner.go.
	Learners SlotSet
	// HasNeighbour says that a sound voter at this replica's site sends such reports too.
	HasNeighbour bool

	// RoundTrips says how long each slot has lately taken to answer, at worst. A voter sends a slot no
	// poll while the last may still be on its way. Otherwise polls and reports could fill a thin link.
	// Every report would then arrive after its poll had been replaced, and the polling would never end.
	// The requests of waiting reads are spaced in the same way.
	RoundTrips [MaxSlots]time.Duration
}

func (r *Replica) takeHints(hints Hints) {
	r.hints = hints
	r.tuning.Election = cmp.Or(hints.ElectionTimeout, r.tuning.Election)
	if r.lead == nil && hints.Delayed.Has(r.primaryOf(r.hardState.View)) {
		r.loseContact()
	}
}
