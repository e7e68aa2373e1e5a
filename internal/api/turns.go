package api

import (
	"context"
	"math/bits"
	"sync"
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
	if !turns.TryAcquire(1) {
		if err := turns.Acquire(ctx, 1); err != nil {
			return err
		}
	}
	c.turn = turns
	return nil
}

// takeTurnToWrite is [caller.takeTurn] for a write that must be answered within lifetime. The write waits for at most a third
// of that, since the replica's own queue and the response need the rest. With no bound, an overload would make every write late.
func (c *caller) takeTurnToWrite(turns *semaphore.Weighted, lifetime time.Duration) error {
	ctx, cancel := context.WithTimeout(c.connected, lifetime/3)
	defer cancel()
	if c.takeTurn(ctx, turns) != nil {
		return replica.ErrBacklog
	}
	return nil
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
