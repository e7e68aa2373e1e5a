package balancer

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ledgerlog/ledgerlog/client/internal/timing"
)

// dialLimits bounds the dials that one process makes at once to one address, by the reason for
// them. The more certain the fault, the higher the limit. The limits were added
// for the scenario many-connections.
var dialLimits = [linkStates]struct{ initial, max int64 }{
	healthy:      {1, 1},
	stalled:      {2, 2},
	notReady:     {4, 16},
	unresponsive: {8, 64},
	disconnected: {16, 64},
}

// A dialQueue is an adaptive concurrency limit on the dials to one address for one reason.
// The limit grows by one with each dial that succeeds while others wait. It shrinks by one
// with each dial that fails, or that ends with none waiting.
//
// If thousands of clients all dialled at every election, the handshakes would starve the
// process and the replicas. Healthy links would then seem dead too, and the process would never
// recover. Also, while a client waits for its turn, a false alarm has time to pass.
//
// Invariant: initialLimit <= limit <= maxLimit. A dialQueue is safe for concurrent use.
type dialQueue struct {
	initialLimit, maxLimit int64
	turns                  *semaphore.Weighted // of size maxLimit; the queue itself holds maxLimit-limit

	mu             sync.Mutex
	limit          int64          // dials that may be under way at once
	length         int64          // dials that are under way or waiting
	advancingUntil timing.Instant // when the queue will count as stuck, unless a dial succeeds
}

func newDialQueues() (queues [linkStates]*dialQueue) {
	for reason, limits := range dialLimits {
		q := &dialQueue{initialLimit: limits.initial, maxLimit: limits.max, limit: limits.initial, turns: semaphore.NewWeighted(limits.max)}
		q.turns.TryAcquire(limits.max - limits.initial)
		queues[reason] = q
	}
	return queues
}

// enter waits for a turn. expectedBy is when a healthy replica would have answered this dial,
// and matters only if the queue was empty.
func (q *dialQueue) enter(ctx context.Context, expectedBy timing.Instant) error {
	q.mu.Lock()
	q.length++
	if q.length == 1 {
		q.advancingUntil = expectedBy
	}
	q.mu.Unlock()
	err := q.turns.Acquire(ctx, 1)
	if err != nil {
		q.mu.Lock()
		q.length--
		q.mu.Unlock()
	}
	return err
}

// leave ends a turn. A dial that was cancelled has neither succeeded nor failed.
func (q *dialQueue) leave(succeeded, failed bool, now timing.Instant) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.length--
	if succeeded {
		q.advancingUntil = now.Add(maxHeadStart)
	}
	switch othersWait := q.length >= q.limit; {
	case succeeded && othersWait && q.limit < q.maxLimit:
		q.limit++
		q.turns.Release(2)
	case (failed || !othersWait) && q.limit > q.initialLimit:
		q.limit--
	case failed && othersWait:
		// The next dial would fail too, and a dead address refuses as fast as it is dialled.
		time.AfterFunc(maxRedialDelay, func() { q.turns.Release(1) })
	default:
		q.turns.Release(1)
	}
}

// advancing reports whether a dial is slow only because it waits behind others that succeed.
// Dialling a worse replica meanwhile would cost a second handshake, and a third to come back.
func (q *dialQueue) advancing(now timing.Instant) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.length > q.limit && now < q.advancingUntil
}
