package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/work"
)

const (
	maxSuspects = 4 << 10
	// passSuspects keeps a job short on any disk that works.
	passSuspects = 128
	// While this disk is stalled, so many a tick go to the log on average, and the rest are refused.
	// If the cause is a storm, all of them would stall every other disk too.
	stalledSuspects = 4
)

// The screen answers old retries before they reach the log.
//
// In the log, such a retry makes every replica read its disk, with all later
// commits waiting. Here it makes one replica read, and only its own request waits.
// Execution trusts none of this: it would recognise the retry by itself.
//
// This replica's history may be stale, and the id may have expired since. So the
// screen relies only on history from the request's [horizon] on, and the rest of the
// request goes to the primary even if it is empty. If that runs, all of it was retained.
type screen struct {
	queue   []suspect // oldest first; a job has the first few
	bytes   int
	running bool
	began   time.Duration
	took    time.Duration // the last job
	stuck   bool          // the job's suspects are gone from the queue
	paidUp  time.Duration // when those that were let through will have had their share of ticks

	nextTurn time.Duration // when a request that could be shed is next taken whole
}

type suspect struct {
	*statemachine.PossibleDuplicate
	request *screened
	last    bool // of its request
}

// A screened request has a receipt for each operation, zero until it is settled.
type screened struct {
	request
	receipts []ledger.Receipt
}

// full reports whether a request with suspects is to be refused, so that a storm
// of old retries holds up only its own kind, and those for no longer than a wait.
func (s *screen) full(wait time.Duration) bool {
	return len(s.queue) > maxSuspects || time.Duration(len(s.queue)/passSuspects)*s.took > wait
}

func (s *screen) add(request *screened, suspects []statemachine.PossibleDuplicate) {
	s.bytes += len(request.ops)
	for i := range suspects {
		s.queue = append(s.queue, suspect{&suspects[i], request, i == len(suspects)-1})
	}
}

// recall starts a job that reads for the oldest suspects, if none is running.
func (r *Replica) recall() {
	s := &r.screen
	if s.running || len(s.queue) == 0 {
		return
	}
	ops := make([]*ledger.Op, min(len(s.queue), passSuspects))
	for i := range ops {
		ops[i] = &s.queue[i].Op
	}
	s.running, s.began = true, r.now
	epoch := r.divergence.epoch.current()
	r.env.Go(work.Precheck, func() func() {
		receipts, err := r.store.LookupReceipts(ops)
		return func() {
			if err != nil && !errors.Is(err, storage.ErrDamaged) && !errors.Is(err, storage.ErrBusy) {
				r.fail(fmt.Errorf("search for old retries: %w", err))
			}
			if !r.divergence.epoch.soundSince(epoch) {
				clear(receipts) // the primary will answer these
			}
			if !s.stuck {
				for i, receipt := range receipts {
					s.queue[i].request.receipts[s.queue[i].Place] = receipt
				}
				r.release(len(receipts))
			}
			s.running, s.stuck, s.took = false, false, r.env.Now()-s.began
		}
	})
}

// release ends the wait of the first few suspects.
func (r *Replica) release(count int) {
	s := &r.screen
	for _, each := range s.queue[:count] {
		if each.last {
			s.bytes -= len(each.request.ops)
			r.submitUnsettled(each.request)
		}
	}
	s.queue = slices.Delete(s.queue, 0, count)
}

// submitUnsettled commits the operations that have no receipt to rely on.
func (r *Replica) submitUnsettled(q *screened) {
	req := q.without(func(place int) bool { return q.receipts[place].Position >= max(q.horizon, 1) }, q.receipts)
	req.whole = &q.request
	r.enqueue(vsr.KindOperations, req)
}

// tickScreen keeps a bad disk from holding up writes that others could commit.
func (r *Replica) tickScreen() {
	s, patience := &r.screen, r.tuning.Election/2
	if !s.running || r.now-s.began <= patience || len(s.queue) == 0 {
		return
	}
	r.probe("screen on a stalled disk lets a few through")
	s.stuck = true
	// Those that gathered while it waited have that time's share.
	// A request goes whole, or one with many suspects would never get through.
	for s.paidUp = max(s.paidUp, r.now-patience); s.paidUp < r.now && len(s.queue) > 0; {
		count := slices.IndexFunc(s.queue, func(each suspect) bool { return each.last }) + 1
		s.paidUp += time.Duration(count) * TickInterval / stalledSuspects
		r.release(count)
	}
	for _, each := range s.queue {
		if each.last {
			r.refuse(len(each.request.receipts), ErrOverloaded, each.request.done)
		}
	}
	s.queue, s.bytes = nil, 0
}
