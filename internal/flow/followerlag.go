package flow

import (
	"cmp"
	"time"
)

// The lab scenario "hostile/storm" showed the need for this bound.
const (
	// A pause leaves a queue too, but shows nothing about rates. So an overload must last for
	// minOverloadedPeriods before it is acted on.
	minOverloadedPeriods = 2
	// Limiting the rate keeps the queue long, which looks like overload. So the fourth period,
	// and every 16th after it, runs without a limit, to test whether the overload is real.
	firstUnlimitedPeriod = 4
	unlimitedEvery       = 16
)

// A FollowerLagBound is a token-bucket rate limit on an overloaded primary, which bounds how long
// a failover takes.
//
// An overloaded cluster runs at the speed of its fastest quorum, and the other followers fall ever
// further behind. If a member of that quorum dies, nothing commits until the next fastest
// follower, the spare, has caught up. So under overload, when callers are being refused anyway, the
// primary keeps the spare within about [Tuning.FollowerLag] of work.
//
// It never waits for a spare that has under a third of the quorum's rate, since that would cost
// more than the failure would. The lag of such a spare has no bound.
type FollowerLagBound struct {
	tick, period, targetLag time.Duration

	reviewedAt        time.Duration
	primaryPosition   uint64  // at the last review
	sparePosition     uint64  // at the last review
	overloadedPeriods int     // in a row
	peakRate          float64 // the primary's most operations a second in those periods
	spareRate         float64 // operations a second; smoothed, since a lagging follower executes in bursts

	rate   float64 // the limit in operations a second, or zero for none
	tokens float64 // operations that may be proposed; negative after a large batch
}

// NewFollowerLagBound returns a bound that imposes no limit yet.
func NewFollowerLagBound(t Tuning) FollowerLagBound {
	return FollowerLagBound{tick: t.Tick, period: t.FollowerLagPeriod, targetLag: t.FollowerLag}
}

// Rate returns the limit in operations a second, or zero if there is none.
func (b *FollowerLagBound) Rate() float64 { return b.rate }

// Paused reports whether the primary should propose nothing for now.
func (b *FollowerLagBound) Paused() bool { return b.rate > 0 && b.tokens < 0 }

// Spend takes the tokens for operations that are being proposed.
func (b *FollowerLagBound) Spend(operations int) {
	if b.rate > 0 {
		b.tokens -= float64(operations)
	}
}

// Tick refills the bucket, which holds one tick's tokens.
func (b *FollowerLagBound) Tick() {
	refill := b.rate * b.tick.Seconds()
	b.tokens = min(b.tokens+refill, refill)
}

// ReviewDue reports whether a period has passed since the last review.
func (b *FollowerLagBound) ReviewDue(now time.Duration) bool { return now-b.reviewedAt >= b.period }

// Review ends a period and sets the limit for the next. It is given the last positions that the
// primary and the spare have executed. The spare's is zero if there is no spare.
func (b *FollowerLagBound) Review(now time.Duration, primary, spare uint64, overloaded bool) {
	perSecond := func(from, to uint64) float64 {
		return float64(to-min(from, to)) / (now - b.reviewedAt).Seconds()
	}
	if overloaded {
		b.overloadedPeriods++
		b.peakRate = max(b.peakRate, perSecond(b.primaryPosition, primary))
	} else {
		b.overloadedPeriods = 0
		b.peakRate = 0
	}
	latestRate := perSecond(cmp.Or(b.sparePosition, spare), spare)
	b.spareRate += (latestRate - b.spareRate) / 3
	lowRate, highRate := min(latestRate, b.spareRate), max(latestRate, b.spareRate)
	lag := float64(primary - min(spare, primary)) // operations

	// The limit equals the spare's own rate at the target lag, and is higher at a smaller lag.
	b.rate = max(2*lowRate-lag/b.targetLag.Seconds(), b.spareRate/2)

	exempt := b.overloadedPeriods%unlimitedEvery == firstUnlimitedPeriod
	sustained := b.overloadedPeriods >= minOverloadedPeriods && !exempt
	noUsefulSpare := spare == 0 || highRate <= b.peakRate/3
	nearEnough := lag < highRate*b.targetLag.Seconds()/2
	if !sustained || noUsefulSpare || nearEnough {
		b.rate, b.tokens = 0, 0
	}
	b.reviewedAt = now
	b.primaryPosition, b.sparePosition = primary, spare
}
