package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// A Reason is why a primary hands over, as the end of a sentence about the primary.
type Reason string

// The reasons for which a [Progress] monitor replaces a primary.
const (
	LinksAreSlow    Reason = "its links are much slower than another replica's"
	ExecutionIsSlow Reason = "it executes much more slowly than the others"
	DiskHasStalled  Reason = "its disk lags the others'"
	// Every commit waits for the primary's round trip to a quorum.
	FartherFromQuorum Reason = "another replica is nearer to a quorum"
	// A replica that the primary cannot reach serves no clients, and cannot get its seat back after a restart.
	MissesReplicas Reason = "another replica reaches members or standbys that it cannot"
)

// urgent reports whether the reason makes writes late.
func (r Reason) urgent() bool {
	return r == LinksAreSlow || r == ExecutionIsSlow || r == DiskHasStalled
}

const (
	// A better place for the primary is no emergency. So the primary waits misplacedFactor times
	// Tuning.Patience before it looks for one, and placementPauseFactor times Tuning.TrialPause
	// after a nearer replica has failed its trial.
	misplacedFactor      = 3
	placementPauseFactor = 20
	// A trial shows in the primary's throughput for settleFactor times Tuning.Patience: its canaries
	// must leave the links, and then the window of the measurement.
	settleFactor = 2
)

// clearlyMore returns a rate that exceeds the given rate by enough to be worth a change of primary.
// The margin also covers the error of a short trial.
func clearlyMore(bytesPerSecond int64) int64 { return bytesPerSecond + bytesPerSecond/2 }

// A succession is a primary's search for a better primary. Late writes alone do not tell a grey primary from an overload.
// So the primary asks one follower at a time for a [trial], and hands over to the first that passes, if the reason still holds.
type succession struct {
	view      vsr.View
	decided   bool // the handover has begun
	misplaced verdict

	candidate vsr.Slot              // the last that was asked
	awaiting  bool                  // its result has yet to come
	attempts  [vsr.MaxSlots]attempt // the last with each follower
}

type attempt struct {
	TrialRequest
	at         time.Duration // when it began, or ended if it has; zero if there has been none
	unanswered bool
}

// reviewPrimary reports whether this replica, as the primary, should hand over now, and to whom.
func (p *Progress) reviewPrimary(now, elapsed time.Duration) (Reason, vsr.Slot) {
	s, state := &p.succession, p.sample.State
	if !state.Leading || !state.Voter || s.view != state.View {
		*s = succession{view: state.View}
		return "", 0
	}
	if s.decided {
		if b := &p.leaderBreaker; b.open { // its canaries must not fill a thin link just as the successor first needs acknowledgements
			b.trialAt = max(b.trialAt, now+p.tuning.TrialPause)
		}
		return "", 0
	}
	switch reason, candidates := p.reasonToHandOver(now, elapsed); {
	case reason.urgent() && p.cutOffFromQuorum(now):
		return p.decide(now, reason), state.Slot // no trial can be arranged, so no successor is named
	case !s.awaiting:
		p.askForTrial(now, reason, candidates)
	case p.candidatePassed(now, reason):
		return p.decide(now, reason), s.candidate
	}
	return "", 0
}

