package flow

import (
	"slices"
	"testing"
	"time"
)

const tick = 10 * time.Millisecond

// A chase is a model of a primary and one replica that is behind it. Rates are in operations a tick.
type chase struct {
	offered, capacity int // the primary's
	pace              int // the most that the straggler can execute
	neverAway         bool
	hangsAt           time.Duration // when it ceases to execute, if ever
	starved           bool
	neverSeated       bool          // even once it is level
	isolatedAt        time.Duration // when the primary hears nobody for a second, if ever
	watch             func(now time.Duration, heldBack bool)
}

// run returns when the straggler first caught up, or zero, and the share of what it
// could have executed meanwhile that the primary did.
func (c chase) run(limit time.Duration) (caughtUp time.Duration, share float64) {
	const lag = 1_000_000
	throttle := NewCatchUpThrottle(Tuning{Tick: tick}.WithDefaults(), 2)
	ours, theirs, waiting, now := lag+1, 1, 0, time.Duration(0)
	for ; now < limit && caughtUp == 0; now += tick {
		waiting = min(waiting+c.offered, 20*c.capacity)
		executing := waiting >= c.capacity && !throttle.Paused()
		if executing {
			ours, waiting = ours+c.capacity, waiting-c.capacity
		}
		if now == c.hangsAt && now > 0 {
			c.pace = 0
		}
		theirs = min(theirs+c.pace, ours)
		if theirs == ours && !c.neverSeated {
			caughtUp = now
		}
		peers := []Follower{1: {Reachable: true, Position: uint64(theirs), Votes: !c.neverSeated && (c.neverAway || now > 0)}}
		alone := c.isolatedAt > 0 && now >= c.isolatedAt && now < c.isolatedAt+time.Second
		if alone {
			clear(peers)
		}
		throttle.Observe(now, peers, alone)
		if c.watch != nil {
			c.watch(now, throttle.pauseOwed > throttle.slack()/2)
		}
		throttle.Tick(now, executing)
		if throttle.ReviewDue(now) {
			throttle.Review(now, uint64(ours), peers, c.starved)
		}
	}
	return caughtUp, float64(ours-lag) / float64(min(c.offered, c.capacity)*int(now/tick))
}

func TestAStragglerCatchesUpUnderOverload(t *testing.T) {
	for _, c := range []chase{
		{offered: 3000, capacity: 1000, pace: 1000},
		{offered: 3000, capacity: 1000, pace: 800},
		{offered: 1000, capacity: 3000, pace: 900, starved: true},
	} {
		if caughtUp, share := c.run(time.Minute); caughtUp == 0 || share < 0.4 {
			t.Errorf("%+v: it caught up after %v, while the primary did %.2f of its work", c, caughtUp, share)
		}
	}
}

func TestAStragglerCostsLittleWhereHelpIsNeedlessOrIneffective(t *testing.T) {
	for name, test := range map[string]struct {
		chase
		share float64
	}{
		"time to spare": {chase{offered: 1000, capacity: 3000, pace: 900}, 0.99},
		"gaining":       {chase{offered: 900, capacity: 1000, pace: 1200}, 0.99},
		"merely slower": {chase{offered: 3000, capacity: 1000, pace: 800, neverAway: true}, 0.999},
		"primary away":  {chase{offered: 3000, capacity: 1000, pace: 800, neverAway: true, isolatedAt: time.Minute}, 0.999},
		"never seated":  {chase{offered: 3000, capacity: 1000, pace: 1000, neverSeated: true}, 0.99},
		"crawling":      {chase{offered: 3000, capacity: 1000, pace: 100}, 0.99},
		"hanging":       {chase{offered: 3000, capacity: 1000, pace: 900, hangsAt: 10 * time.Second, starved: true}, 0.99},
		"too slow":      {chase{offered: 3000, capacity: 1000, pace: 400}, 0.9},
	} {
		if _, share := test.run(2 * time.Hour); share < test.share {
			t.Errorf("%s: the primary did %.2f of its work", name, share)
		}
	}
}

func TestWritesAreHeldBackForThreeMinutesInAnyHalfHourAtMost(t *testing.T) {
	var held []time.Duration
	most := 0
	chase{offered: 3000, capacity: 1000, pace: 400, watch: func(now time.Duration, heldBack bool) {
		if heldBack {
			held = append(held, now)
			first, _ := slices.BinarySearch(held, now-30*time.Minute)
			most = max(most, len(held)-first)
		}
	}}.run(2 * time.Hour)
	if d := time.Duration(most) * tick; d > 3*time.Minute || len(held) < 3*most {
		t.Errorf("they were held back for %v in half an hour, and %v in all", d, time.Duration(len(held))*tick)
	}
}
