package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// Retrying after an overload must not add to it. Each operation that is answered
// earns a tenth of a retry, which is enough to see a call through a hiccup. Once a
// refusal has reached a caller, or a backlog has lasted, it is no hiccup. A retry could then
// only take the place of a newer call, so every caller hears of its refusal at once.
const (
	retryCost        = 10
	firstRetryBudget = 256 * retryCost
	maxRetryBudget   = 2 * MaxBatch * retryCost
	overloadAttempts = 4

	firstRetryDelay = 4 * time.Millisecond
	maxRetryDelay   = 250 * time.Millisecond
)

// Refusals at the door are made in advance, since they come when time is short.
var (
	errQueueFull = failure(false, fmt.Errorf("%w: too many of this client's calls await an answer", ErrOverloaded))
	errThrottled = failure(false, fmt.Errorf("%w: the cluster is taking no more for the moment", ErrOverloaded))
	errBacklog   = failure(false, fmt.Errorf("%w: answers are taking longer than this call has left", ErrOverloaded))
	errShed      = failure(false, fmt.Errorf("%w: this may be an old retry, and the disks have no time for it", ErrOverloaded))
	errTooLate   = failure(false, context.DeadlineExceeded)
)

// A throttle keeps what an overloaded cluster would refuse from being sent at all.
// After a refusal it lets no more be under way than the cluster had accepted, and
// then a little more with each answer, until the next refusal or until it lapses.
type throttle struct {
	limit  int
	lapses instant
}

const (
	throttleFor = 250 * time.Millisecond
	// A throttle lapses in order to try the cluster. So an overload is over only when
	// that has brought no refusal for a while.
	overloadOver = time.Second
)

func (t *throttle) tighten(accepted int, now instant) { *t = throttle{accepted, now.add(throttleFor)} }
func (t *throttle) ease(answered int)                 { t.limit += (answered + 7) / 8 }

func (t *throttle) overloaded(now instant) bool {
	return t.lapses != 0 && now < t.lapses.add(overloadOver)
}

// enqueue adds a call of count items, which encode appends in at most size bytes.
func (c *Client) enqueue(verb pb.Verb, deadline instant, count, size int, w waiter, encode func([]byte) []byte) ticket {
	now := c.now()
	if deadline <= now {
		w.fail(errTooLate)
		return ticket{}
	}
	if now < instant(c.shutUntil[verb].Load()) {
		w.fail(errThrottled)
		return ticket{}
	}
	c.mu.Lock()
	if err := c.admit(verb, count, deadline, now); err != nil {
		c.mu.Unlock()
		w.fail(err)
		return ticket{}
	}
	b := c.open[verb]
	if b == nil || !b.hasRoom(count, size) {
		c.sequence++
		b = &batch{contents: spareContents.Get().(*contents), sequence: c.sequence, verb: verb, deadline: never}
		c.open[verb], c.queue = b, append(c.queue, b)
	}
	before := len(b.payload)
	b.payload = encode(slices.Grow(b.payload, size))
	b.calls = append(b.calls, call{waiter: w, deadline: deadline, count: int32(count), size: int32(len(b.payload) - before)})
	b.count, b.deadline = b.count+count, min(b.deadline, deadline)
	c.pending[verb] += count
	t := ticket{b, len(b.calls) - 1}
	c.wakeBy(deadline)
	c.kick()
	c.mu.Unlock()
	return t
}

func (c *Client) admit(verb pb.Verb, count int, deadline, now instant) error {
	if err := c.hopeless(); err != nil {
		return failure(false, err)
	}
	switch pending, t := c.pending[verb], c.throttles[verb]; {
	case c.link != nil && c.link.replica.byVerb[verb].outlasts(deadline, now):
		return errBacklog
	case pending == 0:
	case pending+count > c.options.MaxPending:
		return errQueueFull
	case pending+count > t.limit && now < t.lapses:
		if pending >= t.limit {
			c.shutUntil[verb].Store(int64(t.lapses))
		}
		return errThrottled
	}
	return nil
}

// withdraw ends a call now, unless its answer is already on the way to it.
func (c *Client) withdraw(t ticket, cause error) {
	if t.batch == nil {
		return
	}
	var failed failures
	c.mu.Lock()
	if b := t.batch; !b.finished && b.calls[t.index].waiter != nil {
		call := &b.calls[t.index]
		failed = failures{{call.waiter, failure(b.mayHaveCommitted(), c.explain(b, cause))}}
		call.waiter, b.stale = nil, true
	}
	c.mu.Unlock()
	failed.tell()
}

