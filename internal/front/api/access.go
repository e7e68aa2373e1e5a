package api

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"mime"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

// Anyone is the role that needs no certificate.
const Anyone pki.Role = ""

// procedures describes each RPC, by its path. An RPC that is not listed needs the admin role.
var procedures = map[string]struct {
	role   pki.Role // the least role that may call it
	stream bool     // the request is a stream of messages, so it is not read ahead as a whole
	tiny   bool     // the request is a stream of messages so small that the RPC library may wait for them itself
	paged  bool     // the RPC holds a page of the log in memory until the caller has received it
}{
	rpc.LedgerServiceGetBalanceProcedure:      {role: pki.RoleRead},
	rpc.LedgerServiceLookupProcedure:          {role: pki.RoleRead},
	rpc.LedgerServiceBatchGetBalanceProcedure: {role: pki.RoleRead},
	rpc.LedgerServiceBatchLookupProcedure:     {role: pki.RoleRead},
	rpc.LedgerServiceGetHoldProcedure:         {role: pki.RoleRead},
	rpc.LedgerServiceReadCutProcedure:         {role: pki.RoleRead, paged: true},
	rpc.LedgerServiceReadLogProcedure:         {role: pki.RoleRead, paged: true},
	rpc.LedgerServiceStatementProcedure:       {role: pki.RoleRead, paged: true},
	rpc.LedgerServiceActivityProcedure:        {role: pki.RoleRead, paged: true},
	rpc.LedgerServiceListAccountsProcedure:    {role: pki.RoleRead, paged: true},
	rpc.LedgerServiceListHoldsProcedure:       {role: pki.RoleRead, paged: true},
	rpc.LedgerServiceTailProcedure:            {role: pki.RoleRead, paged: true},
	rpc.LedgerServiceStreamProcedure:          {role: pki.RoleRead, stream: true}, // the session checks the role again for each write
	rpc.LedgerServiceOpenAccountProcedure:     {role: pki.RoleWrite},
	rpc.LedgerServiceTransferProcedure:        {role: pki.RoleWrite},
	rpc.LedgerServiceSubmitProcedure:          {role: pki.RoleWrite},
	rpc.AdminServiceGetMembershipProcedure:    {role: pki.RoleRead},
	reflectionV1:                              {role: pki.RoleRead, tiny: true},
	reflectionV1Alpha:                         {role: pki.RoleRead, tiny: true},
	rpc.AdminServiceGetStatusProcedure:        {role: pki.RoleRead},
}

// Handle adds an HTTP handler to the client port. Only callers whose role allows the needed role
// reach the handler. Handle must be called before [Server.Serve].
func (s *Server) Handle(pattern string, needed pki.Role, handler http.Handler) {
	s.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		s.respondTo(w, r, func(w *bufferedResponse) {
			if _, f := s.authorize(r, needed); f != nil {
				http.Error(w, f.GetMessage(), http.StatusForbidden)
			} else if f := s.awaitBody(w, r, w.memory); f != nil {
				http.Error(w, f.GetMessage(), http.StatusBadRequest)
			} else {
				handler.ServeHTTP(w, r)
			}
		})
	})
}

// HandleStream is [Server.Handle] for a response that goes on for long. Each flush sends what has been
// written, and may wait for the client. So the handler must hold next to no memory.
func (s *Server) HandleStream(pattern string, needed pki.Role, handler http.Handler) {
	s.Handle(pattern, needed, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		handler.ServeHTTP(flushedResponse{w.(*bufferedResponse)}, r)
	}))
}

type flushedResponse struct{ *bufferedResponse }

func (w flushedResponse) Flush() {
	if w.sendAndFlush() != nil {
		panic(http.ErrAbortHandler)
	}
}

// A caller is what an RPC handler knows about the HTTP request that carries its call.
type caller struct {
	role     pki.Role
	socket   *clientConn
	holder   *pki.Holder // of the certificate; nil for plain text
	memory   *reservation
	response *bufferedResponse
	// reachedMethod is set once the RPC library has passed the call to the [interceptor].
	reachedMethod bool
	turn          *semaphore.Weighted // of which the call holds a unit, or nil; see [caller.takeTurn]
	connected     context.Context     // done once the client has gone, whatever the call's deadline
	answerBy      time.Time           // the end of a write's lifetime, if it has waited for its turn; otherwise zero
	// verifiedBody is our checksum of the request's message, if the caller's own has confirmed it.
	verifiedBody *ledger.Checksum
	// encoded, if set, is called once the RPC library has encoded the response, and before the client reads it.
	encoded func()

	// These two are used only by streaming RPCs. We read each message from body ourselves, and
	// give it to the RPC library through message once it is complete. [Server.awaitBody] explains why.
	body    io.Reader
	message bytes.Reader
}

type callerKey struct{}

func callerOf(ctx context.Context) *caller { return ctx.Value(callerKey{}).(*caller) }

func (s *Server) handleService(prefix string, handler http.Handler) {
	errors := connect.NewErrorWriter()
	s.mux.HandleFunc(prefix, func(w http.ResponseWriter, r *http.Request) {
		s.respondTo(w, r, func(w *bufferedResponse) {
			if err := refuseCompression(r.Header); err != nil {
				errors.Write(w, r, err) //nolint:errcheck // a buffered write cannot fail
			} else if f := s.call(w, r, handler); f != nil {
				errors.Write(w, r, rpcError(f)) //nolint:errcheck // as above
			}
		})
	})
}

