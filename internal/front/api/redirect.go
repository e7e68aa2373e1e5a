package api

import (
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
)

const (
	// redirectAfter is how many calls a recovering replica refuses before it redirects. One
	// client that retries every 10 ms makes as many in under three seconds.
	redirectAfter = 256
	redirectTime  = 5 * time.Second
)

// A redirect moves stock gRPC clients off a replica that is recovering.
//
// Such a client stays with the first address that takes its connection, however many calls are refused
// there. So it would be out of service for a whole rebuild, and its retries would slow that rebuild. It
// tries its next address only if it cannot connect. So the port asks the clients that it has to
// reconnect, and for a few seconds closes their connections before HTTP/2 begins. It knows those
// clients by their certificates and hosts, and so spares health checkers and operators.
type redirect struct {
	refusals atomic.Int64 // of unary calls as not ready, since the recovery or the last redirect began
	sentAway sync.Map     // the set of the gRPC clients that have been asked to reconnect, by redirectKey
	active   atomic.Bool
	until    time.Time // only followRedirect uses it
}

// A redirectKey is what a new connection shows of its client before HTTP/2 begins.
type redirectKey struct{ tenant, host string }

func redirectKeyOf(c *clientConn) redirectKey {
	host, _, _ := net.SplitHostPort(c.RemoteAddr().String())
	return redirectKey{c.tenant, host}
}

// followRedirect begins and ends redirects. It must be called regularly.
func (s *Server) followRedirect() {
	r := &s.redirect
	if r.refusals.Load() == 0 && !r.active.Load() {
		return
	}
	if s.state.Status().Role != status.Recovering {
		r.refusals.Store(0)
		r.sentAway.Clear()
		r.until = time.Time{}
	}
	if r.refusals.Load() < redirectAfter {
		r.active.Store(time.Now().Before(r.until))
		return
	}
	r.refusals.Store(0)
	r.until = time.Now().Add(redirectTime)
	r.active.Store(true)
	for conn, socket := range s.listHTTP2() {
		if !socket.admitted.Load() { // it is just an operator's, and does not use the ledger
			continue
		}
		if socket.offeredOnlyHTTP2 {
			r.sentAway.Store(redirectKeyOf(socket), nil)
		}
		conn.Shutdown()
	}
}

// turnsAway reports whether to close a connection whose handshake has just ended.
func (r *redirect) turnsAway(c *clientConn) bool {
	if !r.active.Load() || !c.offeredOnlyHTTP2 {
		return false
	}
	_, sentAway := r.sentAway.Load(redirectKeyOf(c))
	return sentAway
}

// noteProtocols is a [tls.Config.GetConfigForClient]. Only gRPC libraries offer HTTP/2 without HTTP/1.1.
func noteProtocols(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	hello.Conn.(*clientConn).offeredOnlyHTTP2 = slices.Contains(hello.SupportedProtos, "h2") && !slices.Contains(hello.SupportedProtos, "http/1.1")
	return nil, nil
}
