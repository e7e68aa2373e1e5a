package api

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// ledgerService implements LedgerService. This file has the RPCs that read pages. unary.go
// has the work of the other unary RPCs, and batchstream.go has Stream.
type ledgerService struct{ *Server }

func (s ledgerService) OpenAccount(ctx context.Context, r *connect.Request[pb.OpenAccountRequest]) (*connect.Response[pb.OpenAccountResponse], error) {
	return awaitMethod(ctx, s.Server, unaryCall.openAccount, r)
}

func (s ledgerService) Transfer(ctx context.Context, r *connect.Request[pb.TransferRequest]) (*connect.Response[pb.TransferResponse], error) {
	return awaitMethod(ctx, s.Server, unaryCall.transfer, r)
}

func (s ledgerService) Submit(ctx context.Context, r *connect.Request[pb.SubmitRequest]) (*connect.Response[pb.SubmitResponse], error) {
	if !callerOf(ctx).memory.Take(memoryOf(r.Msg.GetOperations())) {
		return nil, errEvicted
	}
	return awaitMethod(ctx, s.Server, unaryCall.submit, r)
}

func (s ledgerService) GetBalance(ctx context.Context, r *connect.Request[pb.GetBalanceRequest]) (*connect.Response[pb.GetBalanceResponse], error) {
	if asksAboutPast(r.Msg) {
		query, f := parsePastBalance(r.Msg)
		if f != nil {
			return nil, rpcError(f)
		}
		response, err := s.source.readPastBalance(ctx, callerOf(ctx).memory, nil, query)
		if err != nil {
			return nil, rpcError(readFailure(err))
		}
		return respond(response, nil)
	}
	return awaitMethod(ctx, s.Server, unaryCall.getBalance, r)
}

func (s ledgerService) Lookup(ctx context.Context, r *connect.Request[pb.LookupRequest]) (*connect.Response[pb.LookupResponse], error) {
	return awaitMethod(ctx, s.Server, unaryCall.lookup, r)
}

func (s ledgerService) GetHold(ctx context.Context, r *connect.Request[pb.GetHoldRequest]) (*connect.Response[pb.GetHoldResponse], error) {
	return awaitMethod(ctx, s.Server, unaryCall.getHold, r)
}

func (s ledgerService) ReadCut(ctx context.Context, r *connect.Request[pb.ReadCutRequest]) (*connect.Response[pb.ReadCutResponse], error) {
	query := cutQuery{token: r.Msg.GetPage(), format: messagePages}
	if err := errors.Join(parseID(&query.id, "id", r.Msg.GetId()), parseFilter(&query.account, r.Msg.GetAccount())); err != nil {
		return nil, invalid(err)
	}
	memory := callerOf(ctx).memory
	page, err := s.source.readCut(ctx, memory, &query)
	if err != nil {
		return nil, rpcError(readFailure(err))
	}
	if f := checkHoldsUnderstood(r.Msg.GetUnderstands(), page.OpenHolds); f != nil {
		return nil, rpcError(f)
	}
	if !memory.Take(costOfCut(page)) {
		return nil, errEvicted
	}
	logID, err := s.checkLog("")
	return respond(&pb.ReadCutResponse{
		Position: uint64(page.Position), LogId: logID, Digest: page.Digest[:], NextPage: nextToken(page),
		Accounts: showEach(page.Accounts, showAccount), OpenHolds: showEach(page.OpenHolds, showRecord),
		PreviousPosition: uint64(page.PreviousPosition), PreviousDigest: page.PreviousDigest[:],
	}, err)
}

// A logRequest is the request of ReadLog or of Tail.
type logRequest interface {
	GetFrom() uint64
	GetLogId() string
	GetUnderstands() uint32
	GetAccount() string
	GetOwnership() uint64
}

func (s ledgerService) parseLogRequest(r logRequest) (q pageQuery, logID string, err error) {
	q = pageQuery{from: ledger.Position(r.GetFrom()), format: messagePages, understands: r.GetUnderstands(), ownership: ledger.Ownership(r.GetOwnership())}
	if err := parseFilter(&q.selection.Account, r.GetAccount()); err != nil {
		return q, "", invalid(err)
	}
	logID, err = s.checkLog(r.GetLogId())
	return q, logID, err
}

// parseFilter reads the optional field "account", and leaves the id zero only if that field is absent.
func parseFilter(account *ledger.ID, text string) error {
	if text == "" {
		return nil
	}
	if err := parseID(account, "account", text); err != nil || *account != (ledger.ID{}) {
		return err
	}
	return errors.New("account: the id is all zeros")
}

func (s ledgerService) ReadLog(ctx context.Context, r *connect.Request[pb.ReadLogRequest]) (*connect.Response[pb.ReadLogResponse], error) {
	query, logID, err := s.parseLogRequest(r.Msg)
	if err != nil {
		return nil, err
	}
	query.limit = r.Msg.GetLimit()
	memory := callerOf(ctx).memory
	page, err := s.source.readPage(ctx, memory, &query)
	if err != nil {
		return nil, rpcError(readFailure(err))
	}
	if !memory.Take(costOfPage(page.records)) {
		return nil, errEvicted
	}
	response := &pb.ReadLogResponse{LogId: logID, Next: uint64(page.next), AtEnd: page.atEnd, Ownership: uint64(page.ownership)}
	return respond(response, page.showIn(response))
}

// Tail reads a page only after it has sent the previous one, so a client that stops reading holds
// just one page. If that client's position expires meanwhile, Tail fails with EXPIRED.
func (s ledgerService) Tail(ctx context.Context, r *connect.Request[pb.TailRequest], stream *connect.ServerStream[pb.TailResponse]) error {
	query, logID, err := s.parseLogRequest(r.Msg)
	if err != nil {
		return err
	}
	query.follow = true
	memory := callerOf(ctx).memory
	for s.draining.Err() == nil {
		page, err := s.source.readPage(ctx, memory, &query)
		if err != nil {
			return rpcError(readFailure(err))
		}
		if page.idle && !s.Ready() {
			break // this replica may be cut off while the log grows elsewhere
		}
		if page.idle && !r.Msg.GetHeartbeats() {
			callerOf(ctx).socket.keepAlive()
			continue
		}
		cost := costOfPage(page.records)
		if !memory.Take(cost) {
			return errEvicted
		}
		response := &pb.TailResponse{LogId: logID, Next: uint64(page.next), Ownership: uint64(page.ownership)}
		if err := page.showIn(response); err != nil {
			return err
		}
		if err := stream.Send(response); err != nil {
			return err
		}
		memory.Give(cost)
		query.from, query.ownership = page.next, page.ownership
	}
	return rpcError(failf(pb.Reason_REASON_NOT_READY, "this replica is stopping or out of touch: resume at another"))
}

// costOfPage estimates the memory, in bytes, of the records and of the messages made from them.
func costOfPage(records []ledger.Record) int {
	cost := messagesIn(records) * operationCost
	for i := range records {
		cost += 3 * len(records[i].Op.Memo)
	}
	return cost
}

func respond[T any](message *T, err error) (*connect.Response[T], error) {
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(message), nil
}
