package api

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/front/reactor"
)

// portProcessors is how many processors small calls may use together, and how many handshakes may.
// It leaves the replica enough to keep up with its log.
func portProcessors() int { return max(reactor.Processors()/2, 1) }

// These are how many connections a thread gets before another thread is started.
const (
	// Fewer threads sleep less often, and leave the processors' queues shorter (journal/patient-client.md).
	// A busy batch stream sends large requests, and those leave the thread.
	streamsPerThread = 32
	// One busy HTTP/2 connection can fill a thread with small calls.
	http2PerThread = 1
)

// A threadGroup is the threads that serve small calls. It fills one thread before it uses the next.
// Once all are full, a connection goes to the thread that has the fewest.
type threadGroup struct {
	size   int  // the most threads that there may be
	helped bool // each thread may use a second processor while it is behind

	mu          sync.Mutex
	threads     []*reactor.Thread
	connections []int // that are open, for each thread
	borrowed    int   // the first so many threads are not the group's to close
	closed      bool
}

// watcherFor returns the thread that waits for a new connection's first bytes. It returns nil if the
// connection is not a socket, or there is no thread to be had. The connection then keeps a goroutine.
func (g *threadGroup) watcherFor(conn net.Conn) *reactor.Thread {
	g.mu.Lock()
	defer g.mu.Unlock()
	if _, isSocket := conn.(*net.TCPConn); !isSocket || g.closed || len(g.threads) == 0 && !g.grow() {
		return nil
	}
	return g.threads[0]
}

func (g *threadGroup) grow() bool {
	if len(g.threads) == g.size || g.closed {
		return false
	}
	thread, err := reactor.NewThread()
	if err == nil {
		g.add(thread)
	}
	return err == nil
}

func (g *threadGroup) add(thread *reactor.Thread) {
	if g.helped {
		thread.AllowHelper()
	}
	g.threads, g.connections = append(g.threads, thread), append(g.connections, 0)
}

// threadFor returns the thread that is to serve a connection which has a watcher. The context must end when the connection is closed.
func (g *threadGroup) threadFor(open context.Context, perThread int) *reactor.Thread {
	g.mu.Lock()
	defer g.mu.Unlock()
	i := slices.IndexFunc(g.connections, func(count int) bool { return count < perThread })
	if i < 0 {
		g.grow()
		i = slices.Index(g.connections, slices.Min(g.connections))
	}
	g.connections[i]++
	context.AfterFunc(open, func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.connections[i]--
	})
	return g.threads[i]
}

// borrow makes a front's own thread the group's first. It must follow the choice of size, and precede any connection.
// A front has no log to keep up with, so the processors that have no thread may help those that have.
func (g *threadGroup) borrow(thread *reactor.Thread) {
	g.helped, g.borrowed = reactor.Processors() > g.size, 1
	g.add(thread)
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
		for _, thread := range g.threads[g.borrowed:] {
			thread.Close()
		}
	}
}
