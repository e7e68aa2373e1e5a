package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/work"
)

const (
	// Beyond either bound a request with suspects is refused, so a storm of old
	// retries holds up only its own kind.
	maxSuspects      = 4 << 10
	maxScreenedBytes = 3 << 20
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
// rest of the request goes to the primary even if it is empty, and the answer says
// what was still retained when it was executed.
type screen struct {
	queue   []suspect // oldest first; a job has the first few
	bytes   int
	running bool
	began   time.Duration
	stuck   bool          // the job's suspects are gone from the queue
	paidUp  time.Duration // when those that were let through will have had their share of ticks
}

type suspect struct {
	*storage.Suspect
	request *screened
	last    bool // of its request
}

// A screened request has a receipt for each operation, zero until it is settled.
type screened struct {
	ops      []byte
	seen     ledger.Position // the last that had been executed here when it came
	receipts []ledger.Receipt
	done     func([]ledger.Receipt, error)

	confirmed bool // the screen's receipts, by the primary
}

func (s *screen) full() bool { return len(s.queue) > maxSuspects || s.bytes > maxScreenedBytes }

func (s *screen) add(request *screened, suspects []storage.Suspect) {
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
	r.env.Go(work.Screen, func() func() {
		receipts, err := r.store.Recall(ops)
		return func() {
			if err != nil && !errors.Is(err, storage.ErrDamaged) && !errors.Is(err, storage.ErrBusy) {
				r.fail(fmt.Errorf("search for old retries: %w", err))
			}
			if !s.stuck {
				for i, receipt := range receipts {
					s.queue[i].request.receipts[s.queue[i].Place] = receipt
				}
				r.release(len(receipts))
			}
			s.running, s.stuck = false, false
		}
	})
}

// release ends the wait of the first few suspects.
func (r *Replica) release(count int) {
	s := &r.screen
	for _, each := range s.queue[:count] {
		if each.last {
			s.bytes -= len(each.request.ops)
			r.submitInOrder(each.request)
		}
	}
	s.queue = slices.Delete(s.queue, 0, count)
}

// submitInOrder keeps an id that has expired from being found out only after the rest
// of its batch has committed. It asks first, with a write of nothing, unless it has
// just been told what is retained and the ids are far from their end.
func (r *Replica) submitInOrder(q *screened) {
	if !q.interleaved() || r.now-r.front.oldestAt <= r.tuning.Heartbeat && !r.fading(q) {
		q.forget(r.front.oldest)
		r.submitUnsettled(q, false)
		return
	}
	r.enqueue(vsr.KindOperations, nil, q.seen, request{0, func(_ []ledger.Receipt, err error) {
		if err != nil {
			q.done(nil, err)
			return
		}
		// This answer is newer than the request, so the receipts that it leaves are
		// final. To take one back later would run its operation twice.
		q.forget(r.front.oldest)
		q.confirmed = true
		r.submitUnsettled(q, false)
	}})
}

// fading reports whether a receipt might expire while its request is under way.
func (r *Replica) fading(q *screened) bool {
	by := r.env.Wall().Add(batchLifetime * r.tuning.Election).UnixNano()
	return slices.ContainsFunc(q.receipts, func(receipt ledger.Receipt) bool {
		return receipt.Position != 0 && r.store.Fading(receipt.Position, by)
	})
}

// interleaved reports whether an operation with a receipt comes before one without.
func (q *screened) interleaved() bool {
	first := slices.IndexFunc(q.receipts, func(r ledger.Receipt) bool { return r.Position != 0 })
	return first >= 0 && slices.Contains(q.receipts[first:], ledger.Receipt{})
}

// forget takes back the receipts that are from before oldest.
func (q *screened) forget(oldest ledger.Position) {
	for i := range q.receipts {
		if q.receipts[i].Position < oldest {
			q.receipts[i] = ledger.Receipt{}
		}
	}
}

// submitUnsettled commits the operations that have no receipt.
func (r *Replica) submitUnsettled(q *screened, again bool) {
	rest, count := make([]byte, 0, len(q.ops)), 0
	for place, op := range ledger.Split(q.ops) {
		if q.receipts[place].Position == 0 {
			rest, count = append(rest, op...), count+1
		}
	}
	r.enqueue(vsr.KindOperations, rest, q.seen, request{count, func(receipts []ledger.Receipt, err error) {
		switch {
		case err != nil && again: // a part has committed, so this is no refusal
			q.done(nil, ErrUnknown)
		case err != nil:
			q.done(nil, err)
		case again || q.confirmed:
			q.settle(receipts, 0)
			q.done(q.receipts, nil)
		case q.settle(receipts, r.front.oldest):
			q.done(q.receipts, nil)
		default:
			r.probe("screened retry has expired meanwhile")
			r.submitUnsettled(q, true)
		}
	}})
}

// settle hands out the log's receipts, and takes back the screen's if they are from
// before oldest. It reports whether every operation is left with one.
func (q *screened) settle(receipts []ledger.Receipt, oldest ledger.Position) (all bool) {
	all = true
	for i := range q.receipts {
		switch receipt := &q.receipts[i]; {
		case receipt.Position == 0:
			*receipt, receipts = receipts[0], receipts[1:]
		case receipt.Position < oldest:
			*receipt, all = ledger.Receipt{}, false
		}
	}
	return all
}

// tickScreen keeps a bad disk from holding up writes that others could commit.
func (r *Replica) tickScreen() {
	s := &r.screen
	if !s.running || r.now-s.began <= r.tuning.Election/2 || len(s.queue) == 0 {
		return
	}
	r.probe("screen on a stalled disk lets a few through")
	s.stuck = true
	// A request goes whole, or one with many suspects would never get through.
	for s.paidUp = max(s.paidUp, r.now-TickInterval); s.paidUp < r.now && len(s.queue) > 0; {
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
