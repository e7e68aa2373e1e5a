package front

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

type onDone = func([]ledger.Receipt, error)

func TestARefusalStaysARefusalOnlyIfNoAttemptIsInDoubt(t *testing.T) {
	for refusal, reason := range map[error]pb.Reason{
		replica.ErrOverloaded: pb.Reason_REASON_OVERLOADED, replica.ErrNoSpace: pb.Reason_REASON_NO_SPACE,
		replica.ErrStale: pb.Reason_REASON_STALE, replica.ErrTimeInDoubt: pb.Reason_REASON_NOT_READY,
	} {
		t.Run(reason.String(), func(t *testing.T) {
			r, f := startOne(t)
			var losesNext atomic.Bool
			f.onWrite(func(w replica.Write, done onDone, _ func()) bool {
				if losesNext.Swap(false) {
					r.log.Commit(w.Ops)
					done(nil, replica.ErrUnknown)
				} else {
					done(nil, refusal)
				}
				return true
			})
			if got := <-r.send("write", newTransfer(), time.Second); got.failure.GetReason() != reason {
				t.Errorf("a certain refusal became %v", got.failure)
			}
			losesNext.Store(true)
			if got := <-r.send("write", newTransfer(), time.Second); got.failure.GetReason() != pb.Reason_REASON_OUTCOME_UNKNOWN {
				t.Errorf("a write that has committed got %v", got.failure)
			}
		})
	}
}

// sendTogether starts writes while the stream's window is full, so that they share a batch.
func (r *rig) sendTogether(f *fake, writers []string, ops []ledger.Op) (ended []<-chan written) {
	f.Set(apitest.Hung)
	for range 64 {
		r.send("write", newTransfer(), 0)
		time.Sleep(100 * time.Microsecond)
	}
	for i := range ops {
		ended = append(ended, r.send(writers[i], ops[i], 0))
	}
	f.Set(apitest.Healthy)
	return ended
}

func TestOneCallsFailureOrDelayIsNoOtherCalls(t *testing.T) {
	r, f := startOne(t)
	ops := []ledger.Op{newTransfer(), newTransfer(), newTransfer(), newTransfer(), newTransfer()}
	release := make(chan func(), 8)
	var lost atomic.Bool
	f.onWrite(func(w replica.Write, done onDone, commit func()) bool {
		switch w.Writer.Name {
		case "bank-slow":
			release <- commit
		case "bank-refused":
			done(nil, replica.ErrTimeInDoubt)
		case "bank-doubt": // its first attempt commits, and every later one is refused
			if lost.Swap(true) {
				done(nil, replica.ErrStale)
				break
			}
			r.log.Commit(w.Ops)
			done(nil, replica.ErrUnknown)
		default:
			return false
		}
		return true
	})
	ended := r.sendTogether(f, []string{"bank-slow", "bank-refused", "bank-doubt", "bank-a", "bank-b"}, ops)
	for _, i := range []int{3, 4} {
		if got := <-ended[i]; got.failure != nil || uint64(got.receipts[0].Position) != r.log.Position(ops[i].ID) {
			t.Fatalf("beside a slow call, call %d got %+v", i, got)
		}
	}
	select {
	case got := <-ended[0]:
		t.Fatalf("the slow call has ended with %+v", got)
	case commit := <-release:
		commit()
	}
	if got := <-ended[0]; got.failure != nil || uint64(got.receipts[0].Position) != r.log.Position(ops[0].ID) {
		t.Errorf("the slow call got %+v", got)
	}
	if got := <-ended[1]; got.failure == nil || r.log.Position(ops[1].ID) != 0 {
		t.Errorf("the refused call got %+v", got)
	}
	if got := <-ended[2]; got.failure.GetReason() != pb.Reason_REASON_OUTCOME_UNKNOWN {
		t.Errorf("the call in doubt got %+v", got)
	}
}

