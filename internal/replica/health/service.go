package health

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// maxMessageBytes is the most that can be on its way to a follower and show no progress yet.
const maxMessageBytes = 512 << 10

// A serviceCheck judges a primary by what its followers get, whatever the cause.
//
// A live follower is served if its entries, its clients' writes and its beacons all pass in time. The primary is failing
// if most live followers are not served, or if writes are late and too few of the served keep pace to commit them.
type serviceCheck struct {
	view      vsr.View
	followers [vsr.MaxSlots]followerService
	unserved  vsr.SlotSet // of the live followers
	useful    int         // the followers that are served and keep pace
	failing   bool
	verdict   verdict // that the primary has kept failing
	// starved are the sound followers whose links have kept carrying clearly less than the log. Commits do not need
	// them, but their clients' reads do.
	starved vsr.SlotSet

	received    rateMeter     // bytes from other gateways
	sustained   rateMeter     // bytes committed, over a longer window, since the verdict began
	catchUpTime time.Duration // for how long the quorum has needed a follower that lacks committed entries
}

type followerService struct {
	delivery  stopwatch
	delivered rateMeter     // bytes of entries
	heardAt   time.Duration // when the beacon arrived from which transit was worked out
	transit   time.Duration // how much longer the follower's oldest write had then waited than any write here
	blame     verdict       // its writes are late on their way, while most followers are served
	starving  verdict       // see serviceCheck.starved
}

func (c *serviceCheck) update(now, elapsed time.Duration, tuning Tuning, late time.Duration, s *Sample, peers *Monitor) {
	if !s.State.Leading || !s.State.Voter || s.State.View != c.view {
		*c = serviceCheck{view: s.State.View}
		return
	}
	var live, served, lateGateways vsr.SlotSet
	for slot := range (peers.membership.Slots() &^ vsr.SetOf(s.State.Slot)).All {
		peer, stream, f := peers.Peer(slot), s.Streams[slot], &c.followers[slot]
		if peer.heardAt != f.heardAt {
			f.heardAt, f.transit = peer.heardAt, peer.Progress.GatewayWait-s.HeldFor
		}
		f.delivered.add(now, tuning.Patience, stream.ReceivedBytes)
		streamDelay := max(f.delivery.read(now, uint64(stream.Sent), uint64(stream.Received)), stream.Silence)
		// A longer round trip is no queue here if the follower sees it to other replicas too.
		// A reply may also wait for the next heartbeat.
		limit := min(peer.RTT()+peer.Progress.RTTRise, peers.config.Election) + peers.config.Heartbeat + late
		// A follower that answers only keepalives keeps this primary in office, so that follower is live too.
		if peers.Reachable(now, slot) || stream.Unheard < peers.config.Election {
			live |= vsr.SetOf(slot) & peers.membership.Members // no quorum needs a standby
		}
		switch {
		case peer.Progress.Fault == status.SlowGateway:
			f.blame = verdict{} // it has sent its clients away, so no write is late, but its link is no better
		case peers.Reachable(now, slot) && f.transit > limit:
			lateGateways |= vsr.SetOf(slot)
		case peers.exchangesBeacons(now, slot) && streamDelay <= limit:
			served |= vsr.SetOf(slot) & live
		}
	}
	c.unserved = live &^ served
	c.useful = served.Where(func(slot vsr.Slot) bool { return peers.Peer(slot).keepsPace() }).Len()
	mostUnserved := 2*served.Len() < live.Len()
	lacksQuorum := c.useful < peers.followersNeeded() && s.HeldFor > 2*late
	lacksSpare := c.useful == peers.followersNeeded() && s.WaitsForSpare
	c.failing = mostUnserved || served != live && (lacksQuorum || lacksSpare)
	catchingUp := c.quorumIsCatchingUp(now, elapsed, tuning, s, peers)
	c.verdict.update(c.failing && !catchingUp, elapsed, tuning.Patience)
	for slot := range peers.gateways().All {
		c.followers[slot].blame.update(lateGateways.Has(slot) && !mostUnserved, elapsed, tuning.Patience)
	}

	c.received.add(now, tuning.Patience, s.ReceivedBytes)
	if !c.verdict.holds {
		c.sustained = rateMeter{samples: c.sustained.samples[:0]}
	}
	c.sustained.add(now, settleFactor*tuning.Patience, s.committedBytes())
}

// findStarved must follow update. It is given the bytes that are committed in a second.
func (c *serviceCheck) findStarved(elapsed time.Duration, tuning Tuning, peers *Monitor, committedRate int64) {
	c.starved = 0
	for slot := range peers.otherMembers().All {
		peer, f := peers.Peer(slot), &c.followers[slot]
		sound := peer.Role.Votes() && peer.Progress.Fault == status.NoFault && !peer.fetching()
		waitsForLink := c.unserved.Has(slot) && peer.Replication.Bottleneck == status.LinkBottleneck
		delivered := f.delivered.perSecond(0)
		starving := sound && waitsForLink && delivered > 0 && clearlyMore(delivered) < committedRate
		f.starving.update(starving, elapsed, tuning.Patience)
		if starving && f.starving.holds {
			c.starved |= vsr.SetOf(slot)
		}
	}
}

// quorumIsCatchingUp reports whether a failure has just made the quorum need a follower that was
// behind, and entries are flowing. That follower's link is full for a reason that will soon pass,
// and a trial would take half of the link. The excuse lasts about as long as status allows for catching up.
func (c *serviceCheck) quorumIsCatchingUp(now, elapsed time.Duration, tuning Tuning, s *Sample, peers *Monitor) bool {
	level := peers.otherMembers().Where(func(slot vsr.Slot) bool {
		return peers.Reachable(now, slot) && s.Streams[slot].Received >= s.State.Commit.Index
	})
	c.catchUpTime += elapsed
	if level.Len() >= peers.followersNeeded() {
		c.catchUpTime = 0
	}
	brief := c.catchUpTime > 0 && c.catchUpTime < 3*tuning.Patience
	return brief && c.bestDelivery() > 0 && peers.ReachedByOthers(now) == 0 // a member that others reach has not failed
}

// bestDelivery returns the most bytes a second that any follower is receiving. It can exceed the
// rate of commits, while a follower that the quorum needs is catching up.
func (c *serviceCheck) bestDelivery() (bytesPerSecond int64) {
	for slot := range c.followers {
		bytesPerSecond = max(bytesPerSecond, c.followers[slot].delivered.perSecond(0))
	}
	return bytesPerSecond
}

// throughput returns an upper bound on the bytes a second that this primary's links carry, to the
// followers or from the gateways.
func (p *Progress) throughput() int64 {
	c := &p.service
	unseen := min(p.sample.State.UncommittedBytes, maxMessageBytes) // may be on its way
	if c.catchUpTime > 0 {
		unseen = maxMessageBytes // the quorum awaits a follower's backlog, which has already committed
	}
	committed := p.committed.perSecond(unseen)
	// Under overload the traffic comes in waves, and a replica that is no better could beat a trough.
	// Entries commit whole, so even the longer average may be one entry short, and repeated trials would find that moment.
	if span := c.sustained.span(); span >= p.tuning.Patience {
		committed = max(committed, c.sustained.perSecond(0)+int64(float64(c.sustained.lastStep)/span.Seconds()))
	}
	return max(committed, c.bestDelivery(), c.received.perSecond(0))
}
