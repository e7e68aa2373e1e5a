package reactor

import (
	"cmp"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/ledgerlog/ledgerlog/internal/base/cacheline"
)

// LightBytes is the most that a connection may read or write in one task of its [Thread]. It
// takes about a tenth of a millisecond to serve. Anything larger is worth a goroutine's wake-up.
const LightBytes = 16 << 10

// ErrDrained says that a socket has nothing to read. It is a timeout, because that is the one kind
// of error after which TLS can read on.
var ErrDrained = os.ErrDeadlineExceeded

// A Conn is a TCP connection that has no goroutine while it is idle, and is served on a [Thread] otherwise.
//
// Its code may block: a read or a write that has to wait first calls [Thread.Leave]. So a slow
// client holds one goroutine, and delays no other client. Only writes have a deadline.
type Conn struct {
	net.Conn // closed; it only gives the addresses
	thread   *Thread
	pool     *Pool
	file     *os.File
	unwatch  func()

	// Reads and writes use the descriptor directly, since the way through file costs three cache misses and three allocations.
	fd    int
	users atomic.Int32 // twice the calls under way, plus one after Close. The last of them closes the file.

	mu                 sync.Mutex
	changed            sync.Cond
	readable, writable bool // the kernel has said so, since the last call that found otherwise
	hungUp             bool // no further event will come, and no call will wait
	writerWaits        bool
	writeDeadline      time.Time
	resume             func() // set while the connection is parked
	bytesRead          int    // since the connection was last resumed
	footprint          cacheline.Footprint
}

// Take replaces a TCP connection, which nobody may be using, by a [Conn]. It returns nil, and leaves the
// connection as it is, if the thread cannot watch that connection. Heavy work is resumed on the pool.
func (t *Thread) Take(conn net.Conn, pool *Pool) *Conn {
	file, err := duplicate(conn)
	if err != nil {
		return nil
	}
	c := &Conn{Conn: conn, thread: t, pool: pool, file: file, readable: true}
	c.changed.L = &c.mu
	raw, _ := file.SyscallConn() // fails only for a nil file
	_ = raw.Control(func(fd uintptr) { c.fd = int(fd) })
	if c.unwatch, err = t.kernel.watchEdges(raw, c); err != nil {
		c.unwatch()
		file.Close()
		return nil
	}
	conn.Close()
	return c
}

// Expect says which memory a message on the connection makes its code touch. The thread prefetches that memory when a
// message arrives, since among thousands of connections none stays in the processor's cache (journal/fronts-under-a-crowd.md).
func (c *Conn) Expect(footprint *cacheline.Footprint) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.footprint = *footprint
}

// Prefetch starts to load what [Conn.Expect] has named.
func (c *Conn) Prefetch() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.footprint.Prefetch()
}

// An edgeWatcher hears of each change in a socket's readiness.
type edgeWatcher interface{ onEdge(readable, hungUp bool) }

type edgeFunc func(readable, hungUp bool)

func (f edgeFunc) onEdge(readable, hungUp bool) { f(readable, hungUp) }

func (c *Conn) bytes() []byte { return unsafe.Slice((*byte)(unsafe.Pointer(c)), unsafe.Sizeof(*c)) }

func (c *Conn) onEdge(readable, hungUp bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.hungUp = c.hungUp || hungUp
	c.readable = c.readable || readable || hungUp
	c.writable = true // perhaps; the writer finds out
	c.changed.Broadcast()
	c.resumeIfReadable()
}

// Park arranges for resume to be called, once, when the connection is readable or closed.
func (c *Conn) Park(resume func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.resume = resume
	c.resumeIfReadable()
}

func (c *Conn) resumeIfReadable() {
	switch {
	case c.resume == nil || !c.readable:
		return
	case c.bytesRead > LightBytes, c.writerWaits: // TLS can make a reader wait for the writer's lock
		c.pool.Go(c.resume)
	default:
		c.footprint.Prefetch()
		c.thread.Go(c.resume)
	}
	c.resume, c.bytesRead = nil, 0
}

