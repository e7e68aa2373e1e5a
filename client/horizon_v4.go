package client

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/client/internal/balancer"
	"github.com/ledgerlog/ledgerlog/client/internal/timing"
)

// Before cluster version 5, deduplication makes a retry harmless only while the batch's ids are retained, and an
// attempt may reach the primary at any later time. So each attempt names a horizon, and the cluster runs
// the attempt only while all history from that position on is retained.
//
// Any call may be the application's retry of an earlier call. So every attempt names a horizon
// from no later than the moment when its call began, which covers all the ids that were then within
// the duplicate window. The client usually has one from its last response. A client that has been
// quiet learns one from the replica's list of past horizons. If that horizon too has expired, the
// call fails with [ErrStale].
//
// That leaves one way in which a call could take effect twice: the receipt is of an operation that
// lies before the horizon of an attempt in doubt. When that operation expires, the attempt could
// still arrive and run it again. The call then fails with errMayRunAgain instead.
//
// From version 5 on, every replica tells the same horizon for ever. It lies before every receipt, so nothing here has an effect.
var errMayRunAgain = callError(true, errors.New("an id is about to expire, and an earlier attempt may yet run it again"))

// A batchHorizons is what one batch must remember about horizons.
type batchHorizons struct {
	horizon uint64 // that the latest attempt named; at least 1
	logEnd  uint64 // a position that the log had reached before any attempt in doubt was sent
	doubts  attemptsInDoubt
}

// observeHorizon takes in the horizon of a successful response.
func (q *batcher) observeHorizon(l *balancer.Link, horizon uint64) {
	if l.KeepsIDs() || horizon > q.horizon {
		q.horizon = horizon
	}
}

// chooseHorizon sets the horizon of a batch's next attempt.
func (q *batcher) chooseHorizon(b *batch, l *balancer.Link) {
	if !b.mayHaveCommitted() {
		b.logEnd = l.Position()
	}
	b.horizon = min(q.horizonOf(b, l), b.after.since()) // a replica of the last release knows no After on a stream
}

// horizonOf returns the horizon for a batch's next attempt on a link.
func (q *batcher) horizonOf(b *batch, l *balancer.Link) uint64 {
	known, began := uint64(math.MaxUint64), timing.Never
	for i := range b.calls {
		if call := &b.calls[i]; call.waiter != nil {
			known, began = min(known, call.horizon), min(began, call.began)
		}
	}
	return max(known, q.pastHorizon(b, l, began), 1)
}

// pastHorizon returns the latest horizon that a replica vouches for as of a call's beginning, or zero.
//
// The call's age is by the client's clock, which stands still while the machine is suspended. So the result
// is also kept from passing any position at which an attempt in doubt may have run. That bound must not have
// expired before the call, so a write on a quiet link first waits for [balancer.Balancer.RefreshPosition].
func (q *batcher) pastHorizon(b *batch, l *balancer.Link, began timing.Instant) uint64 {
	horizon := q.balancer.HorizonAt(l, began)
	if b.mayHaveCommitted() {
		return min(horizon, b.logEnd+1)
	}
	return horizon
}

// failStaleCalls ends the calls of a batch that may name no later horizon than the one that a replica
// has just refused, and returns them.
func (q *batcher) failStaleCalls(b *batch, l *balancer.Link, cause error) (failed failedCalls) {
	err := callError(b.mayHaveCommitted(), cause)
	for i := range b.calls {
		call := &b.calls[i]
		if call.waiter != nil && max(call.horizon, q.pastHorizon(b, l, call.began)) <= b.horizon {
			failed = append(failed, failedCall{call.waiter, err})
			call.waiter = nil
			b.hasEndedCalls = true
		}
	}
	return failed
}

// attemptsInDoubt sums up the attempts of a batch that ended with an unknown outcome.
// The zero value means that there are none.
type attemptsInDoubt struct {
	horizon        uint64        // once this position has expired, none of the attempts can run
	earlierHorizon uint64        // the same, for all the attempts but the latest
	latest         *lateResponse // the response to the latest attempt; nil if it will never be heard
}

// add records an attempt that named this horizon.
func (d *attemptsInDoubt) add(horizon uint64, response *lateResponse) {
	*d = attemptsInDoubt{horizon: max(d.horizon, horizon), earlierHorizon: d.horizon, latest: response}
}

// mayRunAgain reports whether an attempt in doubt could run, or may have run, one of these
// receipts' operations a second time. The latest attempt is cleared of that if its own response
// gave the same position.
func (d *attemptsInDoubt) mayRunAgain(receipts []Receipt) bool {
	return slices.ContainsFunc(receipts, func(r Receipt) bool {
		early := r.Position < d.earlierHorizon || r.Position < d.horizon && !d.latest.contains(r.Position)
		return early && r.Outcome != IDExpired
	})
}

// resolve ends a call for which mayRunAgain was true. It first waits for the late response,
// which may remove the doubt. It runs in its own goroutine, on a copy of d.
func (d attemptsInDoubt) resolve(w waiter, a answer, timeLeft time.Duration) {
	if d.latest != nil {
		select {
		case <-d.latest.ctx.Done():
		case <-time.After(timeLeft):
		}
	}
	if d.mayRunAgain(a.receipts) {
		w.fail(errMayRunAgain)
	} else {
		w.deliver(&a, 0, len(a.receipts))
	}
}

// leaveInDoubt records that a batch no longer waits for its copy on a stream. The copy may still run.
func (q *batcher) leaveInDoubt(s *stream, tag uint64, b *batch) {
	var late *lateResponse
	if b.isWrite() && !s.link.KeepsIDs() {
		late = s.late.expect(q.ctx, tag, b)
	}
	b.inDoubt = true
	b.doubts.add(b.horizon, late)
}

// contains reports whether the response has come, with a receipt at this position.
// The receiver may be nil.
func (late *lateResponse) contains(position uint64) bool {
	return late != nil && slices.ContainsFunc(late.result(), func(r Receipt) bool { return r.Position == position })
}
