package front

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

func TestAnOversizedPageTokenIsRefusedAndStopsNoOtherReader(t *testing.T) {
	r, _ := startOne(t)
	<-r.send("write", newTransfer(), 0)
	stub := r.grpcClient("read", r.openPort())
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	token := make([]byte, 2*streamcodec.MaxPayloadBytes)
	_, statement := stub.Statement(ctx, connect.NewRequest(&pb.StatementRequest{Account: "a", Page: token}))
	_, activity := stub.Activity(ctx, connect.NewRequest(&pb.ActivityRequest{Account: "a", Page: token}))
	for _, err := range []error{statement, activity} {
		if connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Errorf("the oversized call got %v", err)
		}
	}
	_, err := stub.ReadLog(ctx, connect.NewRequest(&pb.ReadLogRequest{From: 1}))
	r.must(err)
}

func TestAPageIsWithdrawnWhenItsCallerLeaves(t *testing.T) {
	r, f := startOne(t)
	f.stop()
	ctx, leave := context.WithTimeout(t.Context(), time.Hour)
	ended := make(chan error, 1)
	r.pages.CallWhile(ctx, &streamcodec.RelayedCall{Verb: pb.Verb_VERB_READ_LOG}, func(_ *streamcodec.RelayedAnswer, err error) { ended <- err })
	leave()
	if err := <-ended; !errors.Is(err, context.Canceled) {
		t.Errorf("the page ended with %v", err)
	}
}

func TestStockGRPCIsSentAwayFromAFrontThatMayNotWriteForIt(t *testing.T) {
	r, _ := startOne(t)
	r.must(pki.IssueClient(r.certs, "stranger", pki.RoleWrite))
	port := r.openPort()
	for holder, want := range map[string]connect.Code{"stranger": connect.CodeUnavailable, "admin": connect.CodePermissionDenied} {
		_, err := r.grpcClient(holder, port).Transfer(t.Context(), connect.NewRequest(&pb.TransferRequest{Id: "t", Debit: "a", Credit: "b", Amount: 1}))
		if connect.CodeOf(err) != want {
			t.Errorf("%s got %v, want %v", holder, err, want)
		}
	}
}

// A buggyReplica panics once in each of two steps of a page, which run on different goroutines.
type buggyReplica struct {
	*apitest.Replica
	waits, reads atomic.Int32
}

func (b *buggyReplica) AwaitRecord(ctx context.Context, at ledger.Position) error {
	if b.waits.Add(1) == 1 {
		panic("a bug")
	}
	return b.Replica.AwaitRecord(ctx, at)
}

func (b *buggyReplica) Records(from ledger.Position, maxBytes int) ([]ledger.Record, error) {
	if b.reads.Add(1) == 1 {
		panic("a bug")
	}
	return b.Replica.Records(from, maxBytes)
}

func TestAPanicInAPageFailsOnlyThatPage(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	transfer := newTransfer()
	r.log.Commit(transfer.Append(nil))
	backend := &buggyReplica{Replica: &apitest.Replica{Log: r.log}}
	address, _ := r.serve(api.Options{Backend: backend, Credentials: r.load(pki.ReplicaName(0))})
	records := 0
	r.must(r.clientOf("read", address).ReadLog(t.Context(), client.LogQuery{From: 1}, func(page client.LogPage) error {
		records += len(page.Records)
		return nil
	}))
	if records != 1 || backend.waits.Load() < 3 {
		t.Errorf("read %d records in %d attempts", records, backend.waits.Load())
	}
}

func TestAFrontReadsOnlyForThoseWhomItsGrantNames(t *testing.T) {
	knownbug.Open(t, "fronts-stolen-key-reads-everything")
	r, f := startOne(t)
	account := ledger.ID{1}
	call := streamcodec.RelayedCall{
		Caller: streamcodec.Caller{Role: "read", Name: "invented"}, Verb: pb.Verb_VERB_BALANCES, Count: 1, Payload: account[:], Checksum: ledger.ChecksumOf(account[:]),
	}
	if refusal, err := r.relay(frontName, f.address, call); refusal.GetReason() != pb.Reason_REASON_DENIED {
		t.Errorf("a read in an invented name got %v, %v", refusal, err)
	}
}
