package integrity

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/gateway"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// Before cluster version 5, no peer sends its hash unasked, and every receipt comes from the primary.

// witnessTerm is how often a replica asks every peer, to find the quickest.
const witnessTerm = 2 * time.Second

// askWitness asks about the latest entry, if any answer is held. Every peer that is asked costs two
// messages, so most requests go only to the peer that was last the quickest.
func (c *CrossCheck) askWitness() {
	switch s := c.host.State(); {
	case s.Version >= vsr.LearnersFrom || len(c.held) == 0:
	case c.witness == s.Slot && c.asked < c.host.Applied(), c.host.Now()-c.askedAllAt >= witnessTerm:
		c.askEveryPeer()
	case c.asked < c.host.Applied():
		c.ask(vsr.SetOf(c.witness))
	}
}

// A claim is an early result. A follower executes an entry at about the time when the entry's result
// arrives, so it can confirm that result itself, and its clients wait for no further round trip.
type claim struct {
	gateway.Claim
	since  time.Duration
	accept func()
}

// OnClaim calls accept if this replica comes to compute the hash that the primary claims.
func (c *CrossCheck) OnClaim(from vsr.Sender, m gateway.Claim, accept func()) {
	c.learnCommit(from, m.Entry)
	c.claims = append(c.claims, claim{m, c.host.Now(), accept})
	c.checkClaims()
}

// checkClaims settles the oldest claims, as far as this replica has executed their entries.
func (c *CrossCheck) checkClaims() {
	for len(c.claims) > 0 && c.claims[0].Entry.Index <= c.last {
		m := c.claims[0]
		c.claims = c.claims[1:]
		if hash, known := c.HashAfter(m.Entry.Index); known && hash == m.Hash {
			m.accept()
		}
	}
}
