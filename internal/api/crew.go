package api

import "sync/atomic"

// A crew lends sessions their writers. A new goroutine would do, but would have
// to grow its stack on the way through TLS, at up to a seventh of the door's whole cost.
// There is always one more to hire, so stuck clients cannot use the crew up.
type crew struct {
	jobs    chan *session
	idle    atomic.Int32
	disband <-chan struct{}
}

const maxIdleWriters = 64

// write has the session's outbox sent. It never blocks.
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
