package api

import (
	"cmp"
	"context"
	"encoding/binary"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/internal/archive/history"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// remote is the [source] of a front. A replica does all the work of a page, so remote only packs the query and unpacks the result.
type remote struct {
	server   *Server
	upstream Upstream
	fetches  *pageScheduler // bounds the pages that are on their way, and so the memory that a replica holds for this front
}

const maxFetches = 16

// leastLineBytes is the usual least size of a packed line of a statement.
const leastLineBytes = 64

func newRemote(s *Server, upstream Upstream) remote {
	return remote{s, upstream, &pageScheduler{
		turns: semaphore.NewWeighted(maxFetches), slow: semaphore.NewWeighted(4 * maxFetches),
		gateOf: func(t *tenant) *semaphore.Weighted { return t.nextArchiveReader }, wait: archiveLookupTime, errLate: errNoTurn,
	}}
}

// refuseAdministration answers every call of AdminService at a front.
func (s *Server) refuseAdministration(w http.ResponseWriter, r *http.Request) {
	s.respondTo(w, r, func(w *bufferedResponse) {
		f := failf(pb.Reason_REASON_DENIED, "this is a front, which serves only LedgerService: connect to a replica for status and administration")
		connect.NewErrorWriter().Write(w, r, rpcError(f)) //nolint:errcheck // a buffered write cannot fail
	})
}

func (r remote) startWrite(t *tenant, from Connection, w replica.Write, done func([]ledger.Receipt, error)) {
	if err := r.server.saturation.admitWrite(&t.calls, w.Checksum); err != nil {
		done(nil, err)
		return
	}
	r.upstream.Submit(&t.caller, from, w, done)
}

func (r remote) startRead(t *tenant, query replica.Query, done func(replica.Answer, error)) {
	if err := r.server.saturation.admit(&t.calls); err != nil {
		done(replica.Answer{}, err)
		return
	}
	r.upstream.Read(&t.caller, nil, query, done)
}

// checkSeen asks a replica. The answer shows the front at least as much of the log as the caller has seen,
// and the front takes that evidence to any replica that it uses later.
func (r remote) checkSeen(ctx context.Context, seen *pb.Seen, t *tenant) error {
	if r.server.plainlyHolds(seen) {
		return nil
	}
	done := make(chan error, 1)
	r.upstream.Read(&t.caller, seen, replica.Query{Accounts: make([]ledger.ID, 1), Tenant: t.id}, func(_ replica.Answer, err error) { done <- err })
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// fetch admits a reader, gets its page, and calls unpack, which returns how many records the page is worth.
// If the reader may wait at the end of the log, it takes no turn among the fetches.
func (r remote) fetch(ctx context.Context, memory *reservation, seen *pb.Seen, request PageRequest, mayWait bool, unpack unpackFunc) error {
	ctx, end, err := r.server.beginPage(ctx, memory, seen)
	if err != nil {
		return err
	}
	defer end()
	return r.fetchFor(ctx, memory.tenant, request, mayWait, unpack)
}

// An unpackFunc decodes a response and seals the result. It may run after its reader has given up.
type unpackFunc func(*pb.StreamResponse, *streamcodec.Unpacker) (records int)

func (r remote) fetchFor(ctx context.Context, t *tenant, request PageRequest, mayWait bool, unpack unpackFunc) (err error) {
	if _, bounded := ctx.Deadline(); !bounded {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, archiveLookupTime, errNoTurn)
		defer cancel()
	}
	request.Tag, request.Checksum = 1, uint32(ledger.ChecksumOf(request.GetPayload()))
	request.FieldsChecksum = streamcodec.RequestChecksum(request.StreamRequest)
	get := func() (*pb.StreamResponse, int, error) {
		response, err := r.upstream.Page(ctx, &t.caller, request)
		return response, 0, err
	}
	var response *pb.StreamResponse
	if mayWait {
		response, _, err = get()
	} else {
		response, err = inTurn(ctx, r.fetches, t, pageFormat{}, get)
	}
	if err != nil {
		return err
	}
	if f := response.GetFailure(); f != nil {
		return ErrorOf(f)
	}
	format := packedPages
	if request.Small {
		format = messagePages
	}
	_, err = inTurn(ctx, r.server.pages, t, format, func() (none struct{}, records int, _ error) {
		list := streamcodec.Unpack(response.GetPayload())
		records = unpack(response, &list)
		if list.Finish() != nil || !responseIntact(request.StreamRequest, response) {
			return none, records, errCorruptResult
		}
		return none, records, nil
	})
	return err
}

func responseIntact(request *pb.StreamRequest, response *pb.StreamResponse) bool {
	sum := ledger.Checksum(request.GetChecksum()).Extend(response.GetPayload())
	return uint32(sum) == response.GetChecksum() && response.GetFieldsChecksum() == streamcodec.ResponseChecksum(response)
}

func packFilter(account ledger.ID) []byte {
	if account == (ledger.ID{}) {
		return nil
	}
	return account[:]
}

func unpackRecords(list *streamcodec.Unpacker, most int) (records []ledger.Record) {
	for record := (ledger.Record{}); len(records) < most && list.More() && list.Record(&record); record = (ledger.Record{}) {
		records = append(records, record)
	}
	return records
}

func (r remote) readPage(ctx context.Context, memory *reservation, q *pageQuery) (logPage, error) {
	request := &pb.StreamRequest{
		Verb: pb.Verb_VERB_READ_LOG, Payload: binary.AppendUvarint(nil, uint64(q.from)), Account: packFilter(q.selection.Account),
		Follow: q.follow, Ownership: uint64(q.ownership), Understands: q.understands, TimeoutMicros: uint64(max(2*q.spareTime(ctx).Microseconds(), 1)),
	}
	page, mayWait := new(logPage), q.from > r.server.state.Position()
	err := r.fetch(ctx, memory, q.seen, PageRequest{request, q.limit, q.format == messagePages}, mayWait, func(response *pb.StreamResponse, list *streamcodec.Unpacker) int {
		page.records, page.next, page.atEnd = unpackRecords(list, packedPageBytes), ledger.Position(response.GetNext()), response.GetAtEnd()
		page.ownership = cmp.Or(ledger.Ownership(response.GetOwnership()), q.ownership) // a replica of an earlier release gives none
		page.digest, page.idle = digestOfPage(page.records), response.GetNext() <= max(uint64(q.from), 1)
		return q.format.worthOfRecords(page.records)
	})
	if err != nil {
		return logPage{}, err
	}
	return *page, nil
}

func (r remote) readCut(ctx context.Context, memory *reservation, q *cutQuery) (*ledger.CutPage, error) {
	request := &pb.StreamRequest{Verb: pb.Verb_VERB_READ_CUT, Payload: slices.Concat(q.id[:], q.token), Account: packFilter(q.account)}
	page := new(ledger.CutPage)
	err := r.fetch(ctx, memory, q.seen, PageRequest{request, 0, q.format == messagePages}, false, func(response *pb.StreamResponse, list *streamcodec.Unpacker) int {
		cut := response.GetCut()
		page.Position, page.PreviousPosition = ledger.Position(cut.GetPosition()), ledger.Position(cut.GetPreviousPosition())
		copy(page.Digest[:], cut.GetDigest())
		copy(page.PreviousDigest[:], cut.GetPreviousDigest())
		page.Next, page.Ownership, _ = (&cutQuery{token: cut.GetNextPage()}).parseToken()
		page.OpenHolds = unpackRecords(list, int(cut.GetHoldCount()))
		for account := (ledger.Account{}); list.More() && list.Account(&account); {
			page.Accounts = append(page.Accounts, account)
		}
		return len(page.Accounts)/accountsPerRecord + messagesIn(page.OpenHolds)
	})
	if err != nil {
		return nil, err
	}
	return page, nil
}

func (r remote) readStatement(ctx context.Context, memory *reservation, seen *pb.Seen, q *statementQuery, format pageFormat) (statementPage, error) {
	request := &pb.StreamRequest{Verb: pb.Verb_VERB_STATEMENT, Payload: q.packed}
	if q.newestFirst {
		request.Verb = pb.Verb_VERB_ACTIVITY
	}
	page := &statementPage{StatementResponse: new(pb.StatementResponse)}
	err := r.fetch(ctx, memory, seen, PageRequest{request, 0, format == messagePages}, false, func(response *pb.StreamResponse, list *streamcodec.Unpacker) int {
		list.Message(page.StatementResponse)
		page.lines = make([]history.Line, 0, len(response.GetPayload())/leastLineBytes)
		for line := (history.Line{}); list.More() && list.Record(&line.Record); line = (history.Line{}) {
			line.Change, line.HeldChange, line.Balance, line.Held = list.Amount(), list.Amount(), list.Amount(), list.Amount()
			page.lines = append(page.lines, line)
		}
		summary := proto.CloneOf(page.StatementResponse)
		page.finish = func() error { // the page must still give the bytes that the replica sent
			again, err := packStatement(summary, page.lines, streamcodec.NewestVersion)
			if err == nil && uint32(ledger.Checksum(request.GetChecksum()).Extend(again)) != response.GetChecksum() {
				return errCorruptResult
			}
			return err
		}
		return format.worthOfLines(page.lines)
	})
	if err != nil {
		return statementPage{}, err
	}
	return *page, nil
}

func (r remote) readPastBalance(ctx context.Context, memory *reservation, seen *pb.Seen, q *statementQuery) (*pb.GetBalanceResponse, error) {
	request, balance := &pb.StreamRequest{Verb: pb.Verb_VERB_PAST_BALANCE, Payload: q.packed}, new(pb.GetBalanceResponse)
	err := r.fetch(ctx, memory, seen, PageRequest{request, 0, true}, false, func(_ *pb.StreamResponse, list *streamcodec.Unpacker) int {
		list.Message(balance)
		return 1
	})
	if err != nil {
		return nil, err
	}
	return balance, nil
}

// searchArchive has a replica look the expired ids up again, with the archive. It adds no record from after the first look-up.
func (r remote) searchArchive(ctx context.Context, t *tenant, after *uint64, answer *replica.Answer) ([]*ledger.Record, error) {
	request := &pb.StreamRequest{Verb: pb.Verb_VERB_ARCHIVE_LOOKUPS, After: after, Understands: streamcodec.NewestVersion}
	records, at := slices.Clone(answer.Operations), answer.OperationsAt
	var sought []int
	for i, record := range records {
		if history.MayComplete(record) {
			sought, request.Payload = append(sought, i), append(request.Payload, record.Op.ID[:]...)
			request.Party = showParty(record.Op.Party) // the same for all
		}
	}
	timeout := cmp.Or(timeoutOf(ctx), archiveLookupTime)
	request.TimeoutMicros = uint64(max(timeout/time.Microsecond, 1))
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := r.fetchFor(ctx, t, PageRequest{request, 0, true}, false, func(_ *pb.StreamResponse, list *streamcodec.Unpacker) int {
		for _, i := range sought {
			if found := new(ledger.Record); !list.Record(found) {
				records[i] = nil
			} else if found.Position <= at {
				records[i] = found
			}
		}
		return len(sought)
	})
	if err != nil {
		return nil, err
	}
	return records, nil
}
