package blackbox

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/client"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
	"github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

// A submitter is one way to write to the ledger.
type submitter interface {
	fmt.Stringer
	submit(ctx context.Context, ops []Op) ([]Receipt, error)
}

// An api is one way to write to the ledger and to read it.
type api interface {
	submitter
	balance(ctx context.Context, id string) (_ Account, position uint64, _ error)
	lookup(ctx context.Context, id string) (_ Entry, position uint64, _ error)
}

// ending classifies the error of either kind of api, as docs/api.md tells a caller to.
func ending(err error) Ending {
	failure := failureOf(err)
	switch {
	case err == nil:
		return Answered
	case errors.Is(err, client.ErrUnknown):
		return Unknown
	case errors.Is(err, client.ErrRefused):
		return Refused
	case failure == nil || failure.GetReason() == pb.Reason_REASON_OUTCOME_UNKNOWN:
		return Unknown
	}
	return Refused
}

// failureOf returns the detail that a replica attached to an error, or nil.
func failureOf(err error) *pb.Failure {
	if remote, ok := errors.AsType[*connect.Error](err); ok {
		for _, detail := range remote.Details() {
			value, _ := detail.Value()
			if failure, ok := value.(*pb.Failure); ok {
				return failure
			}
		}
	}
	return nil
}

// goAPI is the project's Go client, which batches, retries and fails over by itself.
type goAPI struct{ *client.Client }

func (goAPI) String() string { return viaGo }

const viaGo = "the Go client"

// parseID returns the zero id, which is invalid, for an empty name.
func parseID(name string) client.ID {
	id, _ := client.ParseID(name)
	return id
}

func (g goAPI) submit(ctx context.Context, ops []Op) (receipts []Receipt, err error) {
	batch := make([]client.Op, len(ops))
	for i, op := range ops {
		batch[i] = client.Transfer{ID: parseID(op.ID), Debit: parseID(op.Debit), Credit: parseID(op.Credit), Amount: op.Amount, Memo: []byte(op.Memo)}.Op()
		if op.Currency != "" {
			batch[i] = client.Op{Kind: client.KindOpenAccount, ID: parseID(op.ID), Currency: client.Currency([]byte(op.Currency)), Overdraft: op.Overdraft}
		}
	}
	answers, err := g.Submit(ctx, batch)
	for _, r := range answers {
		receipts = append(receipts, Receipt{r.Position, r.Time, r.Outcome.String(), r.Duplicate})
	}
	return receipts, err
}

func (g goAPI) balance(ctx context.Context, id string) (Account, uint64, error) {
	account, position, err := g.Balance(ctx, parseID(id))
	if account == nil {
		return Account{}, position, err
	}
	return Account{account.Currency.String(), account.Overdraft, account.Balance}, position, err
}

func (g goAPI) lookup(ctx context.Context, id string) (Entry, uint64, error) {
	record, position, err := g.Lookup(ctx, parseID(id))
	if record == nil {
		return Entry{}, position, err
	}
	return entryFromGo(*record), position, err
}

func entryFromGo(r client.Record) Entry {
	op := Op{ID: r.Op.ID.String()}
	if r.Op.Kind == client.KindOpenAccount {
		op.Currency, op.Overdraft = r.Op.Currency.String(), r.Op.Overdraft
	} else {
		op.Debit, op.Credit, op.Amount, op.Memo = r.Op.Debit.String(), r.Op.Credit.String(), r.Op.Amount, string(r.Op.Memo)
	}
	return Entry{r.Position, r.Time, r.Outcome.String(), op}
}

// A stockAPI is a client generated from the schema. It calls one replica, and never retries.
type stockAPI struct {
	ledgerlogv1connect.LedgerServiceClient
	name string
}

// stockAPIs returns a gRPC, a gRPC-Web and a JSON client of one replica. With nil credentials they use plain text.
func stockAPIs(slot int, address string, credentials *tls.Config) []stockAPI {
	url := "https://" + address
	if credentials == nil {
		url = "http://" + address
	}
	dial := func(name string, http2 bool, protocol connect.ClientOption) stockAPI {
		transport := &http.Transport{TLSClientConfig: credentials.Clone(), ForceAttemptHTTP2: http2, MaxIdleConnsPerHost: 16}
		return stockAPI{
			ledgerlogv1connect.NewLedgerServiceClient(&http.Client{Transport: transport}, url, protocol),
			fmt.Sprintf("%s at replica %d", name, slot),
		}
	}
	return []stockAPI{dial("gRPC", true, connect.WithGRPC()), dial("gRPC-Web", true, connect.WithGRPCWeb()), dial("JSON", false, connect.WithProtoJSON())}
}

