package api

import "sync/atomic"

// A writerPool is an unbounded pool of goroutines that write sessions' responses. Starting a
// goroutine for each write would also work, but each would have to grow its stack inside TLS,
// which cost up to a seventh of all the time spent in this package. The pool starts a new
// goroutine whenever none is idle, so clients that don't read cannot exhaust it.
type crew struct {
	jobs    chan *session   // unbuffered: a send succeeds only if a writer is idle
	idle    atomic.Int32    // the number of writers that are waiting for a job
	disband <-chan struct{} // closed when the server closes
}

const maxIdleWriters = 64

// write has a writer send the session's outbox. It never blocks.
func (c *crew) write(s *session) {
	select {
	case c.jobs <- s:
	default:
		go c.work(s)
	}
}

func (c *crew) work(s *session) {
	for ; s != nil; s = c.next() {
		s.write()
	}
}

// next waits for another session to write for. It returns nil if this writer should exit.
func (c *crew) next() (s *session) {
	if c.idle.Add(1) <= maxIdleWriters {
		select {
		case s = <-c.jobs:
		case <-c.disband:
		}
	}
	c.idle.Add(-1)
	return s
}