// explain adds to cause what the batch was waiting for.
func (c *Client) explain(b *batch, cause error) error {
	if b.inFlight || c.obstacle == nil {
		return cause
	}
	return fmt.Errorf("%w: %w", cause, c.obstacle)
}

// sweep fails the queued calls that are past their deadline, and removes the
// batches that have no call left.
func (c *Client) sweep(now instant, failed failures) failures {
	c.queue = slices.DeleteFunc(c.queue, func(b *batch) bool {
		failed = c.expire(b, now, failed)
		c.vacate(b.verb, b.compact())
		if b.count > 0 {
			return false
		}
		c.finish(b)
		return true
	})
	return failed
}

// finish takes a batch off the books.
func (c *Client) finish(b *batch) {
	b.finished = true
	c.vacate(b.verb, b.count)
	c.seal(b)
}

// vacate makes room for more calls.
func (c *Client) vacate(verb pb.Verb, count int) {
	c.pending[verb] -= count
	if count > 0 && c.shutUntil[verb].Load() != 0 {
		c.shutUntil[verb].Store(0)
	}
}

// seal keeps further calls out of a batch.
func (c *Client) seal(b *batch) {
	if c.open[b.verb] == b {
		c.open[b.verb] = nil
	}
}

func (c *Client) failQueue(cause error) (failed failures) {
	for _, b := range c.queue {
		c.finish(b)
		failed = b.end(never, cause, failed)
	}
	c.queue = nil
	return failed
}

// requeue puts a batch whose attempt has ended back in its old place.
func (c *Client) requeue(b *batch) {
	i, _ := slices.BinarySearchFunc(c.queue, b, func(x, y *batch) int { return cmp.Compare(x.sequence, y.sequence) })
	c.queue = slices.Insert(c.queue, i, b)
}

// setback decides what follows when a replica answers a batch with a failure. It returns
// the error with which the batch is finished, or nil if it will go again.
func (c *Client) setback(l *link, b *batch, f *pb.Failure, now instant) error {
	cause := causeOf(l.replica.address, f)
	c.obstacle = cause
	retry, delay := true, l.replica.backlog.delay(now)
	switch f.GetReason() {
	case pb.Reason_REASON_INVALID, pb.Reason_REASON_DENIED, pb.Reason_REASON_EXPIRED:
		retry = false
	case pb.Reason_REASON_OVERLOADED:
		// A batch in doubt goes on, since only an answer can settle it.
		retry = b.mayHaveCommitted() || b.verb == pb.Verb_VERB_READ_LOG || !l.replica.byVerb[b.verb].stands(now) && c.spendRetry(b, now)
		if !retry {
			c.throttles[b.verb].tighten(l.owed[b.verb].items, now)
		} else if b.mayHaveCommitted() && c.throttles[b.verb].overloaded(now) {
			// It takes the place of new calls, so it need not spend its callers' time on waiting.
			c.throttles[b.verb].tighten(l.owed[b.verb].items, now)
			delay = 0
		}
	case pb.Reason_REASON_NO_SPACE:
		// Every replica would say the same, and perhaps for hours. But a batch in doubt goes
		// on: it gets its receipts as soon as it is found to have committed.
		retry = b.mayHaveCommitted()
	case pb.Reason_REASON_STALE:
		if b.window.horizon == b.strays.limit() {
			retry, cause = false, errOutlived
		} else if l.window.horizon > b.window.horizon { // the client had only been quiet
			c.requeue(b)
			return nil
		}
	case pb.Reason_REASON_NOT_READY, pb.Reason_REASON_WRONG_LOG:
		l.failed = now
	default:
		l.failed = now
		b.strays.add(b.window, nil)
	}
	if !retry {
		c.finish(b)
		return failure(b.mayHaveCommitted(), cause)
	}
	b.notBefore = now.add(backoff(b.attempts-1, firstRetryDelay, maxRetryDelay) + delay)
	c.requeue(b)
	c.wakeBy(b.notBefore)
	return nil
}

func (c *Client) spendRetry(b *batch, now instant) bool {
	cost := b.count * retryCost
	if c.throttles[b.verb].overloaded(now) || b.attempts >= overloadAttempts || cost > c.retryBudget {
		return false
	}
	c.retryBudget -= cost
	return true
}
