package load

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/recording"
)

const (
	// A pacer sleeps at least this long, and then sends all that has come due.
	// Waking for each call would cost more than sending it.
	shortestSleep = 30 * time.Microsecond
	longestSleep  = 10 * time.Millisecond // between looks at whether the load has ended
	// While even the quickest writes are slow, it sleeps for a small part of their time, up to a
	// limit. An overloaded cluster is then not measured on a machine that is busy waking pacers.
	sleepsPerAnswer = 128
	laziestSleep    = time.Millisecond

	collectEvery = 2 * time.Millisecond

	maxBatch = 64 // writes in one call
)

// A connection is a client and the site that it speaks from.
type connection struct {
	client  *client.Client
	site    string
	waiting []recording.Call // for the write that ends their batch
}

// A trip is a call, and what is needed to count it.
type trip struct {
	call recording.Call
	due  time.Duration
	site string
}

// A flight is a call that awaits its answer. Flights are reused, callbacks and
// all, so that the generator makes no garbage and causes no pauses of its own.
type flight struct {
	pacer *pacer
	next  *flight
	trip
	rest []trip // of its batch
	// Of the sender, once it has made the call, and of the answer, whichever
	// is second sees to the flight.
	first atomic.Bool

	onReceipts func([]client.Receipt, error)
	onAccounts func([]*client.Account, uint64, error)
	onRecords  func([]*client.Record, uint64, error)
}

// A pile is a list of flights that any goroutine may add to, and one takes whole.
type pile struct{ top atomic.Pointer[flight] }

func (p *pile) push(first, last *flight) {
	for last.next = p.top.Load(); !p.top.CompareAndSwap(last.next, first); {
		last.next = p.top.Load()
	}
}

func (p *pile) take() *flight { return p.top.Swap(nil) }

// A pacer sends the calls of some connections, each when it is due. A flight goes
// round three goroutines, so that none waits for another: the pacer's sends it,
// a client's notes its answer, and a collector counts and records it.
//
// Under overload most calls are refused as they are made. For those the sender
// passes on a copy and keeps the flight, at half the cost in cache misses.
type pacer struct {
	script      *recording.Script
	dealer      *dealer
	index       int           // among the dealer's pacers
	connections []*connection // nil where another process sends
	deadline    time.Duration
	began       time.Time
	beganAt     int64         // the same, by recording.Now
	end         *atomic.Int64 // the time.Duration at which to stop

	// The sender's.
	free     *flight
	scripted [maxBatch]recording.Op
	ops      [maxBatch]client.Op
	ids      [1]client.ID
	sent     int64
	ended    chan struct{}

	refusing sync.Mutex
	refused  []trip

	_                   cpu.CacheLinePad
	answered, collected pile
	quickest            atomic.Int64 // the time.Duration that a write has lately taken, at least
	_                   cpu.CacheLinePad

	// The collector's.
	spare   []trip
	witness witness
	stats   *Stats
	mutex   sync.Mutex
	totals  Totals
}

// send runs until the end of the load.
func (p *pacer) send(ctx context.Context) {
	defer close(p.ended)
	defer sleepPrecisely()()
	for hand := []card(nil); ; {
		now := recording.Now()
		hand = p.dealer.deal(p.index, hand, time.Duration(now-p.beganAt)+lookahead)
		if len(hand) == 0 {
			if p.over(ctx, time.Duration(now-p.beganAt), now) {
				return
			}
			sleep(lookahead / 2)
		}
		now = recording.Now()
		for i := range hand {
			for due := hand[i].due; ; now = recording.Now() {
				if p.over(ctx, due, now) {
					return
				}
				wait := due - time.Duration(now-p.beganAt)
				if wait <= 0 {
					break
				}
				sleep(min(max(wait, p.leastSleep()), longestSleep))
			}
			now = p.launch(&hand[i], now)
		}
	}
}

// over reports whether the load ends before a call. A pacer that has fallen behind
// stops on time too, not when it catches up.
func (p *pacer) over(ctx context.Context, due time.Duration, now int64) bool {
	return max(due, time.Duration(now-p.beganAt)-p.deadline) >= time.Duration(p.end.Load()) || ctx.Err() != nil
}

func (p *pacer) leastSleep() time.Duration {
	return min(max(time.Duration(p.quickest.Load())/sleepsPerAnswer, shortestSleep), laziestSleep)
}

