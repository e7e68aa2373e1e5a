// Package reactor lets a server hold many connections without a goroutine for each.
//
// Code that serves a connection is ordinary blocking code. When the connection has nothing to
// read, that code parks its [Conn] and returns. A [Thread] resumes it when bytes arrive, and
// passes heavy work to a [Pool]. Another Thread reads a replica's peers, each through a [Socket], and runs its loop.
//
// This has two purposes. The garbage collector has no idle goroutines to scan, or to charge for
// assists. And when clients send more than the server can read, they queue in the kernel, and not
// in Go's run queues, where they would delay the replica's own goroutines.
// journal/idle-connections-have-no-goroutine.md has the measurements.
package reactor

import "sync"

// maxIdleWorkers is about how many connections one commit answers under the reference load.
const maxIdleWorkers = 128

// A Pool is an unbounded pool of goroutines. It reuses them because a new goroutine has to grow
// its stack inside TLS, which costs more than a small job does. A job may block: the pool starts
// a goroutine whenever none is idle. The zero value is ready for use.
type Pool struct {
	mu     sync.Mutex
	idle   []chan func() // one for each idle worker; the last has the warmest stack
	closed bool
}

// Go runs a job on another goroutine. It never blocks.
func (p *Pool) Go(job func()) {
	p.mu.Lock()
	last := len(p.idle) - 1
	if last < 0 {
		p.mu.Unlock()
		go p.work(job)
		return
	}
	worker := p.idle[last]
	p.idle = p.idle[:last]
	p.mu.Unlock()
	worker <- job
}

func (p *Pool) work(job func()) {
	jobs := make(chan func(), 1)
	for ; job != nil; job = <-jobs {
		job()
		if !p.addIdle(jobs) {
			return
		}
	}
}

func (p *Pool) addIdle(worker chan func()) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed || len(p.idle) == maxIdleWorkers {
		return false
	}
	p.idle = append(p.idle, worker)
	return true
}

// Close ends the idle goroutines. Later jobs still run, each on a new goroutine.
func (p *Pool) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, worker := range p.idle {
		close(worker)
	}
	p.idle, p.closed = nil, true
}
