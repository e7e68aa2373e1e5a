package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

const (
	// unavailablePause is how long a unary client waits before it repeats a call that failed as UNAVAILABLE.
	unavailablePause = 10 * time.Millisecond
	// These are from the recipe in docs/fronts.md, which a channel follows if it sends calls round robin.
	attemptTimeout   = time.Second
	keepaliveTime    = 30 * time.Second
	keepaliveTimeout = 2 * time.Second
)

// A unaryClient calls the cluster as an application in any language would, with one gRPC call for each request.
// It repeats a call that fails as UNAVAILABLE. With several servers to take turns, it also repeats an attempt that takes too long.
type unaryClient struct {
	channel
	roundRobin bool
}

// A channel is a gRPC library's connections: a [stockChannel] or a [thinChannel]. It either uses the first address that
// it can reach, and leaves a replica that is not ready, or it sends calls round robin to all of its addresses.
type channel interface {
	Connect(context.Context) error
	Close() error
	// attempt sends a call once, as soon as there is a connection. It does not block, and ends with [unaryCall.attempted].
	attempt(*unaryCall)
}

// A unaryCall is one call, through all of its attempts.
type unaryCall struct {
	deadline          time.Time // of the present attempt
	procedure         string
	request, response proto.Message
	// done gets an error that matches [client.ErrRefused] only if a replica refused every attempt.
	done func(error)

	client  unaryClient
	giveUp  time.Time
	inDoubt bool // some attempt may have committed
}

func (c unaryClient) invoke(deadline time.Time, procedure string, request, response proto.Message, done func(error)) {
	call := &unaryCall{giveUp: deadline, procedure: procedure, request: request, response: response, done: done, client: c}
	call.attempt()
}

func (call *unaryCall) attempt() {
	call.deadline = call.giveUp
	if soon := time.Now().Add(attemptTimeout); call.client.roundRobin && soon.Before(call.giveUp) {
		call.deadline = soon
	}
	call.client.attempt(call)
}

// attempted takes the result of an attempt, which is nil or a gRPC status.
func (call *unaryCall) attempted(err error) {
	if err == nil {
		call.done(nil)
		return
	}
	failure, verdict := failureOf(err), client.ErrRefused
	call.inDoubt = call.inDoubt || !slices.Contains(refusals, failure.GetReason())
	if call.inDoubt {
		verdict = client.ErrUnknown
	}
	repeatable := status.Code(err) == codes.Unavailable || status.Code(err) == codes.DeadlineExceeded && call.client.roundRobin
	switch {
	case failure.GetIdExpired():
		call.done(fmt.Errorf("%w: %w", client.ErrUnknown, errors.Join(err, client.ErrIDExpired)))
	case failure.GetIdInDoubt():
		call.done(fmt.Errorf("%w: %w", client.ErrUnknown, errors.Join(err, client.ErrIDInDoubt)))
	case !repeatable || time.Until(call.giveUp) < unavailablePause:
		call.done(fmt.Errorf("%w: %w", verdict, errors.Join(err, causes[failure.GetReason()])))
	default:
		time.AfterFunc(unavailablePause, call.attempt)
	}
}

var (
	// refusals are the reasons which promise that an attempt did not commit.
	refusals = []pb.Reason{pb.Reason_REASON_NOT_READY, pb.Reason_REASON_OVERLOADED, pb.Reason_REASON_NO_SPACE, pb.Reason_REASON_STALE}
	causes   = map[pb.Reason]error{
		pb.Reason_REASON_OVERLOADED:  client.ErrOverloaded,
		pb.Reason_REASON_NO_SPACE:    client.ErrNoSpace,
		pb.Reason_REASON_ID_CONFLICT: client.ErrIDConflict,
	}
)

// failureOf returns the detail that a replica attached to an error, or nil.
func failureOf(err error) *pb.Failure {
	for _, detail := range status.Convert(err).Details() {
		if failure, ok := detail.(*pb.Failure); ok {
			return failure
		}
	}
	return nil
}

// Submit returns when ctx's deadline has passed, but takes no other notice of ctx.
func (c unaryClient) Submit(ctx context.Context, ops []client.Op) (receipts []client.Receipt, err error) {
	deadline, _ := ctx.Deadline()
	answered := make(chan struct{})
	c.SubmitAsync(deadline, ops, func(got []client.Receipt, failure error) {
		receipts, err = got, failure
		close(answered)
	})
	<-answered
	return receipts, err
}

// SubmitAsync calls Transfer for a single transfer, and Submit for anything else. Transfer reports an id
// conflict without a receipt, which the checker needs, so such a transfer is sent again by Submit.
func (c unaryClient) SubmitAsync(deadline time.Time, ops []client.Op, done func([]client.Receipt, error)) {
	batch := toRequest(ops)
	transfer, response := batch.GetOperations()[0].GetTransfer(), new(pb.TransferResponse)
	if transfer == nil || len(ops) > 1 {
		c.submitBatch(deadline, batch, done)
		return
	}
	c.invoke(deadline, rpc.LedgerServiceTransferProcedure, transfer, response, func(err error) {
		if outcome := untraced(err); outcome != 0 {
			done([]client.Receipt{{Outcome: outcome}}, err)
		} else if errors.Is(err, client.ErrIDConflict) {
			c.submitBatch(deadline, batch, done)
		} else {
			done([]client.Receipt{fromReceipt(response.GetReceipt())}, err)
		}
	})
}

