package api_test

import (
	"context"
	"errors"
	"math"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

// stockProtocols are the ways in which a single call can reach its handler.
var stockProtocols = map[string]struct {
	http2  bool
	option connect.ClientOption
}{
	"gRPC":           {true, connect.WithGRPC()},
	"gRPC-Web":       {true, connect.WithGRPCWeb()},
	"JSON on HTTP/1": {false, connect.WithProtoJSON()},
}

// eachStockClient runs a test with a TLS client of each protocol.
func eachStockClient(t *testing.T, test func(d *harness, c rpc.LedgerServiceClient)) {
	for name, protocol := range stockProtocols {
		t.Run(name, func(t *testing.T) {
			log := apitest.NewLog(1)
			d := openOn(t, log, api.Options{})
			config, err := client.LoadTLS(d.certs, "write")
			d.must(err)
			transport := &http.Transport{TLSClientConfig: config, Protocols: new(http.Protocols)}
			transport.Protocols.SetHTTP1(!protocol.http2)
			transport.Protocols.SetHTTP2(protocol.http2)
			t.Cleanup(transport.CloseIdleConnections)
			test(d, rpc.NewLedgerServiceClient(&http.Client{Transport: transport}, "https://"+d.address, protocol.option))
		})
	}
}

// longMemo makes a request far larger than anything else that a client sends.
var longMemo = &pb.TransferRequest_Memo{Memo: strings.Repeat("m", 1000)}

func (d *harness) pay(c rpc.LedgerServiceClient, id string, after *uint64) error {
	_, err := c.Transfer(d.Context(), connect.NewRequest(&pb.TransferRequest{Id: id, Debit: "a", Credit: "b", Amount: 1, Note: longMemo, After: after}))
	return err
}

func (d *harness) wantReason(err error, want pb.Reason) {
	d.Helper()
	if remote, ok := errors.AsType[*connect.Error](err); ok && len(remote.Details()) == 1 {
		if detail, _ := remote.Details()[0].Value(); detail.(*pb.Failure).GetReason() == want {
			return
		}
	}
	d.Fatalf("got %v, want %v", err, want)
}

func TestAfterKeepsAWriteOutOfAClusterThatWentBack(t *testing.T) {
	d := open(t, api.Options{Plaintext: true})
	d.must(d.pay(d.grpc(nil), "first", nil))
	d.wantReason(d.pay(d.grpc(nil), "w", new(uint64(2))), pb.Reason_REASON_WRONG_LOG)
	if at := d.replica.Log.Position(ledger.ID{'w'}); at != 0 {
		t.Errorf("the write committed at position %d", at)
	}
}

// A lateReplica has executed nothing until a read makes it catch up.
type lateReplica struct{ *apitest.Replica }

func (lateReplica) Position() ledger.Position { return 0 }

func TestAReplicaThatIsOnlyLateAcceptsAfter(t *testing.T) {
	d := open(t, api.Options{Plaintext: true, Backend: lateReplica{&apitest.Replica{Log: apitest.NewLog(1)}}})
	d.must(d.pay(d.grpc(nil), "first", nil))
	d.must(d.pay(d.grpc(nil), "w", new(uint64(1))))
}

// A write waits for a read index if the replica is behind its "after". Its caller may have left by then.
func TestAbandonedWritesThatWaitForTheirAfterStayWithinTheQuota(t *testing.T) {
	const calls, quotaBytes = 100, 16 << 20
	reads := make(chan struct{}, calls)
	d := open(t, api.Options{Plaintext: true, MaxHeldBytes: quotaBytes, Backend: unansweredReads{&apitest.Replica{Log: apitest.NewLog(1)}, reads}})
	request := &pb.SubmitRequest{After: new(uint64(math.MaxUint64))}
	for range 500 {
		transfer := &pb.TransferRequest{Id: "w", Debit: "a", Credit: "b", Amount: 1, Note: longMemo}
		request.Operations = append(request.Operations, &pb.Operation{Kind: &pb.Operation_Transfer{Transfer: transfer}})
	}
	c, before := d.grpc(nil), liveHeap()
	for range calls {
		ctx, leave := context.WithCancel(t.Context())
		go func() {
			select {
			case <-reads:
				leave()
			case <-ctx.Done():
			}
		}()
		_, _ = c.Submit(ctx, connect.NewRequest(request))
		leave()
	}
	d.eventually("the heap is within the quota", func() bool { return liveHeap()-before < quotaBytes+8<<20 })
}

// unansweredReads is a replica that reports each read, and never answers it.
type unansweredReads struct {
	*apitest.Replica
	reads chan<- struct{}
}

func (r unansweredReads) Read(replica.Query, func(replica.Answer, error)) { r.reads <- struct{}{} }

// A proxy holds an attempt until its id has expired, and only then connects and sends it.
func TestASingleCallThatAProxyHeldUntilItsIDExpiredDoesNotRun(t *testing.T) {
	eachStockClient(t, func(d *harness, proxy rpc.LedgerServiceClient) {
		first := ledger.Op{Kind: ledger.Transfer, ID: ledger.ID{'w'}, Debit: ledger.ID{'a'}, Credit: ledger.ID{'b'}, Amount: 1, Memo: []byte(longMemo.Memo)}
		d.replica.Log.Commit(first.Append(nil))
		d.replica.Log.Expire(1)
		d.must(d.pay(proxy, "w", nil))
		if at := d.replica.Log.Position(first.ID); at != 1 {
			d.Errorf("the attempt ran again, at position %d", at)
		}
	})
}
