package client

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ledgerlog/ledgerlog/client/internal/balancer"
	"github.com/ledgerlog/ledgerlog/client/internal/timing"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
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

// lateResponses keeps a dropped link open for a while, to hear the responses to its writes.
type lateResponses struct {
	byTag  map[uint64]*lateResponse
	hangUp context.CancelFunc // closes the link
}

// listenLate records the attempts that are in flight on a link that is being dropped, and closes the link once they are answered.
func (s *stream) listenLate(ctx context.Context) {
	listening, hangUp := context.WithTimeout(ctx, balancer.StallTimeout)
	context.AfterFunc(listening, s.link.Close)
	s.late = lateResponses{map[uint64]*lateResponse{}, hangUp}
	for tag, b := range s.inFlight {
		if b.isWrite() && !s.link.KeepsIDs() {
			s.late.byTag[tag] = newLateResponse(listening, b.count)
		}
		b.doubts.add(b.horizon, s.late.byTag[tag])
	}
	if len(s.late.byTag) == 0 {
		hangUp()
	}
}

// receive handles a message on the dropped link.
func (l *lateResponses) receive(response *pb.StreamResponse) {
	if late := l.byTag[response.GetTag()]; late != nil {
		late.record(response)
	}
	delete(l.byTag, response.GetTag())
	if len(l.byTag) == 0 {
		l.hangUp()
	}
}

// A lateResponse is a future for the response to a write on a link that has been dropped.
// After a fast failover, the old replica has usually only paused, and answers a moment later.
type lateResponse struct {
	count     int             // operations in the write
	ctx       context.Context // done when the response has come, or the link is closed
	cancel    context.CancelFunc
	positions atomic.Pointer[[]uint64] // of the response's receipts, sorted; nil if there are none
}

func newLateResponse(listening context.Context, count int) *lateResponse {
	late := &lateResponse{count: count}
	late.ctx, late.cancel = context.WithCancel(listening)
	return late
}

func (late *lateResponse) record(response *pb.StreamResponse) {
	defer late.cancel()
	if response.GetFailure() != nil {
		return
	}
	var a answer
	if err := a.decode(pb.Verb_VERB_SUBMIT, late.count, response); err != nil {
		return
	}
	positions := make([]uint64, len(a.receipts))
	for i, r := range a.receipts {
		positions[i] = r.Position
	}
	slices.Sort(positions)
	late.positions.Store(&positions)
}

// contains reports whether the response has come, with a receipt at this position.
// The receiver may be nil.
func (late *lateResponse) contains(position uint64) (found bool) {
	if late != nil && late.positions.Load() != nil {
		_, found = slices.BinarySearch(*late.positions.Load(), position)
	}
	return found
}
