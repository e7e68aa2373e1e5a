package api

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"

	"github.com/ledgerlog/ledgerlog/internal/front/h2"
)

// A connection without credentials can do only two things: get a health check, or learn why it is
// refused. Each takes one small request, so these connections are served apart from the others, and
// each is allowed one request. The connection also stays under the limits of package preauth for
// its whole life.
//
// Those limits count open sockets. So nothing that serves such a connection may outlive its socket.
// That rules out net/http's server for HTTP/2, whose timers keep closed connections in memory.

// maxAnonymousBytes bounds all the HTTP that a connection without credentials may send.
const maxAnonymousBytes = 2 << 10

func (s *Server) newAnonymousServer() *http.Server {
	server := s.newHTTPServer(http.HandlerFunc(s.serveAnonymous))
	server.SetKeepAlivesEnabled(false)
	server.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug)
	return server
}

func (s *Server) serveAnonymous(w http.ResponseWriter, r *http.Request) {
	s.route(w, r)
	// If a handler leaves a large body unread, net/http sleeps for half a second before it
	// releases the connection. Closing the socket does not end the sleep, so nothing would limit
	// the number of sleeping goroutines. Aborting the handler skips the sleep.
	if r.ProtoMajor == 1 && r.ContentLength > maxAnonymousBytes {
		_ = http.NewResponseController(w).Flush()
		panic(http.ErrAbortHandler)
	}
}

// serveAnonymousHTTP2 serves an HTTP/2 connection that has no credentials, and returns when it has ended.
func (s *Server) serveAnonymousHTTP2(conn *httpConn) {
	socket := conn.socket
	defer socket.Close()
	defer context.AfterFunc(s.closed, func() { socket.Close() })()
	defer func() { // as net/http does, so that no mistake of ours lets a stranger stop the process
		if failure := recover(); failure != nil {
			socket.port.warn("serving a connection panicked", "panic", failure, "stack", string(debug.Stack()))
		}
	}()
	options := s.http2Options(conn)
	options.OneRequest, options.Meter = true, unmetered{}
	for served := h2.NewConn(newAnonymousConn(conn), options); served.ServeFrame(); {
	}
}

// unmetered is the meter of a connection whose memory is bounded by maxAnonymousBytes.
type unmetered struct{}

func (unmetered) Take(int) bool { return true }
func (unmetered) Give(int)      {}

// An anonymousConn is an [httpConn] without credentials. It reports the end of the stream after
// maxAnonymousBytes.
type anonymousConn struct {
	*httpConn
	limited io.Reader
}

func newAnonymousConn(conn *httpConn) net.Conn {
	return anonymousConn{conn, io.LimitReader(conn, maxAnonymousBytes)}
}

func (c anonymousConn) Read(p []byte) (int, error) { return c.limited.Read(p) }
