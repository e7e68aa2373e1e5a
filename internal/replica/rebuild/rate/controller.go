package rate

import (
	"cmp"
	"slices"
	"time"
)

// The measurements behind these constants are in journal/delay-based-rebuild-rate-control.md,
// journal/rate-control-tolerates-jitter.md and journal/checks/rate-control-review.md. Many were
// tried first in the model in scheduler_test.go.
const (
	// queueTarget is the queueing delay, above the path's noise, at which the path counts as full.
	queueTarget = 400 * time.Microsecond
	// baseMemory is how long a minimum round trip is remembered. It must expire, since routes change.
	baseMemory = 10 * time.Second
	// jitterSamples is the number of round trips over which the jitter is averaged.
	jitterSamples = 32
	// Two answers arrived together if their polls were sent this many times further apart.
	bunchedRatio = 8
	// reactionTime, plus one round trip, is about how long a change of rate takes to show in the
	// round trips. It is also longer than most stalls of a busy processor.
	reactionTime = 80 * time.Millisecond

	// MinFlowRate is the lowest rate to which a Controller cuts. It leaves a flow enough
	// traffic to learn that its path has cleared.
	MinFlowRate = 64 << 10

	// A cut multiplies the rate by cutFactor at most.
	cutFactor = 0.95

	// Growth is a fraction of the rate, per second. It is minGrowth near the last maximum, and
	// rises by growthSlope times the relative distance from there, up to maxGrowth.
	minGrowth   = 0.05
	maxGrowth   = 1.2
	growthSlope = 4

	// Slow start ends noticeTime, plus a round trip, after the rate has crossed the capacity. On a short path
	// startGrowth reaches 10 Gbit/s within a second, and builds a queue of about 5 ms, once. A longer path grows
	// more slowly, so that the queue is the same.
	startGrowth = 4
	noticeTime  = 50 * time.Millisecond
)

// A Controller is a delay-based congestion controller. It finds the highest rate that one
// path can carry without a standing queue.
//
// Like LEDBAT, it takes round-trip time above the path's minimum for queueing delay. Unlike
// LEDBAT, it does not steer toward a standing queue, because commits would wait in that queue
// too. It stays just under the capacity, and learns the capacity by crossing it slowly. A rate
// that grows by a fraction g each second has built a queue of g·t²/2 seconds, t seconds after
// crossing. So at 5% a second, a queue is noticed and drained when it is about a millisecond long.
//
// As in CUBIC, the rate grows faster the further it is from the last maximum. Below the
// maximum, fast growth undoes a deep cut. Above the maximum, either the capacity has risen
// or the last cut was a false alarm.
//
// On a busy machine, a few slow round trips in a row are common, and a cut for each such run
// would take more than growth gives back. But that kind of delay comes suddenly and soon goes,
// whereas a real queue never lets a quick sample through. So a sudden delay at first only takes
// back the latest growth. The cut follows if the delay is still there after reactionTime.
type Controller struct {
	rate      float64 // bytes a second
	lastMax   float64 // the rate just before the last cut; zero until the first cut
	backedOff bool    // the flow has met a limit other than its path

	trips        [4]time.Duration // the latest round trips, newest first
	observedAt   time.Duration    // when trips[0] was measured
	minTrips     [2]time.Duration // the shortest round trip of this period, and of the last period
	periodAt     time.Duration    // when the period of minTrips[0] began
	shortestTrip time.Duration    // the shortest round trip ever seen
	jitter       time.Duration    // the mean difference between consecutive round trips
	samples      int              // the number of differences in that mean, up to jitterSamples

	reviewAt       time.Duration // when the next cut is considered; zero unless the path is full
	reviewedExcess time.Duration // the excess delay at the last review
}

// baseTrip returns the round trip of the path when it has no queue.
func (c *Controller) baseTrip() time.Duration { return min(c.minTrips[0], c.minTrips[1]) }

// baseHasRisen reports whether the base round trip is clearly longer than it once was.
func (c *Controller) baseHasRisen() bool {
	return c.baseTrip() > c.shortestTrip+queueTarget+2*c.jitter
}

// excessDelay returns the queueing delay above the target and the noise. It takes the least of
// the latest samples, since a single slow one says more about a processor than about the link.
func (c *Controller) excessDelay() time.Duration {
	return slices.Min(c.trips[:]) - c.baseTrip() - queueTarget - 2*c.jitter
}

// full reports whether the path has a queue.
func (c *Controller) full() bool { return c.excessDelay() > 0 }

