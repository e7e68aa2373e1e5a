package rebuild

import (
	"cmp"
	"slices"
	"time"
)

const (
	// queueTarget is the delay, beyond the path's noise, at which it counts as full.
	queueTarget = 400 * time.Microsecond
	// baseMemory is how long the shortest round trip is believed: routes change.
	baseMemory = 10 * time.Second
	// jitterSteps is over how many probes the jitter is averaged.
	jitterSteps = 32
	// reactionTime, plus a round trip, is about how long a change of rate takes to show
	// in the probes. It is also longer than most of a busy processor's stalls.
	reactionTime = 80 * time.Millisecond
	// leastRate keeps a flow alive enough to learn that its path has cleared.
	leastRate = 64 << 10

	// These are the shallowest cuts.
	backOff         = 0.95
	yieldingBackOff = 0.7
	// The rate's relative growth in a second rises from the first of these to the second,
	// by growthSlope times its distance from the knee.
	creepGrowth  = 0.05
	searchGrowth = 1.2
	growthSlope  = 4
)

// A throttle finds the rate that one path can carry without a queue.
//
// Like LEDBAT it watches round trips, but it doesn't hold a standing queue, since
// commits would wait in it too. It stays just under the capacity, and learns
// where that is by crossing it slowly. A rate that grows by a fraction g a second
// has queued g·t²/2 of delay t after it crosses, so at 5% a second the queue is
// noticed, and drained, at about a millisecond. As in CUBIC, the rate grows faster
// the further it is from that knee: below it, to undo a deep cut, and above it,
// because the capacity has risen or the last queue was only a busy processor.
//
// On a busy machine a few slow probes in a row are common, and a cut for each would
// outrun the growth. But such a delay comes all at once and soon goes, whereas a real
// queue never lets one quick probe through. So a sudden delay only takes back the
// latest growth, and the cut waits to see whether it stays.
type throttle struct {
	rate float64 // bytes a second
	knee float64 // the rate at the last cut; zero if there has been none

	trips  [4]time.Duration // the latest round trips, newest first
	bases  [2]time.Duration // the shortest in this period and in the last
	baseAt time.Duration
	best   time.Duration // the shortest ever
	jitter time.Duration // the usual step from one round trip to the next
	steps  int           // how many it is the mean of

	reviewAt time.Duration // zero unless the path is full
	reviewed time.Duration // the queue at the last review
}

// base returns the path's round trip when it is empty.
func (t *throttle) base() time.Duration { return min(t.bases[0], t.bases[1]) }

// lengthened reports whether the base has been shorter than it is.
func (t *throttle) lengthened() bool { return t.base() > t.best+queueTarget+2*t.jitter }

// excess returns how much of the delay that all the latest probes met is more than the
// target and the noise. One slow probe says more about a scheduler than about the link.
func (t *throttle) excess() time.Duration {
	return slices.Min(t.trips[:]) - t.base() - queueTarget - 2*t.jitter
}

func (t *throttle) full() bool { return t.excess() > 0 }

// sudden reports whether the delay came as noise does. A queue of our making is either
// still short, or longer at each probe, but on an unsteady path noise can look like both.
func (t *throttle) sudden() bool {
	growing := t.trips[0] > t.trips[1] && t.trips[1] > t.trips[2] && t.trips[2] > t.trips[3]
	return t.unsteady() || !growing && slices.Max(t.trips[:])-t.base() > 2*(queueTarget+t.jitter)
}

// unsteady reports whether round trips scatter by more than a full link would add.
func (t *throttle) unsteady() bool { return t.steps == jitterSteps && t.jitter > queueTarget }

// burden weighs the rate by the jitter, which is mostly the donor's wait for a
// processor. Commits that need that donor wait likewise.
func (t *throttle) burden() float64 { return t.rate * max(t.jitter, queueTarget).Seconds() }

// observe takes a probe's round trip.
func (t *throttle) observe(now, trip time.Duration) {
	trip = max(trip, 1)
	t.best = min(cmp.Or(t.best, trip), trip)
	switch {
	case t.bases[0] == 0 || now-t.baseAt > baseMemory:
		t.bases, t.baseAt = [2]time.Duration{trip, trip}, now
	case now-t.baseAt > baseMemory/2:
		t.bases, t.baseAt = [2]time.Duration{trip, t.bases[0]}, now
	default:
		t.bases[0] = min(t.bases[0], trip)
	}
	// A queue of our making changes smoothly, and noise doesn't. Each step counts
	// for little, so that one stall can't blind the throttle.
	if t.trips[0] != 0 && !t.full() {
		step := min((trip - t.trips[0]).Abs(), queueTarget+2*t.jitter)
		t.steps = min(t.steps+1, jitterSteps)
		t.jitter += (step - t.jitter) / time.Duration(t.steps)
	}
	copy(t.trips[1:], t.trips[:])
	t.trips[0] = trip
}

// adjust moves the rate on by one tick. A hungry flow is using all of its rate,
// and a yielding one is to lose any contest for a bottleneck.
func (t *throttle) adjust(now, elapsed time.Duration, hungry, yielding bool) {
	if !t.full() {
		t.reviewAt = 0
		if hungry {
			t.rate *= 1 + t.growth(yielding)*elapsed.Seconds()
		}
		return
	}
	reaction := reactionTime + t.base()
	if t.reviewAt == 0 {
		t.rate = max(t.rate/(1+t.growth(yielding)*reaction.Seconds()), leastRate)
		t.reviewAt, t.reviewed = now, 0
		if t.sudden() {
			t.reviewAt += reactionTime
		}
	}
	if now < t.reviewAt {
		return
	}
	// A cut is deep enough to drain the queue by the next review, but no more than half.
	if t.excess() > t.reviewed*9/10 {
		factor := backOff
		if yielding {
			factor = yieldingBackOff
		}
		t.cut(max(factor-t.excess().Seconds()/reaction.Seconds(), 0.5))
	}
	t.reviewAt, t.reviewed = now+reaction, t.excess()
}

func (t *throttle) cut(factor float64) { t.rate, t.knee = max(t.rate*factor, leastRate), t.rate }

func (t *throttle) searching() bool { return t.knee == 0 }

func (t *throttle) growth(yielding bool) float64 {
	if t.searching() {
		return searchGrowth
	}
	distance := max(t.rate/t.knee-1.01, 0)
	if !yielding {
		distance = max(distance, backOff-t.rate/t.knee)
	}
	return min(creepGrowth+growthSlope*distance, searchGrowth)
}
