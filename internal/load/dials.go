package load

import (
	"context"
	"net"
	"sync"

	"golang.org/x/sync/semaphore"
)

// maxHandshakes bounds the connections that one process is opening to one replica. A replica lets
// 1,024 connections be unauthenticated at once, so sixteen processes may dial together.
const maxHandshakes = 64

// A handshakeLimiter stands in for the many machines that a real crowd of clients would run on.
//
// A generator's process may have 10,000 clients. If all of them dialled when a replica failed, their
// handshakes would starve that process, and then its healthy connections would seem dead too.
type handshakeLimiter struct {
	turns sync.Map // a *semaphore.Weighted for each address
	open  sync.Map // has a key for each *newConn that is not closed
}

// dial waits for a turn, and connects. The turn lasts until the replica first sends something.
func (l *handshakeLimiter) dial(ctx context.Context, address string) (net.Conn, error) {
	entry, _ := l.turns.LoadOrStore(address, semaphore.NewWeighted(maxHandshakes))
	turns := entry.(*semaphore.Weighted)
	if err := turns.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		turns.Release(1)
		return nil, err
	}
	c := &newConn{Conn: conn, limiter: l, endTurn: sync.OnceFunc(func() { turns.Release(1) })}
	l.open.Store(c, nil)
	return c, nil
}

// hangUp closes the sockets that are open now, as a firewall might that has lost its state.
func (l *handshakeLimiter) hangUp() {
	var all []*newConn
	for c := range l.open.Range {
		all = append(all, c.(*newConn))
	}
	for _, c := range all {
		c.Close()
	}
}

// A newConn is a connection that holds a turn of a [handshakeLimiter].
type newConn struct {
	net.Conn
	limiter *handshakeLimiter
	endTurn func()
}

func (c *newConn) Read(b []byte) (int, error) {
	defer c.endTurn()
	return c.Conn.Read(b)
}

func (c *newConn) Close() error {
	c.endTurn()
	c.limiter.open.Delete(c)
	return c.Conn.Close()
}
