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
	// leastRate keeps a flow alive enough to learn that its path has cleared.
	leastRate = 64 << 10

	// The rate is multiplied by these when the path is full.
	backOff         = 0.92
	yieldingBackOff = 0.7
	deepestBackOff  = 0.5

	// These are relative growth in a second.
	searchGrowth = 1.2  // while the path's capacity is unknown or far off
	creepGrowth  = 0.03 // just under it
	creepTime    = 2 * time.Second
)

// A throttle finds the rate that one path can carry without a queue.
//
// Like LEDBAT it watches round trips, but it doesn't hold a standing queue, since
// commits would wait in it too. It stays just under the capacity, and learns
// where that is by crossing it slowly. A rate that grows by a fraction g a second
// has queued g·t²/2 of delay t after it crosses, so at 3% a second the queue is
// noticed, and drained, before it reaches a millisecond. The longer no queue is
// seen, the faster the rate grows, so that freed capacity is soon taken up.
type throttle struct {
	rate float64 // bytes a second

	trips  [4]time.Duration // the latest round trips, newest first
	bases  [2]time.Duration // the shortest in this period and in the last
	baseAt time.Duration
	jitter time.Duration // the usual step from one round trip to the next
	steps  int           // how many it is the mean of

	knee     float64 // the rate at the last cut; zero if there has been none
	cutAt    time.Duration
	cutQueue time.Duration
}

// base returns the path's round trip when it is empty.
func (t *throttle) base() time.Duration { return min(t.bases[0], t.bases[1]) }

// queue returns the delay that all the latest probes met. One slow probe says
// more about a scheduler than about the link.
func (t *throttle) queue() time.Duration { return max(slices.Min(t.trips[:])-t.base(), 0) }

// excess returns how much of that delay is more than the target and the noise.
func (t *throttle) excess() time.Duration { return t.queue() - queueTarget - 2*t.jitter }

func (t *throttle) full() bool { return t.excess() > 0 }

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
		t.steps = min(t.steps+1, 32)
		t.jitter += (step - t.jitter) / time.Duration(t.steps)
	}
	copy(t.trips[1:], t.trips[:])
	t.trips[0] = trip
}

// adjust moves the rate on by one tick. A hungry flow is using all of its rate,
// and a yielding one is to lose any contest for a bottleneck.
func (t *throttle) adjust(now, elapsed time.Duration, hungry, yielding bool) {
	if !t.full() {
		t.cutQueue = 0
		if hungry {
			t.rate *= 1 + t.growth(now, yielding)*elapsed.Seconds()
		}
		return
	}
	// A cut takes a round trip and a few probes to show. If the queue is shorter
	// by then, it was enough.
	queue := t.queue()
	if now-t.cutAt < t.base()+60*time.Millisecond {
		return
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

func (t *throttle) scale(factor float64) { t.rate, t.knee = t.rate*factor, t.knee*factor }

func (t *throttle) searching() bool { return t.knee == 0 }

func (t *throttle) growth(now time.Duration, yielding bool) float64 {
	if t.searching() || !yielding && t.rate < (backOff-0.03)*t.knee {
		return searchGrowth
	}
	overdue := max(now-t.cutAt-creepTime, 0).Seconds()
	return min(creepGrowth+0.05*overdue*overdue, searchGrowth)
}

const (
	strainTicks     = 32
	strainAllowance = 700 * time.Microsecond
)

// A strain tells whether copying is slowing this replica's commits, through a
// disk or a processor that no probe would show to be busy.
//
// It compares latency now with latency while nobody copied hard. If commits have
// slowed for a reason of their own, the copy falls toward its floor, the slower
// latency becomes the usual one, and the copy speeds up again.
type strain struct {
	worst    [strainTicks]time.Duration // by tick
	ticks    int
	usual    time.Duration
	strained bool
}

// observe takes the worst commit latency of one tick, or zero if there was none.
func (s *strain) observe(latency time.Duration, copyingHard bool) {
	s.worst[s.ticks] = latency
	if s.ticks++; s.ticks < strainTicks {
		return
	}
	s.ticks = 0
	slices.Sort(s.worst[:])
	seen, _ := slices.BinarySearch(s.worst[:], 1)
	if seen > strainTicks*3/4 { // too few commits to judge by
		s.strained = false
		return
	}
	median := s.worst[(seen+strainTicks)/2]
	switch {
	case s.usual == 0:
		s.usual = median
	case !copyingHard:
		s.usual += (median - s.usual) / 3
	}
	s.strained = copyingHard && median > s.usual+s.usual/10+strainAllowance
}
