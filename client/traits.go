package client

import (
	"cmp"
	"slices"

	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// callTraits are what the batcher must know about a call, besides its items.
type callTraits struct {
	after   afterRange
	needs   needs
	variant variant
	posts   bool // some operation may post a hold
}

// A variant changes the request of a read. Reads of holds are paced as look-ups, and pages of cuts as pages of
// the log, so the batcher files them under those verbs. Calls share a batch only if their variants are equal.
type variant struct {
	verb    pb.Verb // to send in place of the batch's own, unless it is zero
	account ID      // the filter of a read of the log, unless it is zero
	space   space   // of the ids of a look-up or a read of holds
	// ownership is as in [LogQuery].
	ownership uint64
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
	needsAdmin
	needsNoParty
)

func (op *Op) needs() (n needs) {
	if !op.ID.isUUIDv7() {
		n |= needsReceiptSpace
	}
	if op.Kind == KindAmend || op.Kind == KindAssign {
		n |= needsAdmin
	}
	if op.Kind == KindOpenAccount || op.Kind == KindCut {
		n |= needsNoParty
	}
	return n
}

// mayPost reports whether the cluster may have to ask its clocks before it takes an operation.
func (op *Op) mayPost() bool {
	return op.Kind == KindResolve && op.Action == Post || op.Kind == KindAdjust
}

// unmetNeed returns the need to which a refusal of the batch may be due. Of two, it takes the one that more certificates lack.
func (b *batch) unmetNeed(reason pb.Reason) needs {
	switch {
	case reason != pb.Reason_REASON_DENIED:
		return 0
	case slices.ContainsFunc(b.calls, func(c call) bool { return c.count > 0 && c.needs&needsAdmin != 0 }):
		return needsAdmin
	}
	return needsNoParty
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
