package api_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

// wantExpired checks that a call has failed for a reason, with the flag that stops retries.
func (d *harness) wantExpired(err error, reason pb.Reason) {
	d.Helper()
	d.wantReason(err, reason)
	remote, _ := errors.AsType[*connect.Error](err)
	if detail, _ := remote.Details()[0].Value(); !detail.(*pb.Failure).GetIdExpired() || detail.(*pb.Failure).GetIdInDoubt() {
		d.Errorf("%v does not say that the id has expired", err)
	}
}

// wantInDoubt checks that a call has failed for a reason, and has not been told that the operation will never run.
func (d *harness) wantInDoubt(err error, reason pb.Reason) {
	d.Helper()
	d.wantReason(err, reason)
	remote, _ := errors.AsType[*connect.Error](err)
	detail, _ := remote.Details()[0].Value()
	if f := detail.(*pb.Failure); !f.GetIdInDoubt() || f.GetIdExpired() || strings.Contains(f.GetMessage(), "never") || !strings.Contains(f.GetMessage(), "`after`") {
		d.Errorf("%v does not say that the id is in doubt", f)
	}
}

// expire pays with the ids "kept" and "closed", and lets both expire. Only the first leaves its receipt.
func (d *harness) expire(c rpc.LedgerServiceClient) {
	d.must(d.pay(c, "kept", nil))
	d.must(d.pay(c, "closed", nil))
	d.replica.Log.Expire(2)
	d.replica.Log.Close(named("closed"))
}

func named(name string) (id ledger.ID) {
	copy(id[:], name)
	return id
}

func TestAnExpiredIDIsUnknownToAStockCallerUnlessItAcceptsTheOutcome(t *testing.T) {
	eachStockClient(t, func(d *harness, c rpc.LedgerServiceClient) {
		d.expire(c)
		d.wantExpired(d.pay(c, "closed", nil), pb.Reason_REASON_OUTCOME_UNKNOWN)

		batch := batchOf("new", "closed")
		_, err := c.Submit(d.Context(), connect.NewRequest(batch))
		d.wantExpired(err, pb.Reason_REASON_OUTCOME_UNKNOWN)
		batch.AcceptsExpired = true
		response, err := c.Submit(d.Context(), connect.NewRequest(batch))
		d.must(err)
		if got := response.Msg.GetReceipts(); got[0].GetPosition() != 3 || got[1].GetOutcome() != pb.Outcome_OUTCOME_ID_EXPIRED {
			d.Errorf("got the receipts %v", got)
		}
	})
}

func TestAStockLookupNeverCallsASpentIDAbsent(t *testing.T) {
	eachStockClient(t, func(d *harness, c rpc.LedgerServiceClient) {
		d.expire(c)
		response, err := c.Lookup(d.Context(), connect.NewRequest(&pb.LookupRequest{Id: "kept"}))
		d.must(err)
		if r := response.Msg.GetRecord(); r.GetPosition() != 1 || r.GetOutcome() != pb.Outcome_OUTCOME_APPLIED || r.GetOperation() != nil {
			d.Errorf("the kept receipt is %v", r)
		}
		batch := &pb.BatchLookupRequest{Ids: []string{"kept", "closed"}}
		_, err = c.BatchLookup(d.Context(), connect.NewRequest(batch))
		d.wantExpired(err, pb.Reason_REASON_EXPIRED)
		batch.AcceptsExpired = true
		if found, err := c.BatchLookup(d.Context(), connect.NewRequest(batch)); err != nil || found.Msg.GetResults()[1].GetRecord().GetOutcome() != pb.Outcome_OUTCOME_ID_EXPIRED {
			d.Errorf("a batch that accepts expired ids got %v, %v", found, err)
		}
		_, err = c.Lookup(d.Context(), connect.NewRequest(&pb.LookupRequest{Id: "closed"}))
		d.wantExpired(err, pb.Reason_REASON_EXPIRED)
	})
}

func TestAfterIsRefusedOnlyOnceIDsAreForgotten(t *testing.T) {
	eachStockClient(t, func(d *harness, c rpc.LedgerServiceClient) {
		d.expire(c)
		d.must(d.pay(c, "kept", new(uint64(0))))
		d.replica.Log.Forget(1)
		d.wantInDoubt(d.pay(c, "kept", new(uint64(0))), pb.Reason_REASON_STALE)
		d.must(d.pay(c, "new", new(uint64(1))))
	})
}

