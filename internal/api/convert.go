package api

import (
	"errors"
	"fmt"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/streamcodec"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// encodeOps validates a batch, and returns its operations concatenated in the log's encoding.
func encodeOps(operations []*pb.Operation) (joined []byte, err error) {
	if n := len(operations); n == 0 || n > streamcodec.MaxOps {
		return nil, fmt.Errorf("a batch takes 1 to %d operations, not %d", streamcodec.MaxOps, n)
	}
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
	}
	return ledger.Op{}, errors.New(`give either "openAccount" or "transfer"`)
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
	op = ledger.Op{Kind: ledger.Transfer, Amount: transfer.GetAmount(), Memo: transfer.GetMemoBytes()}
	if op.Memo == nil {
		op.Memo = []byte(transfer.GetMemo())
	}
	err = errors.Join(
		parseID(&op.ID, "id", transfer.GetId()),
		parseID(&op.Debit, "debit", transfer.GetDebit()),
		parseID(&op.Credit, "credit", transfer.GetCredit()))
	return op, err
}

func parseID(id *ledger.ID, field, text string) (err error) {
	if *id, err = streamcodec.ParseID(text); err != nil {
		return fmt.Errorf("%s: %w", field, err)
	}
	return nil
}

func timestamp(nanoseconds int64) *timestamppb.Timestamp {
	return timestamppb.New(time.Unix(0, nanoseconds))
}

func showReceipt(r ledger.Receipt) *pb.Receipt {
	return &pb.Receipt{Position: uint64(r.Position), Time: timestamp(r.Time), Outcome: pb.Outcome(r.Outcome), Duplicate: r.Duplicate}
}

func showAccount(a *ledger.Account) *pb.Account {
	if a == nil {
		return nil
	}
	return &pb.Account{Id: streamcodec.FormatID(a.ID), Currency: a.Currency.String(), Overdraft: a.Overdraft, Balance: a.Balance}
}

func showRecord(r *ledger.Record) *pb.Record {
	if r == nil {
		return nil
	}
	return &pb.Record{Position: uint64(r.Position), Time: timestamp(r.Time), Outcome: pb.Outcome(r.Outcome), Operation: showOp(&r.Op)}
}

func showRecords(records []ledger.Record) []*pb.Record {
	shown := make([]*pb.Record, len(records))
	for i := range records {
		shown[i] = showRecord(&records[i])
	}
	return shown
}

func showOp(op *ledger.Op) *pb.Operation {
	switch op.Kind {
	case ledger.OpenAccount:
		return showOpening(op)
	case ledger.Transfer:
		return showTransfer(op)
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
		transfer.Note = &pb.TransferRequest_MemoBytes{MemoBytes: op.Memo}
	case len(op.Memo) > 0:
		transfer.Note = &pb.TransferRequest_Memo{Memo: string(op.Memo)}
	}
	return transferOperation(transfer)
}

func openAccountOperation(open *pb.OpenAccountRequest) *pb.Operation {
	return &pb.Operation{Kind: &pb.Operation_OpenAccount{OpenAccount: open}}
}

func transferOperation(transfer *pb.TransferRequest) *pb.Operation {
	return &pb.Operation{Kind: &pb.Operation_Transfer{Transfer: transfer}}
}
