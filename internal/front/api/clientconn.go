package api

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"time"
	"unique"

	"github.com/ledgerlog/ledgerlog/internal/base/cacheline"
	"github.com/ledgerlog/ledgerlog/internal/front/h2"
	"github.com/ledgerlog/ledgerlog/internal/front/preauth"
	"github.com/ledgerlog/ledgerlog/internal/front/reactor"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// A clientConn is a client's socket, beneath any TLS. It knows who the client is, and ties the
// socket to the port's limit on connections and to one of its threads.
type clientConn struct {
	*preauth.Conn
	raw  net.Conn // the socket beneath Conn
	port *clientPort

	// These are fixed once the handshake has ended.
	secured bool        // the connection uses TLS
	holder  *pki.Holder // of the client's certificate; nil without one
	tenant  string      // the certificate's identity, or else the address
	role    unique.Handle[pki.Role]
	name    unique.Handle[string]

	offeredOnlyHTTP2 bool // in its TLS handshake

	http2 atomic.Pointer[h2.Conn] // nil unless the connection speaks HTTP/2

	entry      connEntry       // guarded by the limiter's lock
	admitted   atomic.Bool     // admit has succeeded, so later calls need not take the limiter's lock
	revoked    atomic.Bool     // reads and writes fail, and the socket is about to be closed
	shed       atomic.Bool     // a saturated front has sent the client away
	calls      atomic.Int32    // handlers that are running
	open       context.Context // ends when the connection is closed
	markClosed context.CancelFunc
	thread     *reactor.Thread              // may be nil
	parkable   atomic.Pointer[reactor.Conn] // replaces raw; see moveToThread

	// Only the goroutine that is reading uses the rest.
	first    [1]byte // the first byte, which the handshake read to detect TLS
	replayed bool    // Read has returned that byte again
	probing  bool    // Read must not wait
	// bytesSinceData counts the bytes read from the socket since TLS last produced application
	// data. Read fails once it exceeds one record. Otherwise crypto/tls would buffer up to 256
	// KiB of a handshake message, even after the handshake.
	bytesSinceData int
}

func newClientConn(raw net.Conn, p *clientPort) *clientConn {
	host, _, _ := net.SplitHostPort(raw.RemoteAddr().String())
	c := &clientConn{raw: raw, port: p, tenant: "no certificate, at " + host}
	c.open, c.markClosed = context.WithCancel(context.Background())
	built := make(chan struct{})
	defer close(built)
	c.Conn = p.preauth.Enqueue(raw, func() {
		<-built
		c.Close()
	})
	return c
}

// bindCertificate moves the connection to its certificate's tenant, and arranges for the
// connection to be closed if the certificate is revoked, expires or loses its authority.
func (c *clientConn) bindCertificate(state tls.ConnectionState) {
	chain := state.PeerCertificates
	holder := c.port.options.Credentials.HolderOfChain(chain)
	c.holder, c.tenant = &holder, holder.String()
	// Every call reads these, and the connections of one certificate can share them in the processor's cache.
	c.role, c.name = unique.Make(holder.Role), unique.Make(holder.Name)
	holder.Role, holder.Name = c.role.Value(), c.name.Value()
	c.port.limiter.reassign(c)
	release := c.port.options.Credentials.GuardChain(chain, func(error) { c.port.closer.cut(c) })
	expiry := time.AfterFunc(c.port.options.Credentials.TimeLeft(chain), func() { c.port.closer.cut(c) })
	context.AfterFunc(c.open, func() {
		release()
		expiry.Stop()
	})

	// A resumed session's certificates come from a cache that the whole process shares.
	if state.DidResume {
		return
	}
	// Otherwise crypto/tls keeps a private chain for the life of the connection, and nothing reads it
	// again. A parsed certificate is some fifty small objects, which every garbage collection would mark.
	for _, cert := range chain {
		*cert = x509.Certificate{}
	}
}

// caller returns the holder of the connection's certificate, if it has one.
func (c *clientConn) caller() streamcodec.Caller {
	if c.holder == nil {
		return streamcodec.Caller{}
	}
	return streamcodec.Caller{Role: string(c.holder.Role), Name: writerName(c.holder.Name)}
}

// Revoked implements [Connection].
func (c *clientConn) Revoked() bool { return c.revoked.Load() }

// admit counts the connection against max_connections, or returns a failure if its tenant already
// has a fair share. It must be called before every use of LedgerService.
func (c *clientConn) admit() *pb.Failure {
	if c.admitted.Load() {
		return nil
	}
	ok, evicted := c.port.limiter.admit(c)
	if !ok {
		c.port.warn("clients.max_connections is reached: refusing connections of the client that has the most", "client", c.tenant)
		return failf(pb.Reason_REASON_NOT_READY,
			"this replica has all the connections that clients.max_connections allows, and you have your share: use another, or share connections")
	}
	c.admitted.Store(true)
	c.port.evict(evicted)
	return nil
}

