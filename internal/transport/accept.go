package transport

import (
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/preauth"
)

const (
	// maxUnauthenticated is the peer port's [preauth.Limits.Connections].
	maxStrangers = 256
	// maxAcceptedPerPeer bounds the accepted connections of one slot. A peer needs three, and a
	// second process with the same certificate three more. The rest is room for connections that
	// are dead but have not timed out yet.
	maxAcceptedPerPeer = 12
	acceptBackOff      = 20 * time.Millisecond
)

func (t *Transport) listen() {
	for {
		raw, err := t.config.Listener.Accept()
		if err == nil {
			stranger := t.strangers.Admit(raw)
			t.running.Go(func() { t.accept(raw, stranger) })
			continue
		}
		if errors.Is(err, net.ErrClosed) || !t.sleep(acceptBackOff, nil) {
			return
		}
		t.log.print(slog.LevelError, "cannot accept on the peer port", nobody, "error", err)
	}
}

// accept completes the handshake of an accepted connection, and serves it until it ends.
func (t *Transport) accept(raw net.Conn, stranger *preauth.Conn) {
	defer stranger.Close()
	socket := newSocket(raw)
	socket.reader = stranger
	c, err := t.welcome(socket)
	if err != nil {
		socket.close(err)
		if m, ok := errors.AsType[mistake](err); ok {
			t.log.print(slog.LevelError, "refused a connection on the peer port", m.subject, "from", socket.RemoteAddr().String(), "error", err)
		}
		return
	}
	stranger.Authenticated()
	p := t.peers[c.peer]
	p.accepted.join(socket)
	defer p.accepted.leave(socket)
	signal(p.redial[c.lane]) // the peer is reachable again, so dial it without waiting
	if err := t.serve(p, c); errors.Is(err, errOversized) {
		t.log.print(slog.LevelError, "dropped a peer's connection", int(p.slot), "peer", p.slot, "error", err)
	}
}

// A socketSet is a bounded set of sockets. When it is full, adding a socket closes the oldest.
// Refusing the newest instead would let a few idle connections lock the real peer out.
type crowd struct {
	limit   int
	mu      sync.Mutex
	sockets []*socket
}

var errCrowdedOut = errors.New("closed to make room for a newer connection")

func (c *crowd) join(s *socket) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.sockets) == c.limit {
		c.sockets[0].close(errCrowdedOut)
		c.sockets = slices.Delete(c.sockets, 0, 1)
	}
	c.sockets = append(c.sockets, s)
}

func (c *crowd) leave(s *socket) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.Index(c.sockets, s); i >= 0 {
		c.sockets = slices.Delete(c.sockets, i, i+1)
	}
}