func TestRetriesWaitForTheAttemptThatIsUnderWay(t *testing.T) {
	r, f := startOne(t)
	arrived := make(chan func(), 100)
	f.onWrite(func(_ replica.Write, _ onDone, commit func()) bool {
		arrived <- commit
		return true
	})
	op := newTransfer()
	first := r.send("write", op, 20*time.Millisecond)
	commit := <-arrived
	retries := []<-chan written{r.send("write", op, 0), r.send("write", op, 0)}
	time.Sleep(20 * time.Millisecond)
	commit()
	receipt := (<-first).receipts[0]
	retries = append(retries, r.send("write", op, 0)) // the first caller had given up, so the receipt is kept
	for _, retry := range retries {
		if got := (<-retry).receipts[0]; receipt.Duplicate || !got.Duplicate || !got.Intact() || got.Position != receipt.Position {
			t.Errorf("the attempt got %+v, and its retry %+v", receipt, got)
		}
	}
	if merged := r.Stats().Merged; merged != 3 || len(arrived) > 0 {
		t.Errorf("%d retries were merged, and %d were sent", merged, len(arrived))
	}

	f.onWrite(nil)
	op.Amount++
	if got := <-r.send("write", op, 0); got.receipts[0].Outcome != ledger.IDConflict {
		t.Errorf("another body got %+v", got)
	}
}

func TestARetryIsSentIfTheAttemptThatItWaitedForFails(t *testing.T) {
	r, f := startOne(t)
	arrived := make(chan onDone, 1)
	f.onWrite(func(_ replica.Write, done onDone, _ func()) bool {
		f.onWrite(nil)
		arrived <- done
		return true
	})
	op := newTransfer()
	first := r.send("write", op, 0)
	done := <-arrived
	retry := r.send("write", op, 0)
	done(nil, replica.ErrStale)
	if refused, got := <-first, <-retry; refused.failure == nil || got.failure != nil || got.receipts[0].Duplicate {
		t.Errorf("the attempt got %+v, and its retry %+v", refused, got)
	}
}

func TestARefusedCertificateIsLimitedAndNoOther(t *testing.T) {
	r, f := startOne(t)
	var crossed atomic.Int64
	f.onWrite(func(w replica.Write, done onDone, _ func()) bool {
		if w.Writer.Name == "bank-noisy" {
			crossed.Add(1)
			time.AfterFunc(5*time.Millisecond, func() { done(nil, replica.OverloadedHereError{Refusal: replica.ErrOverloaded}) })
		}
		return w.Writer.Name == "bank-noisy"
	})
	for r.Stats().Writes.OverLimit < 2000 {
		for range 100 {
			r.send("bank-noisy", newTransfer(), 0)
		}
		if got := <-r.send("bank-modest", newTransfer(), 0); got.failure != nil {
			t.Fatal(got.failure)
		}
		if crossed.Load() > 1e6 {
			t.Fatal("the front goes on sending what the cluster refuses")
		}
	}
}

func TestAStandingQueueIsSharedFairly(t *testing.T) {
	var a admission
	a.init(1000, 10)
	now := time.Hour
	admit := func(name string) (*ticket, bool) {
		k := &ticket{tenantID: callerNamed(name).Tenant, items: 1, units: 1, began: now}
		return k, a.admit(k, now) == nil
	}
	var held []*ticket
	for k, ok := admit("noisy"); ok; k, ok = admit("noisy") {
		held = append(held, k)
	}
	if _, ok := admit("modest"); !ok || len(held) != 1000 {
		t.Fatalf("one tenant holds %d, and the other is admitted: %v", len(held), ok)
	}
	for _, k := range held[:400] { // answers take four times the target
		now += 5 * time.Millisecond
		a.settle(k, &outcome{latency: 4 * queueTarget}, now)
	}
	_, noisy := admit("noisy")
	if _, modest := admit("modest"); noisy || !modest {
		t.Errorf("behind a standing queue, the noisy tenant is admitted: %v, and the modest one: %v", noisy, modest)
	}
	now += time.Second
	if _, ok := admit("noisy"); !ok {
		t.Error("the limit outlasts the queue")
	}
}

