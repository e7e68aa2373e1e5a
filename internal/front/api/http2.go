package api

import (
	"context"
	"maps"
	"net/http"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/front/h2"
	"github.com/ledgerlog/ledgerlog/internal/front/reactor"
)

// http2Options returns the options that all HTTP/2 connections share.
func (s *Server) http2Options(conn *httpConn) h2.Options {
	return h2.Options{
		Context:        withClientConn(context.Background(), conn),
		Handler:        http.HandlerFunc(s.route),
		Logger:         s.options.Logger,
		Go:             s.pool.Go,
		GoShort:        conn.socket.goShort,
		WillWait:       conn.socket.willWait,
		Close:          func() { conn.socket.Close() },
		MaxHeaderBytes: maxHeaderBytes,
		ArrivalTimeout: s.bodyTimeout,
		WriteTimeout:   stuckLimit,
	}
}

// serveHTTP2 serves an HTTP/2 connection that has credentials.
func (s *Server) serveHTTP2(conn *httpConn, memory *reservation) {
	socket, options := conn.socket, s.http2Options(conn)
	short := &shortcut{s, socket, memory, socket.goAnswer}
	options.Shortcut, options.Meter = short, memory
	socket.moveToThread(http2PerThread)
	served := h2.NewConn(conn, options)
	footprint := reactor.FootprintOf(conn.Conn)
	footprint.Add(conn, memory, short.run)
	served.AddTo(&footprint)
	socket.http2.Store(served)
	s.mu.Lock()
	s.http2[served] = socket
	s.mu.Unlock()
	switch {
	case s.closed.Err() != nil:
		socket.Close()
	case s.draining.Err() != nil:
		served.Shutdown()
	}
	socket.serveMessages(footprint, served.Await, served.ServeFrame, func() {
		socket.Close()
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.http2, served)
	})
}

// keepAliveInterval is well below the idle timeouts of common balancers, which start at 30 s.
const keepAliveInterval = 10 * time.Second

// keepAlive puts a few bytes on a quiet HTTP/2 connection. HTTP/1 has no way to do that.
func (c *clientConn) keepAlive() {
	if conn := c.http2.Load(); conn != nil {
		conn.KeepAlive(keepAliveInterval)
	}
}

func (s *Server) listHTTP2() map[*h2.Conn]*clientConn {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.http2)
}

// shutDownHTTP asks HTTP clients to send no more requests. It waits until the requests in
// progress have been answered, or until ctx ends.
func (s *Server) shutDownHTTP(ctx context.Context) {
	conns := s.listHTTP2()
	for conn := range conns {
		conn.Shutdown()
	}
	s.http.Shutdown(ctx) //nolint:errcheck // Close disconnects any client that stays
	for conn := range conns {
		pollUntil(ctx, conn.Idle)
	}
}

// closeHTTP disconnects every HTTP client.
func (s *Server) closeHTTP() {
	s.http.Close()
	s.anonymous.Close()
	for _, socket := range s.listHTTP2() {
		socket.Close()
	}
}
