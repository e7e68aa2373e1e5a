package api_test

import (
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// A failingMemory is a replica that corrupts its next result, once it is armed.
type failingMemory struct {
	*apitest.Replica
	armed   atomic.Bool
	flipsID bool // in a query, and not the outcome in the answer
}

func (r *failingMemory) Submit(w replica.Write, done func([]ledger.Receipt, error)) {
	r.Replica.Submit(w, func(receipts []ledger.Receipt, err error) {
		for i := range receipts {
			receipts[i].Seal()
			if r.armed.Swap(false) {
				receipts[i].Outcome ^= 2
			}
		}
		done(receipts, err)
	})
}

func (r *failingMemory) Read(q replica.Query, done func(replica.Answer, error)) {
	if r.flipsID && r.armed.Swap(false) {
		q.Operations[0][15] ^= 1
	}
	r.Replica.Read(q, func(answer replica.Answer, err error) {
		answer.Seal()
		if r.armed.Swap(false) {
			answer.Operations[0].Outcome ^= 2
		}
		done(answer, err)
	})
}

func TestAFlippedBitInPassingDeniesNoPayment(t *testing.T) {
	for _, flipsID := range []bool{false, true} {
		memory := &failingMemory{Replica: &apitest.Replica{Log: apitest.NewLog(1)}, flipsID: flipsID}
		d := open(t, api.Options{Plaintext: true, Backend: memory})
		c, stock := d.client(nil), d.grpc(nil)
		payment := client.Transfer{ID: client.NewID(), Debit: client.ID{1}, Credit: client.ID{2}, Amount: 1}

		// The Go client tries again by itself.
		memory.armed.Store(true)
		if receipt, err := c.Transfer(t.Context(), payment); err != nil || receipt.Outcome != client.Applied {
			t.Errorf("the payment got %+v, %v", receipt, err)
		}
		memory.armed.Store(true)
		if record, _, err := c.Lookup(t.Context(), payment.ID); err != nil || record.Outcome != client.Applied {
			t.Errorf("the look-up got %+v, %v", record, err)
		}

		memory.armed.Store(true)
		d.wantReason(d.pay(stock, "rent", nil), pb.Reason_REASON_OUTCOME_UNKNOWN)
		memory.armed.Store(true)
		_, err := stock.Lookup(t.Context(), connect.NewRequest(&pb.LookupRequest{Id: "rent"}))
		d.wantReason(err, pb.Reason_REASON_NOT_READY)
	}
}

func TestTheStreamChecksAndGivesChecksums(t *testing.T) {
	d := open(t, api.Options{Plaintext: true})
	request := &pb.StreamRequest{Tag: 1, Verb: pb.Verb_VERB_SUBMIT, Payload: transfers(1, 0)}
	sum := ledger.ChecksumOf(request.GetPayload())
	request.Checksum = uint32(sum)
	if response := d.ask(d.bare(), request); response.GetFailure() != nil || response.GetChecksum() != uint32(sum.Extend(response.GetPayload())) {
		t.Errorf("a sound request got %v", response)
	}
	request.Payload[5] ^= 1
	if response := d.ask(d.bare(), request); response.GetFailure().GetReason() != pb.Reason_REASON_NOT_READY {
		t.Errorf("a corrupt request got %v", response)
	}
}