func TestReadsAreNeverCached(t *testing.T) {
	r, f := startOne(t)
	op := newTransfer()
	if record, failure := r.lookUp(op.ID); record != nil || failure != nil {
		t.Fatal(record, failure)
	}
	r.log.Commit(op.Append(nil)) // through another front
	if record, failure := r.lookUp(op.ID); record == nil {
		t.Errorf("an acknowledged write is missing: %v", failure)
	}
	f.stop()
	if record, failure := r.lookUp(op.ID); failure.GetReason() != pb.Reason_REASON_NOT_READY {
		t.Errorf("without a replica, the front answered %v, %v", record, failure)
	}
}

func TestAFrontRefusesAClusterThatHasGoneBack(t *testing.T) {
	for name, see := range map[string]func(*rig, ledger.Op){
		"a receipt": func(r *rig, op ledger.Op) { <-r.send("write", op, 0) },
		"a record": func(r *rig, op ledger.Op) {
			r.log.Commit(op.Append(nil))
			r.lookUp(op.ID)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			fork := r.log // its clock is the earlier, so only a record's own time exposes it
			r.log = fork.Fork(0)
			genuine, old := r.addReplica(0, r.log), r.addReplica(1, fork)
			old.Set(apitest.Recovering) // or the front might choose it first
			r.start(genuine.address, old.address)
			see(r, newTransfer())
			old.Set(apitest.Healthy)
			for range 2 {
				op := newTransfer()
				fork.Commit(op.Append(nil))
			}
			genuine.stop()
			op := newTransfer()
			r.eventually("the front says that the log is wrong", func() bool {
				got := <-r.send("write", op, 100*time.Millisecond)
				if got.failure == nil || fork.Position(op.ID) != 0 {
					t.Fatalf("the old cluster answered %+v", got)
				}
				return got.failure.GetReason() == pb.Reason_REASON_WRONG_LOG
			})
		})
	}
}