// TryRead is like Read, but returns [ErrDrained] rather than wait.
func (c *Conn) TryRead(p []byte) (n int, err error) {
	c.mu.Lock()
	readable := c.readable
	c.readable = c.hungUp
	c.mu.Unlock()
	if !readable {
		return 0, ErrDrained
	}
	n, err = c.call(syscall.Read, p)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.readable = c.readable || n == len(p)
	if c.bytesRead <= LightBytes && c.bytesRead+n > LightBytes {
		c.thread.Leave()
	}
	c.bytesRead += n
	switch {
	case errors.Is(err, syscall.EAGAIN):
		return 0, ErrDrained
	case err == nil && n == 0 && len(p) > 0:
		return 0, io.EOF
	}
	return n, err
}

func (c *Conn) Read(p []byte) (int, error) {
	for {
		if n, err := c.TryRead(p); !errors.Is(err, ErrDrained) {
			return n, err
		}
		c.thread.Leave()
		c.mu.Lock()
		for !c.readable {
			c.changed.Wait()
		}
		c.mu.Unlock()
	}
}

func (c *Conn) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		var n int
		n, err = c.call(syscall.Write, p[written:])
		written += n
		if errors.Is(err, syscall.EAGAIN) {
			err = c.awaitWritable()
		}
	}
	return written, err
}

func (c *Conn) awaitWritable() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.writerWaits = true
	c.thread.Leave()
	expired := false
	if !c.writeDeadline.IsZero() {
		defer time.AfterFunc(time.Until(c.writeDeadline), func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			expired = true
			c.changed.Broadcast()
		}).Stop()
	}
	for !c.writable && !expired {
		c.changed.Wait()
	}
	c.writable, c.writerWaits = false, false
	if expired {
		return os.ErrDeadlineExceeded
	}
	return nil
}

// SetWriteDeadline applies to the writes that begin after it.
func (c *Conn) SetWriteDeadline(deadline time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.writeDeadline = deadline
	return nil
}

// Close ends any read or write that is waiting, and resumes the connection if it is parked.
func (c *Conn) Close() error {
	c.unwatch()
	var err error
	if c.users.Or(1) == 0 {
		err = c.file.Close()
	}
	c.onEdge(true, true)
	return err
}

func (c *Conn) call(transfer func(int, []byte) (int, error), p []byte) (n int, err error) {
	if c.users.Add(2)&1 == 0 {
		n, err = transfer(c.fd, p)
	} else {
		err = net.ErrClosed
	}
	if c.users.Add(-2) == 1 {
		c.file.Close()
	}
	return max(n, 0), err
}

// WhenReadable runs a task once a connection has something to read, unless cancel is called first. The
// task runs at once if the thread cannot watch the connection.
func (t *Thread) WhenReadable(conn net.Conn, task func()) (cancel func()) {
	raw, err := rawConn(conn)
	if err != nil {
		task()
		return func() {}
	}
	var watching sync.Mutex
	watching.Lock()
	defer watching.Unlock()
	fire := sync.OnceFunc(func() {
		t.Go(func() {
			watching.Lock()
			defer watching.Unlock()
			cancel()
			task()
		})
	})
	unwatch, err := t.kernel.watchEdges(raw, edgeFunc(func(readable, hungUp bool) {
		if readable || hungUp {
			fire()
		}
	}))
	if err != nil {
		fire()
	}
	return unwatch
}

func rawConn(conn net.Conn) (syscall.RawConn, error) {
	if tcp, ok := conn.(*net.TCPConn); ok {
		return tcp.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

// control holds a descriptor open during a call.
func control(raw syscall.RawConn, call func(fd int) error) error {
	var failure error
	err := raw.Control(func(fd uintptr) { failure = call(int(fd)) })
	return cmp.Or(err, failure)
}

// FootprintOf returns the memory that reading or writing a small record touches in a connection whose handshake has ended.
func FootprintOf(conn net.Conn) (f cacheline.Footprint) {
	if secured, ok := conn.(*tls.Conn); ok {
		f.Add(secured)
		f.AddBehind(secured, []string{"in", "cipher"}, []string{"out", "cipher"}, []string{"rawInput"})
	}
	return f
}
