// Package api serves the client port of a replica or of a front. It offers the schema in proto/ in three encodings:
// gRPC, JSON over HTTP, and the batch stream on an upgraded HTTP/1.1 connection. It turns each
// request into a call on a [Backend], or on a front's [Upstream]: see seam.go.
//
// The package decides nothing about the ledger. It authenticates callers, validates what they
// send, shares the replica's resources fairly among them, and tells them whether a failed write
// may have committed.
//
// Start with [Server] in this file. A request then passes through these files:
//
//   - port.go accepts the connection and completes TLS. connlimit.go bounds the number of
//     connections. clientconn.go parks a connection while it is idle.
//   - net/http serves HTTP/1, and package h2 serves HTTP/2 (http2.go). A small unary gRPC or JSON call
//     takes a shortcut past the next step and the RPC library (shortcut.go).
//   - access.go checks the caller's role, request.go reads the body, and response.go sends the answer.
//   - ledger.go and admin.go handle single calls. batchstream.go and session.go handle the batch
//     stream. relay.go runs the calls that a front passes on.
//   - seen.go keeps a request from a cluster that has gone back.
//   - failure.go turns the backend's errors into the API's reasons, and expired.go does the
//     same for expired ids.
//
// Throughout, the memory that a client makes the replica hold is charged to one quota (quota.go).
// The unit of fair sharing is the tenant: all connections that present the same identity in their
// certificate or, if they have none, come from the same address.
package api

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/ledgerlog/ledgerlog/internal/archive/history"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/front/h2"
	"github.com/ledgerlog/ledgerlog/internal/front/preauth"
	"github.com/ledgerlog/ledgerlog/internal/front/reactor"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

// A Backend is the replica that a [Server] serves.
//
// Submit and Read never block. Each calls done exactly once, within a few seconds, and done then
// owns the result. done must not block.
//
// [replica.ErrNotReady], [replica.ErrOverloaded], [replica.ErrNoSpace] and [replica.ErrStale] are
// refusals: this attempt did not commit and never will. After any other error, the write may have
// committed or may commit later.
type Backend interface {
	State
	// Submit commits a write. The write may have no operations, to test whether writes get
	// through.
	Submit(w replica.Write, done func([]ledger.Receipt, error))
	Read(query replica.Query, done func(replica.Answer, error))
	// Flush must follow the writes and reads that have More set.
	Flush()
	// AwaitRecord waits until Records has a record at a position.
	AwaitRecord(ctx context.Context, at ledger.Position) error
	// Records returns a page of committed records, from a position on. The page may be empty.
	Records(from ledger.Position, maxBytes int) ([]ledger.Record, error)
	// RecordsOf is Records for the selected records. It looks at up to count positions, and
	// returns the first that it has not covered.
	RecordsOf(selection ledger.Selection, from ledger.Position, count, maxBytes int) (_ []ledger.Record, next ledger.Position, _ error)
	// ReadHistory calls read with a view of history, which reads the disk, and with the archive may wait for a bucket until ctx ends.
	ReadHistory(ctx context.Context, withArchive bool, read func(*history.View) error) error
	// ReadCut returns a page of a cut. It may read the disk. See [statemachine.Machine.ReadCut].
	ReadCut(id ledger.ID, from uint64, maxBytes int) (ledger.CutPage, error)
	// OffsetInCut returns the "from" at which ReadCut finds an account that exists. It may read the disk.
	OffsetInCut(id, account ledger.ID) (uint64, error)
	// TimeAt returns the time of the record at a position that has been executed. It may read the disk.
	TimeAt(at ledger.Position) (int64, error)

	// Forgets reports whether a write with this Since is sure to be refused as stale. It never waits.
	Forgets(since ledger.Position) bool

	// Found creates a new cluster's log, with the given settings.
	Found(ctx context.Context, settings statemachine.Settings, mayBegin bool) (vsr.LogID, error)
	// Resume plans or begins a restart without some slots. See [vsr.Replica.Resume].
	Resume(ctx context.Context, without vsr.SlotSet, token string) (vsr.ResumePlan, error)
	// Settings returns the settings, with every change that was committed before the call.
	Settings(ctx context.Context) (statemachine.Settings, error)
	// Configure replaces the settings by compare-and-set. See [replica.Replica.Configure].
	Configure(ctx context.Context, next statemachine.Settings) error
	// CurrentRevocations returns the list of revoked certificates, also while the replica is being
	// rebuilt. It fails if the replica cannot tell that its list is up to date.
	CurrentRevocations(ctx context.Context) (statemachine.Revocations, error)
	// LoggedRevocations returns the newest list in this replica's log, committed or not.
	LoggedRevocations(ctx context.Context) (statemachine.Revocations, error)
	// RetentionImpact says how much history the given settings would delete.
	RetentionImpact(next statemachine.Settings) statemachine.RetentionImpact
	// Growth describes history, for a forecast of its size.
	Growth() statemachine.Growth
	// SetRebuildMaxRate limits this replica's rebuild traffic. Zero removes the limit.
	SetRebuildMaxRate(bytesPerSecond int64)
}

