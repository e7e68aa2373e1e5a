package health

import (
	"cmp"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/status"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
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

const (
	// maxMessageBytes is the most that can be on its way to a follower and show no progress yet.
	maxMessageBytes = 512 << 10
	// A better place for the primary is no emergency. So the primary waits misplacedFactor times
	// Tuning.Patience before it looks for one, and placementPauseFactor times Tuning.TrialPause
	// after a nearer replica has failed its trial.
	misplacedFactor      = 3
	placementPauseFactor = 20
	// A trial shows in the primary's throughput for settleFactor times Tuning.Patience: its probes
	// must leave the links, and then the window of the measurement.
	settleFactor = 2
)

// clearlyMore returns a rate that exceeds the given rate by enough to be worth a change of primary.
// The margin also covers the error of a short trial.
func clearlyMore(bytesPerSecond int64) int64 { return bytesPerSecond + bytesPerSecond/2 }

// A succession is a primary's search for a better primary. It asks one follower at a time for a
// trial, and hands over to the first that passes, if the reason still holds.
type succession struct {
	view      vsr.View
	decided   bool          // the handover has begun
	decidedAt time.Duration // when it began
	misplaced verdict
	missing   verdict       // some follower reaches replicas that this primary does not
	slowSince time.Duration // when the verdict on execution began; zero while there is none

	request   TrialRequest // the trial that is awaited; zero if there is none
	candidate vsr.Slot
	askedAt   time.Duration

	failures    [vsr.MaxSlots]failure
	lastFailure failure // of any candidate
}

// A failure is a follower's last failed trial. The zero value means that there has been none.
type failure struct {
	at             time.Duration
	bytesPerSecond int64
	unanswered     bool
}

// reviewPrimary reports whether this replica, as the primary, should hand over now, and to whom.
func (p *Progress) reviewPrimary(now, elapsed time.Duration) (Reason, vsr.Slot) {
	s, state := &p.succession, p.sample.State
	if !state.Leading || !state.Voter || s.view != state.View {
		*s = succession{view: state.View}
		return "", 0
	}
	if s.decided {
		p.restAfterLongHandover(now)
		return "", 0
	}
	reason := p.reasonToHandOver(now, elapsed)
	slow := reason != "" && reason != FartherFromQuorum && reason != MissesReplicas
	if slow && p.cutOffFromQuorum(now) {
		return p.decide(now, reason), p.peers.config.Slot // no trial can be arranged, so no successor is named
	}
	if s.request.Number == 0 {
		if reason != "" {
			p.askForTrial(now, reason)
		}
		return "", 0
	}

	request, result := s.request, p.peers.Peer(s.candidate).Progress.Result
	patience := 2*p.tuning.Patience + time.Duration(wholeTrain)*p.peers.usualRTT(s.candidate) // each earlier stage takes a round trip
	if result.Number != request.Number && now-s.askedAt < patience {
		return "", 0
	}
	s.request = TrialRequest{}
	if result.Number != request.Number || !result.Passed {
		s.failures[s.candidate] = failure{at: now, bytesPerSecond: request.BytesPerSecond, unanswered: result.Number != request.Number}
		s.lastFailure = s.failures[s.candidate]
		return "", 0
	}
	// The primary may have recovered during the trial, or have some other reason by now.
	provedBetter := request.LinksAreFull && request.BytesPerSecond >= clearlyMore(p.throughput())*8/9
	if reason == "" || reason == LinksAreSlow && !provedBetter {
		return "", 0
	}
	return p.decide(now, reason), s.candidate
}

// decide notes that this primary hands over, and returns the reason.
func (p *Progress) decide(now time.Duration, reason Reason) Reason {
	if reason == LinksAreSlow {
		p.suspectLinks(now, &p.slowLinks, p.throughput())
		p.slowLinks.withSpare = p.links.slowSpare
	}
	p.succession.decided, p.succession.decidedAt = true, now
	p.counters.Handovers++
	return reason
}

// restAfterLongHandover puts off this replica's own trial, if its handover has outlasted the pause before that trial.
// Otherwise the probes would fill its thin link just as the successor first needs acknowledgements from it.
func (p *Progress) restAfterLongHandover(now time.Duration) {
	if now-p.succession.decidedAt > p.tuning.TrialPause {
		p.nextTrialAt = max(p.nextTrialAt, now+p.tuning.TrialPause)
	}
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

// cutOffFromQuorum reports whether beacons fail, in one direction or both, between this replica
// and enough peers to make a quorum of their own.
func (p *Progress) cutOffFromQuorum(now time.Duration) bool {
	cutOff := 0
	for slot := range p.peers.slots() {
		exchanges := p.peers.exchangesBeacons(now, slot) && !p.succession.failures[slot].unanswered
		if slot != p.peers.config.Slot && !exchanges {
			cutOff++
		}
	}
	return cutOff > p.peers.followersNeeded()
}

func (p *Progress) reasonToHandOver(now, elapsed time.Duration) Reason {
	s := &p.succession
	best := p.peers.BestSuccessor(now)
	misplaced := best != p.peers.config.Slot && p.peers.betterPlaced(now, best)
	s.misplaced.update(misplaced, elapsed, misplacedFactor*p.tuning.Patience)
	missing := p.peers.otherMembers().Where(func(slot vsr.Slot) bool { return p.maySucceed(now, slot, MissesReplicas) }) != 0
	s.missing.update(missing, elapsed, misplacedFactor*p.tuning.Patience)
	s.slowSince = cmp.Or(s.slowSince, now)
	if !p.execution.verdict.holds {
		s.slowSince = 0
	}
	// If commits wait for this disk, a new view may have to as well. So that is tried only once the fault has lasted.
	othersCommit := p.sample.State.Commit.Index > p.sample.State.Durable
	switch {
	case p.disk.stalled && (othersCommit || p.disk.verdict.holds):
		return DiskHasStalled
	case p.execution.verdict.holds && p.execution.slowNow:
		return ExecutionIsSlow
	case p.links.verdict.holds && p.links.holdsWritesUp():
		return LinksAreSlow
	case s.missing.holds && missing:
		return MissesReplicas
	case s.misplaced.holds && misplaced:
		return FartherFromQuorum
	}
	return ""
}

// throughput returns an upper bound on the bytes a second that this primary's links carry, to the
// followers or from the gateways.
func (p *Progress) throughput() int64 {
	unseen := min(p.sample.State.UncommittedBytes, maxMessageBytes) // may be on its way
	if p.links.catchUpTime > 0 {
		unseen = maxMessageBytes // the quorum awaits a follower's backlog, which has already committed
	}
	committed := p.committed.perSecond(unseen)
	// Under overload the traffic comes in waves, and a replica that is no better could beat a trough.
	// Entries commit whole, so even the longer average may be one entry short, and repeated trials would find that moment.
	if span := p.sustained.span(); span >= p.tuning.Patience {
		committed = max(committed, p.sustained.perSecond(0)+int64(float64(p.sustained.lastStep)/span.Seconds()))
	}
	return max(committed, p.links.bestDelivery(), p.received.perSecond(0))
}

// trialFor returns the trial that a successor must pass. If the primary's links are at fault, the
// successor's must be clearly better. Otherwise they must only be no worse.
//
// A trial slows the primary wherever the two share a link, as replicas in one site do. So a trial
// that closely follows a failed one is no easier. Otherwise each would lower the rate for the next,
// until a follower that is no better passed.
func (p *Progress) trialFor(now time.Duration, reason Reason) TrialRequest {
	if reason != LinksAreSlow {
		// A better place is not worth the spare. A stalled disk or processor is.
		keepSpare := (reason == FartherFromQuorum || reason == MissesReplicas) && !p.links.noSpare
		return TrialRequest{BytesPerSecond: p.committed.perSecond(0), WithSpare: keepSpare}
	}
	rate := clearlyMore(p.throughput())
	if last := p.succession.lastFailure; now-last.at < settleFactor*p.tuning.Patience {
		rate = max(rate, last.bytesPerSecond)
	}
	return TrialRequest{BytesPerSecond: rate, LinksAreFull: true, WithSpare: p.links.slowSpare}
}

// askForTrial chooses a candidate and asks it for a trial, if any candidate is due for one.
//
// Every candidate is tried in turn. If all fail, the cluster is overloaded, and they are
// tried again after a pause. A candidate is due at once if the primary has become clearly slower.
func (p *Progress) askForTrial(now time.Duration, reason Reason) {
	s, request := &p.succession, p.trialFor(now, reason)
	pause := p.tuning.TrialPause
	if reason == FartherFromQuorum {
		pause *= placementPauseFactor
	}
	// On full links, a trial that began before the last one's probes had left would add to their queue.
	sinceFailure := now - s.lastFailure.at
	drained := reason != LinksAreSlow || s.lastFailure.at == 0 || s.lastFailure.unanswered || sinceFailure >= p.tuning.Patience
	best := p.peers.config.Slot
	for slot := range p.peers.slots() {
		failed := s.failures[slot]
		// A trial on full links ends with its pilot, and costs so little that each candidate has its own pause.
		rested := sinceFailure >= pause || reason == LinksAreSlow && drained && now-failed.at >= pause
		due := failed.at == 0 && drained || rested || clearlyMore(request.BytesPerSecond) < failed.bytesPerSecond
		if due && p.maySucceed(now, slot, reason) && (best == p.peers.config.Slot || p.triedBefore(slot, best)) {
			best = slot
		}
	}
	if best == p.peers.config.Slot {
		return
	}
	request.Number = uint64(p.sample.State.Incarnation) + uint64(now) // differs from any earlier primary's
	s.request, s.candidate, s.askedAt = request, best, now
	p.peers.HastenBeacon(now)
}

// maySucceed reports whether a follower would be a better primary, provided that it passes a trial.
func (p *Progress) maySucceed(now time.Duration, slot vsr.Slot, reason Reason) bool {
	peer := p.peers.Peer(slot)
	if !p.peers.eligible(now, slot) || peer.Role != status.Follower {
		return false
	}
	fault := peer.Progress.Fault
	switch reason {
	case LinksAreSlow:
		// A follower's link may have seemed slow only because this primary is at its other end.
		return fault != status.SlowDisk && fault != status.SlowExecution
	case MissesReplicas:
		return fault == status.NoFault && p.peers.reachesMore(now, slot)
	case DiskHasStalled:
		return fault == status.NoFault
	case ExecutionIsSlow:
		// Whatever stalls one replica's execution may well stall all. A follower may have used the
		// last of its memory to get further, so it must also have flushed the results. A long
		// compaction looks like an unfinished flush, so that condition lapses in the end.
		flushed := !peer.Backlogged || now-p.succession.slowSince > 3*p.tuning.Patience
		return fault == status.NoFault && !peer.Progress.ExecutionLate && flushed
	default:
	}
	return fault == status.NoFault && p.peers.betterPlaced(now, slot)
}

// triedBefore orders candidates: those that failed longest ago, then those without a fault, and
// then those that are clearly nearer to a quorum.
func (p *Progress) triedBefore(a, b vsr.Slot) bool {
	first, second := p.peers.Peer(a), p.peers.Peer(b)
	if failures := &p.succession.failures; failures[a].at != failures[b].at {
		return failures[a].at < failures[b].at
	}
	if sound := first.Progress.Fault == status.NoFault; sound != (second.Progress.Fault == status.NoFault) {
		return sound
	}
	return clearlyNearer(first.QuorumRTT, second.QuorumRTT)
}
