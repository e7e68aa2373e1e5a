package api

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

const usualOpBytes = 96 // a transfer with a memo of 32 bytes

// encodeOps validates a batch, and returns its operations concatenated in the log's encoding.
func encodeOps(operations []*pb.Operation) (joined []byte, err error) {
	if n := len(operations); n == 0 || n > streamcodec.MaxOps {
		return nil, fmt.Errorf("a batch takes 1 to %d operations, not %d", streamcodec.MaxOps, n)
	}
	joined = make([]byte, 0, len(operations)*usualOpBytes)
	for i, operation := range operations {
		op, err := parseOp(operation)
		if err == nil {
			err = op.Validate()
		}
		if err != nil && len(operations) > 1 {
			err = fmt.Errorf("operation %d: %w", i, err)
		}
		if err != nil {
			return nil, err
		}
		joined = op.Append(joined)
	}
	if len(joined) > streamcodec.MaxPayloadBytes {
		return nil, fmt.Errorf("the batch has %d bytes: split it into batches of %d at most", len(joined), streamcodec.MaxPayloadBytes)
	}
	return joined, nil
}

func parseOp(operation *pb.Operation) (ledger.Op, error) {
	switch kind := operation.GetKind().(type) {
	case *pb.Operation_OpenAccount:
		return parseOpening(kind.OpenAccount)
	case *pb.Operation_Transfer:
		return parseTransfer(kind.Transfer)
	case *pb.Operation_Transaction:
		return parseTransaction(kind.Transaction)
	case *pb.Operation_Resolve:
		return parseResolve(kind.Resolve)
	case *pb.Operation_Adjust:
		return parseAdjust(kind.Adjust)
	case *pb.Operation_Guarded:
		return parseGuarded(kind.Guarded)
	case *pb.Operation_Amend:
		return parseAmend(kind.Amend)
	case *pb.Operation_Assign:
		return parseAssign(kind.Assign)
	case *pb.Operation_Cut:
		op := ledger.Op{Kind: ledger.Cut}
		err := parseID(&op.ID, "id", kind.Cut.GetId())
		return op, err
	case *pb.Operation_Expiry, *pb.Operation_HoldEnd:
		return ledger.Op{}, errors.New(`only the cluster writes "expiry" and "holdEnd": to end a hold, give "resolve"`)
	}
	return ledger.Op{}, errors.New(`give one of "openAccount", "transfer", "transaction", "guarded", "resolve", "adjust", "amend", "assign" and "cut"`)
}

func parseOpening(open *pb.OpenAccountRequest) (op ledger.Op, err error) {
	op = ledger.Op{Kind: ledger.OpenAccount, Overdraft: open.GetOverdraft()}
	if len(open.GetCurrency()) != len(op.Currency) {
		return op, fmt.Errorf("currency %.16q is not three capital letters or digits: use a code such as USD", open.GetCurrency())
	}
	copy(op.Currency[:], open.GetCurrency())
	err = parseID(&op.ID, "id", open.GetId())
	return op, err
}

func parseTransfer(transfer *pb.TransferRequest) (op ledger.Op, err error) {
	op = ledger.Op{Kind: ledger.Transfer, Amount: transfer.GetAmount(), Memo: memoOf(transfer)}
	err = errors.Join(
		parseID(&op.ID, "id", transfer.GetId()),
		parseID(&op.Debit, "debit", transfer.GetDebit()),
		parseID(&op.Credit, "credit", transfer.GetCredit()))
	return op, err
}

func parseTransaction(transaction *pb.Transaction) (ledger.Op, error) {
	id, terms, err := parseTransactionTerms(transaction)
	if err != nil {
		return ledger.Op{}, err
	}
	return ledger.NewTransaction(id, terms)
}

func parseTransactionTerms(transaction *pb.Transaction) (id ledger.ID, terms ledger.TransactionTerms, err error) {
	terms = ledger.TransactionTerms{Memo: memoOf(transaction), Reference: transaction.GetReference()}
	err = parseID(&id, "id", transaction.GetId())
	if err == nil {
		terms.Legs, err = parseLegs(transaction.GetLegs())
	}
	if ref := transaction.GetRefersTo(); err == nil && ref != nil {
		err = parseID(&terms.RefersTo, "refers_to.id", ref.GetId())
		if ref.Party != nil {
			err = errors.New("refers_to takes no party: only its id is stored")
		}
	}
	if hold := transaction.GetHold(); err == nil && hold != nil {
		terms.Expires, err = streamcodec.HoldDeadline(hold.GetExpires().AsTime())
	}
	return id, terms, err
}

func parseLegs(given []*pb.Leg) ([]ledger.Leg, error) {
	if len(given) > ledger.MaxLegs {
		return nil, fmt.Errorf("the transaction has %d legs: it may have at most %d", len(given), ledger.MaxLegs)
	}
	legs := make([]ledger.Leg, len(given))
	for i, leg := range given {
		legs[i].Amount = leg.GetAmount()
		if err := cmp.Or(parseID(&legs[i].Debit, "debit", leg.GetDebit()), parseID(&legs[i].Credit, "credit", leg.GetCredit())); err != nil {
			return nil, fmt.Errorf("leg %d: %w", i, err)
		}
	}
	return legs, nil
}

func parseResolve(resolve *pb.Resolve) (ledger.Op, error) {
	var id ledger.ID
	terms := ledger.ResolveTerms{Memo: memoOf(resolve)}
	if action := resolve.GetAction(); action == pb.Resolve_ACTION_POST || action == pb.Resolve_ACTION_VOID {
		terms.Action = ledger.Action(action)
	}
	var err error
	terms.HoldParty, err = parseParty("hold.party", partyOfRef(resolve.GetHold()))
	if err := errors.Join(parseID(&id, "id", resolve.GetId()), parseID(&terms.Hold, "hold.id", resolve.GetHold().GetId()), err); err != nil {
		return ledger.Op{}, err
	}
	return ledger.NewResolve(id, terms)
}

func parseAmend(amend *pb.Amend) (ledger.Op, error) {
	var id, account ledger.ID
	if err := errors.Join(parseID(&id, "id", amend.GetId()), parseID(&account, "account", amend.GetAccount())); err != nil {
		return ledger.Op{}, err
	}
	return ledger.NewAmend(id, ledger.AmendTerms{
		Account: account, IfVersion: amend.IfVersion, Overdraft: amend.Overdraft,
		DebitsBlocked: amend.DebitsBlocked, CreditsBlocked: amend.CreditsBlocked, Close: amend.GetClose(), Memo: memoOf(amend),
	})
}

// A noted is a message that has its memo as either text or bytes.
type noted interface {
	GetMemo() string
	GetMemoData() []byte
}

func memoOf(message noted) []byte {
	if text := message.GetMemo(); text != "" {
		return []byte(text)
	}
	return message.GetMemoData()
}

func parseID(id *ledger.ID, field, text string) (err error) {
	if *id, err = streamcodec.ParseID(text); err != nil {
		return fmt.Errorf("%s: %w", field, err)
	}
	return nil
}
