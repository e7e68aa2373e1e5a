package replica

import (
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/gateway"
	"github.com/ledgerlog/ledgerlog/internal/health"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/wire"
)

const (
	// keptHashes is for how many entries a replica remembers its state hash, to answer a slower peer.
	keptHashes = 16 << 10
	// A replica asks every peer once an answer has been held for witnessTimeout, and again at that
	// interval. That repeats lost messages, and replaces a witness that has failed.
	witnessTimeout = 2 * TickInterval
	// It also asks every peer once in each witnessTerm, to find the quickest.
	witnessTerm = 2 * time.Second
)

// A HashRequest asks a peer for its state hash after an entry, which the sender has executed.
type HashRequest struct{ Entry vsr.Point }

// A HashReply is the sender's state hash after an entry. A sender that has yet to execute the
// requested entry replies for earlier entries on its way there.
type HashReply struct {
	Index vsr.Index
	Hash  uint64
}

// Walk encodes or decodes the message.
func (m *HashRequest) Walk(c *wire.Codec) {
	m.Entry.Walk(c, 1)
	c.End()
}

// Walk encodes or decodes the message.
func (m *HashReply) Walk(c *wire.Codec) {
	wire.Number(c, 1, &m.Index)
	wire.Number(c, 2, &m.Hash)
	c.End()
}

// A crossCheck is dual modular redundancy for answers. It holds each receipt, balance and look-up until
// a peer has reported the same running state hash, for the entry that the answer rests on or a later one.
// So a wrong computation on one replica reaches no client.
//
// It only releases answers. Which replica is wrong, and the repair, are for [divergence] to decide.
// Any one member can confirm an answer, so a sound quorum never waits for a faulty replica.
type crossCheck struct {
	*shared
	health   *health.Monitor
	lifetime time.Duration // how long an answer may be held

	hashes     []uint64  // after the latest entries, oldest first
	last       vsr.Index // the entry of the last of those hashes
	confirmed  vsr.Index // a peer has computed the same hash after this entry
	lastWrite  vsr.Index // the latest entry of operations that this process has executed
	generation uint64    // rises when the state is replaced or in doubt

	held       []heldAnswer // oldest first
	witness    vsr.Slot     // the peer whose reply last confirmed something
	asked      vsr.Index    // the entry of the latest request
	askedAllAt time.Duration

	claims []claim // the primary's early results that wait for execution here, oldest first

	owed [vsr.MaxSlots]vsr.Index // the entry that each peer has asked about, until the reply for it is sent
}

// A heldAnswer is an answer that was computed from the state after some entry.
type heldAnswer struct {
	index   vsr.Index
	since   time.Duration
	release func(confirmed bool)
}

// A claim is an early result. A follower executes an entry at about the time when the entry's result
// arrives, so it can confirm that result itself, and its clients wait for no further round trip.
type claim struct {
	gateway.Claim
	since  time.Duration
	accept func()
}

// hold calls release once the state is confirmed through an entry, or once the answer must be dropped.
func (c *crossCheck) hold(index vsr.Index, release func(confirmed bool)) {
	if index <= c.confirmed {
		release(true)
		return
	}
	c.held = append(c.held, heldAnswer{index, c.now, release})
}

// oldestWait returns for how long the oldest answer has been held, or zero if none is.
func (c *crossCheck) oldestWait() time.Duration {
	if len(c.held) == 0 {
		return 0
	}
	return c.now - c.held[0].since
}

// writesUnconfirmed reports whether this replica has executed operations that no peer has confirmed.
// Unlike a held answer, that lasts beyond the answer's lifetime, and covers the entries of earlier primaries.
func (c *crossCheck) writesUnconfirmed() bool { return c.confirmed < c.lastWrite }

// networkTime returns the round trip to the witness, with a margin for jitter, or zero if that is unknown.
func (c *crossCheck) networkTime() time.Duration {
	if rtt := c.health.Peer(c.witness).RTT(); rtt != health.Unreachable {
		return rtt * 5 / 4
	}
	return 0
}

// releaseIf takes the answers that match off the queue, and releases them.
func (c *crossCheck) releaseIf(confirmed bool, matches func(heldAnswer) bool) {
	var due []heldAnswer
	c.held = slices.DeleteFunc(c.held, func(a heldAnswer) bool {
		if matches(a) {
			due = append(due, a)
			return true
		}
		return false
	})
	for _, a := range due {
		a.release(confirmed)
	}
}

// confirm notes that a peer has computed the same state hash after an entry.
func (c *crossCheck) confirm(index vsr.Index) {
	if index > c.confirmed {
		c.confirmed = index
		c.releaseIf(true, func(a heldAnswer) bool { return a.index <= index })
	}
}

// dropAll drops the held answers, and those that are being computed. A later confirmation may be of another state.
func (c *crossCheck) dropAll() {
	c.generation++
	c.releaseIf(false, func(heldAnswer) bool { return true })
}

// restart begins again from a state that execution did not lead to.
func (c *crossCheck) restart() {
	c.hashes, c.last = append(c.hashes[:0], c.machineState.Hash), c.applied()
	c.confirmed, c.asked, c.lastWrite = 0, 0, 0
	c.dropAll()
}

