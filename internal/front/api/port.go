package api

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/front/preauth"
	"github.com/ledgerlog/ledgerlog/internal/front/reactor"
)

const (
	// maxUnauthenticated is the port's [preauth.Limits.Connections]: how many handshakes may be under way.
	maxUnauthenticated = 1024
	// maxQueued more may wait. That covers the 8,000 clients that a failed replica leaves in the reference deployment.
	maxQueued = 10_000
)

// A clientPort accepts connections, completes their TLS handshakes, and passes each to an HTTP
// server. It accepts TLS and plain text on the same port. Even when plain text is not
// allowed, the port understands it, so that the client gets an explanation.
type clientPort struct {
	net.Listener
	options         Options
	tls             *tls.Config
	limiter         *connLimiter
	preauth         *preauth.Limiter
	quota           *quota
	closer          revokedCloser
	warned          atomic.Int64 // when a warning was last logged, in Unix seconds
	handshakeLogged atomic.Int64 // when a failed handshake was last logged, in Unix seconds
	server          *Server
	// Connections for net/http: those that speak HTTP/1, with credentials and without.
	http1, anonymous chan net.Conn
	closed           chan struct{} // closed when the listener has closed, after err is set
	err              error
}

func newClientPort(listener net.Listener, s *Server) *clientPort {
	options := s.options
	p := &clientPort{
		Listener: listener, options: options, quota: s.quota, server: s,
		http1: make(chan net.Conn), anonymous: make(chan net.Conn), closed: make(chan struct{}),
	}
	p.preauth = s.preauth
	p.limiter = s.connections
	p.tls = options.Credentials.ServerConfig()
	p.tls.NextProtos = []string{"h2", "http/1.1"}
	p.tls.ClientAuth = tls.RequestClientCert // health checkers have no certificate
	p.tls.GetConfigForClient = noteProtocols
	go p.acceptLoop()
	return p
}

// A queueListener is a [net.Listener] that yields one of the port's queues of connections to
// net/http.
type queueListener struct {
	*clientPort
	connections <-chan net.Conn
	close       func() error // only one of the two listeners closes the port
}

func (a queueListener) Close() error { return a.close() }

func (a queueListener) Accept() (net.Conn, error) {
	select {
	case conn := <-a.connections:
		return conn, nil
	case <-a.closed:
		return nil, a.err
	}
}

func (p *clientPort) acceptLoop() {
	for {
		conn, err := p.Listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			p.err = err
			close(p.closed)
			return
		case err != nil: // most likely the process is out of file descriptors for a moment
			p.warn("cannot accept clients", "error", err)
			time.Sleep(50 * time.Millisecond)
		default:
			c := newClientConn(conn, p)
			p.evict(p.limiter.add(c))
			c.thread = p.server.threads.watcherFor(conn)
			begin := func() { p.server.pool.Go(func() { p.dispatch(c) }) }
			c.whenReadable(func() { c.AwaitPlace(begin) })
		}
	}
}

func (p *clientPort) warn(message string, args ...any) {
	p.log(slog.LevelWarn, &p.warned, message, args...)
}

// log writes a line, unless the last one was written under ten seconds ago. logged holds the time
// of the last line, in Unix seconds.
func (p *clientPort) log(level slog.Level, logged *atomic.Int64, message string, args ...any) {
	if last, now := logged.Load(), time.Now().Unix(); now-last >= 10 && logged.CompareAndSwap(last, now) {
		p.options.Logger.Log(context.Background(), level, message, args...)
	}
}

// evict closes a connection that the limiter has chosen. It does nothing if given nil.
func (p *clientPort) evict(c *clientConn) {
	if c != nil {
		p.warn("clients.max_connections is reached: closing connections of the client that has the most", "from", c.RemoteAddr())
		c.Close()
	}
}

// dispatch completes a new connection's handshake, and passes the connection to its HTTP server.
func (p *clientPort) dispatch(c *clientConn) {
	conn, authenticated := p.handshake(c)
	if conn == nil {
		return
	}
	if !authenticated {
		p.dispatchAnonymous(conn)
		return
	}
	if p.server.redirect.turnsAway(c) || !c.Authenticated() {
		c.Close()
		return
	}
	memory := p.quota.openAs(c.tenant, c.caller(), c)
	context.AfterFunc(c.open, memory.close)
	http2, err := conn.speaksHTTP2()
	switch {
	case err != nil:
		c.Close()
	case http2:
		p.server.serveHTTP2(conn, memory)
	default:
		conn.meter = &http1Meter{meter: memory}
		p.enqueue(p.http1, conn, c)
	}
}

// dispatchAnonymous passes a connection without credentials to its HTTP server.
func (p *clientPort) dispatchAnonymous(conn *httpConn) {
	switch http2, err := conn.speaksHTTP2(); {
	case err != nil:
		conn.socket.Close()
	case http2:
		p.server.serveAnonymousHTTP2(conn)
	default:
		p.enqueue(p.anonymous, newAnonymousConn(conn), conn.socket)
	}
}

// enqueue passes a connection to one of net/http's servers.
func (p *clientPort) enqueue(queue chan<- net.Conn, conn net.Conn, socket *clientConn) {
	select {
	case queue <- conn:
	case <-p.closed:
		socket.Close()
	}
}

// handshake tells TLS from plain text by the first byte, and completes the TLS handshake if there
// is one. On failure it closes the connection and returns nil.
func (p *clientPort) handshake(c *clientConn) (conn *httpConn, authenticated bool) {
	const handshakeRecord = 0x16
	if n, _ := c.raw.Read(c.first[:]); n == 0 {
		c.Close()
		return nil, false
	}
	if c.first[0] != handshakeRecord {
		return &httpConn{Conn: c, socket: c}, p.options.Plaintext
	}
	if reactor.HungUp(c.raw) { // the client gave up while it was queued
		c.Close()
		return nil, false
	}
	secured := tls.Server(c, p.tls)
	if err := secured.Handshake(); err != nil {
		p.log(slog.LevelDebug, &p.handshakeLogged, "a client's handshake failed", "from", c.RemoteAddr(), "error", err)
		c.linger()
		return nil, false
	}
	c.bytesSinceData = 0
	c.secured = true
	state := secured.ConnectionState()
	authenticated = len(state.PeerCertificates) > 0
	if authenticated {
		c.bindCertificate(state)
	}
	return &httpConn{Conn: secured, socket: c}, authenticated
}
