package api_test

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

const (
	service = "/ledgerlog.v1.LedgerService/"
	uuid    = "01a2e015-119c-711c-9879-ab218ce90608"
	rent    = `{"id":"` + uuid + `","debit":"alice","credit":"bob","amount":"250","memo":"rent"}`
)

func TestJSON(t *testing.T) {
	d := open(t, api.Options{Plaintext: true})
	const epoch = `"time":"1970-01-01T00:00:00Z"`
	for _, step := range []struct {
		method, body string
		status       int
		want         string
	}{
		{"OpenAccount", `{"id":"alice","currency":"EUR","overdraft":-1}`, 200, `{"receipt":{"position":"1",` + epoch + `,"outcome":"OUTCOME_APPLIED","duplicate":false}}`},
		{"GetBalance", `{"id":"alice"}`, 200, `{"account":{"id":"alice","currency":"EUR","overdraft":"-1","balance":"0","held":"0","version":"0","debitsBlocked":false,"creditsBlocked":false,"closed":false},"position":"1"}`},
		{"GetBalance", `{"id":"bob"}`, 200, `{"position":"1"}`},
		{"Transfer", rent, 200, `"position":"2"`},
		{"Transfer", rent, 200, `"position":"2",` + epoch + `,"outcome":"OUTCOME_APPLIED","duplicate":true`},
		{"Transfer", strings.Replace(rent, "250", "251", 1), 409, "another body, at position 2"},
		{"Lookup", `{"id":"` + uuid + `"}`, 200, `"operation":{"transfer":` + rent + `},"writer":"","holdLegs":[]},"position":"2"`},
		{"Submit", `{"operations":[{"transfer":{"id":"t","debit":"a","credit":"b","amount":1,"memoBytes":"/w=="}},{"openAccount":{"id":"t","currency":"EUR"}}]}`, 200, "OUTCOME_ID_CONFLICT"},
		{"ReadLog", `{"from":3}`, 200, `"memoBytes":"/w=="`},
		{"Transfer", `{"id":"t","debit":"a","credit":"b","amount":1,"memo_bytes" :"/w=="}`, 200, `"duplicate":true`},
		{"Transfer", `{"id":"t","debit":"a","credit":"b","amount":1,"memo_data":"/w=="}`, 200, `"duplicate":true`},
		{"ReadLog", `{"limit":1}`, 200, `"overdraft":"-1"}},"writer":"","holdLegs":[]}],"logId":"01000000000000000000000000000000",`},

		{"OpenAccount", `{"id":"carol","currency":"EUR","overdraught":5}`, 400, `unknown field \"overdraught\"`},
		{"OpenAccount", `{"id":"carol","currency":"euro"}`, 400, "use a code such as USD"},
		{"Transfer", `{"id":"t2","debit":"alice smith","credit":"bob","amount":1}`, 400, `debit: \"alice smith\" is not an id`},
		{"Transfer", `{"id":"t2","debit":"alice","credit":"bob","amount":-1}`, 400, "swap debit and credit"},
		{"Transfer", `{"id":"t2","debit":"a","credit":"b","amount":1,"memo":"` + strings.Repeat("x", 1025) + `"}`, 400, "shorten it"},
		{"Submit", `{"operations":[{"transfer":` + rent + `},{}]}`, 400, "operation 1: give one of"},
		{"Submit", `{"operations":[` + strings.Repeat(`{},`, 8192) + `{}]}`, 400, "1 to 8192 operations"},
		{"Submit", strings.Repeat(" ", 5<<20), 400, "send smaller batches"},
		{"Transfer", `{"id":"t2","debit":"a","credit":"b","amount":1}` + strings.Repeat(" ", 4<<20), 400, "send smaller batches"},
		{"Submit", strings.Repeat(" ", 4<<20-1) + "{}", 400, "1 to 8192 operations"}, // the RPC library would say "try again"
		{"Lookup", "{\"id\":\"\xff\"}", 400, "invalid UTF-8"},
		{"BatchLookup", `{"ids":["t2","` + uuid + `"]}`, 200, `{"results":[{},{"record":{"position":"2",`},
		{"BatchGetBalance", `{"ids":["nobody","alice"]}`, 200, `{"results":[{},{"account":{"id":"alice",`},
		{"BatchGetBalance", `{}`, 400, "1 to 1024 ids, not 0"},
		{"BatchLookup", `{"ids":["t2","not an id"]}`, 400, "ids[1]: "},
		{"BatchLookup", `{"ids":[` + strings.Repeat(`"a",`, 1024) + `"a"]}`, 400, "not 1025"},
		{"Lookup", `{"id":"t2"}`, 200, `{"position":"3"}`},
	} {
		if status, answer := d.post(service+step.method, step.body); status != step.status || !strings.Contains(answer, step.want) {
			t.Errorf("%s %.100s:\ngot %d %s\nwant %d %s", step.method, step.body, status, answer, step.status, step.want)
		}
	}
}

func TestAFailureSaysWhetherTheWriteMayHaveCommitted(t *testing.T) {
	d := open(t, api.Options{Plaintext: true})
	for mode, want := range map[apitest.Mode]struct {
		status int
		reason string
	}{
		apitest.Recovering:    {http.StatusServiceUnavailable, "REASON_NOT_READY"},
		apitest.Overloaded:    {http.StatusTooManyRequests, "REASON_OVERLOADED"},
		apitest.OutOfSpace:    {http.StatusTooManyRequests, "REASON_NO_SPACE"},
		apitest.LosesOutcomes: {http.StatusGatewayTimeout, "REASON_OUTCOME_UNKNOWN"},
	} {
		d.replica.Set(mode)
		if status, answer := d.post(service+"Transfer", rent); status != want.status || !strings.Contains(answer, want.reason) {
			t.Errorf("got %d %s, want %v", status, answer, want)
		}
	}
}

