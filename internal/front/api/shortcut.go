package api

import (
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/internal/front/h2"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

// A shortcut serves one connection's small unary calls on HTTP/2 directly, without net/http's types,
// the RPC library or a goroutine. It takes only calls that are well formed and authorized. It
// leaves any other call to the ordinary handlers, which explain what is wrong.
type shortcut struct {
	server *Server
	socket *clientConn
	memory *reservation
	run    func(job func()) // the socket's goAnswer, bound once to save an allocation
}

// shortcuts has a function for each RPC that may take the shortcut, by its path. The function
// starts a call, or returns false if it cannot decode the message.
var shortcuts = map[string]func(call unaryCall, stream *h2.Stream, e encoding, body []byte) bool{
	rpc.LedgerServiceOpenAccountProcedure: overHTTP2(unaryCall.openAccount),
	rpc.LedgerServiceTransferProcedure:    overHTTP2(unaryCall.transfer),
	rpc.LedgerServiceSubmitProcedure:      overHTTP2(unaryCall.submit),
	rpc.LedgerServiceGetBalanceProcedure:  overHTTP2(unaryCall.getBalance),
	rpc.LedgerServiceLookupProcedure:      overHTTP2(unaryCall.lookup),
	rpc.LedgerServiceGetHoldProcedure:     overHTTP2(unaryCall.getHold),
}

func (c shortcut) Wants(stream *h2.Stream) bool {
	return stream.Header(":method") == "POST" && encodingOf(stream) != nil && shortcuts[stream.Header(":path")] != nil
}

// admit checks a call's headers. It returns no encoding if the call needs the ordinary handlers. It answers a call that is sure to be refused.
func (c shortcut) admit(stream *h2.Stream, path string) (_ unaryCall, _ encoding, refused bool) {
	needed := procedures[path].role
	e := encodingOf(stream)
	timeout := e.timeout(stream)
	call := unaryCall{c.server, c.memory.tenant, time.Now(), parseGRPCTimeout(timeout), c.socket, c.run}
	wellFormed := timeout == "" || call.timeout > 0
	if !wellFormed || !c.authorized(stream, needed) || c.socket.admit() != nil {
		return call, nil, false
	}
	if c.server.checkLogHeader(path, stream.Header(logIDField)) != nil {
		return call, nil, false
	}
	err := c.server.saturation.refuseEarly(&call.tenant.calls)
	if err == nil && needed == pki.RoleWrite {
		err = c.server.state.RefuseEarly(call.tenant.id, 1)
	}
	if err != nil {
		call.refuseEarly(stream, e, err)
	}
	return call, e, err != nil
}

func (c unaryCall) refuseEarly(stream *h2.Stream, e encoding, refusal error) {
	c.answerPaced(refusal, func() { e.fail(stream, earlyFailure(refusal)) })
}

// earlyFailure is [writeFailure] for an early refusal. A flood of those is all alike, and the same failure is encoded only once.
func earlyFailure(err error) *pb.Failure {
	last := lastEarlyRefusal.Load()
	if last == nil || last.err != err { //nolint:errorlint // only the very same error will do
		last = &earlyRefusal{err, writeFailure(err)}
		lastEarlyRefusal.Store(last)
	}
	return last.failure
}

var lastEarlyRefusal atomic.Pointer[earlyRefusal]

type earlyRefusal struct {
	err     error
	failure *pb.Failure
}

func (c shortcut) Refuse(stream *h2.Stream) bool {
	path := stream.Header(":path")
	call, e, refused := c.admit(stream, path)
	if refused || e == nil || procedures[path].role != pki.RoleWrite {
		return refused
	}
	if call.tenant.admitsToDecoding(call.tenant.undecoded.bytes.Load(), c.server.options.WriteLifetime/3) {
		return false
	}
	call.refuseEarly(stream, e, replica.ErrBacklog)
	return true
}

func (c shortcut) Start(stream *h2.Stream, body []byte) bool {
	path := stream.Header(":path")
	call, e, refused := c.admit(stream, path)
	if refused || e == nil {
		return refused
	}
	if e == (grpcEncoding{}) && path == rpc.LedgerServiceTransferProcedure && stream.Header(crcField) == "" && startTransfer(call, stream, body) {
		return true
	}
	return shortcuts[path](call, stream, e, body)
}

func (c shortcut) authorized(stream *h2.Stream, needed pki.Role) bool {
	_, denied := c.server.checkRole(c.socket, stream.Header(":path"), stream.Header(":authority"), stream.Header("origin"), needed)
	return denied == nil
}

// overHTTP2 adapts a method to the messages on a stream.
func overHTTP2[Request, Response any](m method[Request, Response]) func(unaryCall, *h2.Stream, encoding, []byte) bool {
	return func(call unaryCall, stream *h2.Stream, e encoding, body []byte) bool {
		request := new(Request)
		if !e.decode(body, any(request).(proto.Message)) {
			return false
		}
		if claimed := stream.Header(crcField); claimed != "" {
			if _, matches := checkCallersCRC(claimed, stream.Header("content-type"), body); !matches {
				return false
			}
		}
		if balance, ok := any(request).(*pb.GetBalanceRequest); ok && asksAboutPast(balance) {
			return false // it waits for the disk
		}
		m(call, request, func(response *Response, f *pb.Failure) {
			if f != nil {
				e.fail(stream, f)
			} else {
				e.respond(stream, any(response).(proto.Message))
			}
		})
		return true
	}
}
