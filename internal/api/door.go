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

// maxUnauthenticated is the port's [preauth.Limits.Connections]. The Go client dials at most 64
// connections at a time to a replica that it needs, so this lets sixteen processes dial at once.
const maxUnauthenticated = 1024

// A clientPort accepts connections, completes their TLS handshakes, and passes each to one of the
// two HTTP servers. It accepts TLS and plain text on the same port. Even when plain text is not
// allowed, the port understands it, so that the client gets an explanation.
type door struct {
	net.Listener
	options     Options
	tls         *tls.Config
	hall        *hall
	preauth     *preauth.Limiter
	budget      *budget
	warned      atomic.Int64  // when a warning was last logged, in Unix seconds
	complained  atomic.Int64  // when a failed handshake was last logged, in Unix seconds
	kernelTurns chan struct{} // a semaphore for small reads and writes; see syscalls.go
	// Connections that are ready for HTTP, with and without credentials.
	authenticated, anonymous chan net.Conn
	shut                     chan struct{} // closed when the listener has closed, after err is set
	err                      error
}

func newDoor(listener net.Listener, options Options, budget *budget) *door {
	d := &door{
		Listener: listener, options: options, budget: budget,
		authenticated: make(chan net.Conn), anonymous: make(chan net.Conn), shut: make(chan struct{}),
	}
	// When a replica dies, thousands of its clients arrive here at once. Their handshakes get
	// only half of the processors, so that this replica keeps up with its log.
	d.preauth = preauth.New(preauth.Limits{
		Connections: maxUnauthenticated, Processors: max(runtime.GOMAXPROCS(0)/2, 1), Lifetime: greetingTimeout,
	}, options.Logger)
	d.hall = newHall(options.MaxConnections)
	d.kernelTurns = newKernelTurns()
	d.tls = options.Credentials.ServerConfig()
	d.tls.NextProtos = []string{"h2", "http/1.1"}
	d.tls.ClientAuth = tls.RequestClientCert // health checkers have no certificate
	go d.admit()
	return d
}

// A queueListener is a [net.Listener] that yields the port's authenticated connections, or its
// anonymous ones, to an HTTP server.
type arrivals struct {
	*door
	connections <-chan net.Conn
	close       func() error // only one of the two listeners closes the port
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
		case err != nil: // most likely the process is out of file descriptors for a moment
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

// log writes a line, unless the last one was written under ten seconds ago. logged holds the time
// of the last line, in Unix seconds.
func (d *door) log(level slog.Level, logged *atomic.Int64, message string, args ...any) {
	if last, now := logged.Load(), time.Now().Unix(); now-last >= 10 && logged.CompareAndSwap(last, now) {
		d.options.Logger.Log(context.Background(), level, message, args...)
	}
}

// evict closes a connection that the limiter has chosen. It does nothing if given nil.
func (d *door) oust(g *guest) {
	if g != nil {
		d.warn("clients.max_connections is reached: closing connections of the client that has the most", "from", g.RemoteAddr())
		g.Close()
	}
}

// admit counts the connection against max_connections, or returns a failure if its tenant already
// has a fair share. It must be called before every use of LedgerService.
func (g *guest) takeSeat() *pb.Failure {
	if g.seated.Load() {
		return nil
	}
	ok, ousted := g.door.hall.seat(g)
	if !ok {
		g.door.warn("clients.max_connections is reached: refusing connections of the client that has the most", "client", g.holder)
		return failf(pb.Reason_REASON_NOT_READY,
			"this replica has all the connections that clients.max_connections allows, and you have your share: use another, or share connections")
	}
	g.seated.Store(true)
	g.door.oust(ousted)
	return nil
}

// bindCertificate moves the connection to its certificate's tenant, and arranges for the
// connection to be closed if the certificate is revoked.
func (g *guest) recognise(cert *x509.Certificate) {
	identity, _ := pki.Identify(cert) // the handshake verified the certificate
	g.holder = identity.String()
	g.door.hall.recognise(g)
	release := g.door.options.Credentials.Guard(cert, func(error) { g.Close() })
	context.AfterFunc(g.open, release)
}

// dispatch completes a new connection's handshake, and passes the connection to the HTTP server
// for authenticated or for anonymous connections.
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

// handshake tells TLS from plain text by the first byte, and completes the TLS handshake if there
// is one. On failure it closes the connection and returns nil.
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

// A clientConn is a client's socket, beneath any TLS. It ties the socket to the port's limits on
// connections and on system calls.
type guest struct {
	*preauth.Conn
	raw      net.Conn // the socket beneath Conn
	door     *door
	first    [1]byte // the first byte, which handshake read to detect TLS
	replayed bool    // Read has returned that byte again

	holder string          // the certificate's identity, or else the address; fixed after the handshake
	place  place           // guarded by the limiter's lock
	seated atomic.Bool     // admit has succeeded, so later calls need not take the limiter's lock
	open   context.Context // ends when the connection is closed
	left   context.CancelFunc

	queuer   atomic.Pointer[queuer] // nil until the connection first uses LedgerService
	lastRead int                    // bytes that the last read returned
	// bytesSinceData counts the bytes read from the socket since TLS last produced application
	// data. Read fails once it exceeds one record. Otherwise crypto/tls would buffer up to 256
	// KiB of a handshake message, even after the handshake.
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

// linger closes the connection after the client has closed its end, or after a second. Closing
// with unread bytes would reset the connection, and the client might then lose the TLS alert that
// says what was wrong.
func (g *guest) linger() {
	defer g.Close()
	g.SetDeadline(time.Now().Add(time.Second))
	if g.CloseWrite() == nil {
		_, _ = io.Copy(io.Discard, g.Conn) // reads at most preauth.MaxBytes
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
