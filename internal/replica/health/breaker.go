package health

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// A link that fails only now and then can pass a trial by luck. So a breaker that soon opens again
// waits for relapseFactor times Tuning.TrialPause, as in the damping of route flaps.
const relapseFactor = 4

// A breaker is a circuit breaker for one of a replica's jobs: to lead, or to take clients' writes.
// The traffic that showed the fault has gone elsewhere, so only a [trial] closes the breaker.
type breaker struct {
	open     bool
	proof    TrialRequest  // what that trial must show
	starved  vsr.SlotSet   // the followers to which the links failed, if the others' did not
	trialAt  time.Duration // when it is due; zero if none is
	closedAt time.Duration // when a trial last closed the breaker; zero if none has

	// easedPause, if set, replaces Tuning.TrialPause before a trial that asks for clearly less than the one that failed.
	easedPause time.Duration
}

func (b *breaker) due(now time.Duration) bool { return b.trialAt != 0 && now >= b.trialAt }

// trip opens the breaker, for links that could not exceed a rate.
func (b *breaker) trip(now time.Duration, tuning Tuning, bytesPerSecond int64) {
	pause := tuning.TrialPause
	if b.closedAt != 0 && now-b.closedAt < relapseFactor*pause {
		pause *= relapseFactor
	}
	*b = breaker{open: true, proof: TrialRequest{BytesPerSecond: clearlyMore(bytesPerSecond)}, trialAt: now + pause}
}

func (b *breaker) close(now time.Duration) {
	if b.open {
		b.closedAt = now
	}
	b.open, b.trialAt = false, 0
}

// failed notes a failed trial, and halves the rate for the next, but keeps a margin over what the present load needs.
// The link may have been merely full, and no link can beat its own capacity.
func (b *breaker) failed(now time.Duration, tuning Tuning, neededRate int64) {
	rate := b.proof.BytesPerSecond
	b.proof.BytesPerSecond = min(rate, max(rate/2, clearlyMore(neededRate)))
	b.open, b.trialAt = true, now+tuning.TrialPause
	if b.easedPause != 0 && clearlyMore(b.proof.BytesPerSecond) < rate {
		b.trialAt = now + b.easedPause
	}
}

// reviewGateway opens the gateway's breaker on the primary's verdict. If beacons to or from the primary
// fail, there can be no such verdict, and it is enough that this gateway's writes are late.
func (p *Progress) reviewGateway(now, elapsed, late time.Duration) {
	state, b := p.sample.State, &p.gatewayBreaker
	if state.InTouch && state.Primary != p.primary {
		p.primary, p.unheard, p.trial = state.Primary, verdict{}, nil
		if b.open {
			b.trialAt = now // the fault may have been the last primary's
		} else if p.led && !p.leaderBreaker.open {
			b.trialAt, b.proof = now+p.tuning.TrialPause, TrialRequest{} // a thin link may be why this replica leads no more
		}
		p.led = false
	}
	exchanges := p.peers.exchangesBeacons(now, state.Primary) && !p.peers.beaconOverdue(now, state.Primary)
	writesLate := p.sample.GatewayWait > p.peers.usualRTT(state.Primary)+2*late
	p.unheard.update(!state.Leading && !exchanges && writesLate, elapsed, p.tuning.Patience)
	// A fresh verdict counts even before this replica follows again, since the beacon that brings it also lets clients back.
	blamed := exchanges && p.peers.Peer(state.Primary).Progress.GatewayLate || state.InTouch && p.unheard.holds
	switch {
	case state.Leading:
		b.open, b.trialAt, p.led = false, 0, true // the primary's gateway needs no link
	case blamed && !b.open:
		// A gateway that was already sending its clients away has forwarded little, and any link could beat that.
		b.trip(now, p.tuning, max(p.forwarded.perSecond(0), p.gatewayShare()))
		b.easedPause = p.tuning.TrialSpan // clients are waiting, so only the late round must drain first
		p.unheard = verdict{}
	}
}

// gatewayShare returns the bytes a second that each gateway would forward, if they shared the present load evenly.
// A replica that lags may see no commit for seconds, so it goes by the primary's progress too.
func (p *Progress) gatewayShare() int64 {
	load := max(p.committed.perSecond(0), p.peers.Peer(p.sample.State.Primary).done.leastPerSecond(trafficSpan))
	return load / int64(p.peers.membership.Slots().Len())
}
