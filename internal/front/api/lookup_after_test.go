package api_test

import (
	"testing"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

func TestALookUpAfterAPositionThatTheLogLacksIsRefused(t *testing.T) {
	d := open(t, api.Options{Plaintext: true})
	c, id, after := d.grpc(nil), named("rent"), new(uint64(12))
	_, err := c.Lookup(t.Context(), connect.NewRequest(&pb.LookupRequest{Id: "rent", After: after}))
	d.wantReason(err, pb.Reason_REASON_WRONG_LOG)
	_, err = c.BatchLookup(t.Context(), connect.NewRequest(&pb.BatchLookupRequest{Ids: []string{"rent"}, After: after}))
	d.wantReason(err, pb.Reason_REASON_WRONG_LOG)
	answer := d.ask(d.bare(), &pb.StreamRequest{Tag: 1, Verb: pb.Verb_VERB_LOOKUPS, Payload: id[:], After: after})
	if answer.GetFailure().GetReason() != pb.Reason_REASON_WRONG_LOG {
		t.Errorf("a stream's look-up got %v", answer)
	}
}

// A sinceRecorder notes the Since of each call whose check word matches.
type sinceRecorder struct {
	*apitest.Replica
	checked chan ledger.Position
}

func (r sinceRecorder) note(since ledger.Position, check ledger.PositionCheck) {
	if since != 0 && check == ledger.CheckOf(since) {
		r.checked <- since
	}
}

func (r sinceRecorder) Submit(w replica.Write, done func([]ledger.Receipt, error)) {
	r.note(w.Since, w.SinceCheck)
	r.Replica.Submit(w, done)
}

func (r sinceRecorder) Read(q replica.Query, done func(replica.Answer, error)) {
	r.note(q.Since, q.SinceCheck)
	r.Replica.Read(q, done)
}

func TestEveryAfterReachesTheReplicaWithACheckWord(t *testing.T) {
	backend := sinceRecorder{&apitest.Replica{Log: apitest.NewLog(1)}, make(chan ledger.Position, 10)}
	d := open(t, api.Options{Plaintext: true, Backend: backend})
	c, id, after := d.grpc(nil), named("rent"), new(uint64(0))
	_, err := c.Lookup(t.Context(), connect.NewRequest(&pb.LookupRequest{Id: "rent", After: after}))
	d.must(err)
	_, err = c.BatchLookup(t.Context(), connect.NewRequest(&pb.BatchLookupRequest{Ids: []string{"rent"}, After: after}))
	d.must(err)
	_, err = c.Transfer(t.Context(), connect.NewRequest(&pb.TransferRequest{Id: "rent", Debit: "ann", Credit: "bob", Amount: 1, After: after}))
	d.must(err)
	d.ask(d.bare(), &pb.StreamRequest{Tag: 1, Verb: pb.Verb_VERB_LOOKUPS, Payload: id[:], After: after})
	d.ask(d.bare(), &pb.StreamRequest{Tag: 1, Verb: pb.Verb_VERB_SUBMIT, Payload: transfers(1, 0), After: after})
	if got := len(backend.checked); got != 5 {
		t.Errorf("%d of 5 calls had a check word", got)
	}
}
