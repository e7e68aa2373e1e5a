// Package health is a replica's failure detector and latency monitor. From the beacons that
// replicas exchange, it works out which peers are reachable, how far away they are, and whether
// this replica is slow or wrong.
//
// It sends nothing and reads no clock: the replica passes in beacons and the time of its monotonic
// clock, and acts on the answers.
//
//	beacon.go      the status message
//	monitor.go     reachability, round trips, jitter, the election timeout; start reading here
//	mesh.go        which links could carry an election and its commits
//	canary.go      a measurement of one link
//	traffic.go     whether a link's own traffic makes that measurement needless
//	linkproof.go   the evidence that the links between members could carry the log
//	execution.go   the evidence that this replica could execute it
//	placement.go   which replicas are nearest to a quorum
//	progress.go    the progress monitor: whether this replica is too slow, although it is alive
//	pace.go        whether its disk and its execution keep up with its peers'
//	service.go     whether, as the primary, it serves its followers
//	succession.go  the search for a better primary
//	trial.go       the test, by canaries, of what a replica's links can carry
//	breaker.go     when a replica with slow links may lead or take clients again
//	watchdog.go    whether its event loop still turns
//	comparison.go  whether this replica's state agrees with its peers'
package health

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// Unreachable is the round trip to a peer or a quorum that cannot be reached. It is longer than
// any real round trip, and short enough for a few to be added without overflow.
const Unreachable = time.Duration(math.MaxInt64 / 4)

// The scenario "hostile/crowd" set these.
const (
	// Processors are taken to be scarce when round trips and ticks both vary by more than this.
	starvedRTTJitter  = 5 * time.Millisecond
	starvedTickJitter = 2 * time.Millisecond
	// The election timeout grows by timeoutPerJitter times the jitter beyond normalJitter.
	normalJitter     = 2 * time.Millisecond
	timeoutPerJitter = 40
	// A primary's also grows by timeoutPerDelay times [Monitor.quorumDelay], if that is more. A follower that
	// is short of processors takes several times as long over its first turns in a view as it did before.
	timeoutPerDelay = 16
	// It grows by no more than this, so that a long timeout still allows a failover within 5 s.
	maxTimeoutGrowth = 800 * time.Millisecond
)

// staleAfter is the round trip beyond which a beacon no longer describes the present.
const staleAfter = time.Second

// Config describes the replica that a [Monitor] belongs to.
type Config struct {
	Slot      vsr.Slot
	Sites     []string      // by slot; all are members until [Monitor.SetMembership] says otherwise
	Tick      time.Duration // the interval between calls of [Monitor.Tick]
	Heartbeat time.Duration // the protocol's; a beacon goes out every two heartbeats
	Election  time.Duration // the protocol's timeout, before any adaptation
}

// A Monitor is a timeout-based failure detector that also estimates round trips and jitter.
// Its answers affect only speed and availability, never safety.
type Monitor struct {
	config     Config
	membership vsr.Membership
	peers      [vsr.MaxSlots]Peer // by slot; this replica's own stays zero

	nextBeaconAt time.Duration
	startedAt    time.Duration // the first tick; zero before that
	tickedAt     time.Duration
	tickJitter   time.Duration // a moving average of how far ticks miss their interval

	outsideQuorum bool
	primary       vsr.Slot
	openedAt      time.Duration // the last tick at which the present primary had committed nothing
	proving       vsr.SlotSet   // the members to which this replica must prove its links; see [Monitor.Follow]
	followers     vsr.SlotSet   // those of them for which neither end of the link is the primary
}

// A Peer is what a monitor knows of one other replica.
type Peer struct {
	Beacon            // the latest
	Disconnected bool // its connections have closed since that beacon

	metAt      time.Duration     // when its first beacon arrived, or the first since it was disconnected
	heardAt    time.Duration     // when that beacon arrived; zero if none has
	roundTrips [16]time.Duration // a ring of the latest samples
	medianRTT  time.Duration     // of roundTrips
	samples    int               // how many have ever been taken

	strangerUntil time.Duration // see [Monitor.HearsStranger]

	pingedAt      time.Duration // when it was last sent a [Ping]
	streamHeardAt time.Duration // when a frame last came on its connection for entries; zero if none has

	largePingedAt   time.Duration // when its present process was last sent a [LargePing]; zero if never
	largeHeardUntil time.Duration // its last large frame counts as recent until then

	receivedBytes int64     // in all its frames, on all connections
	received      rateMeter // of receivedBytes
	done          rateMeter // of the DoneBytes in its beacons
	link          linkProof
}

