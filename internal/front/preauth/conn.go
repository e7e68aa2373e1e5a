package preauth

import (
	"container/list"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// maxGrant is the longest that a connection keeps a processor grant. It matters when the reader
// blocks on something other than the socket. The costliest step of a handshake takes about a
// millisecond.
const maxGrant = 5 * time.Millisecond

// ErrTooLarge is returned by a read from a connection that has already sent [MaxBytes].
var ErrTooLarge = fmt.Errorf("it sent over %d bytes without authenticating", MaxBytes)

// A Conn is a connection under a [Limiter]. After [Conn.Authenticated] it only forwards calls.
//
// A server computes for a connection only to process bytes that it has just read. So Read limits
// the use of processors: it returns only once the connection has been granted a processor, and
// the grant ends at the next read, write or close. A connection that is slow to send or to
// receive therefore holds no grant.
type Conn struct {
	net.Conn
	limiter       *Limiter
	pool          *pool
	source        *source
	released      chan struct{} // closed when the connection leaves its pool
	authenticated atomic.Bool
	served        atomic.Bool // the connection has been granted a processor at least once
	readBytes     int         // bytes read so far, up to MaxBytes
	dropped       func()      // see [Limiter.Enqueue]; may be nil

	// These are set when the connection gets its place.
	sourceTokens, poolTokens chan struct{}
	placedAt                 time.Time
	awaitingGrant            atomic.Bool
	grantDelay               atomic.Int64 // the total time for which it has awaited processors, in nanoseconds

	// The limiter's mutex guards these.
	queued, ready, inPool *list.Element // its places in source.queued, source.ready and pool.placed, or nil
	silence               *time.Timer   // calls dropIfSilent
	begin                 func()        // see [Conn.AwaitPlace]
	number                uint64        // rises in the order of admission
	element               *list.Element // its place in source.connections, or nil
	expiry                *time.Timer   // closes the connection after Limits.Lifetime

	grant atomic.Pointer[grant] // the latest grant, or nil
}

// A grant is the right to use one processor. end may be called more than once.
type grant struct {
	end     func()
	timeout *time.Timer
}

// Authenticated removes the limits from the connection, and records its address as known. After
// it has returned true, the limiter will never close the connection. It returns false if the
// connection has been closed, or the limiter is about to close it.
func (c *Conn) Authenticated() bool {
	c.authenticated.Store(true)
	c.endGrant()
	c.limiter.Remember(c.RemoteAddr())
	return c.limiter.remove(c)
}

// expire closes the connection, unless it has authenticated.
func (c *Conn) expire() {
	if c.limiter.remove(c) {
		c.drop()
	}
}

// drop closes a connection that the limiter has removed.
func (c *Conn) drop() {
	c.Close()
	if c.dropped != nil {
		go c.dropped()
	}
}

// Begun reports whether any processor time has been spent on the connection's handshake.
func (c *Conn) Begun() bool { return c.served.Load() }

// clientDelay returns for how long the connection has had its place and has not been
// waiting for a processor. It returns zero during such a wait.
func (c *Conn) clientDelay() time.Duration {
	if c.awaitingGrant.Load() {
		return 0
	}
	return time.Since(c.placedAt) - time.Duration(c.grantDelay.Load())
}

func (c *Conn) Read(p []byte) (int, error) {
	if c.authenticated.Load() {
		return c.Conn.Read(p)
	}
	c.endGrant()
	if c.readBytes >= MaxBytes {
		return 0, ErrTooLarge
	}
	n, err := c.Conn.Read(p[:min(len(p), MaxBytes-c.readBytes)])
	c.readBytes += n
	if n > 0 && !c.awaitGrant() {
		return 0, net.ErrClosed
	}
	return n, err
}

func (c *Conn) Write(p []byte) (int, error) {
	c.endGrant()
	return c.Conn.Write(p)
}

// Close closes the connection, removes it from the limiter, and ends its grant.
func (c *Conn) Close() error {
	c.limiter.remove(c)
	c.endGrant()
	return c.Conn.Close()
}

// awaitGrant waits for a processor. It returns false if the connection is closed first.
func (c *Conn) awaitGrant() bool {
	c.awaitingGrant.Store(true)
	defer func(began time.Time) {
		c.grantDelay.Add(int64(time.Since(began)))
		c.awaitingGrant.Store(false)
	}(time.Now())
	select {
	case c.sourceTokens <- struct{}{}:
	case <-c.released:
		return false
	}
	select {
	case c.poolTokens <- struct{}{}:
	case <-c.released:
		<-c.sourceTokens
		return false
	}
	c.served.Store(true)
	end := sync.OnceFunc(func() {
		<-c.poolTokens
		<-c.sourceTokens
	})
	c.grant.Store(&grant{end: end, timeout: time.AfterFunc(maxGrant, end)})
	return true
}

func (c *Conn) endGrant() {
	if g := c.grant.Swap(nil); g != nil {
		g.timeout.Stop()
		g.end()
	}
}
