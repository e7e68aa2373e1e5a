package api

import "golang.org/x/sync/semaphore"

// The RPC library decodes and encodes each call on a goroutine of its own, and Go shares processors among goroutines,
// not among tenants. So a tenant has [portProcessors] turns at decoding, and as many at encoding, so that no finished
// call waits behind new calls. A call never holds a turn while it waits for its client or for the replica.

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
