package replica

import (
	"github.com/ledgerlog/ledgerlog/internal/replica/integrity"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// Replicas tell each other what they have stored and executed, unasked, so that each can answer its
// own clients in one round trip. This file chooses who is told. The choice affects only speed.

// learners returns the peers to which this replica reports each step. Reports are left out where they would save
// no time: on a link that queues, to or from a replica that lags or is short of processors,
// and from a site that no commit waits for.
func (r *Replica) learners() vsr.SlotSet {
	keepsUp := func(slot vsr.Slot) bool { return !r.flowControl.behind(slot) && !r.flowControl.lag(slot).Thin }
	if !keepsUp(r.config.Slot) || r.standby() || r.health.CPUStarved(r.now) {
		return 0
	}
	peers := r.peers.Slots
	if r.health.OutsideQuorum() {
		peers &= r.health.Neighbours(r.config.Slot)
	}
	return peers.Where(func(slot vsr.Slot) bool {
		return r.health.Peer(slot).Role.Seated() && keepsUp(slot) && !r.health.Queues(r.now, slot, r.protocol.Delivery(slot).Silence)
	})
}

// hashAudience returns the peers that get this replica's state hash.
//
// A peer's first confirmation normally comes from its own site. So a hash takes a packet of its own to another
// site only if the peer has no neighbour there. The primary and each follower always exchange hashes: that
// confirms answers on any links over which writes commit, and tells the primary which gateways need its receipts.
func (r *Replica) hashAudience() integrity.Audience {
	if r.divergence.Unresolved() {
		return integrity.Audience{}
	}
	learners := r.learners()
	confirmers := learners.Where(func(slot vsr.Slot) bool { return r.health.Peer(slot).Eligible })
	prompt := r.health.Neighbours(r.config.Slot) | learners.Where(func(slot vsr.Slot) bool { return r.health.Neighbours(slot)&confirmers == 0 })
	always := r.peers.Slots.Where(func(slot vsr.Slot) bool {
		return (r.state.Leading || slot == r.state.Primary) && r.health.Reachable(r.now, slot)
	})
	return integrity.Audience{Prompt: prompt & learners, Piggybacked: learners, Eventual: learners | always}
}
