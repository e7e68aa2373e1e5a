package node

import (
	"cmp"
	"context"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// defaultAskPeersTimeout bounds a blank replica's wait for its peers' revocations. Peers that are starting
// too accept connections, but do not answer yet.
const defaultAskPeersTimeout = time.Second

// inquiryInterval is the least time between two inquiries of one peer.
const inquiryInterval = time.Second

// An inquiry is the state of this node's calls of [transport.Transport.Inquire] for one peer.
type inquiry struct {
	running   bool
	notBefore time.Time
	listHash  uint64 // of the revocations that the peer's beacons showed before the last inquiry that succeeded
}

// learnRevocations asks the peers for their revocation lists, on behalf of a replica that has none. It returns
// once most of them have answered or all have been tried, and at the latest after a timeout.
func (n *Node) learnRevocations(timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), cmp.Or(timeout, defaultAskPeersTimeout))
	defer cancel()
	peers := n.peers.Slots
	ended := make(chan error, peers.Len())
	for slot := range peers.All {
		go func() { ended <- n.transport.Inquire(ctx, slot) }()
	}
	for tried, answered := 0, 0; tried < peers.Len() && 2*answered <= peers.Len(); tried++ {
		if <-ended == nil {
			answered++
		}
	}
}

// tickInquiries asks a peer again when what its last handshake showed is out of date.
func (n *Node) tickInquiries() {
	for slot := range n.peers.Slots.All {
		hash := n.replica.RevocationHashOf(slot)
		hasNewList := !n.revoker.caughtUp && hash != n.inquiries[slot].listHash
		if hasNewList || n.revoker.credentials.HasExpired(int(slot)) {
			n.inquire(slot, hash)
		}
	}
}

func (n *Node) inquire(slot vsr.Slot, listHash uint64) {
	q := &n.inquiries[slot]
	if q.running || time.Now().Before(q.notBefore) {
		return
	}
	q.running = true
	go func() {
		err := n.transport.Inquire(context.Background(), slot)
		n.loop.put(func() {
			q.running, q.notBefore = false, time.Now().Add(inquiryInterval)
			if err == nil {
				q.listHash = listHash
			}
		})
	}()
}
