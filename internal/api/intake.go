package api

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

const (
	// callCost is about what a running handler takes beyond its [streamCost]. A
	// connection's first is free, since the number of connections has its own bound.
	callCost = 16 << 10
	// operationCost is what an operation takes as a message, and then its receipt.
	operationCost = 512
	// smallBodyBytes is a request that is let in whatever its certificate holds.
	smallBodyBytes = 4 << 10
)

// errCutOff never reaches the client, whose connection is gone.
var errCutOff = errors.New("cut off, for holding too much of the replica's memory")

// A line is what a request knows of its connection.
type line struct {
	socket *guest               // beneath TLS, whose Close may block
	tls    *tls.ConnectionState // nil without TLS
	calls  atomic.Int32
}

type lineKey struct{}

func withLine(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, lineKey{}, conn.(interface{ newLine() *line }).newLine())
}

func lineOf(r *http.Request) *line { return r.Context().Value(lineKey{}).(*line) }

// openTab puts a request down to its connection's holder.
func (s *Server) openTab(r *http.Request) *tab {
	socket := lineOf(r).socket
	return s.budget.open(socket.holder, socket)
}

// attend gives a handler a tab for as long as it runs.
func (s *Server) attend(r *http.Request, handle func(*tab)) {
	t, calls := s.openTab(r), &lineOf(r).calls
	defer t.close()
	defer calls.Add(-1)
	if calls.Add(1) == 1 || t.Take(callCost) {
		handle(t)
	}
}

// awaitBody reads a whole request, on the tab, and leaves it in place of the body.
// The RPC library must never be left to wait for a client: it would do so with a
// buffer from its pool in hand, which may be of megabytes however little has come.
func awaitBody(w http.ResponseWriter, r *http.Request, t *tab) *pb.Failure {
	if r.Body == http.NoBody {
		return nil
	}
	if r.ProtoMajor == 2 {
		defer r.Body.Close() // or what a refused stream had buffered would outlive its tab
	}
	control := http.NewResponseController(w)
	control.SetReadDeadline(time.Now().Add(greetingTimeout))
	var body []byte
	for {
		if had := cap(body); len(body) == had {
			if had > smallBodyBytes && t.greedy() {
				return failf(pb.Reason_REASON_OVERLOADED, "too many large requests are under way: try again shortly")
			}
			// Decoding will make a copy.
			body = slices.Grow(body, max(had, 512))
			if !t.Take(2 * (cap(body) - had)) {
				return failf(pb.Reason_REASON_OVERLOADED, "%v", errCutOff)
			}
		}
		n, err := r.Body.Read(body[len(body):cap(body)])
		body = body[:len(body)+n]
		switch {
		case len(body) > maxBodyBytes:
			return failf(pb.Reason_REASON_INVALID, "the request is over %d bytes: send smaller batches", maxMessageBytes)
		case err == io.EOF:
			control.SetReadDeadline(time.Time{})
			r.Body = io.NopCloser(bytes.NewReader(body))
			return nil
		case err != nil:
			return failf(pb.Reason_REASON_INVALID, "the request did not arrive whole within %v: %v", greetingTimeout, err)
		}
	}
}
