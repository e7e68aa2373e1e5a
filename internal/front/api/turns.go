package api

import (
	"context"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ledgerlog/ledgerlog/internal/replica"
)

// The RPC library decodes and encodes each call on a goroutine of its own, and Go shares processors among goroutines,
// not among tenants. So, for each class of size, a tenant has [portProcessors] turns at decoding. It has as many at encoding, so that
// no finished call waits behind new calls. A call never holds a turn while it waits for its client or for the replica.

// sizedTurns are first-come, first-served turns, with a separate queue for each class of size. A class
// spans a factor of four, so small work never waits behind much larger work. The zero value is ready.
type sizedTurns struct {
	mu      sync.Mutex
	byClass [bits.UintSize / 2]*semaphore.Weighted
}

// of returns the turns for work of some size. Each class has count turns.
func (t *sizedTurns) of(size, count int) *semaphore.Weighted {
	t.mu.Lock()
	defer t.mu.Unlock()
	class := bits.Len(uint(size)) / 2
	if t.byClass[class] == nil {
		t.byClass[class] = semaphore.NewWeighted(int64(count))
	}
	return t.byClass[class]
}

// takeTurn waits for one of a tenant's turns, or until ctx ends. The call must hold no turn.
func (c *caller) takeTurn(ctx context.Context, turns *semaphore.Weighted) error {
	if c.tryTurn(turns) {
		return nil
	}
	if err := turns.Acquire(ctx, 1); err != nil {
		return err
	}
	c.turn = turns
	return nil
}

// tryTurn takes a turn if that needs no wait.
func (c *caller) tryTurn(turns *semaphore.Weighted) bool {
	if turns.TryAcquire(1) {
		c.turn = turns
	}
	return c.turn != nil
}

// overloadedQueueBytes is how much of an overloaded tenant's writes may wait for each turn. That takes about 10 ms to decode, or 50 ms as JSON.
const overloadedQueueBytes = 256 << 10

// A decodeQueue measures a tenant's writes that wait for a turn at decoding.
type decodeQueue struct {
	bytes       atomic.Int64
	nanosPerKiB atomic.Int64 // how long the latest write that met a long queue waited, for each KiB ahead of it
}

// admitsToDecoding reports whether a write that may wait for patience should join a queue of so many bytes.
// A write that would be refused after its wait is refused at once. And a long queue absorbs a burst, but once
// calls are being refused it only delays the others. So it is then kept short, as in CoDel.
func (t *tenant) admitsToDecoding(ahead int64, patience time.Duration) bool {
	if ahead <= int64(portProcessors())*overloadedQueueBytes {
		return true
	}
	return time.Duration(ahead>>10*t.undecoded.nanosPerKiB.Load()) < patience*3/4 && !t.overloaded()
}

// takeTurnToWrite is [caller.takeTurn] for a write that must be answered within lifetime. The write waits for at most a third
// of that, since the replica's own queue and the response need the rest. With no bound, an overload would make every write late.
func (c *caller) takeTurnToWrite(turns *semaphore.Weighted, bytes int64, lifetime time.Duration) error {
	t, began := c.memory.tenant, time.Now()
	ahead := t.undecoded.bytes.Add(bytes) - bytes
	defer t.undecoded.bytes.Add(-bytes)
	if !t.admitsToDecoding(ahead, lifetime/3) {
		return replica.ErrBacklog
	}
	ctx, cancel := context.WithTimeout(c.connected, lifetime/3)
	defer cancel()
	if c.takeTurn(ctx, turns) != nil {
		return replica.ErrBacklog
	}
	if ahead >= overloadedQueueBytes/2 {
		t.undecoded.nanosPerKiB.Store(int64(time.Since(began)) / (ahead >> 10))
	}
	return nil
}

// timeout returns how long the replica may take over a call, or zero if nothing bounds that.
func (c *caller) timeout(ctx context.Context) time.Duration {
	if c.answerBy.IsZero() {
		return timeoutOf(ctx)
	}
	return max(time.Until(c.answerBy), time.Nanosecond)
}

// endTurn ends the call's turn, if it has one.
func (c *caller) endTurn() {
	if c.turn != nil {
		c.turn.Release(1)
		c.turn = nil
	}
}

// enterMethod notes that the RPC library has passed the call on.
func (c *caller) enterMethod() {
	c.reachedMethod = true
	c.endTurn()
}
