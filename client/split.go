package client

import (
	"bytes"
	"slices"
)

// splitForSpace queues again a batch that was refused for lack of space, with each call that may be the cause
// in a batch of its own. A retry needs no space, and must not be refused for another caller's new write.
// It reports false, and changes nothing, if the batch held only one call.
func (q *batcher) splitForSpace(b *batch) bool {
	if slices.ContainsFunc(b.calls, func(c call) bool { return int(c.count) == b.count }) {
		return false
	}
	undated := func(c call) bool { return c.count > 0 && c.needs&needsReceiptSpace != 0 }
	anyUndated, rest := slices.ContainsFunc(b.calls, undated), b.payload
	if b.moved == nil {
		b.moved = map[int]*batch{}
	}
	for i, c := range b.calls {
		payload := rest[:c.size]
		rest = rest[c.size:]
		if c.waiter == nil || anyUndated && !undated(c) {
			continue
		}
		q.sequence++
		own := &batch{
			contents: &contents{calls: []call{c}, payload: bytes.Clone(payload)}, sequence: q.sequence, count: int(c.count), deadline: c.deadline,
			verb: b.verb, after: b.after, variant: b.variant, attempts: b.attempts, ownFailure: b.ownFailure, batchHorizons: b.batchHorizons,
		}
		q.requeue(own)
		b.calls[i].waiter, b.moved[i], b.hasEndedCalls = nil, own, true
	}
	if !q.requeueRest(b) {
		q.finish(b)
	}
	return true
}

// current returns the reference under which a call is known now, since [batcher.splitForSpace] may have moved it.
func (ref callRef) current() callRef {
	if moved := ref.batch.moved[ref.index]; moved != nil {
		return callRef{moved, 0}
	}
	return ref
}
