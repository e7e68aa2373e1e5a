package api

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"log/slog"
	"net"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/pki"
	"github.com/ledgerlog/ledgerlog/internal/preauth"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// maxUnauthenticated is the port's [preauth.Limits.Connections]. Our client opens at most
// 64 connections at a time to a replica that it needs, so sixteen processes can do so at once.
const maxUnauthenticated = 1024

// A door is a listener that bounds the number of connections (hall.go), and takes TLS and
// plain text on one port. Plain text is always understood, if only so that its
// refusal can be put in words.
type door struct {
	net.Listener
	options     Options
	tls         *tls.Config
	hall        *hall
	preauth     *preauth.Limiter
	budget      *budget
	warned      atomic.Int64  // in seconds of Unix time
	complained  atomic.Int64  // of a failed handshake; likewise
	kernelTurns chan struct{} // one token for each small read or write; see turns.go
	// Connections that are ready for HTTP, with and without credentials.
	authenticated, anonymous chan net.Conn
	shut                     chan struct{} // closed after err is set
	err                      error
}

func newDoor(listener net.Listener, options Options, budget *budget) *door {
	d := &door{
		Listener: listener, options: options, budget: budget,
		authenticated: make(chan net.Conn), anonymous: make(chan net.Conn), shut: make(chan struct{}),
	}
	// When a replica dies, thousands of its clients arrive at once. Their handshakes
	// get only half of the processors, so that this replica keeps up with its log.
	d.preauth = preauth.New(preauth.Limits{
		Connections: maxUnauthenticated, Processors: max(runtime.GOMAXPROCS(0)/2, 1), Lifetime: greetingTimeout,
	}, options.Logger)
	d.hall, d.kernelTurns = newHall(options.MaxConnections), newKernelTurns()
	d.tls = options.Credentials.ServerConfig()
	d.tls.NextProtos = []string{"h2", "http/1.1"}
	d.tls.ClientAuth = tls.RequestClientCert // health checks have none
	go d.admit()
	return d
}

// arrivals is a listener for one kind of the door's connections.
type arrivals struct {
	*door
	connections <-chan net.Conn
	close       func() error // only one of the listeners closes the port
}

func (a arrivals) Close() error { return a.close() }

func (a arrivals) Accept() (net.Conn, error) {
	select {
	case conn := <-a.connections:
		return conn, nil
	case <-a.shut:
		return nil, a.err
	}
}

func (d *door) admit() {
	for {
		conn, err := d.Listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			d.err = err
			close(d.shut)
			return
		case err != nil: // most likely out of file descriptors, for the moment
			d.warn("cannot accept clients", "error", err)
			time.Sleep(50 * time.Millisecond)
		default:
			g := newGuest(conn, d)
			d.oust(d.hall.enter(g))
			go d.greet(g)
		}
	}
}

func (d *door) warn(message string, args ...any) {
	d.log(slog.LevelWarn, &d.warned, message, args...)
}

// log drops a line that comes within ten seconds of the last one, whose time is in logged.
func (d *door) log(level slog.Level, logged *atomic.Int64, message string, args ...any) {
	if last, now := logged.Load(), time.Now().Unix(); now-last >= 10 && logged.CompareAndSwap(last, now) {
		d.options.Logger.Log(context.Background(), level, message, args...)
	}
}

func (d *door) oust(g *guest) {
	if g != nil {
		d.warn("clients.max_connections is reached: closing connections of whoever has most", "from", g.RemoteAddr())
		g.Close()
	}
}

// takeSeat comes before any call on the ledger.
func (g *guest) takeSeat() *pb.Failure {
	if g.seated.Load() {
		return nil
	}
	ok, ousted := g.door.hall.seat(g)
	if !ok {
		g.door.warn("clients.max_connections is reached: turning away whoever has most", "client", g.holder)
		return failf(pb.Reason_REASON_NOT_READY,
			"this replica has all the connections that clients.max_connections allows, and you have your share: use another, or share connections")
	}
	g.seated.Store(true)
	g.door.oust(ousted)
	return nil
}

// recognise puts a connection down to its certificate, for as long as that is not revoked.
func (g *guest) recognise(cert *x509.Certificate) {
	identity, _ := pki.Identify(cert) // the handshake verified it
	g.holder = identity.String()
	g.door.hall.recognise(g)
	release := g.door.options.Credentials.Guard(cert, func(error) { g.Close() })
	context.AfterFunc(g.open, release)
}