// launch makes a call, and returns the time afterwards.
func (p *pacer) launch(next *card, now int64) int64 {
	c, due := p.connections[next.connection], next.due
	call := recording.Call{Kind: next.kind, Subject: next.subject, Body: next.body, Retry: next.retry}
	if call.Kind == recording.Write && next.waits && len(c.waiting) < maxBatch-1 {
		c.waiting = append(c.waiting, call)
		return now
	}
	f := p.newFlight()
	if call.Kind == recording.Write && len(c.waiting) > 0 {
		for _, later := range append(c.waiting[1:], call) {
			later.Follows, later.Sent = true, now
			f.rest = append(f.rest, trip{later, due, c.site})
		}
		call, c.waiting = c.waiting[0], c.waiting[:0]
	}
	p.sent += int64(1 + len(f.rest))
	f.call, f.due, f.site = call, due, c.site
	f.call.Sent = now
	deadline := p.began.Add(due + p.deadline)
	switch f.call.Kind {
	case recording.Write:
		p.prepare(0, &f.call)
		for i := range f.rest {
			p.prepare(1+i, &f.rest[i].call)
		}
		c.client.SubmitAsync(deadline, p.ops[:1+len(f.rest)], f.onReceipts)
	case recording.ReadBalance:
		p.ids[0] = p.script.ID(f.call.Subject)
		c.client.BalancesAsync(deadline, p.ids[:], f.onAccounts)
	case recording.Lookup:
		p.ids[0] = p.script.ID(f.call.Subject)
		c.client.LookupsAsync(deadline, p.ids[:], f.onRecords)
	}
	if !f.first.Swap(true) {
		return recording.Now()
	}
	p.refusing.Lock()
	p.refused = append(append(p.refused, f.trip), f.rest...)
	p.refusing.Unlock()
	f.next, p.free = p.free, f
	return f.call.Done
}

func (p *pacer) newFlight() *flight {
	if p.free == nil {
		p.free = p.collected.take()
	}
	f := p.free
	if f == nil {
		f = &flight{pacer: p}
		f.onReceipts, f.onAccounts, f.onRecords = f.receipts, f.accounts, f.records
	}
	p.free, f.rest = f.next, f.rest[:0]
	f.first.Store(false)
	return f
}

// prepare makes the i-th operation of the next call.
func (p *pacer) prepare(i int, call *recording.Call) {
	p.script.Operation(call.Subject, call.Body, &p.scripted[i])
	p.ops[i] = toClient(&p.scripted[i])
}

func (f *flight) receipts(receipts []client.Receipt, err error) {
	if err == nil {
		setReceipt(&f.call, receipts[0])
		for i := range f.rest {
			setReceipt(&f.rest[i].call, receipts[1+i])
		}
	}
	f.land(err)
}

func (f *flight) accounts(accounts []*client.Account, at uint64, err error) {
	if err == nil {
		holding := toHolding(f.pacer.script, f.call.Subject, accounts[0])
		f.call.ReadAt, f.call.Found, f.call.Body, f.call.Balance = at, holding.Found, holding.Body, holding.Balance
	}
	f.land(err)
}

func (f *flight) records(records []*client.Record, at uint64, err error) {
	f.call.ReadAt = at
	if err == nil && records[0] != nil {
		setFound(&f.call, toRecord(f.pacer.script, records[0]))
	}
	f.land(err)
}

func (f *flight) land(err error) {
	f.call.Done, f.call.Status = recording.Now(), toStatus(err)
	f.call.NoSpace = refusedForSpace(err)
	for i := range f.rest {
		f.rest[i].call.Done, f.rest[i].call.Status = f.call.Done, f.call.Status
		f.rest[i].call.NoSpace = f.call.NoSpace
	}
	if f.first.Swap(true) {
		f.pacer.answered.push(f, f)
	}
}

// collect runs until every call that was sent has its answer.
func (p *pacer) collect() {
	ticker := time.NewTicker(collectEvery)
	defer ticker.Stop()
	var collected int64
	for range ticker.C {
		collected += p.collectPile()
		select {
		case <-p.ended:
			if collected == p.sent {
				return
			}
		default:
		}
	}
}

func (p *pacer) collectPile() (count int64) {
	var totals Totals
	note := func(t *trip) {
		p.witness.call(&t.call)
		p.stats.add(t.site, &t.call, t.due, time.Duration(t.call.Sent-p.beganAt), time.Duration(t.call.Done-p.beganAt))
		totals.count(&t.call)
		count++
	}
	if first := p.answered.take(); first != nil {
		last, quickest := first, p.deadline
		for f := first; f != nil; last, f = f, f.next {
			note(&f.trip)
			if f.call.Kind == recording.Write && f.call.Status == recording.Answered {
				quickest = min(quickest, time.Duration(f.call.Done-f.call.Sent))
			}
			for i := range f.rest {
				note(&f.rest[i])
			}
		}
		p.collected.push(first, last)
		if quickest < p.deadline {
			p.quickest.Store(int64(quickest))
		}
	}
	p.refusing.Lock()
	p.refused, p.spare = p.spare[:0], p.refused
	p.refusing.Unlock()
	for i := range p.spare {
		note(&p.spare[i])
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.totals.add(totals)
	return count
}