// Options configure a [Server].
type Options struct {
	// A replica sets Backend, and a front sets Upstream.
	Backend  Backend
	Upstream Upstream
	// Membership, if set, serves the calls that read and change the membership.
	Membership MembershipBackend
	Logger     *slog.Logger
	// UnfoundedBeside is reported for as long as the replica knows no log. See the status's field of that name.
	UnfoundedBeside []string
	// Credentials are the replica's own. The server accepts client certificates of the same
	// cluster.
	Credentials *pki.Credentials
	// Plaintext accepts clients without TLS, and gives them the admin role.
	// Off by default: see Clients.Plaintext in internal/server/config.
	Plaintext bool
	// LoopbackHostsOnly refuses a plain-text request unless its Host header names a loopback
	// host.
	// On only with plaintext = "loopback": see Clients.Plaintext in internal/server/config.
	LoopbackHostsOnly bool
	// MaxConnections bounds the connections that use LedgerService. Zero means
	// [DefaultMaxConnections].
	MaxConnections int
	// WriteLifetime is the replica's [flow.Tuning.BatchLifetime]. Zero means its default.
	WriteLifetime time.Duration
	// SpareProcessors is how many of the machine's processors GOMAXPROCS leaves unused. Handshakes may borrow half.
	SpareProcessors int
	// Threads is how many threads may serve small calls. Zero means half of the processors.
	Threads int
	// MaxHeldBytes bounds the total memory of all clients' requests and responses. Zero means 256
	// MiB. With the garbage that they leave, that comes to about 512 MiB.
	MaxHeldBytes int64
	// Held, if set, is the counter in which the server tracks those bytes, so that the caller can
	// read it.
	Held *atomic.Int64
	// Settings are those with which Init founds the cluster.
	Settings statemachine.Settings
}

// DefaultMaxConnections is the default of [Options.MaxConnections]. Three replicas can then hold 40,000 clients and their spares.
const DefaultMaxConnections = 1 << 15

const (
	// healthPeriod is how often the server checks whether the replica's health has changed.
	healthPeriod = 10 * time.Millisecond
	// arrivalTimeout bounds the time for a TLS handshake, and for one request to arrive.
	arrivalTimeout = 10 * time.Second
	// maxHeaderBytes bounds a request's headers; net/http allows HTTP/1 another 4 KiB.
	maxHeaderBytes = 4 << 10
)

// A Server serves the client port of one replica.
type Server struct {
	options   Options
	state     State
	source    source
	backend   Backend // nil on a front
	mux       *http.ServeMux
	http      *http.Server // for HTTP/1 connections with credentials
	anonymous *http.Server // for HTTP/1 connections without credentials
	pool      reactor.Pool // runs handshakes, handlers and large messages
	threads   threadGroup
	redirect  redirect
	rateOrder rateOrder
	surge     surge

	saturation   saturation   // only a front follows it
	http1Leavers atomic.Int64 // how many HTTP/1 connections a slow drain has yet to end

	bodyTimeout   time.Duration // arrivalTimeout, except in tests
	unreadTimeout time.Duration // stuckLimit, except in tests

	draining      context.Context // ends when Drain or Close begins; readers of the log then stop
	startDraining context.CancelFunc
	closed        context.Context
	close         context.CancelFunc

	health       atomic.Pointer[pb.Health]      // as last announced to clients
	fronts       atomic.Pointer[frontDirectory] // nil while the log has never had a front
	quota        *quota
	connections  *connLimiter
	preauth      *preauth.Limiter
	pages        *pageScheduler
	archivePages *pageScheduler
	statements   readAhead
	seenChecks   *semaphore.Weighted // bounds the reads of history that checkSeen makes

	mu       sync.Mutex
	sessions map[*session]struct{}    // the open batch streams
	http2    map[*h2.Conn]*clientConn // the open HTTP/2 connections with credentials
}