// call authorizes an RPC, applies admission control, and then runs its handler. If the call is
// refused before its method runs, call returns the failure to send.
func (s *Server) call(w *bufferedResponse, r *http.Request, handler http.Handler) *pb.Failure {
	memory := w.memory
	procedure, ok := procedures[r.URL.Path]
	switch {
	case ok:
	case isMethod(r.URL.Path):
		procedure.role = pki.RoleAdmin
	default:
		procedure.role = pki.RoleRead // enough to be told that there is no such method
	}
	role, f := s.authorize(r, procedure.role)
	if f != nil {
		return f
	}
	if kind, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type")); kind == "application/x-www-form-urlencoded" {
		return failf(pb.Reason_REASON_INVALID, "send JSON with Content-Type: application/json; in curl, use --json in place of -d")
	}
	if procedure.paged {
		if !memory.acquire(logReadCall) {
			f := failf(pb.Reason_REASON_OVERLOADED, "%d callers are reading the log at this replica: use another, or try again shortly", maxLogReaders)
			f.TryAnother = true
			return f
		}
		defer memory.release(logReadCall)
	}
	if strings.HasPrefix(r.URL.Path, "/"+rpc.LedgerServiceName) {
		if f := socketOf(r).admit(); f != nil {
			return f
		}
	}
	c := &caller{role: role, socket: socketOf(r), holder: socketOf(r).holder, memory: memory, response: w, connected: r.Context()}
	r = r.WithContext(context.WithValue(r.Context(), callerKey{}, c))
	defer func() {
		c.endTurn()
		if c.encoded != nil {
			c.encoded()
		}
	}()
	if procedure.tiny {
		return runRPC(c, r, handler)
	}
	if procedure.stream {
		c.body, r.Body = r.Body, io.NopCloser(&c.message)
	} else if f := s.awaitBody(w, r, memory); f != nil {
		return f
	}
	// Even a response with no body must be read in time.
	defer func() { w.setWriteDeadline(time.Now().Add(w.timeout)) }()
	turns := memory.tenant.decodings.of(int(max(r.ContentLength, 0)), portProcessors())
	if procedure.role == pki.RoleWrite {
		return s.runWrite(c, r, handler, turns)
	}
	if err := c.takeTurn(c.connected, turns); err != nil {
		return failf(pb.Reason_REASON_OVERLOADED, "the call ended while it waited behind this certificate's other calls: %v", err)
	}
	return runRPC(c, r, handler)
}

// runWrite is [runRPC] with admission control. It refuses a write before decoding it, because decoding is
// most of the cost of a write from an ordinary gRPC client.
func (s *Server) runWrite(c *caller, r *http.Request, handler http.Handler, turns *semaphore.Weighted) *pb.Failure {
	arrivedAt, timeout := time.Now(), timeoutIn(r.Header)
	// The number of the write's operations is not known yet, so it counts as one.
	err := s.state.RefuseEarly(c.memory.tenant.id, 1)
	if err == nil && !c.tryTurn(turns) {
		lifetime := min(cmp.Or(timeout, s.options.WriteLifetime), s.options.WriteLifetime)
		c.answerBy = arrivedAt.Add(lifetime)
		err = c.takeTurnToWrite(turns, r.ContentLength, lifetime)
		if err == nil { // the tenant's share may have filled meanwhile
			err = s.state.RefuseEarly(c.memory.tenant.id, 1)
		}
	}
	if err != nil {
		c.endTurn()
		c.memory.tenant.holdRefusal(r.Context(), err, timeLeft(arrivedAt, timeout))
		return writeFailure(err)
	}
	if timeout > 0 { // the RPC library would count the timeout from now
		ctx, cancel := context.WithDeadline(r.Context(), arrivedAt.Add(timeout))
		defer cancel()
		r = r.WithContext(ctx)
	}
	return runRPC(c, r, handler)
}

// isMethod reports whether a path names a method of the schema.
func isMethod(path string) bool {
	name := strings.ReplaceAll(strings.TrimPrefix(path, "/"), "/", ".")
	_, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(name))
	return err == nil
}

// authorize returns the caller's role, or a failure if that role does not allow the needed one.
func (s *Server) authorize(r *http.Request, needed pki.Role) (pki.Role, *pb.Failure) {
	return s.checkRole(socketOf(r), r.URL.Path, r.Host, r.Header.Get("Origin"), needed)
}

// checkRole is [Server.authorize] for any request, also one that takes the [shortcut].
func (s *Server) checkRole(socket *clientConn, path, authority, origin string, needed pki.Role) (pki.Role, *pb.Failure) {
	denied := func(format string, args ...any) (pki.Role, *pb.Failure) {
		return Anyone, failf(pb.Reason_REASON_DENIED, format, args...)
	}
	switch {
	case needed == Anyone:
		return Anyone, nil
	case !socket.secured && s.options.Plaintext:
		if err := checkPlaintext(authority, origin, s.options.LoopbackHostsOnly); err != nil {
			return denied("%v", err)
		}
		return pki.RoleAdmin, nil
	case !socket.secured:
		return denied("this port does not take plain text: connect with TLS and a client certificate from `ledgerlog certs`")
	case socket.holder == nil:
		return denied("present a client certificate from `ledgerlog certs`, with the %v role", needed)
	}
	role := roleAt(path, socket.holder.Role)
	if !role.Allows(needed) {
		return Anyone, roleFailure(needed, socket.holder.Role)
	}
	return role, nil
}

// roleFailure tells a caller which role its request needs.
func roleFailure(needed, held pki.Role) *pb.Failure {
	return failf(pb.Reason_REASON_DENIED, "this needs a certificate with the %s role, and yours has the %s role", needed, held)
}