// whenReadable calls next once the client has sent something, unless the connection is closed first.
func (c *clientConn) whenReadable(next func()) {
	if c.thread == nil {
		next()
		return
	}
	context.AfterFunc(c.open, c.thread.WhenReadable(c.raw, next))
}

// willWait must be called before the connection's code waits for anything but its socket, or does much work.
func (c *clientConn) willWait() {
	if c.parkable.Load() != nil {
		c.thread.Leave()
	}
}

// moveToThread must precede serveMessages. Nothing may be reading or writing meanwhile.
func (c *clientConn) moveToThread(perThread int) {
	if c.thread == nil {
		return
	}
	c.thread = c.port.server.threads.threadFor(c.open, perThread)
	c.parkable.Store(c.thread.Take(c.raw, &c.port.server.pool))
	if c.open.Err() != nil {
		c.Close() // the first call may have missed the new socket
	}
}

// goShort runs a small job that writes to the connection. It never blocks.
func (c *clientConn) goShort(job func()) {
	if c.parkable.Load() != nil {
		c.thread.Go(job)
	} else {
		c.port.server.pool.Go(job)
	}
}

// goAnswer is goShort for the answer to a call. The connection has left the processor's cache since the call came.
func (c *clientConn) goAnswer(job func()) {
	if socket := c.parkable.Load(); socket != nil {
		socket.Prefetch()
	}
	c.goShort(job)
}

// serveMessages calls next for each message, until next returns false, and then calls end. It does
// so on other goroutines, and on none while the client has nothing to say. await must wait for a
// message's first byte, without consuming it. footprint is the memory that the three touch.
func (c *clientConn) serveMessages(footprint cacheline.Footprint, await func() error, next func() bool, end func()) {
	var loop func()
	loop = func() {
		for !c.isDrained(await) {
			if !next() {
				c.port.server.pool.Go(end)
				return
			}
		}
		c.parkable.Load().Park(loop)
	}
	if socket := c.parkable.Load(); socket != nil {
		footprint.Add(c, c.holder, loop, &loop, await, next)
		socket.Expect(&footprint)
	}
	c.goShort(loop)
}

// isDrained reports whether the connection can be parked, and neither the socket nor a buffer above it holds a message.
func (c *clientConn) isDrained(await func() error) bool {
	if c.parkable.Load() == nil {
		return false
	}
	c.probing = true
	err := await()
	c.probing = false
	return errors.Is(err, reactor.ErrDrained)
}

func (c *clientConn) Read(b []byte) (n int, err error) {
	switch socket := c.parkable.Load(); {
	case !c.replayed && len(b) > 0:
		c.replayed = true
		return copy(b, c.first[:]), nil
	case c.bytesSinceData > maxRecordBytes:
		return 0, errNoData
	case socket == nil:
		n, err = c.Conn.Read(b)
	case c.probing:
		n, err = socket.TryRead(b)
	default:
		n, err = socket.Read(b)
	}
	if c.revoked.Load() {
		return 0, net.ErrClosed
	}
	c.bytesSinceData += n
	return n, err
}

func (c *clientConn) Write(b []byte) (int, error) {
	if c.revoked.Load() {
		return 0, net.ErrClosed
	}
	if socket := c.parkable.Load(); socket != nil {
		return socket.Write(b)
	}
	return c.Conn.Write(b)
}

func (c *clientConn) SetWriteDeadline(deadline time.Time) error {
	if socket := c.parkable.Load(); socket != nil {
		return socket.SetWriteDeadline(deadline)
	}
	return c.Conn.SetWriteDeadline(deadline)
}

// lingerTime is how long a connection that is being closed waits for more input.
const lingerTime = time.Second

// linger closes the connection after the client has closed its end, or after lingerTime. Closing
// with unread bytes would reset the connection, and the client might then lose the TLS alert that
// says what was wrong.
func (c *clientConn) linger() {
	defer c.Close()
	c.SetDeadline(time.Now().Add(lingerTime))
	if c.CloseWrite() == nil {
		_, _ = io.Copy(io.Discard, c.Conn) // reads at most preauth.MaxBytes
	}
}

func (c *clientConn) Close() error {
	c.markClosed()
	c.port.limiter.remove(c)
	err := c.Conn.Close()
	if socket := c.parkable.Load(); socket != nil {
		return socket.Close()
	}
	return err
}

// CloseWrite lets the HTTP server deliver an error to a client that is still sending.
func (c *clientConn) CloseWrite() error {
	if tcp, ok := c.raw.(*net.TCPConn); ok {
		return tcp.CloseWrite()
	}
	return nil
}
