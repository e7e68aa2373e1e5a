package api

import "sync/atomic"

// A writerPool is an unbounded pool of goroutines that write sessions' responses. Starting a
// goroutine for each write would also work, but each would have to grow its stack inside TLS,
// which cost up to a seventh of all the time spent in this package. The pool starts a new
// goroutine whenever none is idle, so clients that don't read cannot exhaust it.
type writerPool struct {
	jobs   chan *session   // unbuffered: a send succeeds only if a writer is idle
	idle   atomic.Int32    // the number of writers that are waiting for a job
	closed <-chan struct{} // closed when the server closes
}

const maxIdleWriters = 64

// write has a writer send the session's outbox. It never blocks.
func (p *writerPool) write(s *session) {
	select {
	case p.jobs <- s:
	default:
		go p.work(s)
	}
}

func (p *writerPool) work(s *session) {
	for ; s != nil; s = p.next() {
		s.write()
	}
}

// next waits for another session to write for. It returns nil if this writer should exit.
func (p *writerPool) next() (s *session) {
	if p.idle.Add(1) <= maxIdleWriters {
		select {
		case s = <-p.jobs:
		case <-p.closed:
		}
	}
	p.idle.Add(-1)
	return s
}
