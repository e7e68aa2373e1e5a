package executor

import "time"

// A busyClock adds up the time for which execution has had work.
type busyClock struct {
	sum   time.Duration // of the busy spells that have ended
	since time.Duration // when the present spell began
	busy  bool
}

func (c *busyClock) start(now time.Duration) {
	if !c.busy {
		c.since, c.busy = now, true
	}
}

func (c *busyClock) stop(now time.Duration) {
	c.sum, c.busy = c.total(now), false
}

func (c *busyClock) total(now time.Duration) time.Duration {
	if c.busy {
		return c.sum + max(now-c.since, 0)
	}
	return c.sum
}