func TestALookupsAfterRulesOutForgottenIDs(t *testing.T) {
	eachStockClient(t, func(d *harness, c rpc.LedgerServiceClient) {
		d.expire(c)
		d.replica.Log.Forget(1)
		for _, after := range []*uint64{nil, new(uint64(0)), new(uint64(1))} {
			_, err := c.Lookup(d.Context(), connect.NewRequest(&pb.LookupRequest{Id: "new", After: after}))
			_, batchErr := c.BatchLookup(d.Context(), connect.NewRequest(&pb.BatchLookupRequest{Ids: []string{"new"}, After: after}))
			if after != nil && *after == 1 {
				d.must(errors.Join(err, batchErr))
			} else {
				d.wantInDoubt(err, pb.Reason_REASON_EXPIRED)
				d.wantInDoubt(batchErr, pb.Reason_REASON_EXPIRED)
			}
		}
	})
}

func batchOf(ids ...string) *pb.SubmitRequest {
	batch := new(pb.SubmitRequest)
	for _, id := range ids {
		transfer := &pb.TransferRequest{Id: id, Debit: "a", Credit: "b", Amount: 1}
		batch.Operations = append(batch.Operations, &pb.Operation{Kind: &pb.Operation_Transfer{Transfer: transfer}})
	}
	return batch
}

// The expired id comes first, and must not speak for the id in doubt.
func TestAnIDInDoubtIsAnOutcomeOnlyForAStockCallerThatUnderstandsIt(t *testing.T) {
	eachStockClient(t, func(d *harness, c rpc.LedgerServiceClient) {
		d.expire(c)
		d.replica.Log.Forget(1)
		d.wantInDoubt(d.pay(c, "kept", nil), pb.Reason_REASON_OUTCOME_UNKNOWN)
		batch, lookup := batchOf("closed", "kept"), &pb.BatchLookupRequest{Ids: []string{"closed", "kept"}}
		for _, knows := range []struct {
			expired bool
			version uint32
		}{{false, 0}, {true, 5}, {false, 7}, {true, 7}} {
			batch.AcceptsExpired, batch.Understands, lookup.AcceptsExpired, lookup.Understands = knows.expired, knows.version, knows.expired, knows.version
			written, err := c.Submit(d.Context(), connect.NewRequest(batch))
			found, lookupErr := c.BatchLookup(d.Context(), connect.NewRequest(lookup))
			if !knows.expired || knows.version < 7 {
				d.wantInDoubt(err, pb.Reason_REASON_OUTCOME_UNKNOWN)
				d.wantInDoubt(lookupErr, pb.Reason_REASON_EXPIRED)
				continue
			}
			d.must(errors.Join(err, lookupErr))
			const want = pb.Outcome_OUTCOME_ID_IN_DOUBT
			if written.Msg.GetReceipts()[1].GetOutcome() != want || found.Msg.GetResults()[1].GetRecord().GetOutcome() != want {
				d.Errorf("got %v and %v", written.Msg, found.Msg)
			}
		}
	})
}

func TestOneOperationsAfterProvesNothingAboutAnother(t *testing.T) {
	d := open(t, api.Options{Plaintext: true})
	c, batch := d.grpc(nil), batchOf("new", "kept")
	d.expire(c)
	d.replica.Log.Forget(1)
	batch.Operations[0].GetTransfer().After = new(uint64(2))
	_, err := c.Submit(d.Context(), connect.NewRequest(batch))
	d.wantInDoubt(err, pb.Reason_REASON_STALE)
	if at := d.replica.Log.Position(named("kept")); at != 1 {
		t.Errorf("the forgotten id has run again, at position %d", at)
	}
}