// onExecuted takes in the hashes after the entries that have just been executed, and sends the replies that they allow.
func (c *crossCheck) onExecuted(hashes []uint64) {
	if len(hashes) == 0 {
		return
	}
	c.hashes, c.last = append(c.hashes[max(0, len(c.hashes)-keptHashes):], hashes...), c.applied()
	for slot, index := range c.owed {
		if index != 0 {
			c.reply(vsr.Slot(slot))
		}
	}
	c.checkClaims()
}

// onClaim calls accept if this replica comes to compute the hash that the primary claims.
func (c *crossCheck) onClaim(from vsr.Sender, m gateway.Claim, accept func()) {
	c.learnCommit(from, m.Entry)
	c.claims = append(c.claims, claim{m, c.now, accept})
	c.checkClaims()
}

// checkClaims settles the oldest claims, as far as this replica has executed their entries.
func (c *crossCheck) checkClaims() {
	for len(c.claims) > 0 && c.claims[0].Entry.Index <= c.last {
		m := c.claims[0]
		c.claims = c.claims[1:]
		if hash, known := c.hashAfter(m.Entry.Index); known && hash == m.Hash {
			m.accept()
		}
	}
}

// learnCommit lets a follower execute an entry that its primary has executed. The stream of
// entries may bring that news much later, behind other entries.
func (c *crossCheck) learnCommit(from vsr.Sender, entry vsr.Point) {
	if from.Incarnation == c.state.PrimaryIncarnation {
		c.protocol.LearnCommit(entry)
	}
}

// hashAfter returns this replica's state hash after an entry, if it remembers that.
func (c *crossCheck) hashAfter(index vsr.Index) (hash uint64, known bool) {
	if index > c.last || c.last-index >= vsr.Index(len(c.hashes)) {
		return 0, false
	}
	return c.hashes[len(c.hashes)-1-int(c.last-index)], true
}

// step asks about the latest entry, if any answer is held. Every peer that is asked costs two
// messages, so most requests go only to the witness.
func (c *crossCheck) step() {
	var peers vsr.SlotSet
	switch {
	case len(c.held) == 0:
		return
	case !c.takesPart(c.witness) && c.asked < c.applied(), c.witnessIsDue():
		peers, c.askedAllAt = c.state.Membership.Counted(), c.now
	case c.asked < c.applied():
		peers = vsr.SetOf(c.witness)
	default:
		return
	}
	c.asked = c.applied()
	frame := newFrame(hashRequestChannel, c.state.Sender)
	(&HashRequest{c.machineState.Applied.Point}).Walk(frame)
	for slot := range peers.All {
		if c.takesPart(slot) {
			c.send(slot, frame)
		}
	}
}

// send chooses the connection as results and acknowledgements do. So answers are confirmed
// over any links on which writes commit.
func (c *crossCheck) send(to vsr.Slot, frame *wire.Codec) {
	if c.protocol.Congested(to) || to == c.state.Primary && c.now < c.forwardsLateUntil {
		c.env.SendUrgent(to, frame.Encoded())
	} else {
		c.env.Send(to, frame.Encoded())
	}
}

// witnessIsDue reports whether it is time to choose the witness anew. Some answer must be held.
func (c *crossCheck) witnessIsDue() bool {
	return c.now-max(c.askedAllAt, c.held[0].since) >= witnessTimeout || c.now-c.askedAllAt >= witnessTerm
}

// takesPart reports whether a slot holds a peer whose build understands requests and claims.
func (c *crossCheck) takesPart(slot vsr.Slot) bool {
	return slot != c.config.Slot && c.health.Peer(slot).CrossChecks
}

func (c *crossCheck) onRequest(from vsr.Sender, m HashRequest) {
	c.learnCommit(from, m.Entry)
	c.owed[from.Slot] = m.Entry.Index
	if m.Entry.Index <= c.last {
		c.reply(from.Slot)
	}
}

// reply sends a peer the hash that it has asked for, or else the latest.
func (c *crossCheck) reply(to vsr.Slot) {
	index := min(c.owed[to], c.last)
	if index == c.owed[to] {
		c.owed[to] = 0
	}
	if hash, known := c.hashAfter(index); known {
		frame := newFrame(hashReplyChannel, c.state.Sender)
		(&HashReply{index, hash}).Walk(frame)
		c.send(to, frame)
	}
}

func (c *crossCheck) onReply(from vsr.Slot, m HashReply) {
	hash, known := c.hashAfter(m.Index)
	if known && hash == m.Hash && m.Index > c.confirmed && c.state.Membership.Counted().Has(from) {
		c.witness = from
		c.confirm(m.Index)
	}
}

// tick drops the answers that nobody waits for any more.
func (c *crossCheck) tick() {
	c.releaseIf(false, func(a heldAnswer) bool { return c.now-a.since > c.lifetime })
	c.claims = slices.DeleteFunc(c.claims, func(m claim) bool { return c.now-m.since > c.lifetime })
}