func TestAFullReplicaRefusesAWriteWithoutDecodingIt(t *testing.T) {
	d := open(t, api.Options{Plaintext: true})
	d.replica.Set(apitest.Overloaded)
	if status, answer := d.post(service+"Submit", "{not JSON"); status != http.StatusTooManyRequests {
		t.Errorf("got %d %s", status, answer)
	}
}

func TestTheOutcomesHaveTheLedgersNumbers(t *testing.T) {
	for outcome := ledger.Applied; outcome <= ledger.IDConflict; outcome++ {
		if want := "OUTCOME_" + strings.ToUpper(strings.ReplaceAll(outcome.String(), "-", "_")); pb.Outcome(outcome).String() != want {
			t.Errorf("%v is %v in the schema", outcome, pb.Outcome(outcome))
		}
	}
}

func TestTailOverGRPC(t *testing.T) {
	d := open(t, api.Options{Plaintext: true})
	d.replica.Log.Commit(transfers(200, 0))
	d.replica.Log.Expire(100)
	tail := func(from uint64) *connect.ServerStreamForClient[pb.TailResponse] {
		stream, err := d.grpc(nil).Tail(t.Context(), connect.NewRequest(&pb.TailRequest{From: from}))
		d.must(err)
		return stream
	}
	if stream := tail(100); stream.Receive() || connect.CodeOf(stream.Err()) != connect.CodeOutOfRange {
		t.Errorf("an expired position gave %v", stream.Err())
	}
	stream, next := tail(0), uint64(101)
	for stream.Receive() {
		for _, record := range stream.Msg().GetRecords() {
			if record.GetPosition() != next {
				t.Fatalf("got position %d, want %d", record.GetPosition(), next)
			}
			next++
			switch next {
			case 201:
				d.replica.Log.Commit(transfers(100, 0))
			case 301:
				go d.server.Drain(context.Background())
			}
		}
	}
	if next != 301 || connect.CodeOf(stream.Err()) != connect.CodeUnavailable {
		t.Errorf("it ended before %d with %v", next, stream.Err())
	}
}

func TestAReaderOfAnotherLogIsToldOnlyWhatTheReplicaKnows(t *testing.T) {
	d := open(t, api.Options{Plaintext: true})
	for mode, want := range map[apitest.Mode]pb.Reason{apitest.Recovering: pb.Reason_REASON_NOT_READY, apitest.Healthy: pb.Reason_REASON_WRONG_LOG} {
		d.replica.Set(mode)
		_, err := d.grpc(nil).ReadLog(t.Context(), connect.NewRequest(&pb.ReadLogRequest{LogId: "07"}))
		d.wantReason(err, want)
	}
}

func TestAnIdleTailSendsHeartbeatsIfAsked(t *testing.T) {
	d := open(t, api.Options{Plaintext: true})
	d.replica.Log.Commit(transfers(5, 0))
	stream, err := d.grpc(nil).Tail(t.Context(), connect.NewRequest(&pb.TailRequest{From: 6, Heartbeats: true}))
	d.must(err)
	if !stream.Receive() || len(stream.Msg().GetRecords()) > 0 || stream.Msg().GetNext() != 6 || stream.Msg().GetLogId() == "" {
		t.Fatalf("got %v and %v", stream.Msg(), stream.Err())
	}
	d.replica.Log.Commit(transfers(1, 0))
	for stream.Receive() && len(stream.Msg().GetRecords()) == 0 {
	}
	if records := stream.Msg().GetRecords(); len(records) != 1 || records[0].GetPosition() != 6 {
		t.Errorf("after a heartbeat came %v and %v", records, stream.Err())
	}
}

// One connection carries hundreds of streams, and a reader that takes nothing
// costs itself nothing, while the replica holds a page for it.
func TestReadersThatTakeNothingAreBounded(t *testing.T) {
	const bound = 1024
	d := open(t, api.Options{Plaintext: true}, withoutTimeouts)
	d.replica.Log.Commit(transfers(4, ledger.MaxMemoBytes))
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	transport := &http.Transport{Protocols: &protocols, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 512}}
	defer transport.CloseIdleConnections()
	stuck := rpc.NewLedgerServiceClient(&http.Client{Transport: transport}, "http://"+d.address, connect.WithGRPC())
	ctx, leave := context.WithCancel(t.Context())
	defer leave()
	for range bound {
		stream, err := stuck.Tail(ctx, connect.NewRequest(&pb.TailRequest{}))
		d.must(err)
		stream.ResponseHeader() // waits for the page to be on its way
	}

	readLog := func() (status int) {
		status, _ = d.post(service+"ReadLog", "{}")
		return status
	}
	if stream, err := stuck.Tail(ctx, connect.NewRequest(&pb.TailRequest{})); err != nil || stream.Receive() ||
		connect.CodeOf(stream.Err()) != connect.CodeResourceExhausted {
		t.Error("one more tail was not refused")
	}
	if status := readLog(); status != http.StatusTooManyRequests {
		t.Errorf("one more page got status %d", status)
	}
	if page := d.ask(d.bare(), &pb.StreamRequest{Tag: 1, Verb: pb.Verb_VERB_READ_LOG, Payload: []byte{1}}); page.GetFailure() != nil {
		t.Errorf("the batch stream's readers suffered too: %v", page.GetFailure())
	}
	leave()
	d.eventually("their places were free again", func() bool { return readLog() == http.StatusOK })
}
