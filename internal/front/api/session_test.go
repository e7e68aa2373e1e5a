package api_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

func onEachStreamKind(t *testing.T, test func(*harness, func() batchStream)) {
	for name, connect := range streamKinds {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := open(t, api.Options{Plaintext: true})
			test(d, func() batchStream { return connect(d) })
		})
	}
}

func TestAnswersOvertakeEachOther(t *testing.T) {
	onEachStreamKind(t, func(d *harness, connect func() batchStream) {
		e := connect()
		d.replica.Set(apitest.Hung)
		d.must(e.Send(&pb.StreamRequest{Tag: 1, Verb: pb.Verb_VERB_SUBMIT, Payload: transfers(2, 0)}))
		if pong := d.ask(e, &pb.StreamRequest{Tag: 2, Verb: pb.Verb_VERB_PING}); pong.GetTag() != 2 {
			d.Fatalf("got %v", pong)
		}
		d.replica.Set(apitest.Healthy)
		if answer, err := e.Receive(); err != nil || answer.GetTag() != 1 || string(answer.GetPayload()) != "\x01\x02\x00\x01\x02\x00" {
			d.Fatalf("got %v, %v", answer, err)
		}
		d.replica.Set(apitest.Recovering)
		if news, err := e.Receive(); err != nil || news.GetTag() != 0 || news.GetHealth().GetReadiness() != pb.Readiness_READINESS_UNAVAILABLE {
			d.Fatalf("got %v, %v", news, err)
		}
	})
}

func TestABadRequestSpoilsNothing(t *testing.T) {
	onEachStreamKind(t, func(d *harness, connect func() batchStream) {
		e, good := connect(), transfers(2, 8)
		for words, request := range map[string]*pb.StreamRequest{
			"verb 99":               {Verb: 99},
			"operations, not 0":     {Verb: pb.Verb_VERB_SUBMIT},
			"not 8193":              {Verb: pb.Verb_VERB_SUBMIT, Payload: transfers(streamcodec.MaxOps+1, 0)},
			"operation 1":           {Verb: pb.Verb_VERB_SUBMIT, Payload: good[:len(good)-1]},
			"smaller batches":       {Verb: pb.Verb_VERB_SUBMIT, Payload: make([]byte, streamcodec.MaxPayloadBytes+1)},
			"holds log":             {Verb: pb.Verb_VERB_SUBMIT, Payload: good, LogId: []byte("another")},
			"not 17 bytes":          {Verb: pb.Verb_VERB_BALANCES, Payload: make([]byte, 17)},
			"not 16400 bytes":       {Verb: pb.Verb_VERB_LOOKUPS, Payload: make([]byte, 16400)},
			"position, as a varint": {Verb: pb.Verb_VERB_READ_LOG, Payload: []byte{0x80}},
		} {
			request.Tag = 7
			if answer := d.ask(e, request); answer.GetTag() != 7 || !strings.Contains(answer.GetFailure().GetMessage(), words) {
				d.Errorf("got %v, want %q", answer, words)
			}
		}
		if requests, _ := d.replica.Seen(); requests != 0 {
			d.Errorf("%d reached the replica", requests)
		}
		if answer := d.ask(e, &pb.StreamRequest{Tag: 8, Verb: pb.Verb_VERB_SUBMIT, Payload: good}); answer.GetFailure() != nil {
			d.Errorf("got %v", answer)
		}
	})
}

func TestABadFrameEndsTheSessionWithAReason(t *testing.T) {
	d := open(t, api.Options{Plaintext: true})
	for frame, words := range map[string]string{
		"\x00\xff\xff\xff\xff":     "over the limit",
		"\x01\x00\x00\x00\x00":     "zero byte",
		"\x00\x00\x00\x00\x01\xff": "does not hold a message",
	} {
		e := d.bare()
		_, _ = io.WriteString(e, frame)
		answer, err := e.Receive()
		if _, end := e.Receive(); err != nil || end == nil || !strings.Contains(answer.GetFailure().GetMessage(), words) {
			t.Errorf("got %v, %v and then %v; want %q", answer, err, end, words)
		}
	}
}

// The stuck clients ask for far more than the server will hold for them.
func TestClientsThatNeverReadAreCutOffAndDelayNobody(t *testing.T) {
	onEachStreamKind(t, func(d *harness, connect func() batchStream) {
		const stuck = 12
		op := transfers(1, ledger.MaxMemoBytes)
		d.replica.Log.Commit(op)
		request := &pb.StreamRequest{Tag: 1, Verb: pb.Verb_VERB_LOOKUPS, Payload: bytes.Repeat(op[1:17], streamcodec.MaxIDs)}
		var cutOff atomic.Int64
		for range stuck {
			e := connect()
			go func() {
				for e.Send(request) == nil {
				}
				cutOff.Add(1)
			}()
		}
		c := d.client(nil)
		d.eventually("a stuck client was cut off", func() bool {
			_, err := c.OpenAccount(d.Context(), client.NewID(), "EUR", 0)
			d.must(err)
			return cutOff.Load() > 0
		})
	})
}

func TestCloseSendsTheAnswersThatAreDue(t *testing.T) {
	onEachStreamKind(t, func(d *harness, connect func() batchStream) {
		e := connect()
		d.replica.Set(apitest.Hung)
		d.must(e.Send(&pb.StreamRequest{Tag: 1, Verb: pb.Verb_VERB_SUBMIT, Payload: transfers(1, 0)}))
		d.ask(e, &pb.StreamRequest{Tag: 2, Verb: pb.Verb_VERB_PING})
		ctx, cancel := context.WithCancel(d.Context())
		defer cancel()
		go d.server.Close(ctx)
		for {
			answer, err := e.Receive()
			d.must(err)
			if answer.GetTag() == 1 {
				return
			}
			d.replica.Set(apitest.Healthy) // now that the server has announced that it is draining
		}
	})
}

// FuzzStream sends any bytes down an upgraded connection. The stand-in replica
// panics if a malformed operation reaches it.
func FuzzStream(f *testing.F) {
	d := open(f, api.Options{Plaintext: true})
	d.replica.Log.Commit(transfers(3, 0))
	for verb, payload := range [][]byte{nil, nil, transfers(2, 3), make([]byte, 32), make([]byte, 16), {1}} {
		f.Add(streamcodec.AppendFrame(nil, &pb.StreamRequest{Tag: 1, Verb: pb.Verb(verb), Payload: payload}))
	}
	f.Fuzz(func(t *testing.T, stream []byte) {
		e := (&harness{TB: t, address: d.address}).bare()
		_, _ = e.Write(stream)
		_ = e.Conn.(*net.TCPConn).CloseWrite()
		_, _ = io.Copy(io.Discard, e.Conn)
	})
}

func FuzzJSON(f *testing.F) {
	d := open(f, api.Options{Plaintext: true})
	f.Add(`{"operations":[{"transfer":` + rent + `},{"openAccount":{"id":"a","currency":"EUR","overdraft":-1}}]}`)
	f.Fuzz(func(t *testing.T, body string) {
		if status, answer := (&harness{TB: t, address: d.address}).post(service+"Submit", body); status != 200 && status != 400 {
			t.Errorf("got %d %s", status, answer)
		}
	})
}
