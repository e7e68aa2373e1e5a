package transport

import (
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/front/preauth"
)

const (
	// maxUnauthenticated is the peer port's [preauth.Limits.Connections].
	maxUnauthenticated = 256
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
			limited := t.unauthenticated.Admit(raw)
			t.running.Go(func() { t.accept(raw, limited) })
			continue
		}
		if errors.Is(err, net.ErrClosed) || !t.sleep(acceptBackOff, nil) {
			return
		}
		t.log.print(slog.LevelError, "cannot accept on the peer port", aboutNobody, "error", err)
	}
}

// accept completes the handshake of an accepted connection, and serves it until it ends.
func (t *Transport) accept(raw net.Conn, limited *preauth.Conn) {
	defer limited.Close()
	socket := newSocket(raw)
	socket.reader = limited
	c, err := t.acceptHandshake(socket)
	if err != nil {
		socket.close(err)
		if m, ok := errors.AsType[configError](err); ok {
			t.log.print(slog.LevelError, "refused a connection on the peer port", m.subject, "from", socket.RemoteAddr().String(), "error", err)
		}
		return
	}
	if !limited.Authenticated() {
		socket.close(errEvicted)
		return
	}
	p := t.peers[c.peer]
	if c.class == stripeClass {
		t.acceptStripe(p, c)
		return
	}
	if c.class != bulkClass && t.config.Thread != nil {
		socket.moveTo(t.config.Thread)
	}
	p.accepted.add(c)
	defer p.accepted.remove(c)
	signal(p.redial[c.class]) // the peer is reachable again, so dial it without waiting
	if err := t.serve(p, c); errors.Is(err, errOversized) {
		t.log.print(slog.LevelError, "dropped a peer's connection", int(p.slot), "peer", p.slot, "error", err)
	}
}

// A connectionSet is a bounded set of connections. When it is full, adding a connection closes the
// oldest. Refusing the newest instead would let a few idle connections lock the real peer out.
type connectionSet struct {
	limit       int
	mu          sync.Mutex
	connections []*connection
}

var errEvicted = errors.New("closed to make room for a newer connection")

func (set *connectionSet) add(c *connection) {
	set.mu.Lock()
	defer set.mu.Unlock()
	if len(set.connections) == set.limit {
		set.connections[0].socket.close(errEvicted)
		set.connections = slices.Delete(set.connections, 0, 1)
	}
	set.connections = append(set.connections, c)
}

func (set *connectionSet) remove(c *connection) {
	set.mu.Lock()
	defer set.mu.Unlock()
	if i := slices.Index(set.connections, c); i >= 0 {
		set.connections = slices.Delete(set.connections, i, i+1)
	}
}

// find returns the first connection that matches, or nil.
func (set *connectionSet) find(match func(*connection) bool) *connection {
	set.mu.Lock()
	defer set.mu.Unlock()
	if i := slices.IndexFunc(set.connections, match); i >= 0 {
		return set.connections[i]
	}
	return nil
}
