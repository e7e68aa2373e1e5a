package health

import (
	"cmp"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// Connectivity: while a primary works, its followers send each other nothing but beacons. After a
// failure they need every link among them, on the connection for entries too. So members test those
// links all the time, and tell each other the results, from which status counts the spares.

// These times follow from the promise that status shows a fault within two seconds.
const (
	// pingInterval is the time between two empty probes on a connection for entries.
	pingInterval = 500 * time.Millisecond
	// streamSilence is for how long that connection may deliver nothing before it counts as broken.
	streamSilence = 1500 * time.Millisecond
)

// A path that drops large packets passes beacons and pings. Finding such a path takes bandwidth, so it is done less often.
const (
	// largeFrameBytes does not fit in an Ethernet packet.
	largeFrameBytes   = 1500
	largePingInterval = 10 * time.Second
	largeSilence      = largePingInterval + largeRetryInterval
	// largeRetryInterval applies instead while the peer reports the link as bad.
	largeRetryInterval = 2 * time.Second
)

// LargePing shows whether a path carries full packets. It travels with bulk data, because a packet
// that is always dropped blocks its connection, and the other connections may still be of use.
var LargePing = Probe{Kind: ProbeLoad, Bytes: largeFrameBytes}

// Ping is the empty probe that shows whether a connection for entries works. It belongs to no trial.
var Ping = Probe{Kind: ProbeRequest}

// DuePings returns the members to send a [Ping] now, and notes that they have been sent one.
// Call it with each round of beacons.
func (m *Monitor) DuePings(now time.Duration) vsr.SlotSet {
	return m.otherMembers().Where(func(slot vsr.Slot) bool {
		p := &m.peers[slot]
		due := m.Reachable(now, slot) && (now-p.pingedAt >= pingInterval || !p.streamWorks(now))
		if due {
			p.pingedAt = now
		}
		return due
	})
}

// DueLargePings is like [Monitor.DuePings], for a [LargePing] to some of the members.
//
// needed says that an election or a bare quorum needs every link. A link that has a queue then gets no ping.
// The others still do, or they would be reported as bad.
func (m *Monitor) DueLargePings(now time.Duration, among vsr.SlotSet, needed bool) vsr.SlotSet {
	return (m.otherMembers() & among).Where(func(slot vsr.Slot) bool {
		p := &m.peers[slot]
		interval := largePingInterval
		if p.BadLinks.Has(m.config.Slot) {
			interval = largeRetryInterval
		}
		if needed && m.queues(slot) {
			return false
		}
		due := m.exchangesBeacons(now, slot) && (p.largePingedAt == 0 || now-p.largePingedAt >= interval)
		if due {
			p.largePingedAt = now
		}
		return due
	})
}

// FrameHeard notes that a frame of some size has come from a peer, on any connection.
func (m *Monitor) FrameHeard(now time.Duration, from vsr.Slot, bytes int) {
	m.peers[from].receivedBytes += int64(bytes)
	if bytes >= largeFrameBytes {
		m.peers[from].largeHeardUntil = now + largeSilence
	}
}

// StreamHeard notes that a frame has come from a peer on the connection for entries.
func (m *Monitor) StreamHeard(now time.Duration, from vsr.Slot) { m.peers[from].streamHeardAt = now }

// BadLinks returns the members with which this replica is not known to be able to form a quorum: those whose
// links are not known to work, and those between followers that canaries have failed to prove.
func (m *Monitor) BadLinks(now time.Duration) vsr.SlotSet {
	failed := (m.UnprovenLinks(now) & m.followers).Where(func(slot vsr.Slot) bool { return !m.peers[slot].link.suspended })
	return m.notWorking(now) | failed
}

// BrokenLinks returns the members to which the link is plainly of no use.
func (m *Monitor) BrokenLinks(now time.Duration) vsr.SlotSet {
	return m.notWorking(now) &^ m.untestedLinks(now)
}

// untestedLinks returns the members whose links are not known to work, but are too new to count as broken.
func (m *Monitor) untestedLinks(now time.Duration) vsr.SlotSet {
	return m.notWorking(now).Where(func(slot vsr.Slot) bool {
		p := &m.peers[slot]
		return !p.Disconnected && now-cmp.Or(p.metAt, m.startedAt, now) < streamSilence
	})
}

// notWorking returns the members whose links are not known to work.
//
// A link works if the peer's connections deliver, full packets too, and the usual round trip leaves
// time for a heartbeat within the election timeout. Beacons wait in the same queue as votes,
// so a link that is too thin for an election shows as a long round trip.
func (m *Monitor) notWorking(now time.Duration) vsr.SlotSet {
	return m.otherMembers().Where(func(slot vsr.Slot) bool {
		p := &m.peers[slot]
		delivers := m.exchangesBeacons(now, slot) && p.streamWorks(now)
		dropsLarge := now >= p.largeHeardUntil
		return !delivers || dropsLarge || m.usualRTT(slot)+m.config.Heartbeat >= m.config.Election
	})
}

// ReachedByOthers returns the members with which this replica exchanges no beacons, although another voter has a good
// link to them. It leaves out a member that has no vote, by its own beacons or by that voter's.
func (m *Monitor) ReachedByOthers(now time.Duration) (reached vsr.SlotSet) {
	for witness := range m.otherMembers().All {
		if p := &m.peers[witness]; m.Reachable(now, witness) && p.Role.Votes() {
			reached |= m.otherMembers() &^ p.BadLinks &^ p.Voteless &^ vsr.SetOf(witness)
		}
	}
	return reached.Where(func(slot vsr.Slot) bool {
		return !m.Reachable(now, slot) || !m.exchangesBeacons(now, slot) && m.peers[slot].Role.Votes()
	})
}

// Voteless returns the members whose beacons arrive, and say that they have no vote.
func (m *Monitor) Voteless(now time.Duration) vsr.SlotSet {
	return m.otherMembers().Where(func(slot vsr.Slot) bool { return m.Reachable(now, slot) && !m.peers[slot].Role.Votes() })
}

// queues reports whether a beacon has lately waited on the link to a peer.
func (m *Monitor) queues(slot vsr.Slot) bool {
	return m.peers[slot].WorstRTT()-m.peers[slot].RTT() > m.config.Heartbeat
}

func (m *Monitor) otherMembers() vsr.SlotSet { return m.membership.Members &^ vsr.SetOf(m.config.Slot) }

func (p *Peer) streamWorks(now time.Duration) bool {
	return p.streamHeardAt != 0 && now-p.streamHeardAt < streamSilence
}
