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
	// callCost is roughly the memory of a running handler, in bytes, beyond its [streamCost]. One
	// call on each connection is free, because the number of connections has its own limit.
	callCost = 16 << 10
	// operationCost is the memory of one operation as a decoded message, with its receipt.
	operationCost = 512
	// smallBodyBytes is the size up to which a request is accepted however much memory its tenant
	// holds.
	smallBodyBytes = 4 << 10
)

// errEvicted ends a handler whose connection the quota has closed. The client never sees it.
var errCutOff = errors.New("the connection was closed because it held too much of the replica's memory")

// A connInfo is what a request's handler knows about its connection.
type line struct {
	socket *guest               // the layer beneath TLS; eviction closes this one, because closing TLS may block
	tls    *tls.ConnectionState // nil without TLS
	calls  atomic.Int32         // handlers that are running
}

type lineKey struct{}

func withLine(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, lineKey{}, conn.(interface{ newLine() *line }).newLine())
}

func lineOf(r *http.Request) *line { return r.Context().Value(lineKey{}).(*line) }

// newReservation opens a reservation for the tenant of the request's connection.
func (s *Server) openTab(r *http.Request) *tab {
	socket := lineOf(r).socket
	return s.budget.open(socket.holder, socket)
}

// withReservation runs handle with a reservation that is released when handle returns. It does
// not run handle if the charge for the call evicts the connection.
func (s *Server) attend(r *http.Request, handle func(*tab)) {
	t, calls := s.openTab(r), &lineOf(r).calls
	defer t.close()
	defer calls.Add(-1)
	if calls.Add(1) == 1 || t.Take(callCost) {
		handle(t)
	}
}

// awaitBody reads a request's whole body into memory, charges it to the reservation, and replaces
// r.Body with the copy.
//
// The RPC library must never be the one that waits for a client. It takes a buffer from its pool
// before it waits. That buffer may be megabytes long however little has arrived, and the quota
// would not know of it.
func awaitBody(w http.ResponseWriter, r *http.Request, t *tab) *pb.Failure {
	if r.Body == http.NoBody {
		return nil
	}
	if r.ProtoMajor == 2 {
		defer r.Body.Close() // otherwise a refused stream's buffered data would outlive its reservation
	}
	control := http.NewResponseController(w)
	control.SetReadDeadline(time.Now().Add(greetingTimeout))
	var body []byte
	for {
		if had := cap(body); len(body) == had {
			if had > smallBodyBytes && t.greedy() {
				return failf(pb.Reason_REASON_OVERLOADED, "too many large requests are under way: try again shortly")
			}
			// The charge is doubled, because decoding will copy the body.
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
