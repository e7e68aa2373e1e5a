package client

import (
	"github.com/ledgerlog/ledgerlog/client/internal/timing"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// A replica answers a write in parts if some of its calls wait for the disk. See StreamRequest.calls.
// It does the same for any batch of a front.
//
// The answered calls end at once, and leave the batch as cancelled calls do. The batch stays in flight for the
// others, but counts toward neither the link's latency nor its window, and is not hedged: the replica has shown that it works.

// appendCalls encodes how the batch divides into calls.
func (b *batch) appendCalls(runs ledger.Calls) ledger.Calls {
	calls, opsEach := 0, int32(0)
	for i := range b.calls {
		switch count := b.calls[i].count; {
		case count == 0: // it has left the payload
		case count == opsEach || calls == 0:
			calls, opsEach = calls+1, count
		default:
			runs = runs.With(calls, int(opsEach))
			calls, opsEach = 1, count
		}
	}
	return runs.With(calls, int(opsEach))
}

// mayBeAnsweredInParts reports whether a response to the batch may be followed by another.
func (b *batch) mayBeAnsweredInParts() bool {
	return b.isWrite() || b.requestVerb() == pb.Verb_VERB_RELAY
}

// ends reports whether a partial answer ends the call that begins with an item.
func (a *answer) ends(item int) bool {
	if len(a.relayed.results) == 0 {
		return a.receipts[item].Outcome != 0
	}
	r := a.relayed.resultAt(item)
	return r != nil && r.Kind != streamcodec.ResultLater
}

// takePartial handles a partial response. It returns a batch of the calls that the response ends, to be delivered, or nil.
func (q *batcher) takePartial(s *stream, tag uint64, a *answer, now timing.Instant) *batch {
	r := s.inFlight[tag]
	b := r.batch
	if b.copies > 1 { // the other copy may be what ran the operations, so the last response decides
		b.inDoubt = true
		return nil
	}
	answered, from, items := newBatch(b.sequence, b.verb), 0, 0
	answered.calls, answered.inDoubt = append(answered.calls, b.calls...), b.inDoubt
	for i := range b.calls {
		call := &b.calls[i]
		if call.count > 0 && a.ends(from) {
			call.waiter, b.hasEndedCalls = nil, true
			items += int(call.count)
		} else {
			answered.calls[i].waiter = nil
		}
		from += int(call.count)
	}
	if !r.partlyAnswered {
		if items > 0 {
			q.balancer.ObserveLatency(s.link, b.verb, r.sent, now)
		}
		s.link.RequestPartlyAnswered(b.verb, b.count, now)
		r.partlyAnswered = true
		s.inFlight[tag] = r
	}
	q.observe(s, r.seen, a)
	return answered
}