// reasonToHandOver also returns the followers that would do better, provided that they pass a trial.
func (p *Progress) reasonToHandOver(now, elapsed time.Duration) (Reason, vsr.SlotSet) {
	peers, state := p.peers, p.sample.State
	followers := peers.otherMembers().Where(func(slot vsr.Slot) bool { return peers.Peer(slot).Role == status.Follower })
	sound := followers.Where(func(slot vsr.Slot) bool { return peers.sound(now, slot) })
	reachMore := followers.Where(func(slot vsr.Slot) bool { return peers.reachesMore(now, slot) })
	nearer := sound.Where(func(slot vsr.Slot) bool { return peers.betterPlaced(now, slot) && !p.queueExplainsDistance(now, slot) })
	misplaced := &p.succession.misplaced
	misplaced.update(sound&reachMore|nearer != 0, elapsed, misplacedFactor*p.tuning.Patience)
	switch {
	// If commits wait for this disk, a new view may have to as well. So that is tried only once the fault has lasted.
	case p.disk.stalled && (state.Commit.Index > state.Durable || p.disk.verdict.holds):
		return DiskHasStalled, sound
	case p.execution.verdict.holds && p.execution.slowNow:
		// Whatever stalls one replica's execution may well stall all. A follower may have used the
		// last of its memory to get further, so it must also have flushed the results. A long
		// compaction looks like an unfinished flush, so that condition lapses in the end.
		return ExecutionIsSlow, sound.Where(func(slot vsr.Slot) bool {
			peer := peers.Peer(slot)
			return !peer.Progress.ExecutionLate && (!peer.Backlogged || p.execution.slowFor > 3*p.tuning.Patience)
		})
	case p.service.verdict.holds && p.service.failing:
		// A follower may have seemed slow, or have fallen behind, only because this primary is at the other end of its link.
		return LinksAreSlow, followers.Where(func(slot vsr.Slot) bool {
			return peers.Peer(slot).keepsPace() && (peers.eligible(now, slot) || reachMore.Has(slot))
		})
	case p.starvesOnlyBystanders():
		return LinksAreSlow, (sound &^ p.service.starved).Where(func(slot vsr.Slot) bool { return peers.Peer(slot).BadLinks&p.service.starved == 0 })
	case misplaced.holds && sound&reachMore != 0:
		return MissesReplicas, sound & reachMore
	case misplaced.holds && nearer != 0:
		return FartherFromQuorum, nearer
	}
	return "", 0
}

// starvesOnlyBystanders reports whether this primary serves its quorum but starves another follower, and a trial could show that a successor would not.
// A trial asks for at most a quorum and a spare. Only with up to five members are those all of the successor's other followers.
func (p *Progress) starvesOnlyBystanders() bool {
	trialCoversAll := p.peers.otherMembers().Len()-1 <= p.peers.followersNeeded()+1
	return p.service.starved != 0 && !p.service.failing && trialCoversAll
}

// queueExplainsDistance reports whether this primary may seem farther from a quorum than a peer only because it sends entries.
// A steady load keeps a short queue on its links, which shows as no jitter, and which any successor would have too.
func (p *Progress) queueExplainsDistance(now time.Duration, slot vsr.Slot) bool {
	const steadyQueue = 2 * time.Millisecond // journal/bugs/stall-steady-queue-moves-the-primary.md
	return p.committed.perSecond(0) > 0 && !clearlyNearer(p.peers.Peer(slot).QuorumRTT, p.peers.quorumDistance(now)-steadyQueue)
}

// cutOffFromQuorum reports whether beacons fail, in one direction or both, between this replica
// and enough peers to make a quorum of their own.
func (p *Progress) cutOffFromQuorum(now time.Duration) bool {
	cutOff := p.peers.otherMembers().Where(func(slot vsr.Slot) bool {
		return !p.peers.exchangesBeacons(now, slot) || p.succession.attempts[slot].unanswered
	})
	return cutOff.Len() > p.peers.followersNeeded()
}

// askForTrial asks the candidates in turn. If all fail, the cluster is overloaded, and each is
// asked again after a pause, or as soon as the primary has become clearly slower.
func (p *Progress) askForTrial(now time.Duration, reason Reason, candidates vsr.SlotSet) {
	s, request := &p.succession, p.trialFor(now, reason)
	pause, last := p.tuning.TrialPause, s.attempts[s.candidate]
	if reason == FartherFromQuorum {
		pause *= placementPauseFactor
	}
	// On full links, a trial that began before the last one's canaries had left would add to their queue.
	drained := !last.LinksAreFull || p.slowed() || now-last.at >= p.tuning.Patience
	due := candidates.Where(func(slot vsr.Slot) bool {
		own := s.attempts[slot]
		rested := own.at == 0 || now-own.at >= pause
		return drained && rested || clearlyMore(request.BytesPerSecond) < own.BytesPerSecond
	})
	if due == 0 {
		return
	}
	s.candidate = slices.MinFunc(slices.Collect(due.All), func(a, b vsr.Slot) int {
		return cmp.Or(cmp.Compare(s.attempts[a].at, s.attempts[b].at), p.peers.compareCandidates(a, b))
	})
	request.Number = uint64(p.sample.State.Incarnation) + uint64(now) // differs from any earlier primary's
	s.attempts[s.candidate], s.awaiting = attempt{request, now, s.attempts[s.candidate].unanswered}, true
	p.peers.HastenBeacon(now)
}

