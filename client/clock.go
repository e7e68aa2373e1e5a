package client

import (
	"context"
	"math"
	"math/rand/v2"
	"time"
)

// grain is the least time between two runs of the timer.
const grain = time.Millisecond

// An instant is a reading of the monotonic clock: a third the size of a time.Time.
type instant int64

const never = instant(math.MaxInt64)

func (c *Client) now() instant                    { return instant(time.Since(c.crowd.epoch)) }
func (t instant) add(d time.Duration) instant     { return t + instant(d) }
func (t instant) since(old instant) time.Duration { return time.Duration(t - old) }

func (c *Client) instantOf(deadline time.Time) instant {
	if deadline.IsZero() {
		return c.now().add(min(c.options.Timeout, math.MaxInt64/2))
	}
	return instant(deadline.Sub(c.crowd.epoch))
}

// backoff doubles from first to limit, and draws from the upper half of that.
func backoff(failures int, first, limit time.Duration) time.Duration {
	delay := min(first<<min(failures, 16), limit)
	return delay/2 + rand.N(delay/2)
}

// wakeBy makes sure that tick runs no later than t. It is cheap when that is
// already so, which under load is nearly always.
func (c *Client) wakeBy(t instant) {
	if t >= c.wakeAt {
		return
	}
	now := c.now()
	c.wakeAt = max(t, now)
	c.timer.Reset(c.wakeAt.since(now))
}

// rest stops the timer if there is nothing left to watch. A process with
// thousands of quiet clients would otherwise wake a thread once more for each call.
func (c *Client) rest() {
	if l := c.link; l != nil && l.ready && len(l.flights)+len(c.queue) == 0 && c.spare == nil && !c.traffic.busy && c.trouble == none {
		c.wakeAt = never
		c.timer.Stop()
	}
}

// tick ends the calls that are out of time, and checks on the links.
func (c *Client) tick() {
	c.mu.Lock()
	now := c.now()
	c.excuseLateness(now)
	c.wakeAt = never
	failed := c.sweep(now, nil)
	c.steer(now)
	next := never
	for _, l := range []*link{c.link, c.spare} {
		if l == nil {
			continue
		}
		for _, b := range l.flights {
			failed = c.expire(b, now, failed)
			next = min(next, b.deadline)
		}
	}
	for _, b := range c.queue {
		next = min(next, b.deadline)
		if b.notBefore > now {
			next = min(next, b.notBefore)
		}
	}
	c.wakeBy(max(next, now.add(grain)))
	c.kick()
	c.mu.Unlock()
	failed.tell()
}

func (c *Client) expire(b *batch, now instant, failed failures) failures {
	if b.deadline > now {
		return failed
	}
	return b.end(now, c.explain(b, context.DeadlineExceeded), failed)
}
