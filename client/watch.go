package client

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"time"

	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// How long the client bears with a replica. These cost only time: a wrong guess
// sends a batch twice, and the cluster commits it once.
const (
	// pingAfter is the longest silence, while calls wait, before the client pings.
	pingAfter = 80 * time.Millisecond
	// patience is how long a ping, or an election, may take, besides round trips.
	patience = 200 * time.Millisecond
	// stallAfter is how long a replica may answer pings and nothing else.
	stallAfter = 600 * time.Millisecond
	// grudge is how long the client looks for another replica after one has failed a batch.
	grudge = 2 * maxRetryDelay
	// abandonAfter is how long a mute link is kept when there is no other.
	abandonAfter = 10 * time.Second
	// grain is the least time between two runs of the timer.
	grain = time.Millisecond
)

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
	if delay := c.wakeAt.since(now); c.timer == nil {
		c.timer = time.AfterFunc(delay, c.tick)
	} else {
		c.timer.Reset(delay)
	}
}

// rest stops the timer if there is nothing left to watch. A process with
// thousands of quiet clients would otherwise wake a thread once more for each call.
func (c *Client) rest() {
	if l := c.link; l != nil && l.ready && len(l.flights)+len(c.queue) == 0 && c.retired == nil && c.trouble == none {
		c.wakeAt = never
		c.timer.Stop()
	}
}

// tick ends the calls that are out of time, and checks on the links.
func (c *Client) tick() {
	c.mu.Lock()
	now := c.now()
	if late := now.since(c.wakeAt); late > 0 && c.link != nil {
		c.link.excuse(late, now)
	}
	c.wakeAt = never
	failed := c.sweep(now, nil)
	next := min(c.watch(now), c.dodge(now))
	for _, l := range []*link{c.link, c.retired} {
		if l == nil {
			continue
		}
		for _, b := range l.flights {
			failed = c.expire(b, now, failed)
			next = min(next, b.deadline)
		}
	}
	for _, b := range c.queue {
		if next = min(next, b.deadline); b.notBefore > now {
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

// watch pings a quiet link, gives up on a dead one, and returns when to look again.
func (c *Client) watch(now instant) (next instant) {
	if l := c.retired; l != nil && now.since(l.progress) > l.patience(now) {
		c.drop(l)
	}
	l := c.link
	if l != nil && len(l.flights) > 0 && now.since(l.progress) > abandonAfter {
		c.obstacle = errors.New(l.replica.address + " stopped answering")
		c.drop(l)
	}
	c.assess(now)
	if l = c.link; l == nil || l.ready && len(l.flights) == 0 {
		if c.retired == nil {
			return never
		}
		return now.add(pingAfter)
	}
	if !l.ready && len(c.queue) == 0 && c.trouble != none {
		return now.add(time.Second)
	}
	if l.pinged == 0 {
		if due := max(l.heard, l.progress).add(c.tolerableSilence(l, now)); due > now {
			return due
		}
		l.pinged = now
		c.ping(l, now)
		c.ping(c.spare, now)
	}
	// The longer it has been, the less it matters just when the client looks again.
	return now.add(min(max(pingAfter, l.leeway(now), now.since(l.pinged)-patience)/2, time.Second))
}

// tolerableSilence is shorter for a client that has somewhere to go. It doubles with
// each ping that is answered while the calls are not.
func (c *Client) tolerableSilence(l *link, now instant) time.Duration {
	if c.spare == nil {
		return pingAfter + l.leeway(now)
	}
	return min(max(c.gap.limit(), l.heard.since(l.progress)), pingAfter)
}

// excuse does not count against a replica the time by which the client's own timer
// was late: this process was paused or starved, and the answers may be lying unread.
func (l *link) excuse(late time.Duration, now instant) {
	if l.pinged != 0 {
		l.pinged = min(l.pinged.add(late), now)
	}
	for verb := range l.owed {
		l.owed[verb].progress = min(l.owed[verb].progress.add(late), now)
	}
}

// leeway is added to every limit on a replica whose answers have been late.
func (l *link) leeway(now instant) time.Duration { return 2 * l.replica.backlog.delay(now) }

func (l *link) patience(now instant) time.Duration { return patience + 4*l.roundTrip + l.leeway(now) }

// stalled leaves out readers of the log, who wait for as long as nothing is written.
func (l *link) stalled(now instant) bool {
	for _, owed := range l.owed[:pb.Verb_VERB_READ_LOG] {
		if owed.batches > 0 && now.since(owed.progress) > stallAfter+4*l.roundTrip+2*l.leeway(now) {
			return true
		}
	}
	return false
}

// A trouble is a reason to leave the current link.
type trouble uint8

const (
	none      trouble = iota
	unwilling         // the replica says that it cannot serve, and will answer what it has taken
	stalled           // it answers only pings
	mute              // it is frozen or cut off
	unlinked          // there is no link
	troubles
)

// assess judges the current link, and tells navigate if the verdict has changed.
// The link stays in use until another is ready, so a false alarm does no harm.
func (c *Client) assess(now instant) {
	verdict := none
	switch l := c.link; {
	case l == nil:
		verdict = unlinked
	case l.pinged != 0 && now.since(l.pinged) > l.patience(now):
		verdict = mute
	case l.stalled(now) && !c.slowEverywhere():
		verdict = stalled
	case l.ready && now.since(l.failed) < grudge, !l.ready && (l.away || now.since(l.changed) > l.patience(now)):
		verdict = unwilling
	case !l.ready:
		c.wakeBy(now.add(pingAfter))
	}
	if verdict != c.trouble {
		c.trouble = verdict
		c.rouse()
	}
}
