package replica

import "github.com/ledgerlog/ledgerlog/internal/vsr"

// A peerTable says which other replicas this replica talks to, and where they are.
type peerTable struct {
	slots vsr.SlotSet          // the other replicas of the cluster
	sites [vsr.MaxSlots]string // by slot, this replica's included
}

// founding returns the membership that the cluster file lists.
func (c *Config) founding() vsr.Membership {
	return vsr.Membership{Members: vsr.FirstSlots(len(c.Sites))}
}

// followMembership tells every part of the replica who its peers are, and which of them count.
func (r *Replica) followMembership() {
	membership, self := r.state.Membership, r.config.Slot
	r.peers.slots = membership.Slots() &^ vsr.SetOf(self)
	copy(r.peers.sites[:], r.config.Sites)

	r.clock.SetMembership(membership)
	r.health.SetMembership(membership, r.peers.sites[:])
	r.agent.SetPeers(r.peers.slots, r.peers.sites[:])
	earlier := membership.Members & vsr.FirstSlots(int(self))
	r.ioBudget.SetPlace(earlier.Len(), membership.Members.Len())
}