// An earlier Go client sends just this for a call in which only the new id has an After.
func TestAnEarlierClientsAfterProvesOnlyALoneIDNew(t *testing.T) {
	d := open(t, api.Options{Plaintext: true})
	d.expire(d.grpc(nil))
	d.replica.Log.Forget(1)
	submit := func(understands uint32, ids ...string) *pb.Failure {
		request := &pb.StreamRequest{Tag: 1, Verb: pb.Verb_VERB_SUBMIT, After: new(uint64(2)), AcceptsExpired: true, Understands: understands}
		for _, id := range ids {
			request.Payload = (&ledger.Op{Kind: ledger.Transfer, ID: named(id), Debit: ledger.ID{1}, Credit: ledger.ID{2}, Amount: 1}).Append(request.Payload)
		}
		return d.ask(d.bare(), request).GetFailure()
	}
	if f, at := submit(5, "new", "kept"), d.replica.Log.Position(named("kept")); f.GetReason() != pb.Reason_REASON_OUTCOME_UNKNOWN || at != 1 {
		t.Errorf("the batch got %v, and the forgotten id is at position %d", f, at)
	}
	if alone, rebuilt := submit(5, "new"), submit(7, "x", "y"); alone != nil || rebuilt != nil || d.replica.Log.Position(named("y")) == 0 {
		t.Errorf("a lone new id got %v, and two of a later client %v", alone, rebuilt)
	}
}

// The Go clients of e27a0155 and 862f73da understand version 5. They take STALE for "will never run" or for "not committed",
// an outcome that they do not know for a decline, and EXPIRED for a position that has expired.
func TestAnEarlierClientCannotMisreadAnIDInDoubt(t *testing.T) {
	d := open(t, api.Options{Plaintext: true})
	d.expire(d.grpc(nil))
	d.replica.Log.Forget(1)
	id := named("kept")
	retry := (&ledger.Op{Kind: ledger.Transfer, ID: id, Debit: ledger.ID{1}, Credit: ledger.ID{2}, Amount: 1}).Append(nil)
	for request, want := range map[*pb.StreamRequest]pb.Reason{
		{Verb: pb.Verb_VERB_SUBMIT, Payload: retry}:                        pb.Reason_REASON_OUTCOME_UNKNOWN,
		{Verb: pb.Verb_VERB_SUBMIT, Payload: retry, After: new(uint64(0))}: pb.Reason_REASON_OUTCOME_UNKNOWN,
		{Verb: pb.Verb_VERB_LOOKUPS, Payload: id[:]}:                       pb.Reason_REASON_INVALID,
		{Verb: pb.Verb_VERB_ARCHIVE_LOOKUPS, Payload: id[:]}:               pb.Reason_REASON_INVALID,
	} {
		request.Tag, request.AcceptsExpired, request.Understands = 1, true, 5
		f := d.ask(d.bare(), request).GetFailure()
		if f.GetReason() != want || f.GetIdExpired() || f.GetIdInDoubt() || !strings.Contains(f.GetMessage(), "may have run") {
			t.Errorf("%v got %v", request, f)
		}
	}
}

func TestAStreamGetsExpiredIDsOnlyIfItAcceptsThem(t *testing.T) {
	for name, connect := range streamKinds {
		t.Run(name, func(t *testing.T) {
			d := open(t, api.Options{Plaintext: true})
			d.expire(d.grpc(nil))
			stream, kept, closed := connect(d), named("kept"), named("closed")
			retry := (&ledger.Op{Kind: ledger.Transfer, ID: closed, Debit: ledger.ID{1}, Credit: ledger.ID{2}, Amount: 1}).Append(nil)
			for _, test := range []struct {
				verb    pb.Verb
				payload []byte
				reason  pb.Reason
				want    ledger.Receipt
			}{
				{pb.Verb_VERB_SUBMIT, retry, pb.Reason_REASON_OUTCOME_UNKNOWN, ledger.Receipt{Outcome: ledger.IDExpired}},
				{pb.Verb_VERB_LOOKUPS, closed[:], pb.Reason_REASON_EXPIRED, ledger.Receipt{Outcome: ledger.IDExpired}},
				{pb.Verb_VERB_LOOKUPS, kept[:], pb.Reason_REASON_EXPIRED, ledger.Receipt{Position: 1, Outcome: ledger.Applied}},
			} {
				request := &pb.StreamRequest{Tag: 1, Verb: test.verb, Payload: test.payload}
				response := d.ask(stream, request)
				if f := response.GetFailure(); f.GetReason() != test.reason || f.GetIdExpired() != (test.want.Position == 0) || len(response.GetPayload()) > 0 {
					t.Errorf("%v without accepts_expired got %v", test.verb, response)
				}
				request.AcceptsExpired = true
				list := streamcodec.Unpack(d.ask(stream, request).GetPayload())
				if got := list.Receipt(); got != test.want {
					t.Errorf("%v got %+v, want %+v", test.verb, got, test.want)
				}
			}
		})
	}
}

