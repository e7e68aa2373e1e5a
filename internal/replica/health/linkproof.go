package health

import (
	"cmp"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// A link counts toward a spare only on recent evidence, so each member proves its links to all the others.
// A link to or from the primary is proven by its own traffic, while there is enough: see traffic.go. Every
// other link gets canaries. A canary that is late, lost or never sent proves nothing, so no fault has to be recognised.
//
// A short canary proves that a link passes full packets at flow.MinSparePace. If the link would have
// to carry more than a short canary speaks for, a long canary, sized to that backlog, must prove the rest.

// The tests of spares in the simulator set these: see journal/spares-need-evidence.md.
const (
	shortCanaryInterval = 1500 * time.Millisecond
	// Each member has one turn in longCanaryPeriod to renew its long proofs. It skips a turn that comes within minLongCanaryGap of a canary.
	longCanaryPeriod = 10 * time.Second
	minLongCanaryGap = time.Second
	// A proof lasts until renewalTime after the next canary is due.
	renewalTime = 1300 * time.Millisecond
	// A backlog may outgrow its proof for backlogGrace, while a larger canary is on its way.
	backlogGrace = time.Second

	// A canary may meet a pause or a retransmission. So up to canaryTries go in a row, and the best counts.
	canaryTries = 4
	// A canary that is unanswered for canaryTimeout, and two round trips, is lost.
	canaryTimeout = time.Second
	// A long canary is at most canaryGrowth times as large as the last, as in slow start. So a thin link gets little more than it has just carried.
	canaryGrowth = 4
	// After a long canary, the link rests for restFactor times as long as that canary took.
	restFactor = 4
	// A follower that is behind has a full link, and leaves a canary only a part. So a short canary may take busyFactor times as long.
	busyFactor = 3
	// It also needs all of its link and its processors. So short canaries are further apart, by a factor
	// within these bounds, and then take one part in busyShare of the link's time.
	minBusySpacing, maxBusySpacing = 4, 10
	busyShare                      = 100
	// On a thin link a canary holds up commits and heartbeats. So such a link gets only single
	// packets, until one takes at most thinFactor times as long as at flow.MinSparePace.
	thinFactor = 2
	// loopNoise is how long a probe may wait for the receiver's event loop.
	loopNoise = 5 * time.Millisecond
)

// A LinkNeed says what the link from this member to another would have to carry after a failure.
type LinkNeed struct {
	BacklogBytes float64 // if the primary failed, so it applies only between followers
	Busy         bool    // an end of the link is behind the primary
	Lagging      bool    // an end of the link is too far behind to count anyway
	InBareQuorum bool    // both ends are in the only quorum that the primary has, so every commit waits for them
}

// A proof is what the latest canaries of one size have shown.
type proof struct {
	until        time.Duration // when it expires
	backlogBytes float64       // what the link would carry in backlogTime
	dueAt        time.Duration // when the next canary should go
	failures     int           // canaries in a row that have not shown what was needed
}

// covers returns the backlog that the link is proven for.
func (p *proof) covers(now time.Duration) float64 {
	if now >= p.until {
		return 0
	}
	return p.backlogBytes
}

// renew replaces the proof, and schedules the next canary.
func (p *proof) renew(dueAt time.Duration, backlogBytes float64) {
	*p = proof{until: dueAt + renewalTime, backlogBytes: backlogBytes, dueAt: dueAt}
}

// failed notes a canary that has not shown enough. After canaryTries of those, the proof ends and the next canary waits.
func (p *proof) failed(now, pause time.Duration) {
	p.failures++
	if p.failures >= canaryTries {
		p.until, p.dueAt = 0, now+pause
	}
}

// A linkProof is the evidence for the link from this member to another, and the state of its renewal.
type linkProof struct {
	need        LinkNeed
	short, long proof
	coveredAt   time.Duration // when those proofs last covered the need
	sent        canary
	// suspended says that no canaries go. Either the link's own traffic proves it, or the link could give no
	// spare and its capacity is needed: in a bare quorum, or for a follower that lags.
	suspended bool

	packetSentAt time.Duration // when the packet went that has cleared the way for a short canary; zero if none has
	veryLate     bool          // the last short canary took over thinFactor times its allowance
	repeats      int           // short canaries in a row that were prompt, but did not cover the backlog
	mayCarry     float64       // the most that the link could carry in backlogTime, by the last short canary
	carriesFetch bool          // the peer was then copying the log over this link
	traffic      Receipt       // the first receipt of that canary

	longLimitBytes int           // see maxLongBytes
	restsUntil     time.Duration // no long canary goes before this time
}

func (l *linkProof) covers(now time.Duration) float64 {
	return max(l.short.covers(now), l.long.covers(now))
}

// thin reports whether short canaries have failed on the link, and nothing has proven it since.
func (l *linkProof) thin() bool { return l.short.failures >= canaryTries }

// mayClog reports whether a canary is likely to hold the link up: see thinFactor.
func (l *linkProof) mayClog() bool { return l.thin() || l.veryLate }

// shortBytes returns the size of the next short canary. One full packet goes before each,
// since on a very thin link even a short canary would hold up an election.
func (l *linkProof) shortBytes() int {
	if l.packetSentAt == 0 {
		return largeFrameBytes
	}
	return shortCanaryBytes
}

// wantedBytes returns the size of a canary that would speak for twice the backlog, and so still cover it as
// it grows. The timed half must also outlast a round trip, since TCP may pause that long for its window.
func (l *linkProof) wantedBytes(rtt time.Duration) int {
	return int(2 * l.need.BacklogBytes * max(1.0/maxExtrapolation, 1.5*rtt.Seconds()/backlogTime.Seconds()))
}

func (l *linkProof) maxLongBytes() int { return max(l.longLimitBytes, canaryGrowth*shortCanaryBytes) }

// longDue reports whether it is time for a long canary, or the backlog has outgrown its proof.
// A link that was too slow for the backlog with a short canary would only fail a long one too.
func (l *linkProof) longDue(now time.Duration) bool {
	outgrown := l.long.failures < canaryTries && l.covers(now) < l.need.BacklogBytes
	return (now >= l.long.dueAt || outgrown) && now >= l.restsUntil && l.mayCarry >= l.need.BacklogBytes
}

// allowance returns the delay that a short canary may have, or the packet before it.
func (l *linkProof) allowance(c canary, rtt time.Duration) time.Duration {
	allowed := timeAtSparePace(shortCanaryBytes)
	switch {
	case l.need.Busy:
		allowed *= busyFactor
	case l.mayClog() && c.bytes < shortCanaryBytes:
		return thinFactor*timeAtSparePace(c.bytes) + loopNoise
	}
	return allowed + rtt // TCP may need a second round trip after a loss
}

// endShort judges a short canary, or the packet before it. It is given the peer, which is the link's other end.
func (l *linkProof) endShort(now, interval time.Duration, c canary, m measurement, p *Peer) {
	allowed := l.allowance(c, p.RTT())
	if c.bytes == shortCanaryBytes {
		l.veryLate = m.delay > thinFactor*allowed
	}
	if m.delay > allowed {
		l.packetSentAt = 0
		l.short.failed(now, interval)
		return
	}
	if c.bytes < shortCanaryBytes {
		l.packetSentAt = c.sentAt
		return
	}
	// A link that has been carrying traffic has no burst left, so the canary may speak for twice that traffic.
	carried := float64(c.first.SenderBytes-l.traffic.SenderBytes) * float64(backlogTime) / float64(max(c.first.At-l.traffic.At, backlogGrace))
	proven := min(m.backlogBytes(0), max(shortSpeaksForBytes, 2*carried))
	mayCarry := m.backlogBytes(p.RTT() + loopNoise)
	if l.repeats > 0 {
		proven, mayCarry = max(proven, l.short.backlogBytes), max(mayCarry, l.mayCarry)
	}
	// A link that carries a fetch gets no long canary, so short ones must prove its backlog.
	l.carriesFetch = p.fetching() && carried > shortSpeaksForBytes
	fallsShort := l.carriesFetch && proven < l.need.BacklogBytes
	if l.need.Busy && !fallsShort {
		interval = min(max(busyShare*m.took, minBusySpacing*interval), maxBusySpacing*interval)
	}
	l.short.renew(l.packetSentAt+interval, proven)
	l.mayCarry = mayCarry
	l.repeats++
	// A canary that was too slow for the backlog rules out long ones. It may have met another member's, so it is repeated too.
	rulesOutLong := mayCarry < l.need.BacklogBytes
	// Each repeat slows the follower, so there is none unless it could succeed.
	atBest := measurement{took: m.took, bytes: 2 * shortCanaryBytes}.backlogBytes(0)
	if (fallsShort || rulesOutLong) && atBest >= l.need.BacklogBytes && l.repeats < canaryTries {
		l.short.dueAt = now
		return
	}
	l.packetSentAt, l.repeats, l.traffic = 0, 0, cmp.Or(c.first, l.traffic)
}

// proveByTraffic counts the link's own traffic as a short canary from the start of its span. So a brief dip brings no canary.
func (l *linkProof) proveByTraffic(now, interval time.Duration) {
	l.short.renew(now-trafficSpan+interval, 0)
	l.veryLate = false
	if l.sent.bytes == 0 {
		l.packetSentAt = 0 // a later canary must not be dated by that packet
	}
}

// endLong judges a long canary. If it has shown enough, the next is due at nextTurn.
func (l *linkProof) endLong(now, interval, nextTurn time.Duration, c canary, m measurement) {
	proven := min(m.backlogBytes(0), float64(maxExtrapolation*c.bytes))
	l.restsUntil = now + restFactor*min(m.delay, canaryTimeout)
	l.longLimitBytes = min(canaryGrowth*c.bytes, int(canaryGrowth*m.backlogBytes(0)/maxExtrapolation))
	if m.backlogBytes(0) >= l.need.BacklogBytes {
		l.long.renew(nextTurn, proven)
		return
	}
	l.long.failed(now, 2*interval)
	if proven > l.long.covers(now) { // the backlog may shrink to that
		l.long.until, l.long.backlogBytes = now+2*interval+renewalTime, proven
	}
}

// fetching reports whether the peer is copying the log from the others. That copy yields to any queue,
// so a long canary would keep the peer behind for longer.
func (p *Peer) fetching() bool { return p.Rebuild != nil }

// Follow says which links this replica must prove: if it is a member and there is a primary, those to the other members.
func (m *Monitor) Follow(s *vsr.State) {
	m.primary, m.proving, m.followers = s.Primary, 0, 0
	if !s.InTouch || s.Commit.View != s.View {
		m.openedAt = m.tickedAt
	}
	if s.InTouch && s.Membership.Members.Has(s.Slot) {
		m.proving = s.Membership.Members &^ vsr.SetOf(s.Slot)
	}
	if !s.Leading {
		m.followers = m.proving &^ vsr.SetOf(s.Primary)
	}
}

// DueCanaries returns the probes to send now, all on the connection for entries. Call it with each round of beacons.
// among and needed are as for [Monitor.DueLargePings].
func (m *Monitor) DueCanaries(now time.Duration, among vsr.SlotSet, needed bool, need func(vsr.Slot) LinkNeed) []ProbeSend {
	for slot := range m.proving.All {
		m.reviewLink(now, slot, need(slot), needed)
	}
	usable := (m.proving & among).Where(func(slot vsr.Slot) bool {
		p := &m.peers[slot]
		// A packet that is always dropped would block the connection for entries.
		works := m.exchangesBeacons(now, slot) && p.streamWorks(now) && now < p.largeHeardUntil
		return works && among.Has(m.config.Slot) && !p.link.suspended
	})
	idle := usable.Where(func(slot vsr.Slot) bool { return m.peers[slot].link.sent.bytes == 0 })
	short := idle.Where(func(slot vsr.Slot) bool { return now >= m.peers[slot].link.short.dueAt })
	sizes := m.dueLongCanaries(now, usable, idle&^short)
	// Thin links may share one bottleneck, so they take turns.
	clogging := usable.Where(func(slot vsr.Slot) bool { return m.peers[slot].link.mayClog() })
	probed := usable &^ idle
	for slot := range short.All {
		if !clogging.Has(slot) || clogging&probed == 0 {
			sizes[slot] = m.peers[slot].link.shortBytes()
			probed |= vsr.SetOf(slot)
		}
	}

	var frames [vsr.MaxSlots][]Probe
	for slot, bytes := range sizes {
		if p := &m.peers[slot]; bytes > 0 {
			p.link.sent = canary{number: max(p.link.sent.number+2, firstCanaryNumber), bytes: bytes, sentAt: now}
			frames[slot] = p.link.sent.frames(ProbeLoad)
		}
	}
	return interleave(&frames)
}

// dueLongCanaries returns the size of the long canary for each slot. They go to all followers together,
// so that they share whatever the backlogs would. So none goes until all those links are free.
func (m *Monitor) dueLongCanaries(now time.Duration, usable, free vsr.SlotSet) (sizes [vsr.MaxSlots]int) {
	links := usable.Where(func(slot vsr.Slot) bool {
		p := &m.peers[slot]
		return p.link.need.BacklogBytes > shortSpeaksForBytes && now < p.link.short.until && !(p.link.carriesFetch && p.fetching())
	})
	due := links.Where(func(slot vsr.Slot) bool { return m.peers[slot].link.longDue(now) })
	if due == 0 || links&^free != 0 {
		return sizes
	}
	// A link that is still in slow start holds the others to its size. A link that has failed does not.
	limit := maxCanaryBytes
	for slot := range links.All {
		if p := &m.peers[slot]; p.link.long.failures == 0 && p.link.wantedBytes(p.RTT()) > p.link.maxLongBytes() {
			limit = min(limit, p.link.maxLongBytes())
		}
	}
	for slot := range links.All {
		p := &m.peers[slot]
		sizes[slot] = max(min(p.link.wantedBytes(p.RTT()), p.link.maxLongBytes(), limit), 2*shortCanaryBytes)
	}
	return sizes
}

// reviewLink compares a link's proofs with its present need, and gives up on a canary that is overdue.
func (m *Monitor) reviewLink(now time.Duration, slot vsr.Slot, need LinkNeed, bareQuorum bool) {
	l := &m.peers[slot].link
	if m.followers.Has(slot) {
		l.need, l.suspended = need, bareQuorum || need.Lagging
		if l.covers(now) >= need.BacklogBytes {
			l.coveredAt = now
		}
	} else {
		loaded := m.loaded(now, slot)
		need.BacklogBytes = 0
		// A new primary is at its busiest, and its traffic has yet to be measured.
		opening := now-m.openedAt < trafficSpan
		l.need, l.suspended = need, need.InBareQuorum || need.Lagging || loaded || opening
		if loaded {
			l.proveByTraffic(now, m.canaryInterval())
		}
	}
	if l.sent.bytes != 0 && now-l.sent.sentAt > canaryTimeout+2*m.usualRTT(slot) {
		m.endCanary(now, slot, lostCanary)
	}
}

// interleave lets the peers take turns, so that none has a shared link to itself.
func interleave(frames *[vsr.MaxSlots][]Probe) (sends []ProbeSend) {
	for i := 0; ; i++ {
		before := len(sends)
		for slot := range frames {
			if i < len(frames[slot]) {
				sends = append(sends, ProbeSend{To: vsr.Slot(slot), Probe: frames[slot][i]})
			}
		}
		if len(sends) == before {
			return sends
		}
	}
}

// receiptFor returns the answer to one of a canary's probes.
func (m *Monitor) receiptFor(now time.Duration, from vsr.Slot, probe Probe) Probe {
	receipt := Receipt{At: now, SenderBytes: m.peers[from].receivedBytes, StreamedBytes: m.peers[m.primary].receivedBytes}
	if probe.Kind == ProbeLoad {
		probe.Bytes = 0
	}
	return Probe{Trial: probe.Trial, Kind: ProbeReply, Bytes: probe.Bytes, Receipt: receipt}
}

// CanaryAnswered takes in any [ProbeReply].
func (m *Monitor) CanaryAnswered(now time.Duration, from vsr.Slot, reply Probe) {
	p := &m.peers[from]
	if c := &p.link.sent; c.answered(now, reply) {
		delay := now - c.sentAt - p.RTT()
		if m.CPUStarved(now) {
			delay -= p.jitter()
		}
		streamFillsLink := p.link.need.Busy && p.Replication.Bottleneck == status.LinkBottleneck && !p.fetching()
		m.endCanary(now, from, c.measure(reply.Receipt, delay, streamFillsLink))
	}
}

func (m *Monitor) endCanary(now time.Duration, slot vsr.Slot, result measurement) {
	p := &m.peers[slot]
	c := p.link.sent
	p.link.sent.bytes = 0
	if c.long() {
		p.link.endLong(now, m.canaryInterval(), m.longCanaryTurn(c.sentAt+minLongCanaryGap), c, result)
	} else {
		p.link.endShort(now, m.canaryInterval(), c, result, p)
	}
}

// canaryInterval returns this replica's time between two short canaries. Each slot's differs by a round of beacons.
// Otherwise the canaries of several replicas could meet on one link every time, and each would get only a part of it.
func (m *Monitor) canaryInterval() time.Duration {
	rounds := time.Duration(m.config.Slot) - time.Duration(m.membership.Faults())
	return shortCanaryInterval + min(max(rounds*2*m.config.Heartbeat, -shortCanaryInterval/4), shortCanaryInterval/4)
}

// longCanaryTurn returns this member's first turn for long canaries after some time. The members' turns are spread evenly, by
// the primary's clock. A backlog appears to all members at once, so timers of their own would run in step. Their canaries
// would then meet at a slow follower, each would measure the others, and together they would put it further behind.
func (m *Monitor) longCanaryTurn(after time.Duration) time.Duration {
	rank, members := (m.proving & vsr.FirstSlots(int(m.config.Slot))).Len(), m.proving.Len()+1
	turn := longCanaryPeriod * time.Duration(rank) / time.Duration(members)
	primary := &m.peers[m.primary]
	sinceTurn := (primary.Sent + after - primary.heardAt - turn) % longCanaryPeriod
	return after + (longCanaryPeriod-sinceTurn)%longCanaryPeriod
}

// UnprovenLinks returns the members to which neither a short canary nor enough traffic has lately passed.
// It leaves out a link of the primary that serves a bare quorum, since no spare relies on it, unless canaries had found it thin.
func (m *Monitor) UnprovenLinks(now time.Duration) vsr.SlotSet {
	expired := m.proving.Where(func(slot vsr.Slot) bool { return now >= m.peers[slot].link.short.until })
	return m.untestedLinks(now) | expired.Where(func(slot vsr.Slot) bool {
		l := &m.peers[slot].link
		excused := l.need.InBareQuorum && !l.thin()
		return m.followers.Has(slot) || !excused
	})
}

// UnprovenBacklogs returns the other followers whose backlog no canary has shown that the link would carry in time.
func (m *Monitor) UnprovenBacklogs(now time.Duration) vsr.SlotSet {
	return m.followers.Where(func(slot vsr.Slot) bool { return now-m.peers[slot].link.coveredAt > backlogGrace })
}
