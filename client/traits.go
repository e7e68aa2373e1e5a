package client

import (
	"cmp"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// callTraits are what the batcher must know about a call, besides its items.
type callTraits struct {
	after   afterRange
	needs   needs
	variant variant
}

// A variant changes the request of a read. Reads of holds are paced as look-ups, and pages of cuts as pages of
// the log, so the batcher files them under those verbs. Calls share a batch only if their variants are equal.
type variant struct {
	verb    pb.Verb // to send in place of the batch's own, unless it is zero
	account ID      // the filter of a read of the log, unless it is zero
	// linearizable says that a read of the log must reflect every earlier write, and so need not wait for a later one.
	linearizable bool
}

func (b *batch) requestVerb() pb.Verb { return cmp.Or(b.variant.verb, b.verb) }

func (v *variant) filter() []byte {
	if v.account == (ID{}) {
		return nil
	}
	return v.account[:]
}

// The needs of a write are what only some writes ask of the cluster. A replica refuses a batch as a whole.
// If it does so for lack of one of these, the calls with that need fail, and the other calls are sent again.
type needs uint8

const (
	needsReceiptSpace needs = 1 << iota // some id is not a UUIDv7
	needsVersion7
	needsAdmin
)

func (op *Op) needs() (n needs) {
	if !op.ID.isUUIDv7() {
		n |= needsReceiptSpace
	}
	if ledger.Kind(op.Kind).NeedsVersion7() {
		n |= needsVersion7
	}
	if op.Kind == KindAmend {
		n |= needsAdmin
	}
	return n
}

// unmetNeeds gives the need to which a refusal may be due.
var unmetNeeds = map[pb.Reason]needs{
	pb.Reason_REASON_NOT_FINALIZED: needsVersion7,
	pb.Reason_REASON_DENIED:        needsAdmin,
}

// refuseNeedy ends the calls that have a need, and queues the batch again if there were both such calls and others.
func (q *batcher) refuseNeedy(b *batch, unmet needs, cause error) (requeued bool) {
	err := callError(b.mayHaveCommitted(), cause)
	explained := false
	for i := range b.calls {
		call := &b.calls[i]
		if call.count == 0 || call.needs&unmet == 0 {
			continue
		}
		if call.waiter != nil { // otherwise its caller has given up meanwhile
			q.refused = append(q.refused, failedCall{call.waiter, err})
		}
		call.waiter, b.hasEndedCalls, explained = nil, true, true
	}
	return explained && q.requeueRest(b)
}
