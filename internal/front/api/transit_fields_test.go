package api_test

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// relayMessages copies one direction of an upgraded connection, and lets change alter each message.
func relayMessages(to, from net.Conn, message proto.Message, change func(proto.Message)) {
	defer to.Close()
	in := bufio.NewReader(from)
	for line, err := "", error(nil); line != "\r\n" && err == nil; {
		line, err = in.ReadString('\n')
		_, _ = io.WriteString(to, line)
	}
	for reader := streamcodec.NewReader(in, streamcodec.MaxResponseBytes); reader.Read(message) == nil; {
		change(message)
		_, _ = to.Write(streamcodec.AppendFrame(nil, message))
	}
}

// clientThrough returns a Go client whose requests and responses all pass through change.
func (d *harness) clientThrough(change func(proto.Message)) *client.Client {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	d.must(err)
	d.Cleanup(func() { listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("tcp", d.address)
			if err != nil {
				near.Close()
				continue
			}
			go relayMessages(far, near, new(pb.StreamRequest), change)
			go relayMessages(near, far, new(pb.StreamResponse), change)
		}
	}()
	return (&harness{TB: d.TB, address: listener.Addr().String()}).client(nil)
}

func TestFlippedAfterPaysNothingTwice(t *testing.T) {
	d := open(t, api.Options{Plaintext: true})
	var armed atomic.Bool
	c := d.clientThrough(func(m proto.Message) {
		if r, ok := m.(*pb.StreamRequest); ok && r.After != nil && armed.Swap(false) {
			*r.After ^= 1
		}
	})
	payment := client.Transfer{ID: client.ID{7}, Debit: client.ID{1}, Credit: client.ID{2}, Amount: 1}.Op()
	payment.After = new(uint64(0))
	_, err := c.Submit(t.Context(), []client.Op{payment})
	d.must(err)
	d.replica.Log.Forget(1)
	armed.Store(true)
	if _, err := c.Submit(t.Context(), []client.Op{payment}); !errors.Is(err, client.ErrIDInDoubt) || d.replica.Position() != 1 {
		t.Errorf("the retry got %v, and the payment has run %d times", err, d.replica.Position())
	}
}

func TestFlippedPositionOfAResponseReachesNoCaller(t *testing.T) {
	d := open(t, api.Options{Plaintext: true})
	var flipped atomic.Bool
	c := d.clientThrough(func(m proto.Message) {
		if r, ok := m.(*pb.StreamResponse); ok && len(r.GetPayload()) > 0 && !flipped.Swap(true) {
			r.Position ^= 64
		}
	})
	if _, position, err := c.Balance(t.Context(), client.ID{1}); err != nil || position != 0 || !flipped.Load() {
		t.Errorf("an empty log was read at position %d: %v", position, err)
	}
}

// Each side sees what a build without fields_checksum sends.
func TestEitherSideMayLackTheChecksumOfFields(t *testing.T) {
	d := open(t, api.Options{Plaintext: true})
	c := d.clientThrough(func(m proto.Message) {
		m.ProtoReflect().Clear(m.ProtoReflect().Descriptor().Fields().ByName("fields_checksum"))
	})
	payment := client.Transfer{ID: client.NewID(), Debit: client.ID{1}, Credit: client.ID{2}, Amount: 1}
	_, err := c.Transfer(t.Context(), payment)
	d.must(err)
	if record, _, err := c.Lookup(t.Context(), payment.ID); err != nil || record == nil {
		t.Errorf("the look-up got %v, %v", record, err)
	}
}

// A hookedReplica calls a function before each read.
type hookedReplica struct {
	*apitest.Replica
	beforeRead func(replica.Query)
}

func (r *hookedReplica) Read(q replica.Query, done func(replica.Answer, error)) {
	r.beforeRead(q)
	r.Replica.Read(q, done)
}

func openStepped(t *testing.T) (*api.SteppedSession, *hookedReplica) {
	backend := &hookedReplica{Replica: &apitest.Replica{Log: apitest.NewLog(1)}}
	return open(t, api.Options{Plaintext: true, Backend: backend}).server.NewSteppedSession(), backend
}

func wantCorrupted(t *testing.T, response *pb.StreamResponse) {
	t.Helper()
	if f := response.GetFailure(); f.GetReason() != pb.Reason_REASON_NOT_READY || !strings.Contains(f.GetMessage(), "corrupted") {
		t.Errorf("got %v", response)
	}
}

func payloadsByVerb() map[pb.Verb][]byte {
	id := bytes.Repeat([]byte{7}, 16)
	statement, _ := proto.Marshal(&pb.StatementRequest{Account: "rent"})
	past, _ := proto.Marshal(&pb.GetBalanceRequest{Account: "rent", At: &pb.Point{Kind: &pb.Point_Position{Position: 1}}})
	return map[pb.Verb][]byte{
		pb.Verb_VERB_SUBMIT: transfers(1, 0), pb.Verb_VERB_BALANCES: id, pb.Verb_VERB_LOOKUPS: id, pb.Verb_VERB_HOLDS: id, pb.Verb_VERB_READ_LOG: {1},
		pb.Verb_VERB_READ_CUT: id, pb.Verb_VERB_STATEMENT: statement, pb.Verb_VERB_PAST_BALANCE: past, pb.Verb_VERB_ARCHIVE_LOOKUPS: id,
	}
}

// The request waits because its caller has seen a position that the replica has yet to execute.
func TestFlippedFieldOfAWaitingRequestIsRefused(t *testing.T) {
	for verb, payload := range payloadsByVerb() {
		t.Run(verb.String(), func(t *testing.T) {
			session, backend := openStepped(t)
			backend.beforeRead = func(replica.Query) {
				if backend.Position() == 0 {
					backend.Log.Commit(transfers(1, 0))
					*session.Held.After ^= 1
				}
			}
			session.Start(&pb.StreamRequest{Tag: 1, Verb: verb, Payload: payload, After: new(uint64(0)), Seen: &pb.Seen{Position: 1}})
			wantCorrupted(t, session.Finish(func() {}))
			if writes, _ := backend.Seen(); writes != 0 {
				t.Error("the write reached the replica")
			}
		})
	}
}

func TestFlippedIDInAReadOfHistoryIsRefused(t *testing.T) {
	for _, verb := range []pb.Verb{pb.Verb_VERB_STATEMENT, pb.Verb_VERB_PAST_BALANCE, pb.Verb_VERB_READ_CUT, pb.Verb_VERB_ARCHIVE_LOOKUPS} {
		t.Run(verb.String(), func(t *testing.T) {
			session, backend := openStepped(t)
			backend.beforeRead = func(q replica.Query) {
				for _, ids := range [][]ledger.ID{q.Accounts, q.Operations} {
					if len(ids) > 0 {
						ids[0][0] ^= 1
					}
				}
			}
			session.Start(&pb.StreamRequest{Tag: 1, Verb: verb, Payload: payloadsByVerb()[verb]})
			wantCorrupted(t, session.Finish(func() {}))
		})
	}
}

func TestFlippedQueryOrPageIsRefused(t *testing.T) {
	session, _ := openStepped(t)
	session.StartPage(func(from *uint64) []byte {
		*from ^= 2
		return nil
	})
	wantCorrupted(t, session.Finish(func() {}))

	page := []byte("page")
	session.StartPage(func(*uint64) []byte { return page })
	if response := session.Finish(func() {}); string(response.GetPayload()) != "page" {
		t.Errorf("a sound page got %v", response)
	}
	session.StartPage(func(*uint64) []byte { return page })
	wantCorrupted(t, session.Finish(func() { page[0] ^= 1 }))
}
