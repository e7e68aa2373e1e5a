package balancer

import (
	"slices"

	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// Service discovery. Every report of a replica's health lists the addresses that operators have
// added or changed since the cluster was founded, and the slots that they have removed. So a client
// follows the cluster to new machines, as long as it can reach one replica that it knows.
//
// A replica that is gone is retired rather than forgotten: it ranks last, and is not measured. So a
// report that is out of date can cost the client time, but never an address.

// discover takes in what a replica has said about the cluster.
func (b *Balancer) discover(from *replica, health *pb.Health) {
	from.slot, from.slotKnown = health.GetSlot(), true
	b.sawBalancer = b.sawBalancer || !from.learned && slices.ContainsFunc(b.replicas, func(r *replica) bool {
		return r != from && !r.learned && r.slotKnown && r.slot == from.slot
	})
	otherLog := len(b.logID) > 0 && !slices.Equal(health.GetLogId(), b.logID)
	if b.closed || b.mayDial == nil || !isReady(health) || otherLog {
		return
	}
	if list := health.GetFronts(); list != nil && b.discoverFronts(from, list) && b.rerank() {
		b.wakeDialer()
	}
	announced := health.GetAddresses()
	if len(announced)+len(health.GetRemovedSlots()) == 0 {
		return
	}
	for _, address := range announced {
		if !b.mayDial(address) {
			continue
		}
		if r, isNew := b.learn(address); isNew && !b.inOrder {
			go b.keepMeasuring(r, nil)
		}
	}
	for _, r := range b.replicas {
		removed := r.slotKnown && slices.Contains(health.GetRemovedSlots(), r.slot)
		if !r.isFront {
			r.retired = (r.learned || removed) && !slices.Contains(announced, r.address)
		}
	}
	if b.rerank() {
		b.wakeDialer()
	}
}

// learn returns what the Balancer knows of an address, which it adds if that is nothing.
func (b *Balancer) learn(address string) (r *replica, isNew bool) {
	if i := slices.IndexFunc(b.replicas, func(r *replica) bool { return r.address == address }); i >= 0 {
		return b.replicas[i], false
	}
	r = newReplica(address)
	r.learned = true
	b.replicas = append(b.replicas, r)
	return r, true
}

// Learned returns the addresses of replicas that the Balancer was not given, and that the cluster still announces.
func (b *Balancer) Learned() (addresses []string) {
	for _, r := range b.replicas {
		if r.learned && !r.retired && !r.isFront {
			addresses = append(addresses, r.address)
		}
	}
	return addresses
}

// KnowsOthersThan reports whether the cluster may have a replica at some address besides these.
func (b *Balancer) KnowsOthersThan(addresses []string) bool {
	return slices.ContainsFunc(b.replicas, func(r *replica) bool { return !r.retired && !slices.Contains(addresses, r.address) })
}

// isRetired reports whether a replica has left the cluster. It takes the lock.
func (b *Balancer) isRetired(r *replica) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return r.retired
}
