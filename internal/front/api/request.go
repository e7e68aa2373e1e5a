package api

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

const (
	// callCost is roughly the memory of a running handler, in bytes, beyond what package h2 charges. One
	// call on each connection is free, because the number of connections has its own limit.
	callCost = 16 << 10
	// operationCost is the memory of one operation as a decoded message, with its receipt.
	operationCost = 512
	// legCost is the same for one leg or condition, and changeCost for one change of an adjustment.
	legCost, changeCost = 192, 96
	// smallBodyBytes is the size up to which a request is accepted however much memory its tenant
	// holds.
	smallBodyBytes = 4 << 10
	// maxChunkBytes is how much of a request's body is allocated at once.
	maxChunkBytes = 64 << 10
)

// memoryOf returns the memory that a batch takes from its decoding until its answer, in bytes.
// A batch that is too large is refused at once, so it holds no memory for long, and counts as none.
func memoryOf(batch []*pb.Operation) int {
	var legs, conditions, changes int
	for _, op := range batch {
		legs += len(op.GetTransaction().GetLegs()) + len(op.GetGuarded().GetTransaction().GetLegs())
		conditions, changes = conditions+len(op.GetGuarded().GetConditions()), changes+len(op.GetAdjust().GetChanges())
	}
	const idBytes, minChangeBytes = len(ledger.ID{}), 3
	if len(batch) > streamcodec.MaxOps || (2*legs+conditions)*idBytes+changes*minChangeBytes > streamcodec.MaxPayloadBytes {
		return 0
	}
	return len(batch)*operationCost + (legs+conditions)*legCost + changes*changeCost
}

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
	var body net.Buffers         // in chunks, so that growing copies nothing, and reading frees what has been read
	var received ledger.Checksum // the first part of a body may wait for seconds
	for size, room := 0, []byte(nil); ; {
		if len(room) == 0 {
			if size > smallBodyBytes && memory.tenantOverHalf() {
				return failf(pb.Reason_REASON_OVERLOADED, "too many large requests are under way: try again shortly")
			}
			// The charge is doubled, because decoding will copy the body into a buffer that grows by doubling.
			room = make([]byte, min(max(size, 512), maxChunkBytes))
			body = append(body, room)
			if !memory.Take(2 * len(room)) {
				return failf(pb.Reason_REASON_OVERLOADED, "%v", errEvicted)
			}
		}
		n, err := r.Body.Read(room)
		received, size, room = received.Extend(room[:n]), size+n, room[n:]
		switch {
		case size > maxBodyBytes: // the client is told the limit without the envelope
			_, _ = io.Copy(io.Discard, r.Body) // unread input would cause a reset, and the client would lose the answer
			return failf(pb.Reason_REASON_INVALID, "the request is over %d bytes: send smaller batches", maxMessageBytes)
		case err == io.EOF:
			last := &body[len(body)-1]
			*last = (*last)[:len(*last)-len(room)]
			if checksumOfChunks(body) != received {
				return corruptRequest()
			}
			if claimed := r.Header.Get(crcField); claimed != "" {
				sum, matches := checkCallersCRC(claimed, r.Header.Get("Content-Type"), body...)
				if !matches {
					return errWrongCRC
				}
				if c, isRPC := r.Context().Value(callerKey{}).(*caller); isRPC {
					c.verifiedBody = &sum
				}
			}
			control.SetReadDeadline(time.Time{})
			r.Body, r.ContentLength = io.NopCloser(&body), int64(size)
			return nil
		case err != nil: // the fault may be the network's, so the client must try again
			return failf(pb.Reason_REASON_NOT_READY, "the request did not arrive whole within %v: send it again (%.256v)", s.bodyTimeout, err)
		}
	}
}

func checksumOfChunks(chunks net.Buffers) (sum ledger.Checksum) {
	for _, chunk := range chunks {
		sum = sum.Extend(chunk)
	}
	return sum
}