// RTT returns the least of the recent round trips, which is the link's delay without its queues.
// It returns [Unreachable] if no round trip has been measured.
func (p *Peer) RTT() time.Duration {
	if p.samples == 0 {
		return Unreachable
	}
	return slices.Min(p.roundTrips[:min(p.samples, len(p.roundTrips))])
}

// WorstRTT returns the greatest of the recent round trips, or zero if none has been measured.
func (p *Peer) WorstRTT() time.Duration { return slices.Max(p.roundTrips[:]) }

// latestRTT returns the lesser of the last two round trips. It shows a longer route sooner than RTT does.
func (p *Peer) latestRTT() time.Duration {
	if p.samples < 2 {
		return p.RTT()
	}
	return min(p.roundTrips[(p.samples-1)%len(p.roundTrips)], p.roundTrips[(p.samples-2)%len(p.roundTrips)])
}

// jitter returns the median of the recent round trips less their minimum.
func (p *Peer) jitter() time.Duration { return p.medianRTT - min(p.RTT(), p.medianRTT) }

func (p *Peer) addRoundTrip(took time.Duration) {
	p.roundTrips[p.samples%len(p.roundTrips)] = took
	p.samples++
	ring := p.roundTrips // a copy, to sort
	sorted := ring[:min(p.samples, len(ring))]
	slices.Sort(sorted)
	p.medianRTT = sorted[len(sorted)/2]
}

// NewMonitor returns a monitor that has heard from no peer.
func NewMonitor(config Config) *Monitor {
	return &Monitor{config: config, membership: vsr.Membership{Members: vsr.FirstSlots(len(config.Sites))}}
}

// SetMembership says which slots make up the cluster now. sites must cover every slot.
func (m *Monitor) SetMembership(membership vsr.Membership, sites []string) {
	m.membership, m.config.Sites = membership, sites
}

// Receive takes in a peer's beacon.
func (m *Monitor) Receive(now time.Duration, from vsr.Slot, beacon Beacon) {
	p := &m.peers[from]
	if p.Disconnected || beacon.Echo == 0 {
		p.largePingedAt = 0 // it may be a new process, or have missed the last
	}
	if p.Disconnected || p.heardAt == 0 {
		p.metAt = now
	}
	p.Beacon = beacon
	p.heardAt = now
	p.Disconnected = false
	p.meterTraffic(now)
	if beacon.Echo != 0 && beacon.Echo <= now {
		p.addRoundTrip(now - beacon.Echo)
	}
}

// StrangerHeard notes that a frame has come from a slot, but of a log or a generation that this replica does not share.
func (m *Monitor) StrangerHeard(now time.Duration, slot vsr.Slot) {
	m.peers[slot].strangerUntil = now + 2*m.config.Election
}

// HearsStranger reports whether such a frame has come within two election timeouts.
func (m *Monitor) HearsStranger(now time.Duration, slot vsr.Slot) bool {
	return now < m.peers[slot].strangerUntil
}

// PeerDown notes that a peer's connection was closed or refused.
func (m *Monitor) PeerDown(slot vsr.Slot) { m.peers[slot].Disconnected = true }

// Peer returns what is known of a slot, however old that is. The caller must not change it.
func (m *Monitor) Peer(slot vsr.Slot) *Peer { return &m.peers[slot] }

// Reachable reports whether a beacon has come from a slot within two election timeouts.
func (m *Monitor) Reachable(now time.Duration, slot vsr.Slot) bool {
	return m.peers[slot].heardWithin(now, 2*m.config.Election)
}

// Alive reports whether a beacon has come from a slot within one election timeout, and its connections are still open.
func (m *Monitor) Alive(now time.Duration, slot vsr.Slot) bool {
	p := &m.peers[slot]
	return !p.Disconnected && p.heardWithin(now, m.config.Election)
}

// exchangesBeacons reports whether beacons have lately passed in both directions, and soon enough
// to describe the present. On a very thin link, even beacons queue.
func (m *Monitor) exchangesBeacons(now time.Duration, slot vsr.Slot) bool {
	p := &m.peers[slot]
	return m.Reachable(now, slot) && p.Echo != 0 && !p.stale()
}

// stale reports whether the latest beacon's round trip is known to have taken staleAfter or more.
func (p *Peer) stale() bool { return p.Echo != 0 && p.heardAt-p.Echo >= staleAfter }

// Queues reports whether frames to or from a peer wait for more than a heartbeat, or do not arrive.
// silence is [vsr.Delivery.Silence], which includes the interval between heartbeats.
func (m *Monitor) Queues(now time.Duration, slot vsr.Slot, silence time.Duration) bool {
	p := &m.peers[slot]
	wait := max(p.latestRTT(), silence-m.config.Heartbeat) - p.RTT()
	return p.Disconnected || !m.exchangesBeacons(now, slot) || wait > m.config.Heartbeat
}

