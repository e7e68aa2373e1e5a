package h2

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"os"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
)

// hopByHop are the headers of HTTP/1 that HTTP/2 forbids.
var hopByHop = []string{"connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade"}

// startHandler gives the request to the [http.Handler], on a goroutine of its own.
func (s *Stream) startHandler() {
	c := s.conn
	s.hold(handlerCost)
	c.charge() // this may end the connection, so it comes before the goroutine
	request := s.newRequest()
	if request == nil && s.err == nil {
		c.reset(s.id, http2.ErrCodeProtocol)
	}
	if s.err != nil {
		s.finish()
		return
	}
	ctx, cancel := context.WithCancel(c.options.Context)
	s.cancel = cancel
	w := &responseWriter{stream: s, header: http.Header{}, headOnly: request.Method == http.MethodHead}
	c.options.Go(func() {
		defer w.finish()
		c.options.Handler.ServeHTTP(w, request.WithContext(ctx))
	})
}

// newRequest returns nil if the request is malformed.
func (s *Stream) newRequest() *http.Request {
	r := &http.Request{
		Method: s.Header(":method"), Host: s.Header(":authority"), RequestURI: s.Header(":path"),
		Proto: "HTTP/2.0", ProtoMajor: 2, Header: http.Header{}, RemoteAddr: s.conn.socket.RemoteAddr().String(),
		Body: requestBody{s}, ContentLength: -1,
	}
	var err error
	r.URL, err = url.ParseRequestURI(r.RequestURI)
	if err != nil || r.Method == "" || s.Header(":scheme") == "" {
		return nil
	}
	for _, field := range s.fields {
		if slices.Contains(hopByHop, field.Name) {
			return nil
		}
		if !field.IsPseudo() {
			r.Header.Add(field.Name, field.Value)
		}
	}
	if s.timeout != "" {
		r.Header.Add(timeoutField, s.timeout)
	}
	if r.Host == "" {
		r.Host = r.Header.Get("Host")
	}
	if s.requestEnded && s.body.Len() == 0 {
		r.Body, r.ContentLength = http.NoBody, 0
	}
	return r
}

type requestBody struct{ stream *Stream }

func (b requestBody) Read(p []byte) (int, error) {
	s := b.stream
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.inviteBody()
	for s.body.Len() == 0 {
		switch {
		case s.err != nil:
			return 0, s.err
		case s.readErr != nil:
			return 0, s.readErr
		case s.requestEnded:
			return 0, io.EOF
		}
		s.readable.Wait()
	}
	n, _ := s.body.Read(p)
	s.refund(n)
	if s.body.Len() == 0 {
		s.dropBody()
	}
	s.conn.flushLater()
	return n, nil
}

func (b requestBody) Close() error {
	s := b.stream
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.stopReading(http.ErrBodyReadAfterClose)
	s.conn.flushLater()
	return nil
}

func (s *Stream) stopReading(err error) {
	s.readErr = err
	s.dropBody()
	s.readable.Signal()
}

// A responseWriter is an [http.ResponseWriter] that supports flushing, deadlines and trailers.
type responseWriter struct {
	stream     *Stream
	header     http.Header
	headOnly   bool // the request's method is HEAD
	status     int  // zero until the handler has chosen one
	headerSent bool
}

func (w *responseWriter) Header() http.Header { return w.header }

func (w *responseWriter) WriteHeader(status int) {
	if w.status == 0 {
		w.status = status
	}
}

func (w *responseWriter) Write(p []byte) (int, error) {
	s := w.stream
	if !w.headerSent && w.header["Content-Type"] == nil {
		w.header.Set("Content-Type", http.DetectContentType(p))
	}
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	w.sendHeader(false)
	if !w.headOnly {
		s.writeData(p)
	}
	s.conn.charge()
	if s.err != nil {
		return 0, s.err
	}
	return len(p), nil
}

// Flush implements [http.Flusher].
func (w *responseWriter) Flush() {
	c := w.stream.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	w.sendHeader(false)
	c.flushLater()
}

// SetReadDeadline supports [http.ResponseController].
func (w *responseWriter) SetReadDeadline(deadline time.Time) error {
	s := w.stream
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.setDeadline(&s.readTimer, deadline, func() { s.stopReading(os.ErrDeadlineExceeded) })
	return nil
}

// SetWriteDeadline supports [http.ResponseController]. The stream is reset when the deadline passes.
func (w *responseWriter) SetWriteDeadline(deadline time.Time) error {
	s := w.stream
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.setWriteDeadline(deadline)
	return nil
}

func (w *responseWriter) sendHeader(last bool) {
	if w.headerSent {
		return
	}
	w.headerSent, w.stream.invited = true, true
	w.WriteHeader(http.StatusOK)
	w.stream.writeHeaders(w.appendFields([]Field{{Name: ":status", Value: strconv.Itoa(w.status)}}, false), last)
}

// appendFields appends the response's header or its trailer. As in net/http, a name belongs to the
// trailer if the header "Trailer" lists it, or if it begins with [http.TrailerPrefix].
func (w *responseWriter) appendFields(fields []Field, trailer bool) []Field {
	var declared []string
	for _, list := range w.header["Trailer"] {
		declared = append(declared, strings.Split(strings.ToLower(strings.ReplaceAll(list, " ", "")), ",")...)
	}
	for name, values := range w.header {
		name, prefixed := strings.CutPrefix(name, http.TrailerPrefix)
		name = strings.ToLower(name)
		inTrailer := prefixed || slices.Contains(declared, name)
		if inTrailer != trailer || slices.Contains(hopByHop, name) {
			continue
		}
		for _, value := range values {
			fields = append(fields, Field{Name: name, Value: value})
		}
	}
	return fields
}

// panicLoggedAt is when a handler's panic was last logged, in Unix seconds.
var panicLoggedAt atomic.Int64

// logPanic logs at most once in ten seconds, in case clients can cause panics at will.
func (c *Conn) logPanic(failure any) {
	if last, now := panicLoggedAt.Load(), time.Now().Unix(); now-last >= 10 && panicLoggedAt.CompareAndSwap(last, now) {
		c.options.Logger.Error("a request's handler panicked", "panic", failure, "stack", string(debug.Stack()))
	}
}

// finish ends the response. It must be deferred, because it recovers from a handler's panic.
func (w *responseWriter) finish() {
	s, c := w.stream, w.stream.conn
	failure := recover()
	if failure != nil && failure != http.ErrAbortHandler { //nolint:errorlint // net/http compares it so too
		c.logPanic(failure)
	}
	trailer := w.appendFields(nil, true)
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case s.err != nil:
	case failure != nil:
		c.reset(s.id, http2.ErrCodeInternal)
	case len(trailer) > 0:
		w.sendHeader(false)
		s.writeHeaders(trailer, true)
	case w.headerSent:
		must(c.framer.WriteData(s.id, true, nil))
	default:
		w.sendHeader(true)
	}
	s.finish()
	c.flush()
}
