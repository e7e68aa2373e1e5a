package replica

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica/integrity"
)

// Replicas tell each other what they have stored and executed, unasked, so that each can answer its own
// clients in one round trip. If each told every other at once, five replicas would send 36 such packets for
// each entry. This file leaves out those that seldom save time, which leaves 13 in the reference deployment.
// The choice affects only speed. Journal: journal/answer-where-the-client-is.md.

// unqueuedPeers returns the seated peers to which frames seem to travel without a wait. That rules out
// a link that queues, and a replica that lags or is short of processors.
func (r *Replica) unqueuedPeers() vsr.SlotSet {
	keepsUp := func(slot vsr.Slot) bool { return !r.flowControl.behind(slot) && !r.flowControl.lag(slot).Thin }
	if !keepsUp(r.config.Slot) || r.health.CPUStarved(r.now) {
		return 0
	}
	return r.peers.Slots.Where(func(slot vsr.Slot) bool {
		return r.health.Peer(slot).Role.Seated() && keepsUp(slot) && !r.health.Queues(r.now, slot, r.protocol.Delivery(slot).Silence)
	})
}

// directPeers returns the unqueued peers that can hear from this replica sooner than by way of the primary.
// That rules out the other sites if no commit waits for this one.
func (r *Replica) directPeers() vsr.SlotSet {
	switch {
	case r.standby():
		return 0
	case r.health.OutsideQuorum():
		return r.unqueued & r.health.Neighbours(r.config.Slot)
	}
	return r.unqueued
}

// CriticalPeers returns the peers whose frames should leave first: those of the nearest quorum that are at other sites.
// A commit waits for the longest of its round trips.
func (r *Replica) CriticalPeers() vsr.SlotSet {
	near := 2 * r.health.QuorumRTT(r.now)
	return (r.direct &^ r.health.Neighbours(r.config.Slot)).Where(func(slot vsr.Slot) bool { return r.health.Peer(slot).RTT() <= near })
}

// soundVotersNear returns the peers at a slot's site, other than that slot, which vote and keep up.
func (r *Replica) soundVotersNear(of vsr.Slot) vsr.SlotSet {
	return (r.health.Neighbours(of) & r.direct).Where(func(slot vsr.Slot) bool { return r.health.Peer(slot).Eligible })
}

// learners returns the peers to which this replica reports what it has stored. A peer that has a quorum
// in its own site and the primary's needs no report from a third site, which would come later.
func (r *Replica) learners() vsr.SlotSet {
	site := func(slot vsr.Slot) vsr.SlotSet { return vsr.SetOf(slot) | r.soundVotersNear(slot) }
	own, primarys := site(r.config.Slot), site(r.state.Primary)
	return r.direct.Where(func(slot vsr.Slot) bool {
		onTheWay := primarys | site(slot)
		return own&onTheWay != 0 || !r.state.Membership.HasQuorum(onTheWay)
	})
}

// The members of one site that are within ringRTT form a ring, and each sends its hash at once only to the
// next promptNeighbours. With two, one neighbour's pause delays no answer.
const (
	ringRTT          = time.Millisecond
	promptNeighbours = 2
)

// nextInRing returns the first n of some slots that follow a slot, going round.
func nextInRing(slots vsr.SlotSet, after vsr.Slot, n int) (next vsr.SlotSet) {
	for i := vsr.Slot(1); i < vsr.MaxSlots && next.Len() < n; i++ {
		next |= slots & vsr.SetOf((after+i)%vsr.MaxSlots)
	}
	return next
}

// hashAudience returns the peers that get this replica's state hash.
//
// A peer's first confirmation normally comes from its own site. So a hash takes a packet of its own to another
// site only if the peer has no neighbour there. The primary and each follower exchange hashes even on a link that queues: that
// confirms answers on any links over which writes commit, and tells the primary which gateways need its receipts.
func (r *Replica) hashAudience() integrity.Audience {
	if r.divergence.Unresolved() {
		return integrity.Audience{}
	}
	neighbours := r.health.Neighbours(r.config.Slot) & r.direct
	ring := (neighbours & r.state.Membership.Members).Where(func(slot vsr.Slot) bool { return r.health.Peer(slot).RTT() < ringRTT })
	a := integrity.Audience{Prompt: nextInRing(ring, r.config.Slot, promptNeighbours) | neighbours&^ring, Piggybacked: r.direct}
	a.PromptIfIdle = r.direct.Where(func(slot vsr.Slot) bool { return r.soundVotersNear(slot) == 0 })
	// The primary's site learns of a commit last, so its hashes are seldom the first.
	if !r.state.Leading && !neighbours.Has(r.state.Primary) {
		a.Prompt |= a.PromptIfIdle
	}
	a.Eventual = r.direct | r.peers.Slots.Where(func(slot vsr.Slot) bool {
		return (r.state.Leading || slot == r.state.Primary) && r.health.Reachable(r.now, slot)
	})
	return a
}
