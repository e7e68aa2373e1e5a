package rebuild

import (
	"slices"
	"time"
)

const (
	// queueTarget is the queueing delay at which a path counts as full.
	queueTarget = 400 * time.Microsecond
	// baseMemory is how long the shortest round trip is believed: routes change.
	baseMemory = time.Minute
	// doubtTime is the longest that a delay may last and still pass for noise.
	doubtTime = 150 * time.Millisecond
	// A delay must last this many times the path's jitter, up to maxPatience, before
	// the rate is cut for it.
	patiencePerJitter = 60
	maxPatience       = 80 * time.Millisecond
	// jitterSteps is over how many probes the jitter is averaged.
	jitterSteps = 32
	// noticeTime is about how long a queue grows before the probes show it.
	noticeTime = 100 * time.Millisecond
	// leastRate keeps a flow alive enough to learn that its path has cleared.
	leastRate = 64 << 10

	// The rate is multiplied by these when the path is full.
	backOff         = 0.92
	yieldingBackOff = 0.7
	deepestBackOff  = 0.5

	// These are relative growth in a second. Between them, it rises with the
	// distance from the rate at which the path was last full.
	creepGrowth  = 0.05
	searchGrowth = 1.2
	growthSlope  = 6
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
// outrun the growth. But a real queue never lets one quick probe through. So the
// first answer to a delay is only to take back the latest growth, which stops a
// queue of our making from growing, and the cut waits to see whether it stays.
type throttle struct {
	rate float64 // bytes a second

	trips  [4]time.Duration // the latest round trips, newest first
	bases  [2]time.Duration // the shortest in this period and in the last
	baseAt time.Duration
	jitter time.Duration // the usual step from one round trip to the next
	steps  int           // how many it is the mean of
	// usualDelay is what probes have met over the last second or so. No queue of our
	// making lasts that long.
	usualDelay time.Duration

	fullSince time.Duration // zero unless the path seems full

	knee     float64 // the rate at the last cut; zero if there has been none
	cutAt    time.Duration
	cutQueue time.Duration // zero once the queue has gone

	doubt struct { // what to go back to, if the queue is gone in time
		rate, knee float64
		until      time.Duration
	}
	undoneAt time.Duration
}

// base returns the path's round trip when it is empty.
func (t *throttle) base() time.Duration { return min(t.bases[0], t.bases[1]) }

// queue returns the delay that all the latest probes met. One slow probe says
// more about a scheduler than about the link.
func (t *throttle) queue() time.Duration { return max(slices.Min(t.trips[:])-t.base(), 0) }

// excess returns how much of that delay is more than the target and the noise.
func (t *throttle) excess() time.Duration { return t.queue() - queueTarget - 2*t.jitter }

func (t *throttle) full() bool { return t.excess() > 0 }

// unsteady reports whether round trips scatter by more than a full link would add.
func (t *throttle) unsteady() bool { return t.steps == jitterSteps && t.jitter > queueTarget }

// burden weighs the rate by the jitter, which is mostly the donor's wait for a
// processor. Commits that need that donor wait likewise.
func (t *throttle) burden() float64 { return t.rate * max(t.jitter, queueTarget).Seconds() }

// observe takes a probe's round trip.
func (t *throttle) observe(now, trip time.Duration) {
	trip = max(trip, 1)
	switch {
	case t.bases[0] == 0:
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
	t.usualDelay += (trip - t.base() - t.usualDelay) / 64
	copy(t.trips[1:], t.trips[:])
	t.trips[0] = trip
}

// adjust moves the rate on by one tick. A hungry flow is using all of its rate,
// and a yielding one is to lose any contest for a bottleneck.
func (t *throttle) adjust(now, elapsed time.Duration, hungry, yielding bool) {
	if t.full() {
		if t.fullSince == 0 {
			t.fullSince = now
			t.rate = max(t.rate/(1+t.growth(yielding)*noticeTime.Seconds()), leastRate)
		}
		if now-t.fullSince >= min(patiencePerJitter*t.jitter, maxPatience) {
			t.drain(now, yielding)
		}
		return
	}
	if t.fullSince = 0; now < t.doubt.until {
		t.rate, t.knee, t.doubt.until, t.undoneAt = t.doubt.rate, t.doubt.knee, 0, now
	}
	if t.cutQueue = 0; hungry {
		t.rate *= 1 + t.growth(yielding)*elapsed.Seconds()
	}
}

// drain cuts the rate until the queue shrinks.
func (t *throttle) drain(now time.Duration, yielding bool) {
	queue := t.queue()
	if t.cutQueue == 0 {
		// A queue of our making builds up slowly. One that appears all at once and is
		// soon gone was a burst or a busy processor, and its cut is undone. If it then
		// comes straight back, it was ours after all.
		if t.excess() > queueTarget+t.jitter && now-t.undoneAt > t.base()+doubtTime && !yielding {
			t.doubt.rate, t.doubt.knee, t.doubt.until = t.rate, t.knee, now+t.base()+doubtTime
		}
	} else if now-t.cutAt < t.base()+60*time.Millisecond {
		return // the last cut has not yet shown
	}
	if t.cutQueue == 0 || queue > t.cutQueue*9/10 {
		factor := backOff
		if yielding {
			factor = yieldingBackOff
		}
		t.cut(now, max(deepestBackOff, factor-10*t.excess().Seconds()))
	}
	t.cutAt, t.cutQueue = now, queue
}

func (t *throttle) cut(now time.Duration, factor float64) {
	t.knee, t.cutAt = t.rate, now
	t.rate = max(t.rate*factor, leastRate)
}

// ease slows the flow for a cause that is not the path's, and so leaves the knee
// where it is, to be returned to as soon as the cause has gone.
func (t *throttle) ease() { t.rate, t.doubt.until = t.rate*0.8, 0 }

func (t *throttle) scale(factor float64) {
	t.rate, t.knee, t.doubt.until = t.rate*factor, t.knee*factor, 0
}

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
