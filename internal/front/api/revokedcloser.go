package api

import "sync"

// A revokedCloser closes the connections of revoked certificates, on a goroutine of its own. The
// replica's loop enforces a revocation, and closing thousands of sockets would hold the loop up
// for longer than an election timeout. The zero value is ready for use.
type revokedCloser struct {
	mu    sync.Mutex
	queue []*clientConn // not empty while the goroutine runs
}

// cut makes a connection's reads and writes fail at once, and closes it soon. It never blocks.
func (r *revokedCloser) cut(c *clientConn) {
	c.revoked.Store(true)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.queue = append(r.queue, c)
	if len(r.queue) == 1 {
		go r.drain(c)
	}
}

func (r *revokedCloser) drain(first *clientConn) {
	for c := first; c != nil; c = r.next() {
		c.Close()
	}
}

// next drops the connection at the head of the queue, and returns the one after it, or nil.
func (r *revokedCloser) next() *clientConn {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.queue[0] = nil
	r.queue = r.queue[1:]
	if len(r.queue) == 0 {
		return nil
	}
	return r.queue[0]
}