// trialFor returns the trial that a successor must pass. If the primary's links are at fault, the
// successor's must be clearly better. Otherwise they must only be no worse.
//
// A trial slows the primary wherever the two share a link, as replicas in one site do. So a trial
// that closely follows a failed one is no easier. Otherwise each would lower the rate for the next,
// until a follower that is no better passed.
func (p *Progress) trialFor(now time.Duration, reason Reason) TrialRequest {
	spares := p.service.useful - p.peers.followersNeeded()
	if reason != LinksAreSlow { // a better place is not worth the spare, but a stalled disk or processor is
		return TrialRequest{BytesPerSecond: p.committed.perSecond(0), WithSpare: !reason.urgent() && spares > 0}
	}
	rate := clearlyMore(p.throughput())
	if last := p.succession.attempts[p.succession.candidate]; now-last.at < settleFactor*p.tuning.Patience {
		rate = max(rate, last.BytesPerSecond)
	}
	return TrialRequest{BytesPerSecond: rate, LinksAreFull: true, WithSpare: spares == 0 && p.sample.WaitsForSpare || p.starvesOnlyBystanders()}
}

// candidatePassed reports whether the candidate has just passed a trial that answers the present reason.
func (p *Progress) candidatePassed(now time.Duration, reason Reason) bool {
	s := &p.succession
	asked, result := &s.attempts[s.candidate], p.peers.Peer(s.candidate).Progress.Result
	answered := result.Number == asked.Number
	passed := answered && result.Passed
	// A symptom may come and go from tick to tick, so a pass is kept for a while.
	reasonLapsed := reason == "" || reason == LinksAreSlow && !asked.LinksAreFull
	pending := !answered || passed && reasonLapsed
	if pending && now-asked.at < 2*p.tuning.Patience+3*p.peers.usualRTT(s.candidate) { // each early round takes a round trip
		return false
	}
	s.awaiting, asked.at, asked.unanswered = false, now, !answered
	provedBetter := asked.LinksAreFull && (asked.WithSpare || !p.starvesOnlyBystanders()) && asked.BytesPerSecond >= clearlyMore(p.throughput())*8/9
	if passed && (reason == "" || reason == LinksAreSlow && !provedBetter) {
		*asked = attempt{} // the primary has recovered meanwhile, so this candidate may be asked again at once
		return false
	}
	return passed
}

// decide notes that this primary hands over, and returns the reason.
func (p *Progress) decide(now time.Duration, reason Reason) Reason {
	if reason == LinksAreSlow {
		p.leaderBreaker.trip(now, p.tuning, p.throughput())
		p.leaderBreaker.proof.WithSpare = p.trialFor(now, reason).WithSpare
		if p.starvesOnlyBystanders() {
			p.leaderBreaker.starved = p.service.starved
		}
	}
	p.succession.decided = true
	p.counters.Handovers++
	return reason
}

// drainTime returns for how long this primary should go on sending its log to the successor: twice
// what its backlog should take. If the primary resigns sooner, the follower with the longest log is elected,
// which may be no better. That takes about two patiences to correct, so a longer wait is not worth it.
func (p *Progress) drainTime() time.Duration {
	longest := 2 * p.tuning.Patience
	seconds := float64(p.sample.State.UncommittedBytes) / float64(max(p.committed.perSecond(0), 1))
	if seconds > longest.Seconds() {
		return 0
	}
	return min(time.Duration(2*seconds*float64(time.Second)), longest)
}
