package api

import (
	"math/bits"
	"sync"

	"golang.org/x/sync/semaphore"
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

// takeTurn waits for one of a tenant's turns, or until the client has gone. The call must hold no turn.
func (c *caller) takeTurn(turns *semaphore.Weighted) error {
	err := turns.Acquire(c.connected, 1)
	if err == nil {
		c.turn = turns
	}
	return err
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
