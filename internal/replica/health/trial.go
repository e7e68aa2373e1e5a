package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

const (
	// minTrialBytes exceeds a jumbo frame, so that every trial fills a packet.
	minTrialBytes = 16 << 10
	// firstTrialNumber keeps the numbers of a trial's canaries apart from those of a [linkProof].
	firstTrialNumber = 2 * firstCanaryNumber
	// A trial that allows for jitter gets slackPerJitter times the jitter beyond normalJitter.
	slackPerJitter = 4
	// Each such trial that fails doubles the pause before the next, up to longestSlackPause times Tuning.TrialPause.
	longestSlackPause = 20
)

// A TrialRequest asks a follower to show that its links could serve a primary.
type TrialRequest struct {
	Number         uint64 // zero if nothing is asked
	BytesPerSecond int64  // to each peer
	LinksAreFull   bool   // the present primary's links are the reason for the trial
	WithSpare      bool   // one more peer than a quorum needs must keep up
}

// A TrialResult answers a [TrialRequest].
type TrialResult struct {
	Number uint64
	Passed bool
}

// A trial tests by slow start whether this replica can exchange data at some rate with enough peers at once.
// Each round sends every target a larger [canary]. The trial ends at the first round that is late,
// so a thin or full link gets little more than it has just carried.
type trial struct {
	number  uint64      // of the request; zero if the replica is testing itself
	breaker *breaker    // for which it is testing itself
	targets vsr.SlotSet // all get canaries, and so share this replica's link
	counted vsr.SlotSet // the targets whose receipts count
	needed  int         // how many of those must keep up
	lenient bool        // a quorum's trial has slack for jitter
	padding ProbeKind   // [ProbeRequest] tests both directions
	suspect vsr.SlotSet // the primary, if its links may be full; it sends no padding back

	rounds   []round // the present round comes first
	canaries [vsr.MaxSlots]canary
	timely   int // how many targets have kept up in the present round
}

type round struct {
	bytes   int
	allowed time.Duration
}

// plan sizes the rounds. The last takes Tuning.TrialSpan at the trial's rate. Each earlier round is allowed
// a quarter more than the time of the largest, which is less than the margin of [clearlyMore], so a full link fails.
// Slack lengthens the earlier rounds' time, and the last round's bytes too, so that the trial proves no less.
func (t *trial) plan(bytesPerSecond int64, slack time.Duration, tuning Tuning) {
	rate := float64(max(bytesPerSecond, 1))
	bytes := int(min(max(rate*(tuning.TrialSpan+slack).Seconds(), minTrialBytes), maxCanaryBytes))
	span := time.Duration(min(float64(bytes)/rate, tuning.Patience.Seconds()) * float64(time.Second))
	early := span/8*5/4 + slack
	t.rounds = slices.Compact([]round{{min(bytes/32, largeFrameBytes), early}, {bytes / 32, early}, {bytes / 8, early}, {bytes, span}})
}

// beginTrial begins the trial that the primary asks for, or one that a breaker is due for.
func (p *Progress) beginTrial(now time.Duration) *trial {
	state := p.sample.State
	switch request := p.peers.Peer(state.Primary).Progress.Request; {
	case !state.InTouch:
	case !state.Leading && request.Number != 0 && request.Number != p.lastResult.Number:
		t := p.quorumTrial(now, request)
		if !request.LinksAreFull {
			t.rounds = t.rounds[len(t.rounds)-1:]
		}
		return t
	case p.gatewayBreaker.due(now):
		primary := vsr.SetOf(state.Primary)
		t := &trial{breaker: &p.gatewayBreaker, targets: primary, counted: primary, needed: 1}
		t.padding = ProbeLoad // results overtake entries, so the way back may be full
		t.plan(max(t.breaker.proof.BytesPerSecond, p.gatewayShare()), p.slackFor(p.peers.jitter(now)), p.tuning)
		return t
	case p.leaderBreaker.due(now) && !p.service.failing:
		request := p.leaderBreaker.proof
		request.BytesPerSecond = max(request.BytesPerSecond, p.committed.perSecond(0))     // a link that cannot carry the load is still too slow
		if t := p.quorumTrial(now, request); t.counted.Len() > p.peers.followersNeeded() { // in a bare quorum, every commit needs this link
			t.breaker = &p.leaderBreaker
			if starved := t.breaker.starved & t.counted; starved != 0 {
				t.targets, t.counted, t.needed = starved, starved, starved.Len()
			}
			return t
		}
	}
	return nil
}

