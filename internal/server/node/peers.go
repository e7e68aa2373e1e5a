package node

import (
	"context"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/replica"
)

// followPeers tells the transport where the replica's peers are, if that has changed. For each
// peer it gives the address in the log, and then the address in the cluster file.
func (n *Node) followPeers() {
	peers := n.replica.Peers()
	if peers == n.peers {
		return
	}
	n.peers = peers
	logged := peers.Directory.Locations()
	for slot := range vsr.Slot(vsr.MaxSlots) {
		if peers.Slots.Has(slot) {
			n.transport.SetAddresses(slot, logged[slot].Peer, peers.File.Locations()[slot].Peer)
		} else {
			n.transport.SetAddresses(slot)
		}
	}
}

// seekSuccessors has the transport look for the machines that have replaced those which answer in their slots.
func (n *Node) seekSuccessors() {
	for slot := range n.replica.Protocol().AnsweredByReplaced().All {
		n.transport.TryOtherAddress(slot)
	}
	for slot := range n.replica.MovedPeers().All {
		n.transport.TryFirstAddress(slot)
	}
}

// removalOf is [transport.Config.RemovalOf].
func (n *Node) removalOf(slot vsr.Slot) (vsr.Removal, bool) {
	if published := n.published.Load(); published != nil { // the transport starts before the first snapshot
		for _, removal := range published.removals {
			if removal.Slot == slot {
				return removal, true
			}
		}
	}
	return vsr.Removal{}, false
}

// SetClusterFile replaces the locations that came from the cluster file. It needs no quorum.
func (n *Node) SetClusterFile(file statemachine.Directory) {
	n.loop.put(func() { n.replica.SetClusterFile(file) })
}

// Layout runs [replica.Replica.ReadLayout], and waits for the result.
func (n *Node) Layout(ctx context.Context) (replica.Layout, error) {
	read := make(chan replica.Layout, 1)
	err := n.await(ctx, func(done func(error)) {
		n.replica.ReadLayout(func(layout replica.Layout, err error) {
			read <- layout
			done(err)
		})
	})
	if err != nil {
		return replica.Layout{}, err
	}
	return <-read, nil
}

// ChangeMembership runs [replica.Replica.ChangeMembership], and waits for the result.
func (n *Node) ChangeMembership(ctx context.Context, change vsr.Change) error {
	return n.await(ctx, func(done func(error)) { n.replica.ChangeMembership(change, done) })
}
