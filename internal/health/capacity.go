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
//
// If the two followers' logs differ, a failover would also send the difference over the link. The train
// must then prove a rate that carries it in time. A rate that a train is too short to prove counts as too slow.
//
// If several followers trail one, their backlogs may have to share a link out of it. So that follower
// tests those links itself, whatever its slot, and sends their trains together. They then share what the backlogs would.

const (
	// capacityInterval is about the time between two tests of a link.
	capacityInterval = 2 * time.Second
	// A follower that is behind the primary needs all that its link carries, and leaves a train only a part.
	// Its links get a train every busyInterval, which may take busyFactor times as long.
	busyInterval = 30 * time.Second
	busyFactor   = 3
	// A train is trainPieces probes of pieceBytes each. It takes trainTime at flow.MinSparePace.
	// It fits in TCP's initial window of ten packets, so its time does not depend on the round trip.
	trainPieces = 4
	pieceBytes  = 3 << 10
	trainTime   = 75 * time.Millisecond
	// packetTime is how long the first packet may take. A train would then take under half a second.
	packetTime = 40 * time.Millisecond
	// After a failover, a follower's backlog must cross the link within backlogTime. That leaves
	// 1.5 s, of the five that status promises, for the election and the first commit.
	backlogTime = 3500 * time.Millisecond
	// A shorter time than leastTrainTime is lost in noise. So a train proves at most 98 Mbit/s.
	leastTrainTime = time.Millisecond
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
	jitter      time.Duration // the link's, before the present run of probes
	slack       time.Duration // how much of the time until the last is answered may be due to other traffic
	allowed     time.Duration // how much may be due to the link
	forBacklog  time.Duration // how long a train may take in all, for the sake of a backlog
	promptUntil time.Duration // by when a first packet must be answered
	rtt         time.Duration // the link's, when they were sent
	endedAfter  time.Duration // how long all of them took, less that round trip; zero until the last is answered
	with        vsr.SlotSet   // the links that were sent a train at that time
	passedWith  vsr.SlotSet   // the same, for the last train that was fast
	takesTrains bool          // the latest first packet has been answered, and was prompt
	busy        bool          // an end of the link was behind the primary
	train       bool          // those probes were a train, and not the first packet
	trainDue    bool          // the first packet was prompt
	sentAt      time.Duration // when those probes were sent; zero if never
	passedAt    time.Duration // when the last train that was fast was sent; zero if none was
	passedIn    time.Duration // how long that train took
	hurry       bool          // the next probes follow at once; a probe that is lost proves nothing, and is not repeated
	slow        int           // rises with each slow test, and is halved by a fast one
}

// A LinkLoad says what the primary's stream means for a link between two followers.
type LinkLoad struct {
	Busy     bool    // one of them is behind the primary
	Trails   bool    // the peer is well behind this replica
	GapBytes float64 // by about how much their logs differ
}

// forBacklog returns how long a train takes at the rate that the gap between the logs needs.
func (l LinkLoad) forBacklog() time.Duration {
	return time.Duration(float64(backlogTime) * trainPieces * pieceBytes / max(l.GapBytes, 1))
}

// DueCapacityProbes returns the probes to send now. Call it with each round of beacons, while there is a primary.
// among and needed are as for [Monitor.DueLargePings].
func (m *Monitor) DueCapacityProbes(now time.Duration, primary vsr.Slot, among vsr.SlotSet, needed bool, load func(vsr.Slot) LinkLoad) (sends []ProbeSend) {
	self := m.config.Slot
	followers := m.otherMembers().Where(func(slot vsr.Slot) bool { return slot != primary && self != primary })
	// A packet that is always dropped would block the connection for entries.
	usable := (followers & among).Where(func(slot vsr.Slot) bool {
		return among.Has(self) && m.exchangesBeacons(now, slot) && now < m.peers[slot].largeHeardUntil
	})
	trailing := usable.Where(func(slot vsr.Slot) bool { return load(slot).Trails })
	tested := followers.Where(func(slot vsr.Slot) bool { return slot > self || trailing.Has(slot) && trailing.Len() > 1 })
	for slot := range (m.otherMembers() &^ tested).All {
		m.peers[slot].capacity.slow = 0 // the other end tests this link, or it is the primary's and is judged by its traffic
	}
	welcome := (tested & usable).Where(func(slot vsr.Slot) bool { return !needed || m.peers[slot].capacity.thin() && !m.queues(slot) })
	trains := m.dueTrains(now, welcome, trailing, load)
	for slot := range welcome.All {
		switch p := &m.peers[slot]; {
		case p.capacity.trainDue && !trains.Has(slot):
			p.capacity.trainDue, p.capacity.hurry = false, false
		case trains.Has(slot) || p.capacity.due(now, m.capacityInterval()):
			// On a thin link, beacons wait behind trains that follow each other at once. That jitter must not excuse those trains.
			if !p.capacity.hurry || m.CPUStarved(now) {
				p.capacity.jitter = p.jitter()
			}
			sends = append(sends, p.capacity.send(now, slot, p.RTT(), load(slot), trains)...)
		}
	}
	return sends
}

