package api

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

const (
	// callCost is roughly the memory of a running handler, in bytes, beyond what package h2 charges. One
	// call on each connection is free, because the number of connections has its own limit.
	callCost = 16 << 10
	// operationCost is the memory of one operation as a decoded message, with its receipt.
	operationCost = 512
	// legCost is the same for one leg of a transaction.
	legCost = 192
	// smallBodyBytes is the size up to which a request is accepted however much memory its tenant
	// holds.
	smallBodyBytes = 4 << 10
)

// errEvicted ends a handler whose connection the quota has closed. A handler may put it in a
// response, but no client can receive that response.
var errEvicted = errors.New("the connection was closed because it held too much of the replica's memory")

type clientConnKey struct{}

// withClientConn lets the handlers of a connection's requests find its socket.
func withClientConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, clientConnKey{}, conn.(interface{ clientConn() *clientConn }).clientConn())
}

func socketOf(r *http.Request) *clientConn { return r.Context().Value(clientConnKey{}).(*clientConn) }

// newReservation opens a reservation for the tenant of the request's connection.
func (s *Server) newReservation(r *http.Request) *reservation {
	socket := socketOf(r)
	return s.quota.openAs(socket.tenant, socket.caller(), socket)
}

// respondTo runs handle with a buffered response and a reservation, sends the response, and releases
// the reservation. It does not run handle if the charge for the call evicts the connection.
func (s *Server) respondTo(w http.ResponseWriter, r *http.Request, handle func(*bufferedResponse)) {
	memory, calls := s.newReservation(r), &socketOf(r).calls
	defer memory.close()
	defer calls.Add(-1)
	if calls.Add(1) == 1 || memory.Take(callCost) {
		response := &bufferedResponse{ResponseWriter: w, memory: memory, timeout: s.unreadTimeout}
		handle(response)
		response.send() //nolint:errcheck // the client has gone
	}
}

// awaitBody reads a request's whole body into memory, charges it to the reservation, and replaces
// r.Body with the copy.
//
// The RPC library must never be the one that waits for a client. It takes a buffer from its pool
// before it waits. That buffer may be megabytes long however little has arrived, and the quota
// would not know of it.
func (s *Server) awaitBody(w http.ResponseWriter, r *http.Request, memory *reservation) *pb.Failure {
	if r.Body == http.NoBody {
		return nil
	}
	if r.ProtoMajor == 2 {
		defer r.Body.Close() // otherwise a refused stream's buffered data would outlive its reservation
	}
	control := http.NewResponseController(w)
	control.SetReadDeadline(time.Now().Add(s.bodyTimeout))
	var body []byte
	var received ledger.Checksum // the first part of a body may wait for seconds
	for {
		if had := cap(body); len(body) == had {
			if had > smallBodyBytes && memory.tenantOverHalf() {
				return failf(pb.Reason_REASON_OVERLOADED, "too many large requests are under way: try again shortly")
			}
			// The charge is doubled, because decoding will copy the body.
			body = slices.Grow(body, max(had, 512))
			if !memory.Take(2 * (cap(body) - had)) {
				return failf(pb.Reason_REASON_OVERLOADED, "%v", errEvicted)
			}
		}
		n, err := r.Body.Read(body[len(body):cap(body)])
		received = received.Extend(body[len(body) : len(body)+n])
		body = body[:len(body)+n]
		switch {
		case len(body) > maxBodyBytes: // the client is told the limit without the envelope
			_, _ = io.Copy(io.Discard, r.Body) // unread input would cause a reset, and the client would lose the answer
			return failf(pb.Reason_REASON_INVALID, "the request is over %d bytes: send smaller batches", maxMessageBytes)
		case err == io.EOF && received.Syndrome(body) != 0:
			return corruptRequest()
		case err == io.EOF:
			control.SetReadDeadline(time.Time{})
			r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
			return nil
		case err != nil: // the fault may be the network's, so the client must try again
			return failf(pb.Reason_REASON_NOT_READY, "the request did not arrive whole within %v: send it again (%.256v)", s.bodyTimeout, err)
		}
	}
}