// greet passes a connection to the HTTP server that its credentials entitle it to.
func (d *door) greet(g *guest) {
	conn, authenticated := d.identify(g)
	if conn == nil {
		return
	}
	var served net.Conn = conn
	queue := d.authenticated
	if authenticated {
		g.Authenticated()
		tab := d.budget.open(g.holder, g)
		context.AfterFunc(g.open, tab.close)
		conn.meter = tab
	} else {
		served, queue = newAnonymousConn(conn), d.anonymous
	}
	select {
	case queue <- served:
	case <-d.shut:
		g.Close()
	}
}

// identify tells TLS from plain text by the first byte, and completes any handshake.
// If that fails, it closes the connection and returns nil.
func (d *door) identify(g *guest) (conn *plainConn, authenticated bool) {
	const handshakeRecord = 0x16
	if n, _ := g.raw.Read(g.first[:]); n == 0 {
		g.Close()
		return nil, false
	}
	if g.first[0] != handshakeRecord {
		return &plainConn{Conn: g, socket: g}, d.options.Plaintext
	}
	secured := tls.Server(g, d.tls)
	if err := secured.Handshake(); err != nil {
		d.log(slog.LevelDebug, &d.complained, "a client's handshake failed", "from", g.RemoteAddr(), "error", err)
		g.linger()
		return nil, false
	}
	g.bytesSinceData = 0
	state := secured.ConnectionState()
	if len(state.PeerCertificates) > 0 {
		g.recognise(state.PeerCertificates[0])
	}
	return &plainConn{Conn: secured, socket: g, tls: &state}, len(state.PeerCertificates) > 0
}

// A guest is a connection that is counted, and whose first byte has been looked at.
type guest struct {
	*preauth.Conn
	raw      net.Conn // the socket beneath Conn
	door     *door
	first    [1]byte
	replayed bool

	holder string // its certificate, or else its address; fixed once it has been greeted
	place  place
	seated atomic.Bool
	open   context.Context
	left   context.CancelFunc

	queuer   atomic.Pointer[queuer] // nil until it has called on the ledger
	lastRead int                    // bytes
	// bytesSinceData have been read from the socket since the last plain text came of it.
	// Even after the handshake, crypto/tls would gather up to 256 KiB of a handshake message.
	bytesSinceData int
}

func newGuest(raw net.Conn, d *door) *guest {
	host, _, _ := net.SplitHostPort(raw.RemoteAddr().String())
	g := &guest{Conn: d.preauth.Admit(raw), raw: raw, door: d, holder: "no certificate, at " + host}
	g.open, g.left = context.WithCancel(context.Background())
	return g
}

func (g *guest) Read(p []byte) (n int, err error) {
	if !g.replayed && len(p) > 0 {
		g.replayed = true
		return copy(p, g.first[:]), nil
	}
	if g.bytesSinceData > maxRecordBytes {
		return 0, errNoData
	}
	if q := g.queuer.Load(); q != nil && g.lastRead < bulkBytes {
		g.lastRead, err = q.in.move(p)
	} else {
		g.lastRead, err = g.Conn.Read(p)
	}
	g.bytesSinceData += g.lastRead
	return g.lastRead, err
}

func (g *guest) Write(p []byte) (int, error) {
	q := g.queuer.Load()
	if q == nil || len(p) >= bulkBytes {
		return g.Conn.Write(p)
	}
	n, err := q.out.move(p)
	if err != nil || n == len(p) {
		return n, err
	}
	rest, err := g.Conn.Write(p[n:])
	return n + rest, err
}

// linger closes after the client has. Closing on unread bytes would reset the
// connection, and could destroy the alert that says what was wrong.
func (g *guest) linger() {
	defer g.Close()
	g.SetDeadline(time.Now().Add(time.Second))
	if g.CloseWrite() == nil {
		_, _ = io.Copy(io.Discard, g.Conn) // which ends at preauth.MaxBytes
	}
}

func (g *guest) Close() error {
	g.left()
	g.door.hall.leave(g)
	return g.Conn.Close()
}

// CloseWrite lets the HTTP server deliver an error to a client that is still sending.
func (g *guest) CloseWrite() error {
	if tcp, ok := g.raw.(*net.TCPConn); ok {
		return tcp.CloseWrite()
	}
	return nil
}
