package api_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/api"
	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

func openAtVersion4(t *testing.T) *harness {
	return openOn(t, apitest.NewLog(1).AtVersion4(), api.Options{Plaintext: true})
}

func TestASingleCallThatArrivesAfterItsIDHasExpiredDoesNotRun(t *testing.T) {
	eachStockClientOf(t, true, func(d *harness, c rpc.LedgerServiceClient, path *slowPath) {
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
	pipelineLateCalls(openAtVersion4(t))
}

// A laggingReplica has heard its primary's horizon, but has yet to expire anything itself.
type laggingReplica struct{ *apitest.Replica }

func (laggingReplica) HorizonExpired(ledger.Position) bool { return false }
func (laggingReplica) LocalHorizon() ledger.Position       { return 1 }

// A replica that was frozen with both requests in its socket cannot tell by its own history that they are late.
func TestAPipelinedCallThatReachesALaggingReplicaLateDoesNotRun(t *testing.T) {
	fake := &apitest.Replica{Log: apitest.NewLog(1).AtVersion4()}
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
	eachStockClientOf(t, true, func(d *harness, c rpc.LedgerServiceClient, _ *slowPath) {
		d.must(d.pay(c, "w", nil))
		d.replica.Log.AdvanceHorizon(1)
		d.eventually("writes name the new horizon", func() bool {
			d.must(d.pay(c, client.NewID().String(), nil))
			return d.replica.LastWrite().Horizon.Position == 2
		})
		d.replica.Log.Expire(1)
		d.must(d.pay(c, "x", nil))
	})
}

func TestAStreamThatNamesNoHorizonEndsWhenItsOwnHasExpired(t *testing.T) {
	for name, connect := range streamKinds {
		t.Run(name, func(t *testing.T) {
			d := openAtVersion4(t)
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
	d := openAtVersion4(t)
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

// A client of an empty log has seen position 0.
func TestAfterZeroProtectsACall(t *testing.T) {
	d := openAtVersion4(t)
	d.must(d.pay(d.grpc(nil), "w", new(uint64(0))))
	d.replica.Log.Expire(1)
	d.wantReason(d.pay(d.grpc(nil), "w", new(uint64(0))), pb.Reason_REASON_STALE)
}

func TestOnlyAHorizonThatTheReplicaChoseIsRenewable(t *testing.T) {
	d := openAtVersion4(t)
	want := func(caller string, renewable bool, since ledger.Position) {
		if got := d.replica.LastWrite(); got.Horizon.Renewable != renewable || got.Since != since {
			t.Errorf("%s became %+v, want renewable %v and since %d", caller, got, renewable, since)
		}
	}
	d.must(d.pay(d.grpc(nil), "w", nil))
	want("a single call", true, 0)
	d.must(d.pay(d.grpc(nil), "x", new(uint64(1))))
	want("a call with after", true, 2)
	for named := range uint64(2) {
		d.ask(d.bare(), &pb.StreamRequest{Tag: 1, Verb: pb.Verb_VERB_SUBMIT, Payload: transfers(1, 0), Horizon: named})
		want("a stream's write", named == 0, 0)
	}
}

func TestACallThatWasSentBeforeTheUpgradeIsStillHeldToItsHorizon(t *testing.T) {
	eachStockClientOf(t, true, func(d *harness, c rpc.LedgerServiceClient, path *slowPath) {
		d.must(d.pay(c, "w", nil))
		path.hold(true)
		late := make(chan error)
		go func() { late <- d.pay(c, "w", nil) }()
		d.eventually("the retry is sent", func() bool { return path.hold(true) > len(longMemo.Memo) })
		d.replica.Log.Expire(1)
		d.replica.Log.Finalize()
		path.hold(false)
		if err := <-late; err == nil || d.replica.Log.Position(ledger.ID{'w'}) != 1 {
			d.Fatalf("the retry ended with %v, and its id is at position %d", err, d.replica.Log.Position(ledger.ID{'w'}))
		}
		d.eventually("the client can write again", func() bool { return d.pay(c, "x", nil) == nil })
	})
}

// A rebuiltReplica is blank until it has copied a log that lost its first id before the upgrade to version 5.
type rebuiltReplica struct {
	*apitest.Replica
	upgradedAt time.Time
}

func (r rebuiltReplica) FinalHorizon() (ledger.Position, time.Duration) {
	final, _ := r.Replica.FinalHorizon()
	return final, time.Since(r.upgradedAt)
}

func TestAStreamToABlankReplicaIsStaleOnlyIfItMayBeOlderThanTheUpgrade(t *testing.T) {
	for name, connect := range streamKinds {
		for upgradedIn, want := range map[time.Duration]pb.Reason{-time.Minute: pb.Reason_REASON_UNSPECIFIED, time.Minute: pb.Reason_REASON_STALE} {
			t.Run(fmt.Sprint(name, upgradedIn), func(t *testing.T) {
				blank := &apitest.Replica{Log: apitest.NewLog(1).AtVersion4()}
				blank.Set(apitest.Recovering)
				d := open(t, api.Options{Plaintext: true, Backend: rebuiltReplica{blank, time.Now().Add(upgradedIn)}})
				stream := connect(d)
				d.ask(stream, &pb.StreamRequest{Tag: 1, Verb: pb.Verb_VERB_PING})

				blank.Log.Commit(transfers(1, 0))
				blank.Log.Expire(1)
				blank.Log.Finalize()
				blank.Set(apitest.Healthy)
				response := d.ask(stream, &pb.StreamRequest{Tag: 2, Verb: pb.Verb_VERB_SUBMIT, Payload: transfers(1, 0)})
				for response.GetTag() != 2 { // an announcement
					var err error
					response, err = stream.Receive()
					d.must(err)
				}
				if got := response.GetFailure().GetReason(); got != want {
					t.Errorf("got %v, want %v", got, want)
				}
			})
		}
	}
}

// The replica has installed a checkpoint, and has yet to learn how long ago the upgrade was.
func TestAReplicaThatIsNotReadyCallsNoWriteStale(t *testing.T) {
	for name, connect := range streamKinds {
		t.Run(name, func(t *testing.T) {
			blank := &apitest.Replica{Log: apitest.NewLog(1).AtVersion4()}
			blank.Set(apitest.Recovering)
			d := open(t, api.Options{Plaintext: true, Backend: blank})
			stream := connect(d)
			d.ask(stream, &pb.StreamRequest{Tag: 1, Verb: pb.Verb_VERB_PING})

			blank.Log.Commit(transfers(1, 0))
			blank.Log.Expire(1)
			blank.Log.Finalize()
			response := d.ask(stream, &pb.StreamRequest{Tag: 2, Verb: pb.Verb_VERB_SUBMIT, Payload: transfers(1, 0)})
			for response.GetTag() != 2 { // an announcement
				var err error
				response, err = stream.Receive()
				d.must(err)
			}
			if got := response.GetFailure().GetReason(); got != pb.Reason_REASON_NOT_READY {
				t.Errorf("got %v, want a refusal as not ready", got)
			}
		})
	}
}
