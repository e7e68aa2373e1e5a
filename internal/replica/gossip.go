package replica

import (
	"math"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/status"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

const unreachable = time.Duration(math.MaxInt64 / 4)

// gossip is what replicas learn from each other's beacons: who is there, and how far away.
type gossip struct {
	peers      [vsr.MaxSlots]peer
	nextBeacon time.Duration

	outplacedSince time.Duration // zero unless another replica would lead better
	bystander      bool          // the primary has a quorum well before it hears from this replica
}

type peer struct {
	Beacon
	heard         time.Duration // zero if never
	hungUp        bool          // its connections have closed since
	roundTrips    [16]time.Duration
	samples       int
	nextComplaint time.Duration
}

// roundTrip is the least of the latest samples: the link, without its queues.
func (p *peer) roundTrip() time.Duration {
	if p.samples == 0 {
		return unreachable
	}
	return slices.Min(p.roundTrips[:min(p.samples, len(p.roundTrips))])
}

// latestRoundTrip is the lesser of the last two.
func (p *peer) latestRoundTrip() time.Duration {
	if p.samples < 2 {
		return p.roundTrip()
	}
	return min(p.roundTrips[(p.samples-1)%len(p.roundTrips)], p.roundTrips[(p.samples-2)%len(p.roundTrips)])
}

// unrest is how much longer than the least the usual one is.
func (p *peer) unrest() time.Duration {
	trips := p.roundTrips
	taken := trips[:min(p.samples, len(trips))]
	slices.Sort(taken)
	if len(taken) == 0 {
		return 0
	}
	return taken[len(taken)/2] - taken[0]
}

func (r *Replica) reachable(p *peer) bool { return p.heard != 0 && r.now-p.heard < 2*r.tuning.Election }

func (r *Replica) onBeacon(slot vsr.Slot, m Beacon, sameLog bool) {
	p := &r.gossip.peers[slot]
	if !sameLog {
		m.Eligible, m.Hashes, m.Checkpoints = false, Marks{}, Marks{}
	} else {
		r.revocationLag.hear(m.Revocations, m.Applied, &r.executor.stored, r.now+r.tuning.Election)
	}
	p.Beacon, p.heard, p.hungUp = m, r.now, false
	if m.Echo != 0 && m.Echo <= r.now {
		p.roundTrips[p.samples%len(p.roundTrips)] = r.now - m.Echo
		p.samples++
	}
	r.divergence.hear(slot, m)
}

func (r *Replica) tickGossip() {
	g := &r.gossip
	if r.now < g.nextBeacon {
		return
	}
	g.nextBeacon = r.now + 2*r.tuning.Heartbeat
	self := Beacon{Sent: r.now, Role: r.role(), Eligible: r.eligible(), Reach: r.reach(), Position: r.Position(), Applied: r.applied()}
	self.Space = r.space.report
	self.Revocations = digestRevocations(&r.executor.stored.Settings)
	self.Backlogged = r.executor.stored.FlushDue || r.executor.stored.CompactDue
	r.divergence.announce(&self, &r.executor.stored)
	if progress := r.agent.Progress(); progress.Active() {
		self.Rebuild = &progress
	}
	for slot := range vsr.Slot(len(r.config.Sites)) {
		if slot == r.config.Slot {
			continue
		}
		m := self
		if p := &g.peers[slot]; r.reachable(p) {
			m.Echo = p.Sent + r.now - p.heard
		}
		r.env.SendUrgent(slot, m.append(r.timedHeader(beaconChannel, r.state.Sender)))
	}
	primary := &g.peers[r.state.Primary]
	g.bystander = r.state.InTouch && r.reachable(primary) && primary.samples > 0 && clearlyNearer(primary.Reach, primary.roundTrip())
	r.protocol.SetElectionTimeout(r.electionTimeout())
	r.placeLeadership(self.Reach)
}

// eligible reports whether this replica could take over as primary at once.
func (r *Replica) eligible() bool {
	return r.ready() && !r.stopping && !r.executor.blocked && !r.space.gauge.Full() && r.state.Commit.Index <= r.applied()+closeEnough
}

// reach returns the round trip to the nearest quorum of voters.
func (r *Replica) reach() time.Duration { return r.reachBy((*peer).roundTrip) }

func (r *Replica) reachBy(roundTrip func(*peer) time.Duration) time.Duration {
	var trips []time.Duration
	for slot := range r.gossip.peers {
		if p := &r.gossip.peers[slot]; r.reachable(p) && p.Role.Votes() {
			trips = append(trips, roundTrip(p))
		}
	}
	if needed := r.config.membership().Faults(); len(trips) >= needed {
		slices.Sort(trips)
		return trips[needed-1]
	}
	return unreachable
}

// unrest returns how much the round trips vary, even to the calmest quorum. Distance
// delays every beacon alike. A busy processor delays each differently, and even the
// luckiest somewhat.
func (r *Replica) unrest() time.Duration {
	var unrests []time.Duration
	for slot := range r.gossip.peers {
		// Not only those within reach: after a stall of this replica's own, none is.
		if p := &r.gossip.peers[slot]; p.heard != 0 && r.now-p.heard < 10*r.tuning.Election {
			unrests = append(unrests, p.unrest())
		}
	}
	if needed := r.config.membership().Faults(); len(unrests) >= needed {
		slices.Sort(unrests)
		return unrests[needed-1]
	}
	return 0
}

// electionTimeout is up to three times the usual on machines that are short of
// processors. There a sound primary stalls now and then, for tens of times the unrest,
// and a new one would do the same.
func (r *Replica) electionTimeout() time.Duration {
	const calm, stretch = 2 * time.Millisecond, 40
	unrest := r.unrest()
	if r.state.InTouch && !r.state.Leading {
		unrest = max(unrest, r.gossip.peers[r.state.Primary].unrest())
	}
	return r.tuning.Election + min(stretch*max(unrest-calm, 0), 2*r.tuning.Election)
}

// certainReach is the part of the reach that is surely distance. There is no point in
// giving away work for the rest: whoever took it would be as busy.
func (r *Replica) certainReach() time.Duration { return max(r.reach()-2*r.unrest(), 0) }

// clearlyNearer needs a wide margin, so that leadership doesn't chase noise.
func clearlyNearer(a, b time.Duration) bool { return a+a/2+2*time.Millisecond < b }

// degraded reports whether clients would do much better at another replica: at any, if
// this one's disk lags, or at the one next door, if its link is slow.
func (r *Replica) degraded() bool {
	if r.lag.chronic {
		return r.ready()
	}
	reach := r.certainReach()
	for slot, site := range r.config.Sites {
		p := &r.gossip.peers[slot]
		if site == r.config.Sites[r.config.Slot] && r.reachable(p) && p.Eligible && clearlyNearer(p.Reach, reach) {
			return r.ready()
		}
	}
	return false
}

// bestSuccessor returns the eligible follower that is nearest to a quorum, or
// this replica's own slot if there is none.
func (r *Replica) bestSuccessor() vsr.Slot {
	best, nearest := r.config.Slot, unreachable
	for slot := range r.gossip.peers {
		p := &r.gossip.peers[slot]
		if r.reachable(p) && p.Eligible && p.Role == status.Follower && (nearest == unreachable || clearlyNearer(p.Reach, nearest)) {
			best, nearest = vsr.Slot(slot), p.Reach
		}
	}
	return best
}

// placeLeadership lets well-placed replicas stand first in an election, and moves
// a primary that has been badly placed for a while.
func (r *Replica) placeLeadership(reach time.Duration) {
	g, rank := &r.gossip, 0
	for slot := range g.peers {
		p := &g.peers[slot]
		earlier := vsr.Slot(slot) < r.config.Slot && !clearlyNearer(reach, p.Reach)
		if r.reachable(p) && p.Eligible && p.Role != status.Primary && (earlier || clearlyNearer(p.Reach, reach)) {
			rank++
		}
	}
	r.protocol.SetRank(rank)

	best := r.bestSuccessor()
	switch {
	case r.state.Leading && r.stopping:
		r.protocol.HandOver(best, "it is stopping")
	case !r.state.Leading || best == r.config.Slot || !clearlyNearer(g.peers[best].Reach, r.certainReach()):
		g.outplacedSince = 0
	case g.outplacedSince == 0:
		g.outplacedSince = r.now
	case r.now-g.outplacedSince > 8*r.tuning.Election:
		r.probe("leadership moves nearer to a quorum")
		r.protocol.HandOver(best, "another replica is nearer to a quorum")
		g.outplacedSince = 0
	}
}
