package health

import (
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// Capacity: a follower sends little, so traffic never shows that a link out of it is thin. After a
// failover that link may have to carry the log. So each pair of followers times a packet train, which
// the lower slot sends and the higher one echoes. A link that is too slow for a spare is bad.
//
// One full packet goes first, and the train follows only if that packet was prompt. So a very thin link,
// which the train would block for an election timeout, never gets one.

const (
	// capacityInterval is the time between two tests of a link.
	capacityInterval = 2 * time.Second
	// A follower that is behind the primary needs all that its link carries, and leaves a train only a part.
	// Its links get a train every busyInterval, which may take busyFactor times as long.
	busyInterval = 30 * time.Second
	busyFactor   = 3
	// A train is trainPieces probes of pieceBytes each. It takes trainTime at flow.MinSparePace.
	trainPieces = 4
	pieceBytes  = 4 << 10
	trainTime   = 100 * time.Millisecond
	// packetTime is how long the first packet may take. A train would then take under half a second.
	packetTime = 40 * time.Millisecond
	// thinAfter is how many tests in a row must be slow. One or two may meet a pause or a retransmission.
	thinAfter = 4
	// firstCapacityProbe keeps these probes' numbers apart from those of trials.
	firstCapacityProbe = 1 << 32
)

// A capacityTest is the state of the tests of one link.
//
// An empty probe leads the others, and their time runs from its reply. So neither the link's delay
// nor a wait for a busy peer counts.
type capacityTest struct {
	first, last uint64        // the numbers of the probes that were sent last
	beganAt     time.Duration // when the first was answered; zero if it has not been, or once the last has
	allowed     time.Duration // from then until the last is answered
	promptUntil time.Duration // by when a first packet must be answered
	busy        bool          // an end of the link was behind the primary
	train       bool          // those probes were a train, and not the first packet
	trainDue    bool          // the first packet was prompt
	sentAt      time.Duration // when those probes were sent; zero if never
	passedAt    time.Duration // when the last train that was fast was sent; zero if none was
	hurry       bool          // the next probes follow at once; a probe that is lost proves nothing, and is not repeated
	slow        int           // rises with each slow test, and is halved by a fast one
}

// DueCapacityProbes returns the probes to send now. Call it with each round of beacons, while there is a primary.
// among and needed are as for [Monitor.DueLargePings], and behind are the followers that have a backlog.
func (m *Monitor) DueCapacityProbes(now time.Duration, primary vsr.Slot, among, behind vsr.SlotSet, needed bool) (sends []ProbeSend) {
	self := m.config.Slot
	for slot := range m.otherMembers().All {
		p := &m.peers[slot]
		if slot == primary || self == primary {
			p.capacity.slow = 0 // the primary's links are judged by their traffic
			continue
		}
		// A packet that is always dropped would block the connection for entries.
		usable := among.Has(self) && among.Has(slot) && m.exchangesBeacons(now, slot) && now < p.largeHeardUntil
		welcome := !needed || p.capacity.thin() && !m.queues(slot)
		if slot > self && usable && welcome && p.capacity.due(now) {
			sends = append(sends, p.capacity.send(now, slot, p.RTT(), p.jitter(), behind.Has(slot) || behind.Has(self))...)
		}
	}
	return sends
}

// CapacityProbeAnswered takes in any [ProbeReply].
func (m *Monitor) CapacityProbeAnswered(now time.Duration, from vsr.Slot, reply Probe) {
	switch t := &m.peers[from].capacity; {
	case reply.Trial == firstCapacityProbe+t.first:
		t.beganAt = now
	case reply.Trial == firstCapacityProbe+t.last && t.beganAt != 0:
		// Probes that have waited in a queue may arrive together, and seem fast. So the first packet must
		// also be prompt, counted from when it was sent, unless a slow processor may be the cause.
		fast, prompt := now-t.beganAt <= t.allowed, t.train || now <= t.promptUntil
		if excused := t.busy || m.CPUStarved(now); prompt || !fast || !excused {
			t.judge(fast && prompt)
		}
		t.beganAt = 0
	}
}

// judge notes a result. The next probes follow at once while the link is in doubt.
func (t *capacityTest) judge(fast bool) {
	switch {
	case !fast:
		t.slow = min(t.slow+1, 2*thinAfter)
		t.hurry = !t.thin()
	case t.train:
		t.slow, t.passedAt = t.slow/2, t.sentAt
	default:
		t.trainDue, t.hurry = true, true
	}
}

func (t *capacityTest) due(now time.Duration) bool {
	return t.sentAt == 0 || t.hurry || now-t.sentAt >= capacityInterval
}

// send returns the first packet or the train. Each probe may wait for other traffic for as long as a
// beacon usually does. A train is also allowed a round trip, for TCP's slow start.
func (t *capacityTest) send(now time.Duration, to vsr.Slot, rtt, jitter time.Duration, busy bool) (sends []ProbeSend) {
	spared := busy && t.slow == 0 && t.passedAt != 0 && now-t.passedAt < busyInterval
	if t.trainDue && spared {
		t.trainDue, t.hurry = false, false
		return nil
	}
	sizes := []int{0, largeFrameBytes}
	t.allowed = packetTime + jitter
	if t.trainDue {
		sizes = append(sizes[:1], slices.Repeat([]int{pieceBytes}, trainPieces)...)
		t.allowed = trainTime + rtt + trainPieces*jitter
	}
	if busy {
		t.allowed *= busyFactor
	}
	t.busy, t.promptUntil = busy, now+rtt+2*packetTime
	t.train, t.trainDue = t.trainDue, false
	t.first, t.beganAt = t.last+1, 0
	t.sentAt, t.hurry = now, false
	for _, bytes := range sizes {
		t.last++
		sends = append(sends, ProbeSend{to, Probe{Trial: firstCapacityProbe + t.last, Kind: ProbeRequest, Bytes: bytes}})
	}
	return sends
}

func (t *capacityTest) thin() bool { return t.slow >= thinAfter }