func (s stockAPI) String() string { return s.name }

// submit uses the single calls for a batch of one, so that those are tested too.
func (s stockAPI) submit(ctx context.Context, ops []Op) (receipts []Receipt, err error) {
	request := &pb.SubmitRequest{}
	for _, op := range ops {
		request.Operations = append(request.Operations, opToProto(op))
	}
	var answers []*pb.Receipt
	switch first := request.GetOperations()[0]; {
	case len(ops) > 1:
		response, failure := unary(ctx, s.Submit, request)
		answers, err = response.GetReceipts(), failure
	case first.GetTransfer() != nil:
		response, failure := unary(ctx, s.Transfer, first.GetTransfer())
		answers, err = []*pb.Receipt{response.GetReceipt()}, failure
	default:
		response, failure := unary(ctx, s.OpenAccount, first.GetOpenAccount())
		answers, err = []*pb.Receipt{response.GetReceipt()}, failure
	}
	if failureOf(err).GetReason() == pb.Reason_REASON_ID_CONFLICT {
		return []Receipt{{Outcome: idConflict}}, nil
	}
	if err != nil {
		return nil, err
	}
	for _, r := range answers {
		receipts = append(receipts, Receipt{r.GetPosition(), r.GetTime().AsTime().UnixNano(), outcomeName(r.GetOutcome()), r.GetDuplicate()})
	}
	return receipts, nil
}

func (s stockAPI) balance(ctx context.Context, id string) (Account, uint64, error) {
	response, err := unary(ctx, s.GetBalance, &pb.GetBalanceRequest{Id: id})
	account := response.GetAccount()
	return Account{account.GetCurrency(), account.GetOverdraft(), account.GetBalance()}, response.GetPosition(), err
}

func (s stockAPI) lookup(ctx context.Context, id string) (Entry, uint64, error) {
	response, err := unary(ctx, s.Lookup, &pb.LookupRequest{Id: id})
	if response.GetRecord() == nil {
		return Entry{}, response.GetPosition(), err
	}
	return entryFromProto(response.GetRecord()), response.GetPosition(), err
}

func opToProto(op Op) *pb.Operation {
	if op.Currency != "" {
		opening := &pb.OpenAccountRequest{Id: op.ID, Currency: op.Currency, Overdraft: op.Overdraft}
		return &pb.Operation{Kind: &pb.Operation_OpenAccount{OpenAccount: opening}}
	}
	transfer := &pb.TransferRequest{Id: op.ID, Debit: op.Debit, Credit: op.Credit, Amount: op.Amount, Note: &pb.TransferRequest_Memo{Memo: op.Memo}}
	return &pb.Operation{Kind: &pb.Operation_Transfer{Transfer: transfer}}
}

func entryFromProto(r *pb.Record) Entry {
	t := r.GetOperation().GetTransfer()
	op := Op{ID: t.GetId(), Debit: t.GetDebit(), Credit: t.GetCredit(), Amount: t.GetAmount(), Memo: t.GetMemo() + string(t.GetMemoBytes())}
	if opening := r.GetOperation().GetOpenAccount(); opening != nil {
		op = Op{ID: opening.GetId(), Currency: opening.GetCurrency(), Overdraft: opening.GetOverdraft()}
	}
	return Entry{r.GetPosition(), r.GetTime().AsTime().UnixNano(), outcomeName(r.GetOutcome()), op}
}

func outcomeName(outcome pb.Outcome) string {
	return strings.ReplaceAll(strings.ToLower(strings.TrimPrefix(outcome.String(), "OUTCOME_")), "_", "-")
}

// unary makes one call, and returns a nil response if it fails.
func unary[In, Out any](ctx context.Context, method func(context.Context, *connect.Request[In]) (*connect.Response[Out], error), request *In) (*Out, error) {
	response, err := method(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}
