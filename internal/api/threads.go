package api

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/reactor"
)

// portProcessors is how many processors small calls may use together, and how many handshakes may.
// It leaves the replica enough to keep up with its log.
func portProcessors() int { return max(reactor.Processors()/2, 1) }

// connectionsPerThread is how many connections a thread gets before another thread is started. Fewer threads sleep
// less often, and leave the processors' queues shorter (journal/patient-client.md).
const connectionsPerThread = 32

// A threadGroup is the threads that serve small calls. It fills one thread before it uses the next.
// Once all are full, a connection goes to the thread that has the fewest.
type threadGroup struct {
	size int // the most threads that there may be

	mu          sync.Mutex
	threads     []*reactor.Thread
	connections []int // that are open, for each thread
	closed      bool
}

// threadFor returns the thread for a new connection, and starts that thread if need be. It returns nil if the
// connection is not a socket, or there is no thread to be had. The connection then keeps a goroutine.
// The context must end when the connection is closed.
func (g *threadGroup) threadFor(open context.Context, conn net.Conn) *reactor.Thread {
	g.mu.Lock()
	defer g.mu.Unlock()
	if _, isSocket := conn.(*net.TCPConn); !isSocket || g.closed {
		return nil
	}
	i := slices.IndexFunc(g.connections, func(count int) bool { return count < connectionsPerThread })
	switch {
	case i >= 0:
	case len(g.threads) == g.size:
		i = slices.Index(g.connections, slices.Min(g.connections))
	default:
		thread, err := reactor.NewThread()
		if err != nil {
			return nil
		}
		i = len(g.threads)
		g.threads, g.connections = append(g.threads, thread), append(g.connections, 0)
	}
	g.connections[i]++
	context.AfterFunc(open, func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.connections[i]--
	})
	return g.threads[i]
}

// rescue must be called regularly. It bounds the harm of a task that waits without having left its thread.
func (g *threadGroup) rescue() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, thread := range g.threads {
		thread.Rescue()
	}
}

// lag returns the greatest [reactor.Thread.Lag].
func (g *threadGroup) lag() (greatest time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, thread := range g.threads {
		greatest = max(greatest, thread.Lag())
	}
	return greatest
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