// Neighbours returns the other slots at a slot's site.
func (m *Monitor) Neighbours(of vsr.Slot) vsr.SlotSet {
	return m.membership.Slots().Where(func(slot vsr.Slot) bool { return slot != of && m.config.Sites[slot] == m.config.Sites[of] })
}

// beaconOverdue reports whether a peer's next beacon will be stale when it comes. That shows long
// before the peer is unreachable, if the election timeout is long.
func (m *Monitor) beaconOverdue(now time.Duration, slot vsr.Slot) bool {
	return !m.peers[slot].heardWithin(now, 2*m.config.Heartbeat+staleAfter)
}

// Delayed returns the members whose beacons arrive, but stale, and later than the election timeout.
// A primary gets no support from replies that are so late, and its resignation would be as late.
func (m *Monitor) Delayed(now time.Duration) vsr.SlotSet {
	return m.otherMembers().Where(func(slot vsr.Slot) bool {
		p := &m.peers[slot]
		return m.Reachable(now, slot) && p.Echo != 0 && p.heardAt-p.Echo >= max(staleAfter, m.config.Election)
	})
}

func (p *Peer) heardWithin(now, span time.Duration) bool {
	return p.heardAt != 0 && now-p.heardAt < span
}

// slots returns the members. No standby is part of a quorum, or a candidate to lead one.
func (m *Monitor) slots() vsr.SlotSet { return m.membership.Members }

// gateways returns the replicas that take clients' writes, which standbys do too.
func (m *Monitor) gateways() vsr.SlotSet { return m.membership.Slots() }

// followersNeeded returns how many peers make a quorum with this replica.
func (m *Monitor) followersNeeded() int { return m.membership.Faults() }

// usualRTT returns the median of the recent round trips to a peer, or an election timeout if that is less.
func (m *Monitor) usualRTT(slot vsr.Slot) time.Duration {
	return min(m.peers[slot].RTT()+m.peers[slot].jitter(), m.config.Election)
}

// BeaconDue reports whether it is time to send the next round of beacons.
func (m *Monitor) BeaconDue(now time.Duration) bool { return now >= m.nextBeaconAt }

// HastenBeacon makes the next round of beacons due at once.
func (m *Monitor) HastenBeacon(now time.Duration) { m.nextBeaconAt = now }

// Echo returns the [Beacon.Echo] to send to a peer now.
func (m *Monitor) Echo(now time.Duration, to vsr.Slot) time.Duration {
	if !m.Reachable(now, to) {
		return 0
	}
	p := &m.peers[to]
	return p.Sent + now - p.heardAt
}

// BeaconsSent schedules the next round of beacons, and updates [Monitor.OutsideQuorum].
func (m *Monitor) BeaconsSent(now time.Duration, state *vsr.State) {
	m.nextBeaconAt = now + 2*m.config.Heartbeat
	primary := &m.peers[state.Primary]
	measured := state.InTouch && m.Reachable(now, state.Primary) && primary.samples > 0
	m.outsideQuorum = measured && clearlyNearer(primary.QuorumRTT, primary.RTT())
}

// OutsideQuorum reports whether the primary has a quorum well before it hears from this replica.
// Commits do not wait for such a replica, so it is the cheapest donor for a rebuild.
func (m *Monitor) OutsideQuorum() bool { return m.outsideQuorum }

// Tick samples the regularity of this replica's own ticks.
func (m *Monitor) Tick(now time.Duration) {
	deviation := min((now - m.tickedAt - m.config.Tick).Abs(), m.config.Tick)
	m.tickJitter += (deviation - m.tickJitter) / 64
	m.startedAt, m.tickedAt = cmp.Or(m.startedAt, now), now
}

// QuorumRTT returns the round trip to the nearest quorum of voters, or [Unreachable].
func (m *Monitor) QuorumRTT(now time.Duration) time.Duration { return m.quorumRTT(now, (*Peer).RTT) }

func (m *Monitor) quorumRTT(now time.Duration, rtt func(*Peer) time.Duration) time.Duration {
	trips := make([]time.Duration, 0, vsr.MaxSlots)
	for slot := range m.slots().All {
		if p := &m.peers[slot]; m.Reachable(now, slot) && p.Role.Votes() {
			trips = append(trips, rtt(p))
		}
	}
	return m.worstOfBestQuorum(trips, Unreachable)
}

// nearestRTT returns the round trip to the nearest voter, or [Unreachable].
func (m *Monitor) nearestRTT(now time.Duration, rtt func(*Peer) time.Duration) time.Duration {
	nearest := Unreachable
	for slot := range m.slots().All {
		if p := &m.peers[slot]; m.Reachable(now, slot) && p.Role.Votes() {
			nearest = min(nearest, rtt(p))
		}
	}
	return nearest
}