// New returns a server that is ready for [Server.Serve].
func New(options Options) *Server {
	options.MaxConnections = cmp.Or(options.MaxConnections, DefaultMaxConnections)
	options.WriteLifetime = cmp.Or(options.WriteLifetime, flow.Tuning{}.WithDefaults().BatchLifetime)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	s := &Server{options: options, backend: options.Backend, mux: http.NewServeMux(), sessions: map[*session]struct{}{}}
	s.state, s.source = options.Backend, local{s}
	s.threads.size = cmp.Or(options.Threads, portProcessors())
	if options.Upstream != nil {
		s.state, s.source = options.Upstream, newRemote(s, options.Upstream)
		s.threads.borrow(options.Upstream.Thread())
	}
	s.bodyTimeout, s.unreadTimeout = arrivalTimeout, stuckLimit
	s.quota = &quota{
		limit: cmp.Or(options.MaxHeldBytes, 256<<20), held: cmp.Or(options.Held, new(atomic.Int64)),
		logger: options.Logger, tenants: map[flow.Tenant]*tenant{},
	}
	s.pages, s.archivePages, s.connections = newPageScheduler(), newArchiveScheduler(), newConnLimiter(options.MaxConnections)
	s.surge.processors = min(options.SpareProcessors/2, maxSurgeProcessors)
	s.preauth = preauth.New(preauth.Limits{
		Connections: maxUnauthenticated, Queued: maxQueued, Processors: portProcessors() + s.surge.processors, Lifetime: arrivalTimeout,
	}, options.Logger)
	s.closed, s.close = context.WithCancel(context.Background())
	s.draining, s.startDraining = context.WithCancel(s.closed)
	s.http2 = map[*h2.Conn]*clientConn{}
	s.seenChecks = semaphore.NewWeighted(maxSeenChecks)
	s.refreshHealth()

	handling := connect.WithHandlerOptions(append(codecs(),
		connect.WithInterceptors(interceptor{}),
		connect.WithReadMaxBytes(maxBodyBytes),
		connect.WithCompression("gzip", nil, nil), // ids don't compress, and decompression bombs are a risk
	)...)
	guarded := connect.WithInterceptors(logGuard{s})
	s.handleService(rpc.NewLedgerServiceHandler(ledgerService{s}, handling, guarded))
	if s.backend != nil {
		s.handleService(rpc.NewAdminServiceHandler(adminService{s}, handling, guarded))
	} else {
		s.mux.HandleFunc("/"+rpc.AdminServiceName+"/", s.refuseAdministration)
	}
	s.serveReflection(handling)
	s.Handle("GET "+streamcodec.UpgradePath, pki.RoleRead, http.HandlerFunc(s.upgrade))

	s.http, s.anonymous = s.newHTTPServer(http.HandlerFunc(s.route)), s.newAnonymousServer()
	return s
}

// newHTTPServer returns an HTTP server that leaves TLS to the port. See [httpConn].
func (s *Server) newHTTPServer(handler http.Handler) *http.Server {
	return &http.Server{
		ConnContext:       withClientConn,
		Handler:           handler,
		ReadHeaderTimeout: arrivalTimeout,
		IdleTimeout:       5 * time.Minute,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(s.options.Logger.Handler(), slog.LevelDebug),

		DisableGeneralOptionsHandler: true,
	}
}

// route passes a request to its handler.
func (s *Server) route(w http.ResponseWriter, r *http.Request) {
	if len(r.Header) > freeHeaderLines {
		http.Error(w, "the request has too many headers", http.StatusRequestHeaderFieldsTooLarge)
		return
	}
	s.sendAwayHTTP1(w, r)
	s.mux.ServeHTTP(w, r)
}

// Serve accepts clients until [Server.Drain] or [Server.Close], and then returns nil.
func (s *Server) Serve(listener net.Listener) error {
	go s.runPeriodicChecks()
	if s.backend == nil {
		go s.watchSaturation()
	}
	port := newClientPort(listener, s)
	go s.anonymous.Serve(queueListener{port, port.anonymous, func() error { return nil }}) //nolint:errcheck // both fail together
	err := s.http.Serve(queueListener{port, port.http1, listener.Close})
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

// Drain asks clients to move to another replica. It keeps serving them until they have left, or
// until ctx ends.
func (s *Server) Drain(ctx context.Context) {
	s.startDraining()
	s.refreshHealth()
	s.shutDownHTTP(ctx)
	s.awaitSessions(ctx, func(*session) bool { return false })
}

// Close sends the responses that are still owed, until ctx ends, and then disconnects every
// client.
func (s *Server) Close(ctx context.Context) {
	s.startDraining()
	s.shutDownHTTP(ctx)
	s.awaitSessions(ctx, (*session).idle)
	s.close()
	s.closeHTTP()
	for _, session := range s.listSessions() {
		session.abort()
	}
	s.threads.close()
	s.pool.Close()
}

// awaitSessions waits until each session has ended or satisfies settled, or until ctx ends.
func (s *Server) awaitSessions(ctx context.Context, settled func(*session) bool) {
	for _, session := range s.listSessions() {
		pollUntil(ctx, func() bool { return settled(session) || session.ended.Load() })
	}
}

// pollUntil waits until a condition holds, or until ctx ends.
func pollUntil(ctx context.Context, condition func() bool) {
	for !condition() && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
}

// Ready reports whether clients should use this replica.
func (s *Server) Ready() bool {
	return s.health.Load().GetReadiness() == pb.Readiness_READINESS_READY
}