func TestAStreamObeysAfter(t *testing.T) {
	d := open(t, api.Options{Plaintext: true})
	d.expire(d.grpc(nil))
	d.replica.Log.Forget(1)
	for after, want := range map[uint64]pb.Reason{0: pb.Reason_REASON_STALE, 1: pb.Reason_REASON_UNSPECIFIED, 9: pb.Reason_REASON_WRONG_LOG} {
		f := d.ask(d.bare(), &pb.StreamRequest{Tag: 1, Verb: pb.Verb_VERB_SUBMIT, Payload: transfers(1, 0), After: new(after), Understands: 7}).GetFailure()
		if f.GetReason() != want || f.GetIdExpired() {
			t.Errorf("after position %d, got %v, want %v", after, f, want)
		}
	}
}

// A staleAtThePrimary is a follower whose primary is about to forget ids, which the follower does not know yet.
type staleAtThePrimary struct{ *apitest.Replica }

func (staleAtThePrimary) Submit(_ replica.Write, done func([]ledger.Receipt, error)) {
	done(nil, replica.ErrStale)
}

func TestAnAfterThatOnlyThePrimaryRefusesIsInDoubtToo(t *testing.T) {
	d := open(t, api.Options{Plaintext: true, Backend: staleAtThePrimary{&apitest.Replica{Log: apitest.NewLog(1)}}})
	d.wantInDoubt(d.pay(d.grpc(nil), "w", new(uint64(0))), pb.Reason_REASON_STALE)
}

// A withoutCuts is a replica that gives one reason for every missing cut.
type withoutCuts struct {
	*apitest.Replica
	why error
}

func (r withoutCuts) ReadCut(ledger.ID, uint64, int) (ledger.CutPage, error) {
	return ledger.CutPage{}, r.why
}

func TestOnlyACutThatWasMadeIsCalledGone(t *testing.T) {
	for why, want := range map[error]pb.Reason{
		statemachine.ErrNeverCut: pb.Reason_REASON_NOT_FOUND, statemachine.ErrCutGone: pb.Reason_REASON_EXPIRED, statemachine.ErrNoCut: pb.Reason_REASON_EXPIRED,
	} {
		backend := withoutCuts{&apitest.Replica{Log: apitest.NewLog(1)}, why}
		backend.Log.Close(named("closed"))
		d := open(t, api.Options{Plaintext: true, Backend: backend})
		_, err := d.grpc(nil).ReadCut(d.Context(), connect.NewRequest(&pb.ReadCutRequest{Id: "closed"}))
		d.wantReason(err, want)
		if strings.Contains(err.Error(), "gone") != errors.Is(why, statemachine.ErrCutGone) {
			t.Errorf("%v is told as %v", why, err)
		}
	}
}

func TestALookUpInTheArchiveHonoursAfter(t *testing.T) {
	d := open(t, api.Options{Plaintext: true})
	d.expire(d.grpc(nil))
	d.replica.Log.Forget(1)
	id := named("unused")
	for _, after := range []uint64{0, 2, 5000} { // in doubt, absent, and beyond the log's end
		lookUp := func(verb pb.Verb) string {
			request := &pb.StreamRequest{Tag: 1, Verb: verb, Payload: id[:], After: &after, AcceptsExpired: true, Understands: 7, TimeoutMicros: 1e6}
			response := d.ask(d.bare(), request)
			return fmt.Sprint(response.GetFailure().GetReason(), response.GetPayload())
		}
		if got, want := lookUp(pb.Verb_VERB_ARCHIVE_LOOKUPS), lookUp(pb.Verb_VERB_LOOKUPS); got != want {
			t.Errorf("after position %d, the archive's answer is %s, and a plain look-up's is %s", after, got, want)
		}
	}
}