func TestAClientRefusesAFrontWhoseClusterHasGoneBack(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	fork := r.log.Fork(0)
	genuine, old := r.addReplica(0, r.log), r.addReplica(1, fork)
	r.start(old.address)
	secured, err := client.LoadTLS(r.certs, "write")
	r.must(err)
	var hasWritten atomic.Bool
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		if address != genuine.address && !hasWritten.Load() {
			return nil, errors.New("the first write must go to the genuine cluster")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	c, err := client.New(client.Options{Addresses: []string{genuine.address, r.openPort()}, TLS: secured, InOrder: true, FixedAddresses: true, Dial: dial})
	r.must(err)
	defer c.Close()
	_, err = c.OpenAccount(t.Context(), client.NewID(), "EUR", 0)
	r.must(err)
	op := newTransfer()
	fork.Commit(op.Append(nil))
	genuine.stop()
	hasWritten.Store(true)

	r.eventually("the client is told of the wrong log", func() bool {
		id := client.NewID()
		attempt, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := c.OpenAccount(attempt, id, "EUR", 0)
		if err == nil || fork.Position(ledger.ID(id)) != 0 {
			t.Fatal("the old cluster has taken the write")
		}
		return errors.Is(err, client.ErrWrongLog)
	})
}

// relay passes a call to a replica as a front would, but without the front's own checks.
func (r *rig) relay(holder, address string, call streamcodec.RelayedCall) (f *pb.Failure, err error) {
	ended := make(chan struct{})
	client.Relay{Client: r.clientOf(holder, address)}.Call(time.Now().Add(2*time.Second), &call, func(a *streamcodec.RelayedAnswer, failed error) {
		if err = failed; err == nil {
			f = failureIn(a, &call)
		}
		close(ended)
	})
	<-ended
	return f, err
}

func TestAReplicaEnforcesWhatAFrontMayDo(t *testing.T) {
	r, f := startOne(t)
	callOf := func(role, name string, op ledger.Op) streamcodec.RelayedCall {
		ops := op.Append(nil)
		return streamcodec.RelayedCall{Caller: streamcodec.Caller{Role: role, Name: name}, Verb: pb.Verb_VERB_SUBMIT, Count: 1, Payload: ops, Checksum: ledger.ChecksumOf(ops)}
	}
	amend, err := ledger.NewAmend(ledger.ID{9}, ledger.AmendTerms{Account: ledger.ID{1}, Close: true})
	r.must(err)
	for name, call := range map[string]streamcodec.RelayedCall{
		"an admin": callOf("admin", "write", newTransfer()), "a reader": callOf("read", "write", newTransfer()),
		"itself": callOf("front", frontName, newTransfer()), "a replica": callOf("replica", "write", newTransfer()),
		"a stranger": callOf("write", "stranger", newTransfer()), "nobody": callOf("write", "", newTransfer()),
		"an amendment": callOf("write", "write", amend),
	} {
		if refusal, err := r.relay(frontName, f.address, call); refusal.GetReason() != pb.Reason_REASON_DENIED {
			t.Errorf("writing as %s: %v, %v", name, refusal, err)
		}
	}
	oversize := callOf("write", "write", newTransfer())
	oversize.Payload = make([]byte, streamcodec.MaxPayloadBytes+1)
	oversize.Checksum = ledger.ChecksumOf(oversize.Payload)
	for _, call := range []streamcodec.RelayedCall{callOf("write", "bank-\xff", newTransfer()), oversize} {
		if refusal, err := r.relay(frontName, f.address, call); !strings.HasPrefix(refusal.GetMessage(), "a relayed call takes") {
			t.Errorf("a malformed call got %v, %v", refusal, err)
		}
	}
	for _, to := range []string{f.address, r.openPort()} {
		if _, err := r.relay("admin", to, callOf("write", "write", newTransfer())); !errors.Is(err, client.ErrDenied) {
			t.Errorf("a client's relayed call got %v", err)
		}
	}
	if _, err := r.clientOf(frontName, f.address).OpenAccount(t.Context(), client.NewID(), "EUR", 0); !errors.Is(err, client.ErrDenied) {
		t.Errorf("a front's own write got %v", err)
	}
	if _, ops := f.Seen(); ops > 0 {
		t.Errorf("%d operations have reached the replica", ops)
	}

	<-r.send("bank-a", newTransfer(), 0)
	relayed := f.LastWrite()
	if relayed.Writer != (ledger.Writer{Name: "bank-a", Front: frontName}) {
		t.Errorf("the writer is %+v", relayed.Writer)
	}
	<-r.send("write", newTransfer(), 0)
	relayed = f.LastWrite()
	_, err = r.clientOf("write", f.address).OpenAccount(t.Context(), client.NewID(), "EUR", 0)
	if direct := f.LastWrite(); err != nil || direct.Tenant != relayed.Tenant {
		t.Errorf("a certificate has one share through a front, and another directly: %v", err)
	}
}

func TestEveryFlippedBitOfACallOrAResultIsNoticed(t *testing.T) {
	op := newTransfer()
	ops := op.Append(nil)
	call := streamcodec.RelayedCall{
		Caller: streamcodec.Caller{Role: "write", Name: "bank"}, Verb: pb.Verb_VERB_SUBMIT, Count: 1, Since: 7, Timeout: time.Second,
		Seen: &pb.Seen{Position: 6, RecordTime: -1}, Payload: ops, Checksum: ledger.ChecksumOf(ops),
	}
	result := streamcodec.RelayedResult{Kind: streamcodec.ResultRead, Items: 1, Position: 9, Body: []byte("balance")}
	for name, test := range map[string]struct {
		encoded []byte
		accepts func([]byte) bool
	}{
		"call": {call.Append(nil), func(b []byte) bool {
			_, intact, err := new(streamcodec.RelayedCall).Decode(b, func(name []byte) string { return string(name) })
			return intact && err == nil
		}},
		"result": {result.Append(nil, call.Checksum), func(b []byte) bool {
			var decoded streamcodec.RelayedResult
			_, err := decoded.Decode(b)
			return err == nil && decoded.Answers(call.Checksum) && !decoded.Answers(call.Checksum+1)
		}},
	} {
		if !test.accepts(test.encoded) {
			t.Errorf("a sound %s is refused", name)
		}
		for bit := range 8 * len(test.encoded) {
			flipped := bytes.Clone(test.encoded)
			flipped[bit/8] ^= 1 << (bit % 8)
			if test.accepts(flipped) {
				t.Errorf("bit %d of a %s flipped unnoticed", bit, name)
			}
		}
	}
}

func TestAWriteThatIsCorruptedInTheFrontNeverCommits(t *testing.T) {
	r, f := startOne(t)
	op, ended := newTransfer(), make(chan error)
	ops := op.Append(nil)
	w := replica.Write{Ops: ops, Count: 1, Checksum: ledger.ChecksumOf(ops)}
	ops[20] ^= 1
	r.Submit(callerNamed("write"), soundConnection{}, w, func(_ []ledger.Receipt, err error) { ended <- err })
	err := <-ended
	if refusal := failureBehind(err); refusal.GetReason() != pb.Reason_REASON_NOT_READY || refusal.GetMessage() != corruptRequest.GetMessage() || r.log.Position(op.ID) != 0 {
		t.Errorf("got %v", err)
	}
	if _, ops := f.Seen(); ops > 0 {
		t.Error("the write has reached the replica")
	}
	if resent := r.writes.counts.Resent; resent > 0 {
		t.Errorf("the write was sent again %d times", resent)
	}
}

func (r *rig) grpcClient(holder, address string) rpc.LedgerServiceClient {
	secured, err := client.LoadTLS(r.certs, holder)
	r.must(err)
	secured.ServerName = "localhost"
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: secured, ForceAttemptHTTP2: true}}
	r.Cleanup(web.CloseIdleConnections)
	return rpc.NewLedgerServiceClient(web, "https://"+address, connect.WithGRPC())
}

