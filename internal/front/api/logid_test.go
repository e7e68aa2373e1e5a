package api_test

import (
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/internal/front/api"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

func naming[T any](logID string, message *T) *connect.Request[T] {
	request := connect.NewRequest(message)
	request.Header().Set(pb.LogIDHeader, logID)
	return request
}

func TestALedgerCallThatNamesAnotherLogChangesNothing(t *testing.T) {
	d := open(t, api.Options{Plaintext: true})
	c, other := d.grpc(nil), strings.Repeat("ab", 16)
	pay := &pb.TransferRequest{Id: "rent", Debit: "a", Credit: "b", Amount: 1}
	_, err := c.Transfer(t.Context(), naming(other, pay))
	if connect.CodeOf(err) != connect.CodeFailedPrecondition || d.replica.Position() != 0 {
		t.Errorf("a transfer for another log got %v, and the log ends at %d", err, d.replica.Position())
	}

	_, err = c.Transfer(t.Context(), naming(d.replica.LogID().String(), pay))
	d.must(err)
	tail, err := c.Tail(t.Context(), naming(other, &pb.TailRequest{From: 1}))
	d.must(err)
	defer tail.Close()
	if tail.Receive() || connect.CodeOf(tail.Err()) != connect.CodeFailedPrecondition {
		t.Errorf("a reader of another log got %v", tail.Err())
	}
}