// rttRise returns by how much the latest round trip to a quorum exceeds the least recent one.
func (m *Monitor) rttRise(now time.Duration) time.Duration {
	return m.quorumRTT(now, (*Peer).latestRTT) - m.QuorumRTT(now)
}

// worstOfBestQuorum takes one value for each peer, and chooses the peers with the least values
// that make a quorum with this replica. It returns their greatest value, or the fallback if there are too few.
func (m *Monitor) worstOfBestQuorum(values []time.Duration, fallback time.Duration) time.Duration {
	needed := m.followersNeeded()
	if len(values) < needed {
		return fallback
	}
	slices.Sort(values)
	return values[needed-1]
}

// CommitRTT returns the network's part in the latency of a write that enters at this replica: the
// round trip to the primary, and the primary's to its quorum. At the primary, the round trip to the peer
// that confirms the receipt takes the place of the first. CommitRTT gives one figure from the least
// recent round trips and one from the latest. If it is unknown, least is [Unreachable] or more.
func (m *Monitor) CommitRTT(now time.Duration, state *vsr.State) (least, latest time.Duration) {
	if state.Leading {
		least, latest = m.QuorumRTT(now), m.quorumRTT(now, (*Peer).latestRTT)
		return least + m.nearestRTT(now, (*Peer).RTT), latest + m.nearestRTT(now, (*Peer).latestRTT)
	}
	primary := &m.peers[state.Primary]
	return primary.RTT() + primary.QuorumRTT, primary.latestRTT() + primary.QuorumRTT
}

// jitter returns how much round trips vary, even to the steadiest quorum. Distance delays every
// beacon alike and causes no jitter. A busy processor delays each beacon differently.
func (m *Monitor) jitter(now time.Duration) time.Duration {
	jitters := make([]time.Duration, 0, vsr.MaxSlots)
	for slot := range m.slots().All {
		// This looks further back than Reachable. After this replica has stalled, no peer is reachable.
		if p := &m.peers[slot]; p.heardWithin(now, 10*m.config.Election) {
			jitters = append(jitters, p.jitter())
		}
	}
	return m.worstOfBestQuorum(jitters, 0)
}

// CPUStarved reports whether this machine seems short of processors. Both ticks and round trips
// must be irregular, because a poor link makes round trips irregular too. Nothing else in a
// replica's loop infers a shortage of processors.
func (m *Monitor) CPUStarved(now time.Duration) bool {
	return m.tickJitter > starvedTickJitter && m.jitter(now) > starvedRTTJitter
}

// ElectionTimeout returns the timeout to use now, which grows with jitter to at most three times
// the configured timeout. On machines that are short of processors, a working primary sometimes
// stalls for tens of times the jitter, and a new primary would do the same.
func (m *Monitor) ElectionTimeout(now time.Duration, state *vsr.State) time.Duration {
	jitter := m.jitter(now)
	if state.InTouch && !state.Leading {
		jitter = max(jitter, m.peers[state.Primary].jitter())
	}
	growth := timeoutPerJitter * max(jitter-normalJitter, 0)
	if state.Leading {
		growth = max(growth, timeoutPerDelay*m.quorumDelay(now))
	}
	if state.Leading && state.Commit.View != state.View {
		growth = maxTimeoutGrowth // the followers' first turns in a view are their longest, and no round trip has shown them yet
	}
	return m.config.Election + min(growth, 2*m.config.Election, maxTimeoutGrowth)
}

// quorumDelay returns by how much more than a heartbeat the promptest quorum that still runs has lately
// delayed a beacon. Just after a failure, [Monitor.jitter] still describes the replicas that have failed.
// Those that remain may be far slower, and a primary that gave up on them would only be elected again.
func (m *Monitor) quorumDelay(now time.Duration) time.Duration {
	delay := m.quorumRTT(now, func(p *Peer) time.Duration { return p.WorstRTT() - p.RTT() })
	if delay == Unreachable {
		return 0
	}
	return max(delay-m.config.Heartbeat, 0)
}

// Distant reports whether a replica at the same site is clearly nearer to a quorum, so that clients
// would do better there.
func (m *Monitor) Distant(now time.Duration) bool {
	distance := m.quorumDistance(now)
	for slot := range m.slots().All {
		sameSite := m.config.Sites[slot] == m.config.Sites[m.config.Slot]
		if sameSite && m.sound(now, slot) && clearlyNearer(m.peers[slot].QuorumRTT, distance) {
			return true
		}
	}
	return false
}