func (c unaryClient) submitBatch(deadline time.Time, batch *pb.SubmitRequest, done func([]client.Receipt, error)) {
	response := new(pb.SubmitResponse)
	c.invoke(deadline, rpc.LedgerServiceSubmitProcedure, batch, response, func(err error) {
		var receipts []client.Receipt
		for _, receipt := range response.GetReceipts() {
			receipts = append(receipts, fromReceipt(receipt))
		}
		done(receipts, err)
	})
}

func toRequest(ops []client.Op) *pb.SubmitRequest {
	batch := &pb.SubmitRequest{AcceptsExpired: true, Understands: streamcodec.DoubtVersion}
	for i := range ops {
		batch.Operations = append(batch.Operations, toMessage(&ops[i]))
	}
	return batch
}

// BalancesAsync reads the first of the accounts: the generator never asks for more.
func (c unaryClient) BalancesAsync(deadline time.Time, ids []client.ID, done func([]*client.Account, uint64, error)) {
	response := new(pb.GetBalanceResponse)
	c.invoke(deadline, rpc.LedgerServiceGetBalanceProcedure, &pb.GetBalanceRequest{Id: ids[0].String()}, response, func(err error) {
		done([]*client.Account{fromAccount(response.GetAccount())}, response.GetPosition(), err)
	})
}

// LookupsAsync looks up the first of the ids: the generator never asks for more.
func (c unaryClient) LookupsAsync(deadline time.Time, ids []client.ID, done func([]*client.Record, uint64, error)) {
	id, response := ids[0], new(pb.LookupResponse)
	c.invoke(deadline, rpc.LedgerServiceLookupProcedure, &pb.LookupRequest{Id: id.String()}, response, func(err error) {
		record := fromRecord(response.GetRecord())
		if outcome := untraced(err); outcome != 0 {
			record = &client.Record{Outcome: outcome}
		}
		if record != nil && response.GetRecord().GetOperation() == nil { // the record has expired
			record.Op = client.Op{ID: id}
		}
		done([]*client.Record{record}, response.GetPosition(), err)
	})
}

func toMessage(op *client.Op) *pb.Operation {
	if op.Kind == client.KindOpenAccount {
		open := &pb.OpenAccountRequest{Id: op.ID.String(), Currency: op.Currency.String(), Overdraft: op.Overdraft}
		return &pb.Operation{Kind: &pb.Operation_OpenAccount{OpenAccount: open}}
	}
	return &pb.Operation{Kind: &pb.Operation_Transfer{Transfer: &pb.TransferRequest{
		Id: op.ID.String(), Debit: op.Debit.String(), Credit: op.Credit.String(), Amount: op.Amount,
		Note: &pb.TransferRequest_MemoData{MemoData: slices.Clone(op.Memo)},
	}}}
}

// The conversions below leave a malformed id or currency as zero, which the checker then reports.

func idOf(text string) client.ID {
	id, _ := client.ParseID(text)
	return id
}

func currencyOf(code string) client.Currency {
	currency, _ := client.ParseCurrency(code)
	return currency
}

func fromReceipt(r *pb.Receipt) client.Receipt {
	return client.Receipt{
		Position: r.GetPosition(), Time: r.GetTime().AsTime().UnixNano(), Outcome: client.Outcome(r.GetOutcome()), Duplicate: r.GetDuplicate(),
	}
}

func fromAccount(a *pb.Account) *client.Account {
	if a == nil {
		return nil
	}
	return &client.Account{ID: idOf(a.GetId()), Currency: currencyOf(a.GetCurrency()), Overdraft: a.GetOverdraft(), Balance: a.GetBalance()}
}

func fromRecord(r *pb.Record) *client.Record {
	if r == nil {
		return nil
	}
	record := &client.Record{Position: r.GetPosition(), Time: r.GetTime().AsTime().UnixNano(), Outcome: client.Outcome(r.GetOutcome())}
	if open := r.GetOperation().GetOpenAccount(); open != nil {
		record.Op = client.Op{Kind: client.KindOpenAccount, ID: idOf(open.GetId()), Currency: currencyOf(open.GetCurrency()), Overdraft: open.GetOverdraft()}
		return record
	}
	t := r.GetOperation().GetTransfer()
	record.Op = client.Transfer{
		ID: idOf(t.GetId()), Debit: idOf(t.GetDebit()), Credit: idOf(t.GetCredit()), Amount: t.GetAmount(),
		Memo: append(t.GetMemoData(), t.GetMemo()...),
	}.Op()
	return record
}