// dueTrains returns those of some links that get a train now. The links to the followers that trail get theirs together.
// So do the links that are not busy, so that their results still hold if several followers then fall behind.
func (m *Monitor) dueTrains(now time.Duration, links, trailing vsr.SlotSet, load func(vsr.Slot) LinkLoad) vsr.SlotSet {
	able := links.Where(func(slot vsr.Slot) bool { return m.peers[slot].capacity.takesTrains })
	sharing, quiet := able&trailing, able.Where(func(slot vsr.Slot) bool { return !load(slot).Busy && m.peers[slot].capacity.slow == 0 })
	trains := links.Where(func(slot vsr.Slot) bool {
		t := &m.peers[slot].capacity
		passedApart := sharing.Has(slot) && sharing&^t.passedWith != 0
		return t.trainDue && (passedApart || !t.proven(now, load(slot)))
	})
	for _, group := range []vsr.SlotSet{sharing, quiet} {
		if trains&group != 0 {
			trains |= group
		}
	}
	return trains
}

// CapacityProbeAnswered takes in any [ProbeReply].
func (m *Monitor) CapacityProbeAnswered(now time.Duration, from vsr.Slot, reply Probe) {
	switch t := &m.peers[from].capacity; {
	case reply.Trial == firstCapacityProbe+t.first:
		t.beganAt = now
	case reply.Trial == firstCapacityProbe+t.last && t.beganAt != 0:
		// Probes that have waited in a queue may arrive together, and seem fast. So the first packet must
		// also be prompt, counted from when it was sent, unless a slow processor may be the cause.
		took := max(now-t.beganAt, leastTrainTime)
		withOthers := took + m.waitForOthers(now, t)
		fast := took <= t.allowed+t.slack && (!t.train || withOthers <= t.forBacklog)
		prompt := t.train || now <= t.promptUntil
		if excused := t.busy || m.CPUStarved(now); prompt || !fast || !excused {
			t.judge(fast && prompt, withOthers)
		}
		t.beganAt, t.endedAfter = 0, now-t.sentAt-t.rtt
	}
}

// waitForOthers returns for how long a train that has just ended waited behind those that were sent with it.
// A link that serves frames in order passes each train at its full rate, and only that wait shows that they share it.
// The train must have begun just as another ended, since it may also wait for other traffic or for a slow processor.
func (m *Monitor) waitForOthers(now time.Duration, t *capacityTest) time.Duration {
	wait, train := t.beganAt-t.sentAt-t.rtt, now-t.beganAt
	for slot := range t.with.All {
		other := &m.peers[slot].capacity
		if t.train && other.sentAt == t.sentAt && other.endedAfter > 0 && (other.endedAfter-wait).Abs() < train/8 {
			return min(wait, time.Duration(t.with.Len()-1)*train)
		}
	}
	return 0
}

// judge notes a result. The next probes follow at once while the link is in doubt.
func (t *capacityTest) judge(fast bool, took time.Duration) {
	switch {
	case !fast:
		t.slow = min(t.slow+1, 2*thinAfter)
		t.hurry = !t.thin()
	case t.train:
		t.slow /= 2
		t.passedAt, t.passedIn, t.passedWith = t.sentAt, took, t.with
	default:
		t.trainDue, t.takesTrains, t.hurry = true, true, true
	}
}

// capacityInterval returns this replica's time between two tests. Each slot's differs by a round of beacons.
// Otherwise the trains of several replicas could meet on one link every time, and each would get only a part of it.
func (m *Monitor) capacityInterval() time.Duration {
	rounds := time.Duration(m.config.Slot) - time.Duration(m.membership.Faults())
	return capacityInterval + min(max(rounds*2*m.config.Heartbeat, -capacityInterval/4), capacityInterval/4)
}

func (t *capacityTest) due(now, interval time.Duration) bool {
	return t.sentAt == 0 || t.hurry || now-t.sentAt >= interval
}

// proven reports whether a busy link can be spared its next train.
func (t *capacityTest) proven(now time.Duration, load LinkLoad) bool {
	recent := t.passedAt != 0 && now-t.passedAt < busyInterval
	return load.Busy && t.slow == 0 && recent && t.passedIn <= load.forBacklog()
}

// send returns the train if the link is among trains, and otherwise the first packet.
// Each probe may wait for other traffic for as long as a
// beacon usually does. A train is also allowed a round trip, in case a loss has shrunk TCP's window.
// A backlog gets neither allowance, because what may be a wait may also be a thin link.
func (t *capacityTest) send(now time.Duration, to vsr.Slot, rtt time.Duration, load LinkLoad, trains vsr.SlotSet) (sends []ProbeSend) {
	t.train, t.trainDue, t.with, t.rtt = trains.Has(to), false, trains, rtt
	t.takesTrains = t.train
	lenience := time.Duration(1)
	if load.Busy {
		lenience = busyFactor
	}
	sizes := []int{0, largeFrameBytes}
	t.allowed, t.slack = lenience*packetTime, lenience*t.jitter
	if t.train {
		sizes = append(sizes[:1], slices.Repeat([]int{pieceBytes}, trainPieces)...)
		t.allowed, t.slack = lenience*trainTime, lenience*(rtt+trainPieces*t.jitter)
	}
	t.busy, t.forBacklog, t.promptUntil = load.Busy, load.forBacklog(), now+rtt+2*packetTime
	t.first, t.beganAt, t.endedAfter = t.last+1, 0, 0
	t.sentAt, t.hurry = now, false
	for _, bytes := range sizes {
		t.last++
		sends = append(sends, ProbeSend{to, Probe{Trial: firstCapacityProbe + t.last, Kind: ProbeRequest, Bytes: bytes}})
	}
	return sends
}

func (t *capacityTest) thin() bool { return t.slow >= thinAfter }
