package api

import (
	"net"
	"sync"

	"github.com/ledgerlog/ledgerlog/internal/reactor"
)

// portProcessors is how many processors small calls may use together, and how many handshakes may.
// It leaves the replica enough to keep up with its log.
func portProcessors() int { return max(reactor.Processors()/2, 1) }

// A threadGroup is the threads that serve small calls. Connections are dealt to them in turn.
type threadGroup struct {
	size int // how many threads there will be

	mu      sync.Mutex
	threads []*reactor.Thread
	dealt   int // connections so far
	closed  bool
}

// threadFor returns the thread for a new connection, and starts that thread if need be. It returns nil if the
// connection is not a socket, or there is no thread to be had. The connection then keeps a goroutine.
func (g *threadGroup) threadFor(conn net.Conn) *reactor.Thread {
	g.mu.Lock()
	defer g.mu.Unlock()
	if _, isSocket := conn.(*net.TCPConn); !isSocket || g.closed {
		return nil
	}
	if g.dealt < g.size {
		thread, err := reactor.NewThread()
		if err != nil {
			return nil
		}
		g.threads = append(g.threads, thread)
	}
	g.dealt++
	return g.threads[(g.dealt-1)%len(g.threads)]
}

// rescue must be called regularly. It bounds the harm of a task that waits without having left its thread.
func (g *threadGroup) rescue() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, thread := range g.threads {
		thread.Rescue()
	}
}

func (g *threadGroup) close() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.closed {
		g.closed = true
		for _, thread := range g.threads {
			thread.Close()
		}
	}
}