func TestManyTailsFollowTheLogThroughAFailover(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	first, second := r.addReplica(0, r.log), r.addReplica(1, r.log)
	r.start(first.address, second.address)
	stub := r.grpcClient("read", r.openPort())
	const tails, records = 40, 300 // more tails than a session's window has room for pages
	var readers sync.WaitGroup
	for range tails {
		readers.Go(func() {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			stream, err := stub.Tail(ctx, connect.NewRequest(&pb.TailRequest{From: 1}))
			for next := uint64(1); err == nil && next <= records; {
				if !stream.Receive() {
					err = errors.Join(errors.New("the tail has ended"), stream.Err())
				}
				for _, record := range stream.Msg().GetRecords() {
					if record.GetPosition() != next {
						err = fmt.Errorf("got %v in place of position %d", record, next)
					}
					next++
				}
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	for i := range records {
		if i == records/2 {
			first.stop()
		}
		if got := <-r.send("write", newTransfer(), 0); got.failure != nil {
			t.Error(got.failure)
		}
	}
	readers.Wait()
}

func TestExpiredHistoryIsAnsweredAsAtAReplica(t *testing.T) {
	for _, archiveDown := range []bool{false, true} {
		t.Run(fmt.Sprint(archiveDown), func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			kept, closed := newTransfer(), newTransfer()
			r.log.Commit(kept.Append(nil))
			r.log.Expire(1)
			r.log.Close(closed.ID)
			f := r.addReplica(0, r.log)
			f.ArchiveDown = archiveDown
			r.start(f.address)
			ask := func(stub rpc.LedgerServiceClient) (answers []string) {
				note := func(call func(context.Context) (any, error)) {
					ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
					defer cancel()
					response, err := call(ctx)
					answers = append(answers, fmt.Sprint(response, connect.CodeOf(err)))
				}
				for _, id := range []ledger.ID{kept.ID, closed.ID} {
					note(func(ctx context.Context) (any, error) {
						return messageOf(stub.Lookup(ctx, connect.NewRequest(&pb.LookupRequest{Id: id.String()})))
					})
				}
				note(func(ctx context.Context) (any, error) {
					return messageOf(stub.ReadLog(ctx, connect.NewRequest(&pb.ReadLogRequest{From: 1})))
				})
				return answers
			}
			if got, want := ask(r.grpcClient("read", r.openPort())), ask(r.grpcClient("read", f.address)); fmt.Sprint(got) != fmt.Sprint(want) {
				t.Errorf("the front answers %q, and the replica %q", got, want)
			}
		})
	}
}

func messageOf[T any](response *connect.Response[T], err error) (any, error) {
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}

func TestAFrontSendsItsClientsAwayOneAfterAnother(t *testing.T) {
	r, f := startOne(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	r.must(err)
	server := api.New(api.Options{Upstream: r.Front, Credentials: r.credentials})
	go server.Serve(listener) //nolint:errcheck // it ends with the listener
	defer server.Close(t.Context())
	secured, err := client.LoadTLS(r.certs, "write")
	r.must(err)
	secured.ServerName = "localhost"

	// Each client uses the front until it is sent away, and then the replica.
	const clients = 30
	var callers sync.WaitGroup
	var drained atomic.Bool
	dial := func(ctx context.Context, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", listener.Addr().String())
	}
	for i := range clients {
		var moved atomic.Bool
		web := &http.Client{Transport: &http.Transport{
			TLSClientConfig: secured.Clone(), ForceAttemptHTTP2: i%3 == 0,
			DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
				if conn, err := dial(ctx, address); err == nil {
					return conn, nil
				}
				moved.Store(true)
				return new(net.Dialer).DialContext(ctx, "tcp", f.address)
			},
		}}
		defer web.CloseIdleConnections()
		stub := rpc.NewLedgerServiceClient(web, "https://localhost")
		call := func() error {
			_, err := stub.GetBalance(t.Context(), connect.NewRequest(&pb.GetBalanceRequest{Id: "alice"}))
			return err
		}
		if i%3 == 2 {
			c, err := client.New(client.Options{
				Addresses: []string{listener.Addr().String(), f.address}, TLS: secured, InOrder: true, FixedAddresses: true,
				Dial: func(ctx context.Context, address string) (net.Conn, error) {
					if address == f.address && !drained.Load() {
						return nil, errors.New("only the front takes clients yet")
					}
					return new(net.Dialer).DialContext(ctx, "tcp", address)
				},
			})
			r.must(err)
			defer c.Close()
			call = func() error {
				_, _, err := c.Balance(t.Context(), client.NewID())
				moved.Store(c.Address() == f.address)
				return err
			}
		}
		r.must(call())
		callers.Go(func() {
			for began := time.Now(); !moved.Load(); {
				if err := call(); err != nil || time.Since(began) > time.Minute {
					t.Errorf("client %d has not moved: %v", i, err)
					return
				}
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	listener.Close()
	began := time.Now()
	server.DrainSlowly(t.Context(), time.Minute)
	drained.Store(true)
	if took := time.Since(began); took < (clients-1)*time.Millisecond {
		t.Errorf("%d clients were sent away in %v", clients, took)
	}
	callers.Wait()
}

func TestAFrontWhoseThreadLagsSaysSo(t *testing.T) {
	r, _ := startOne(t)
	stub := r.grpcClient("read", r.openPort())
	read := func() error {
		_, err := stub.GetBalance(t.Context(), connect.NewRequest(&pb.GetBalanceRequest{Id: "alice"}))
		return err
	}
	r.must(read())
	relieve := r.keepBusy()
	defer relieve()
	var refused atomic.Bool
	r.eventually("a call is refused", func() bool {
		var callers sync.WaitGroup
		for range 50 {
			callers.Go(func() {
				if err := read(); connect.CodeOf(err) == connect.CodeUnavailable && strings.Contains(err.Error(), "saturated") {
					refused.Store(true)
				}
			})
		}
		callers.Wait()
		return refused.Load()
	})
	relieve()
	r.eventually("the front answers again", func() bool { return read() == nil })
}
