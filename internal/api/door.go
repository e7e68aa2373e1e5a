package api

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/pki"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// A door is a listener that bounds the number of connections (hall.go), and takes TLS and
// plain text on one port. Plain text is always understood, if only so that its
// refusal can be put in words.
type door struct {
	net.Listener
	options     Options
	tls         *tls.Config
	hall        *hall
	warned      atomic.Int64  // in seconds of Unix time
	turns       chan struct{} // one token for each handshake that is computing
	kernelTurns chan struct{} // and for each small read or write; see turns.go
	arrivals    chan net.Conn
	shut        chan struct{} // closed after err is set
	err         error
}

func newDoor(listener net.Listener, options Options) *door {
	d := &door{Listener: listener, options: options, arrivals: make(chan net.Conn), shut: make(chan struct{})}
	d.turns = make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1))
	d.hall, d.kernelTurns = newHall(options.MaxConnections), newKernelTurns()
	d.tls = options.Credentials.ServerConfig()
	d.tls.NextProtos = []string{"h2", "http/1.1"}
	d.tls.ClientAuth = tls.RequestClientCert // health checks have none
	go d.admit()
	return d
}

func (d *door) Accept() (net.Conn, error) {
	select {
	case conn := <-d.arrivals:
		return conn, nil
	case <-d.shut:
		return nil, d.err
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
	if last, now := d.warned.Load(), time.Now().Unix(); now-last >= 10 && d.warned.CompareAndSwap(last, now) {
		d.options.Logger.Warn(message, args...)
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

// greet tells TLS from plain text by the first byte.
func (d *door) greet(g *guest) {
	const handshakeRecord = 0x16
	g.SetDeadline(time.Now().Add(greetingTimeout))
	if n, _ := g.Conn.Read(g.first[:]); n == 0 {
		g.Close()
		return
	}
	var conn net.Conn = g
	if g.first[0] == handshakeRecord {
		secured := tls.Server(g, d.tls)
		if err := g.handshake(secured); err != nil {
			d.options.Logger.Debug("a client's handshake failed", "from", g.RemoteAddr(), "error", err)
			g.linger()
			return
		}
		if chain := secured.ConnectionState().PeerCertificates; len(chain) > 0 {
			g.recognise(chain[0])
		}
		conn = secured
	}
	g.SetDeadline(time.Time{})
	select {
	case d.arrivals <- conn:
	case <-d.shut:
		g.Close()
	}
}

// A guest is a connection that is counted, and whose first byte has been looked at.
type guest struct {
	net.Conn
	door     *door
	first    [1]byte
	replayed bool

	holder string // its certificate, or else its address; fixed once it has been greeted
	place  place
	seated atomic.Bool
	open   context.Context
	left   context.CancelFunc

	shaking, hasTurn bool

	queuer   atomic.Pointer[queuer] // nil until it has called on the ledger
	lastRead int                    // bytes
}

func newGuest(conn net.Conn, d *door) *guest {
	host, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
	g := &guest{Conn: conn, door: d, holder: "no certificate, at " + host}
	g.open, g.left = context.WithCancel(context.Background())
	return g
}

// handshake takes turns with the others. When a replica dies, thousands of its
// clients arrive at once, and their arithmetic must not keep this one from its log.
// A turn is given up at each wait for the client, so a slow one holds none.
func (g *guest) handshake(secured *tls.Conn) error {
	g.shaking = true
	err := secured.Handshake()
	g.shaking = false
	g.endTurn()
	return err
}

func (g *guest) endTurn() {
	if g.hasTurn {
		g.hasTurn = false
		<-g.door.turns
	}
}

func (g *guest) Read(p []byte) (n int, err error) {
	if !g.replayed && len(p) > 0 {
		g.replayed = true
		return copy(p, g.first[:]), nil
	}
	if q := g.queuer.Load(); q != nil {
		if g.lastRead < bulkBytes {
			g.lastRead, err = q.in.move(p)
		} else {
			g.lastRead, err = g.Conn.Read(p)
		}
		return g.lastRead, err
	}
	g.endTurn()
	n, err = g.Conn.Read(p)
	if g.shaking && err == nil {
		g.door.turns <- struct{}{}
		g.hasTurn = true
	}
	return n, err
}

func (g *guest) Write(p []byte) (int, error) {
	if g.shaking {
		g.endTurn()
	}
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
		_, _ = io.CopyN(io.Discard, g.Conn, 64<<10)
	}
}

func (g *guest) Close() error {
	g.left()
	g.door.hall.leave(g)
	return g.Conn.Close()
}

// CloseWrite lets the HTTP server deliver an error to a client that is still sending.
func (g *guest) CloseWrite() error {
	if tcp, ok := g.Conn.(*net.TCPConn); ok {
		return tcp.CloseWrite()
	}
	return nil
}
