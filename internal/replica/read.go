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

// Look-ups may touch the disk, so they have a lane and a bound of their own: a
// storm of them is refused, and neither commits nor balances notice.
const (
	maxPendingAccounts = 64 << 10
	maxPendingLookups  = 8 << 10
	// Look-ups share the disk with the log. While writes are being refused, they get an
	// eighth of the time: after each job, the next waits for this many times as long.
	// Meanwhile enough gather to be worth a job, but no more, or that wait would be too long.
	lookupRest      = 7
	strainedLookups = 256
)

// A Query asks for accounts, and for operations by id.
type Query struct {
	Accounts, Operations []ledger.ID

	internal bool // no client asked, so it is not counted as a read
}

// An Answer holds one item for each id, nil where there is none, and the
// positions at which they were read.
type Answer struct {
	Accounts     []*ledger.Account
	AccountsAt   ledger.Position
	Operations   []*ledger.Record
	OperationsAt ledger.Position
}

type readers struct {
	waiting             []*read       // oldest first
	accounts, lookups   int           // ids, waiting or being read
	finished, restUntil time.Duration // of the last look-ups
}

type read struct {
	Query
	done      func(Answer, error)
	arrived   time.Duration
	ticket    vsr.Ticket
	confirmed bool
	index     vsr.Index // what must be applied first, once confirmed

	answer Answer
	err    error
}

// Read answers a query from a state that holds every write acknowledged before
// the call.
func (r *Replica) Read(q Query, done func(Answer, error)) {
	s := &r.readers
	switch {
	case !r.ready() || r.stopping:
		done(Answer{}, ErrNotReady)
	case len(q.Accounts) > 0 && s.accounts > maxPendingAccounts, len(q.Operations) > 0 && r.enoughLookups():
		done(Answer{}, ErrOverloaded)
	default:
		s.accounts, s.lookups = s.accounts+len(q.Accounts), s.lookups+len(q.Operations)
		s.waiting = append(s.waiting, &read{Query: q, done: done, arrived: r.env.Now(), ticket: r.protocol.BeginRead()})
	}
}

func (r *Replica) enoughLookups() bool {
	s := &r.readers
	return s.lookups > maxPendingLookups || r.now < r.front.strainedUntil && s.lookups > strainedLookups
}

func (r *Replica) serveReads() {
	s := &r.readers
	ticket, index := r.protocol.ReadIndex()
	r.waking.review(ticket, index, r.applied())
	var balances, lookups []*read
	due := 0
	for due < len(s.waiting) && s.waiting[due].ticket <= ticket {
		due++
	}
	kept := slices.DeleteFunc(s.waiting[:due], func(q *read) bool {
		if !q.confirmed {
			q.confirmed, q.index = true, index
		}
		switch {
		case q.index > r.applied() || !r.state.Voter:
			return false
		case len(q.Operations) == 0:
			balances = append(balances, q)
		case r.now < s.restUntil:
			return false
		default:
			lookups = append(lookups, q)
		}
		return true
	})
	s.waiting = slices.Delete(s.waiting, len(kept), due)
	r.readOn(work.Read, balances)
	r.readOn(work.Lookup, lookups)
}

func (r *Replica) readOn(lane work.Lane, reads []*read) {
	if len(reads) == 0 {
		return
	}
	queued, epoch := r.now, r.divergence.epoch.current()
	r.env.Go(lane, func() func() {
		for _, q := range reads {
			if len(q.Accounts) > 0 {
				q.answer.Accounts, q.answer.AccountsAt, q.err = r.store.Accounts(q.Accounts)
			}
			if len(q.Operations) > 0 && q.err == nil {
				q.answer.Operations, q.answer.OperationsAt, q.err = r.store.Lookup(q.Operations)
			}
		}
		return func() {
			for _, q := range reads {
				if q.err == nil && !r.divergence.epoch.soundSince(epoch) {
					q.err = ErrNotReady
				}
				r.finishRead(q)
			}
			if lane == work.Lookup {
				r.restLookups(queued)
			}
		}
	})
}

func (r *Replica) restLookups(queued time.Duration) {
	s, now := &r.readers, r.env.Now()
	if now < r.front.strainedUntil {
		rest := lookupRest * (now - max(queued, s.finished))
		s.restUntil = min(max(s.restUntil, now)+rest, now+r.tuning.Election)
	}
	s.finished = now
}

func (r *Replica) finishRead(q *read) {
	s := &r.readers
	s.accounts, s.lookups = s.accounts-len(q.Accounts), s.lookups-len(q.Operations)
	switch {
	case q.err == nil && q.internal:
		q.done(q.answer, nil)
	case q.err == nil:
		r.counters.Reads += int64(len(q.Accounts) + len(q.Operations))
		q.done(q.answer, nil)
	case errors.Is(q.err, ErrNotReady):
		q.done(Answer{}, q.err)
	default:
		if !errors.Is(q.err, storage.ErrDamaged) && !errors.Is(q.err, storage.ErrBusy) {
			r.fail(fmt.Errorf("look up an operation: %w", q.err))
		}
		q.done(Answer{}, fmt.Errorf("%w: %w", ErrNotReady, q.err))
	}
}

// abandonReads fails the oldest reads, for as long as they are hopeless.
func (r *Replica) abandonReads(hopeless func(*read) bool) {
	for s := &r.readers; len(s.waiting) > 0 && hopeless(s.waiting[0]); {
		q := s.waiting[0]
		s.waiting, q.err = s.waiting[1:], ErrNotReady
		r.finishRead(q)
	}
}

func (r *Replica) tickReaders() {
	r.abandonReads(func(q *read) bool { return !r.ready() || r.now-q.arrived > 3*r.tuning.Election })
}
