package api

import (
	"context"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/reactor"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// The same port serves a replica and a front. This file has what differs between the two.

// A State is what the port knows of the ledger without asking. Its methods are cheap, and never wait.
type State interface {
	// RefuseEarly returns a refusal if every write of a tenant is being refused as overloaded. It
	// then counts this many operations as refused, and the caller must refuse them.
	RefuseEarly(tenant flow.Tenant, count int) error
	// HasArchive reports whether the log names an archive.
	HasArchive() bool
	// Position returns a position that every later read reflects: on a replica, the last executed.
	Position() ledger.Position
	// Latest returns such a position, and the log's time in Unix nanoseconds. No record up to that position is later.
	Latest() (ledger.Position, int64)
	// ConfirmedPosition returns the last position that a second replica is known to have computed too.
	ConfirmedPosition() ledger.Position
	Status() status.Replica
	LogID() vsr.LogID
}

// An Upstream is the cluster as a front's port sees it. Its three calls pass only values, and so can cross a network.
// Submit and Read follow the rules of [Backend]. An error from [ErrorOf] reaches the caller as that failure.
type Upstream interface {
	State
	// Thread returns the thread on which Submit and Read cost the least. The port makes it its first.
	Thread() *reactor.Thread
	Submit(caller *Caller, from Connection, w replica.Write, done func([]ledger.Receipt, error))
	// Read first checks that the log holds what the caller has seen, unless that is nil.
	Read(caller *Caller, seen *pb.Seen, query replica.Query, done func(replica.Answer, error))
	// Page sends a request for a page of history, of a cut or of a statement, and returns the response.
	Page(ctx context.Context, caller *Caller, request PageRequest) (*pb.StreamResponse, error)
}

// A Caller is the holder of a certificate, and the tenant that the holder counts as.
type Caller struct {
	streamcodec.Caller
	Tenant flow.Tenant
}

// A Connection is the socket on which a write has arrived.
type Connection interface {
	// Revoked reports whether the connection's certificate has been revoked or has expired. It never waits.
	Revoked() bool
}

// A PageRequest is a request of the batch stream for one page.
type PageRequest struct {
	*pb.StreamRequest
	Limit uint32 // the most records in a page of the log; 0 for a whole page
	Small bool   // the page will be shown as protobuf messages
}

// A source serves a tenant's validated calls: [local] from this replica, and [remote] from an [Upstream].
type source interface {
	startWrite(t *tenant, from Connection, w replica.Write, done func([]ledger.Receipt, error))
	startRead(t *tenant, query replica.Query, done func(replica.Answer, error))
	checkSeen(ctx context.Context, seen *pb.Seen, t *tenant) error

	readPage(ctx context.Context, memory *reservation, q *pageQuery) (logPage, error)
	readCut(ctx context.Context, memory *reservation, q *cutQuery) (*ledger.CutPage, error)
	readStatement(ctx context.Context, memory *reservation, seen *pb.Seen, q *statementQuery, format pageFormat) (statementPage, error)
	readPastBalance(ctx context.Context, memory *reservation, seen *pb.Seen, q *statementQuery) (*pb.GetBalanceResponse, error)
	readList(ctx context.Context, memory *reservation, seen *pb.Seen, q *listQuery) (*listPage, error)
	searchArchive(ctx context.Context, t *tenant, after *uint64, answer *replica.Answer) ([]*ledger.Record, error)
	searchHold(ctx context.Context, t *tenant, id ledger.ScopedID) (foundHold, error)
}

// local is the [source] of a replica. Its other methods are the server's, in seen.go, pages.go, cut.go, statement.go, lists.go and history.go.
type local struct{ *Server }

func (s local) startWrite(t *tenant, _ Connection, w replica.Write, done func([]ledger.Receipt, error)) {
	s.quota.traffic.of(t.caller.Name).Operations.Add(int64(w.Count))
	s.backend.Submit(w, done)
}

func (s local) startRead(t *tenant, query replica.Query, done func(replica.Answer, error)) {
	s.quota.traffic.of(t.caller.Name).Reads.Add(int64(len(query.Accounts) + len(query.Operations)))
	query.Viewer = t.party
	s.backend.Read(query, done)
}
