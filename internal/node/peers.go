package node

import (
	"cmp"
	"context"
	"iter"
	"sync"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/transport"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// defaultAskPeersTimeout bounds the wait for peers before the directory is opened. Peers that are starting
// too accept connections, but do not answer yet. An answer takes four round trips.
const defaultAskPeersTimeout = time.Second

// askPeers is [replica.Config.AskPeers]. It uses the addresses in the cluster file.
func (c *Config) askPeers(slots vsr.SlotSet, parts ...[]byte) iter.Seq2[vsr.Slot, []byte] {
	return func(yield func(vsr.Slot, []byte) bool) {
		var asking sync.WaitGroup
		defer asking.Wait()
		ctx, cancel := context.WithTimeout(context.Background(), cmp.Or(c.AskPeersTimeout, defaultAskPeersTimeout))
		defer cancel()
		config := transport.Config{Self: c.Replica.Slot, Dial: c.DialPeer, Credentials: c.Credentials, CongestionControl: c.CongestionControl}
		locations := c.ClusterFile.Locations()
		var replies [vsr.MaxSlots][]byte
		ended := make(chan vsr.Slot, vsr.MaxSlots)
		for slot := range slots.All {
			asking.Go(func() {
				if address := locations[slot].Peer; address != "" {
					replies[slot], _ = transport.Ask(ctx, config, slot, address, parts...) // a failure is no reply
				}
				ended <- slot
			})
		}
		for range slots.Len() {
			if slot := <-ended; !yield(slot, replies[slot]) {
				return
			}
		}
	}
}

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
