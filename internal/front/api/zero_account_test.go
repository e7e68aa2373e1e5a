package api_test

import (
	"bytes"
	"testing"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

func TestAnAccountIDOfAllZerosIsInvalid(t *testing.T) {
	d := open(t, api.Options{Plaintext: true})
	transfer := &pb.TransferRequest{Id: "rent", Debit: "00000000-0000-0000-0000-000000000000", Credit: "alice", Amount: 1}
	if _, err := d.grpc(nil).Transfer(t.Context(), connect.NewRequest(transfer)); connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("the transfer's error is %v, and its position %d", err, d.replica.Log.Position(named("rent")))
	}

	debit := named("to-be-zeroed")
	op, err := ledger.NewTransaction(named("split"), ledger.TransactionTerms{Legs: []ledger.Leg{{Debit: debit, Credit: named("alice"), Amount: 1}}})
	d.must(err)
	payload := bytes.Replace(op.Append(nil), debit[:], make([]byte, len(debit)), 1)
	answer := d.ask(d.bare(), &pb.StreamRequest{Tag: 1, Verb: pb.Verb_VERB_SUBMIT, Payload: payload})
	if answer.GetFailure().GetReason() != pb.Reason_REASON_INVALID {
		t.Errorf("the transaction's failure is %v, and its position %d", answer.GetFailure(), d.replica.Log.Position(op.ID))
	}
}
