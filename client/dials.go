package client

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// maxDials bounds the connections that a process is opening to one address, by how
// sure it is that it needs them: at first, and while they succeed. If thousands of
// clients all dialled at every election, the handshakes would starve the process and
// the replicas, sound links would seem dead too, and it would never recover. While a
// client awaits its turn, a false alarm has time to pass.
var maxDials = [troubles]struct{ first, most int64 }{
	none: {1, 1}, stalled: {2, 2}, unwilling: {4, 16}, mute: {8, 64}, unlinked: {16, 64},
}

// A dialQueue is the clients that want one address, for one reason.
type dialQueue struct {
	first, most int64
	turns       *semaphore.Weighted

	mu     sync.Mutex
	width  int64   // the turns that are in use or to be had
	length int64   // with those whose turn it is
	hope   instant // until when it counts as moving, if no dial succeeds
}

func newDialQueues() (queues [troubles]*dialQueue) {
	for why, limit := range maxDials {
		queues[why] = &dialQueue{first: limit.first, most: limit.most, width: limit.first, turns: semaphore.NewWeighted(limit.most)}
		queues[why].turns.TryAcquire(limit.most - limit.first)
	}
	return queues
}

// enter waits for a turn. If it is the first, hope is when a sound replica will have answered.
func (q *dialQueue) enter(ctx context.Context, hope instant) error {
	q.mu.Lock()
	q.length++
	if q.length == 1 {
		q.hope = hope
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

// leave ends a turn. A dial that was called off has neither succeeded nor failed.
func (q *dialQueue) leave(succeeded, failed bool, now instant) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.length--
	if succeeded {
		q.hope = now.add(maxStagger)
	}
	switch waiting := q.length >= q.width; {
	case succeeded && waiting && q.width < q.most:
		q.width++
		q.turns.Release(2)
	case (failed || !waiting) && q.width > q.first:
		q.width--
	case failed && waiting:
		// Those behind would fail too, and a dead address refuses as fast as it is asked.
		time.AfterFunc(maxDialDelay, func() { q.turns.Release(1) })
	default:
		q.turns.Release(1)
	}
}

// moving reports whether a dial is slow only for the others that are ahead of it. To
// try a worse replica too would cost a second handshake, and a third to come back.
func (q *dialQueue) moving(now instant) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.length > q.width && now < q.hope
}