// quorumTrial returns a trial that sends to every member as a primary would, and needs a quorum to keep up.
func (p *Progress) quorumTrial(now time.Duration, request TrialRequest) *trial {
	t := &trial{number: request.Number, needed: p.peers.followersNeeded()}
	t.targets = p.peers.otherMembers().Where(func(slot vsr.Slot) bool { return p.peers.Reachable(now, slot) })
	t.counted = t.targets.Where(func(slot vsr.Slot) bool { return p.peers.Peer(slot).keepsPace() })
	// A replica cannot be asked for a spare that does not exist, unless it is to replace a primary that waits for one.
	if request.WithSpare && (t.counted.Len() > t.needed || request.LinksAreFull) {
		t.needed++
	}
	if request.LinksAreFull {
		// The suspect primary counts only where it must. Its link is then tested in the direction that is not full, so the margin applies twice.
		t.suspect = vsr.SetOf(p.sample.State.Primary)
		if others := t.counted &^ t.suspect; others.Len() >= t.needed {
			t.counted = others
		} else {
			request.BytesPerSecond = clearlyMore(request.BytesPerSecond)
		}
	}
	bareQuorum := t.targets.Len() <= t.needed
	if bareQuorum && request.LinksAreFull {
		// Beacons between followers don't cross the primary's link. If they queue, a follower's link is full, whoever leads.
		// One packet could miss that queue, which empties now and then.
		t.counted &^= (t.counted &^ t.suspect).Where(p.peers.queues)
	}
	// A queue on a full link looks like jitter, and slack would let the last round onto that link.
	var slack time.Duration
	if !p.slowed() {
		p.slackPause = 0
	} else if !bareQuorum && now-p.slackAt >= p.slackPause {
		slack, p.slackAt = p.slackFor(p.peers.jitter(now)), now
	}
	t.lenient = slack > 0
	t.plan(request.BytesPerSecond, slack, p.tuning)
	if bareQuorum {
		t.rounds[0].allowed /= 2 // every commit needs these links, so the first packet must show that there is room
	}
	return t
}

func (p *Progress) slackFor(jitter time.Duration) time.Duration {
	return min(slackPerJitter*max(jitter-normalJitter, 0), p.tuning.TrialSpan)
}

// runTrial begins a trial that is due, sends its next round once the last has passed, and acts on its outcome.
func (p *Progress) runTrial(now time.Duration) []ProbeSend {
	t := p.trial
	switch {
	case t == nil:
		p.trial = p.beginTrial(now)
		if p.trial != nil {
			p.counters.Trials++
			return p.sendRound(now)
		}
	case t.timely >= t.needed && len(t.rounds) > 1:
		t.rounds = t.rounds[1:]
		return p.sendRound(now)
	case t.timely >= t.needed:
		p.endTrial(now, true)
	case t.timely+t.counted.Where(func(slot vsr.Slot) bool { return p.awaits(now, slot) }).Len() < t.needed:
		p.counters.FailedTrials++
		if t.lenient {
			p.slackPause = min(max(2*p.slackPause, p.tuning.TrialPause), longestSlackPause*p.tuning.TrialPause)
		}
		p.endTrial(now, false)
	}
	return nil
}

func (p *Progress) sendRound(now time.Duration) []ProbeSend {
	t := p.trial
	if t.counted.Len() < t.needed {
		return nil // the trial cannot pass, and canaries would only delay the quorum that is left
	}
	t.timely = 0
	p.roundsSent++
	c := canary{number: firstTrialNumber + 2*p.roundsSent, bytes: t.rounds[0].bytes, sentAt: now}
	c.pieces = min(max(c.bytes/minTrialBytes, 1), 2*canaryPieces)
	var frames [vsr.MaxSlots][]Probe
	for slot := range t.targets.All {
		t.canaries[slot], frames[slot] = c, c.frames(t.padding)
	}
	sends := interleave(&frames)
	for i := range sends {
		if to := sends[i].To; t.suspect.Has(to) {
			sends[i].Kind, sends[i].Apart = ProbeLoad, !t.counted.Has(to) // only the connection for entries shows what entries would get
		}
	}
	return sends
}

// awaits reports whether a target's last receipt for the present round may still come in time.
func (p *Progress) awaits(now time.Duration, slot vsr.Slot) bool {
	t, rtt := p.trial, p.peers.usualRTT(slot)
	if t.suspect.Has(slot) {
		rtt = p.tuning.Patience / 2
	}
	return t.canaries[slot].bytes != 0 && now-t.canaries[slot].sentAt-rtt <= t.rounds[0].allowed
}

// onReceipt takes in a reply that may be for the present round.
func (p *Progress) onReceipt(now time.Duration, from vsr.Slot, reply Probe) {
	t := p.trial
	if t == nil || !t.counted.Has(from) || !p.awaits(now, from) {
		return
	}
	if c := &t.canaries[from]; c.answered(now, reply) {
		if c.measure(reply.Receipt, 0, false).took <= t.rounds[0].allowed {
			t.timely++
		}
		c.bytes = 0
	}
}

func (p *Progress) endTrial(now time.Duration, passed bool) {
	switch b := p.trial.breaker; {
	case b == nil:
		p.lastResult = TrialResult{Number: p.trial.number, Passed: passed}
		p.peers.HastenBeacon(now)
	case passed:
		b.close(now)
	case b == &p.gatewayBreaker:
		b.failed(now, p.tuning, p.gatewayShare())
	default:
		// Any link would do for an idle primary, and this breaker turns no client away. So it eases only under load.
		b.failed(now, p.tuning, cmp.Or(p.committed.perSecond(0), b.proof.BytesPerSecond))
	}
	p.trial = nil
}
