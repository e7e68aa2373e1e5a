package api_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/api"
	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

// A slowPath is a network that can hold what a client writes, and deliver it later.
type slowPath struct {
	net.Conn
	mu      sync.Mutex
	holding bool
	held    []byte
}

func (p *slowPath) Write(data []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.holding {
		p.held = append(p.held, data...)
		return len(data), nil
	}
	return p.Conn.Write(data)
}

// hold starts or stops holding, and returns how many bytes were being held.
func (p *slowPath) hold(holding bool) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.holding = holding
	if !holding {
		_, _ = p.Conn.Write(p.held) // the replica may have closed the connection
	}
	return len(p.held)
}

// stockProtocols are the ways in which a single call can reach its handler.
var stockProtocols = map[string]struct {
	http2  bool
	option connect.ClientOption
}{
	"gRPC":           {true, connect.WithGRPC()},
	"gRPC-Web":       {true, connect.WithGRPCWeb()},
	"JSON on HTTP/1": {false, connect.WithProtoJSON()},
}

// eachStockClient runs a test with a TLS client of each protocol. Its first connection is path.
func eachStockClient(t *testing.T, test func(d *harness, c rpc.LedgerServiceClient, path *slowPath)) {
	for name, protocol := range stockProtocols {
		t.Run(name, func(t *testing.T) {
			d, path := open(t, api.Options{}), new(slowPath)
			config, err := client.LoadTLS(d.certs, "write")
			d.must(err)
			transport := &http.Transport{TLSClientConfig: config, Protocols: new(http.Protocols)}
			transport.Protocols.SetHTTP1(!protocol.http2)
			transport.Protocols.SetHTTP2(protocol.http2)
			transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
				conn, err := net.Dial("tcp", d.address)
				if path.Conn != nil || err != nil {
					return conn, err
				}
				path.Conn = conn
				return path, nil
			}
			t.Cleanup(transport.CloseIdleConnections)
			test(d, rpc.NewLedgerServiceClient(&http.Client{Transport: transport}, "https://"+d.address, protocol.option), path)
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

func TestASingleCallThatArrivesAfterItsIDHasExpiredDoesNotRun(t *testing.T) {
	eachStockClient(t, func(d *harness, c rpc.LedgerServiceClient, path *slowPath) {
		d.must(d.pay(c, "w", nil))
		path.hold(true)
		late := make(chan error)
		go func() { late <- d.pay(c, "w", nil) }()
		d.eventually("the retry is sent", func() bool { return path.hold(true) > len(longMemo.Memo) })
		d.replica.Log.Expire(1)
		path.hold(false)
		if err := <-late; err == nil || d.replica.Log.Position(ledger.ID{'w'}) != 1 {
			d.Fatalf("the retry ended with %v, and its id is at position %d", err, d.replica.Log.Position(ledger.ID{'w'}))
		}
	})
}

// Two requests were sent together. The first is refused, and its arrival must not vouch for the second.
func TestAPipelinedCallThatArrivesAfterItsIDHasExpiredDoesNotRun(t *testing.T) {
	pipelineLateCalls(open(t, api.Options{Plaintext: true}))
}

// A laggingReplica has heard its primary's horizon, but has yet to expire anything itself.
type laggingReplica struct{ *apitest.Replica }

func (laggingReplica) DueToExpire(ledger.Position) bool { return false }
func (laggingReplica) LocalHorizon() ledger.Position    { return 1 }

// A replica that was frozen with both requests in its socket cannot tell by its own history that they are late.
func TestAPipelinedCallThatReachesALaggingReplicaLateDoesNotRun(t *testing.T) {
	fake := &apitest.Replica{Log: apitest.NewLog(1)}
	d := open(t, api.Options{Plaintext: true, Backend: laggingReplica{fake}})
	d.replica = fake
	pipelineLateCalls(d)
}

func pipelineLateCalls(d *harness) {
	conn, err := net.Dial("tcp", d.address)
	d.must(err)
	defer conn.Close()
	request := func(id string) string {
		body := fmt.Sprintf(`{"id": %q, "debit": "a", "credit": "b", "amount": 1}`, id)
		return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: x\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s",
			rpc.LedgerServiceTransferProcedure, len(body), body)
	}
	d.must(d.pay(d.grpc(nil), "w", nil)) // connections are accepted in order, so conn now has its horizon
	d.replica.Log.Expire(1)
	_, err = io.WriteString(conn, request("x")+request("w"))
	d.must(err)
	responses := bufio.NewReader(conn)
	for range 2 {
		response, err := http.ReadResponse(responses, nil)
		if err != nil {
			return // the replica has closed the connection
		}
		d.must(response.Body.Close())
		if response.StatusCode == http.StatusOK {
			d.Fatalf("a late call ran, and the repeated id is at position %d", d.replica.Log.Position(ledger.ID{'w'}))
		}
	}
}

func TestAConnectionThatOutlivesTheWindowStillTakesWrites(t *testing.T) {
	eachStockClient(t, func(d *harness, c rpc.LedgerServiceClient, _ *slowPath) {
		d.must(d.pay(c, "w", nil))
		d.replica.Log.AdvanceHorizon(1)
		d.eventually("writes name the new horizon", func() bool {
			d.must(d.pay(c, client.NewID().String(), nil))
			return d.replica.LastWrite().Horizon == 2
		})
		d.replica.Log.Expire(1)
		d.must(d.pay(c, "x", nil))
	})
}

func TestAStreamThatNamesNoHorizonEndsWhenItsOwnHasExpired(t *testing.T) {
	for name, connect := range streamKinds {
		t.Run(name, func(t *testing.T) {
			d := open(t, api.Options{Plaintext: true})
			stream, write := connect(d), &pb.StreamRequest{Tag: 1, Verb: pb.Verb_VERB_SUBMIT, Payload: transfers(1, 0)}
			d.ask(stream, write)
			d.replica.Log.Expire(1)
			if late := d.ask(stream, write); late.GetFailure().GetReason() != pb.Reason_REASON_STALE {
				t.Fatalf("got %v, want a refusal as stale", late)
			}
			for response, err := stream.Receive(); err == nil; response, err = stream.Receive() {
				t.Logf("before the stream ended: %v", response)
			}
			if fresh := d.ask(connect(d), write); fresh.GetFailure() != nil {
				t.Errorf("a new stream got %v", fresh)
			}
		})
	}
}

// A proxy that holds a request and then connects makes that request look new.
func TestAfterProtectsACallThatAProxyHasHeld(t *testing.T) {
	d := open(t, api.Options{Plaintext: true})
	d.must(d.pay(d.grpc(nil), "first", nil))
	d.must(d.pay(d.grpc(nil), "w", new(uint64(1))))
	d.replica.Log.Expire(1)
	d.must(d.pay(d.grpc(nil), "w", new(uint64(1))))
	d.replica.Log.Expire(2)
	d.wantReason(d.pay(d.grpc(nil), "w", new(uint64(1))), pb.Reason_REASON_STALE)

	transfer := &pb.Operation_Transfer{Transfer: &pb.TransferRequest{Id: "w", Debit: "a", Credit: "b", Amount: 1}}
	_, err := d.grpc(nil).Submit(t.Context(), connect.NewRequest(&pb.SubmitRequest{Operations: []*pb.Operation{{Kind: transfer}}, After: new(uint64(1))}))
	d.wantReason(err, pb.Reason_REASON_STALE)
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

func (lateReplica) HorizonAndPosition() (horizon, last ledger.Position) { return 1, 0 }

func TestAReplicaThatIsOnlyLateAcceptsAfter(t *testing.T) {
	d := open(t, api.Options{Plaintext: true, Backend: lateReplica{&apitest.Replica{Log: apitest.NewLog(1)}}})
	d.must(d.pay(d.grpc(nil), "first", nil))
	d.must(d.pay(d.grpc(nil), "w", new(uint64(1))))
}

// A client of an empty log has seen position 0.
func TestAfterZeroProtectsACall(t *testing.T) {
	d := open(t, api.Options{Plaintext: true})
	d.must(d.pay(d.grpc(nil), "w", new(uint64(0))))
	d.replica.Log.Expire(1)
	d.wantReason(d.pay(d.grpc(nil), "w", new(uint64(0))), pb.Reason_REASON_STALE)
}

func TestOnlyAHorizonThatTheReplicaChoseIsRenewable(t *testing.T) {
	d := open(t, api.Options{Plaintext: true})
	want := func(caller string, limit ledger.Position) {
		if got := d.replica.LastWrite().RenewUpTo; got != limit {
			t.Errorf("the horizon of %s may be renewed up to %d, want %d", caller, got, limit)
		}
	}
	d.must(d.pay(d.grpc(nil), "w", nil))
	want("a single call", math.MaxUint64)
	d.must(d.pay(d.grpc(nil), "x", new(uint64(1))))
	want("a call with after", 2)
	for named, limit := range []ledger.Position{math.MaxUint64, 0} {
		d.ask(d.bare(), &pb.StreamRequest{Tag: 1, Verb: pb.Verb_VERB_SUBMIT, Payload: transfers(1, 0), Horizon: uint64(named)})
		want("a stream's write", limit)
	}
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
	knownbug.Open(t, "client-late-single-call-pays-twice")
	eachStockClient(t, func(d *harness, proxy rpc.LedgerServiceClient, _ *slowPath) {
		first := ledger.Op{Kind: ledger.Transfer, ID: ledger.ID{'w'}, Debit: ledger.ID{'a'}, Credit: ledger.ID{'b'}, Amount: 1}
		d.replica.Log.Commit(first.Append(nil))
		d.replica.Log.Expire(1)
		if err := d.pay(proxy, "w", nil); err == nil {
			d.Errorf("the attempt ran again, at position %d", d.replica.Log.Position(first.ID))
		}
	})
}