// mayBeNoise reports whether the present delay looks like noise and not like a queue. A queue
// that this flow has built is either still short, or longer at each sample. On a jittery path,
// noise can look like either of those.
func (c *Controller) mayBeNoise() bool {
	growing := c.trips[0] > c.trips[1] && c.trips[1] > c.trips[2] && c.trips[2] > c.trips[3]
	long := slices.Max(c.trips[:])-c.baseTrip() > 2*(queueTarget+c.jitter)
	return c.jittery() || long && !growing
}

// jittery reports whether round trips vary by more than the delay that marks a full path.
func (c *Controller) jittery() bool { return c.samples == jitterSamples && c.jitter > queueTarget }

// observe takes one sample of the round-trip time.
func (c *Controller) observe(now, trip time.Duration) {
	trip = max(trip, 1)
	c.shortestTrip = min(cmp.Or(c.shortestTrip, trip), trip)
	switch {
	case c.minTrips[0] == 0 || now-c.periodAt > baseMemory:
		c.minTrips = [2]time.Duration{trip, trip}
		c.periodAt = now
	case now-c.periodAt > baseMemory/2:
		c.minTrips = [2]time.Duration{trip, c.minTrips[0]}
		c.periodAt = now
	default:
		c.minTrips[0] = min(c.minTrips[0], trip)
	}
	// TCP delivers in order, so polls that follow a lost packet wait for it to be resent, and then
	// arrive together. Such a group counts as one sample: its last, which waited least.
	arrivalGap := now - c.observedAt
	sendGap := arrivalGap + c.trips[0] - trip
	c.observedAt = now
	if arrivalGap < sendGap/bunchedRatio {
		c.trips[0] = trip
		return
	}
	// A queue changes smoothly and noise doesn't, so the difference between consecutive samples
	// measures the noise. Each difference is capped, so that one stall can't hide a later queue.
	if c.trips[0] != 0 && !c.full() {
		difference := min((trip - c.trips[0]).Abs(), queueTarget+2*c.jitter)
		c.samples = min(c.samples+1, jitterSamples)
		c.jitter += (difference - c.jitter) / time.Duration(c.samples)
	}
	copy(c.trips[1:], c.trips[:])
	c.trips[0] = trip
}

// adjust updates the rate for one tick. The usual growth is multiplied by gain, which is zero
// for a flow that does not use all the rate it has.
func (c *Controller) adjust(now, elapsed time.Duration, gain float64) {
	if !c.full() {
		c.reviewAt = 0
		c.rate *= 1 + c.growth(gain)*elapsed.Seconds()
		return
	}
	reaction := reactionTime + c.baseTrip()
	if c.reviewAt == 0 {
		// The path has just become full. Take back the growth that the samples don't yet show.
		c.rate = max(c.rate/(1+c.growth(1)*reaction.Seconds()), MinFlowRate)
		c.reviewAt = now
		c.reviewedExcess = 0
		if c.mayBeNoise() {
			c.reviewAt += reactionTime
		}
	}
	if now < c.reviewAt {
		return
	}
	// Unless the queue is already shrinking, cut deeply enough to drain it by the next review,
	// but by no more than half.
	if c.excessDelay() > c.reviewedExcess*9/10 {
		c.cut(max(cutFactor-c.excessDelay().Seconds()/reaction.Seconds(), 0.5))
	}
	c.reviewAt = now + reaction
	c.reviewedExcess = c.excessDelay()
}

// cut multiplies the rate by factor, and remembers the old rate as the last maximum.
func (c *Controller) cut(factor float64) {
	c.lastMax = c.rate
	c.rate = max(c.rate*factor, MinFlowRate)
}

// backOff multiplies the rate by factor, for a reason other than the path. The last maximum stays as it is.
// Slow start has overshot by the time that such a reason shows, so it ends with half its rate, as in TCP.
func (c *Controller) backOff(factor float64) {
	if c.lastMax == 0 && !c.backedOff {
		factor = 0.5
	}
	c.rate *= factor
	c.backedOff = true
}

// growth returns the fraction by which the rate may grow in a second.
func (c *Controller) growth(gain float64) float64 {
	switch {
	case gain == 0:
		return 0
	case c.lastMax == 0 && c.backedOff:
		return maxGrowth
	case c.lastMax == 0: // slow start: the flow has yet to find the limit of its path
		nearness := noticeTime.Seconds() / (noticeTime + c.baseTrip()).Seconds()
		return max(startGrowth*nearness*nearness, maxGrowth)
	}
	distance := max(c.rate/c.lastMax-1.01, cutFactor-c.rate/c.lastMax, 0)
	return min(gain*(minGrowth+growthSlope*distance), maxGrowth)
}
