package api

import (
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// This file converts the ledger's types to the schema's. convert.go does the reverse.

func timestamp(nanoseconds int64) *timestamppb.Timestamp {
	return timestamppb.New(time.Unix(0, nanoseconds))
}

func showReceipt(r ledger.Receipt) *pb.Receipt {
	return &pb.Receipt{
		Position: uint64(r.Position), Time: timestamp(r.Time), Outcome: pb.Outcome(r.Outcome),
		Duplicate: r.Duplicate, DeclinedAccount: showOptionalID(r.DeclinedAccount),
	}
}

func showOptionalID(id ledger.ID) *string {
	if id == (ledger.ID{}) {
		return nil
	}
	return new(streamcodec.FormatID(id))
}

func showRef(id ledger.ID) *pb.Ref {
	if id == (ledger.ID{}) {
		return nil
	}
	return &pb.Ref{Id: streamcodec.FormatID(id)}
}

// showEach converts a list.
func showEach[T, Shown any](items []T, show func(*T) *Shown) []*Shown {
	shown := make([]*Shown, len(items))
	for i := range items {
		shown[i] = show(&items[i])
	}
	return shown
}

func showAccount(a *ledger.Account) *pb.Account {
	if a == nil {
		return nil
	}
	return &pb.Account{
		Id: streamcodec.FormatID(a.ID), Currency: a.Currency.String(), Overdraft: a.Overdraft, Balance: a.Balance,
		Held: a.Held, Version: a.Version, DebitsBlocked: a.DebitsBlocked, CreditsBlocked: a.CreditsBlocked, Closed: a.Closed, Party: showParty(a.Party),
	}
}

func showRecord(r *ledger.Record) *pb.Record {
	if r == nil {
		return nil
	}
	return &pb.Record{
		Position: uint64(r.Position), Time: timestamp(r.Time), Outcome: pb.Outcome(r.Outcome), Operation: showOp(&r.Op),
		Writer: r.Writer.Name, Front: showOptionalText(r.Writer.Front), Party: showParty(r.Op.Party),
		HoldLegs: showEach(r.HoldLegs, showLeg), DeclinedAccount: showOptionalID(r.DeclinedAccount),
		HoldReference: showOptionalText(r.HoldReference), Moved: showMoved(r), Remainder: showRemainder(r.Remainder),
	}
}

func showOp(op *ledger.Op) *pb.Operation {
	switch op.Kind {
	case ledger.OpenAccount:
		return showOpening(op)
	case ledger.Transfer:
		return showTransfer(op)
	case ledger.Transaction:
		return showTransaction(op)
	case ledger.Resolve:
		return showResolve(op)
	case ledger.Adjust:
		return showAdjust(op)
	case ledger.Guarded:
		return showGuarded(op)
	case ledger.Amend:
		return showAmend(op)
	case ledger.Assign:
		return showAssign(op)
	case ledger.Cut:
		return &pb.Operation{Kind: &pb.Operation_Cut{Cut: &pb.Cut{Id: streamcodec.FormatID(op.ID)}}}
	case ledger.Expiry:
		return &pb.Operation{Kind: &pb.Operation_Expiry{Expiry: showRef(op.ID)}}
	case ledger.HoldEnd:
		return &pb.Operation{Kind: &pb.Operation_HoldEnd{HoldEnd: showRef(op.ID)}}
	}
	return nil
}

func showOpening(op *ledger.Op) *pb.Operation {
	return openAccountOperation(&pb.OpenAccountRequest{Id: streamcodec.FormatID(op.ID), Currency: op.Currency.String(), Overdraft: op.Overdraft})
}

func showTransfer(op *ledger.Op) *pb.Operation {
	transfer := &pb.TransferRequest{
		Id: streamcodec.FormatID(op.ID), Debit: streamcodec.FormatID(op.Debit), Credit: streamcodec.FormatID(op.Credit), Amount: op.Amount,
	}
	switch {
	case !utf8.Valid(op.Memo):
		transfer.Note = &pb.TransferRequest_MemoData{MemoData: op.Memo}
	case len(op.Memo) > 0:
		transfer.Note = &pb.TransferRequest_Memo{Memo: string(op.Memo)}
	}
	return transferOperation(transfer)
}

func showLeg(leg *ledger.Leg) *pb.Leg {
	return &pb.Leg{Debit: streamcodec.FormatID(leg.Debit), Credit: streamcodec.FormatID(leg.Credit), Amount: leg.Amount}
}

func showTransaction(op *ledger.Op) *pb.Operation {
	terms := op.Transaction()
	transaction := &pb.Transaction{
		Id: streamcodec.FormatID(op.ID), Legs: showEach(terms.Legs, showLeg), Reference: terms.Reference, RefersTo: showRef(terms.RefersTo),
	}
	if terms.Expires != 0 {
		transaction.Hold = &pb.Hold{Expires: timestamp(terms.Expires)}
	}
	switch {
	case !utf8.Valid(op.Memo):
		transaction.Note = &pb.Transaction_MemoData{MemoData: op.Memo}
	case len(op.Memo) > 0:
		transaction.Note = &pb.Transaction_Memo{Memo: string(op.Memo)}
	}
	return &pb.Operation{Kind: &pb.Operation_Transaction{Transaction: transaction}}
}

func showResolve(op *ledger.Op) *pb.Operation {
	terms := op.Resolve()
	resolve := &pb.Resolve{Id: streamcodec.FormatID(op.ID), Hold: showHoldRef(terms.Hold, terms.HoldParty), Action: pb.Resolve_Action(terms.Action)}
	switch {
	case !utf8.Valid(op.Memo):
		resolve.Note = &pb.Resolve_MemoData{MemoData: op.Memo}
	case len(op.Memo) > 0:
		resolve.Note = &pb.Resolve_Memo{Memo: string(op.Memo)}
	}
	return &pb.Operation{Kind: &pb.Operation_Resolve{Resolve: resolve}}
}

func showAmend(op *ledger.Op) *pb.Operation {
	terms := op.Amend()
	amend := &pb.Amend{
		Id: streamcodec.FormatID(op.ID), Account: streamcodec.FormatID(terms.Account), IfVersion: terms.IfVersion,
		Overdraft: terms.Overdraft, DebitsBlocked: terms.DebitsBlocked, CreditsBlocked: terms.CreditsBlocked, Close: terms.Close,
	}
	switch {
	case !utf8.Valid(op.Memo):
		amend.Note = &pb.Amend_MemoData{MemoData: op.Memo}
	case len(op.Memo) > 0:
		amend.Note = &pb.Amend_Memo{Memo: string(op.Memo)}
	}
	return &pb.Operation{Kind: &pb.Operation_Amend{Amend: amend}}
}

func openAccountOperation(open *pb.OpenAccountRequest) *pb.Operation {
	return &pb.Operation{Kind: &pb.Operation_OpenAccount{OpenAccount: open}}
}

func transferOperation(transfer *pb.TransferRequest) *pb.Operation {
	return &pb.Operation{Kind: &pb.Operation_Transfer{Transfer: transfer}}
}

func showOptionalText(text string) *string {
	if text == "" {
		return nil
	}
	return new(text)
}
