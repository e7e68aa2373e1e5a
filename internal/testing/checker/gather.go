package checker

import (
	"fmt"
	"slices"
	"sync"

	"github.com/ledgerlog/ledgerlog/internal/load/recording"
)

// A finalLog is the extent of what one replica held at the end.
type finalLog struct {
	trace *recording.Trace
	began int64

	mutex       sync.Mutex
	first, last uint64
	covered     uint64 // positions that were read, or said to have expired
}

func (f *finalLog) cover(first, last uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.first, f.last, f.covered = min(f.first, first), max(f.last, last), f.covered+last+1-first
}

// A contradiction says why a claim can't be true. It is formatted only if it is
// reported, since one bug can cause millions.
type contradiction struct {
	checker      *checker
	position     uint64
	claimed, was cell
}

func (x contradiction) String() string {
	other := "which cannot be"
	if x.was != 0 {
		other = "but it holds " + x.checker.describe(x.was)
		if (x.claimed^x.was)&(1<<timeShift-1) == 0 {
			other = "but with another timestamp"
		}
	}
	return fmt.Sprintf("position %d holds %s, %s", x.position, x.checker.describe(x.claimed), other)
}

// claim records that r is in the log, and sets flags on the cell of r's position. It returns the
// cell's previous value, and whether the claim agrees with that value.
func (c *checker) claim(r recording.Record, flags cell) (was cell, ok bool) {
	if !c.possible(r) || !c.claimDeclined(r) {
		return 0, false
	}
	word, claimed := c.cells.at(r.Position), cellOf(r)
	if word.Load() == 0 && word.CompareAndSwap(0, uint64(claimed|flags)) {
		if c.meta.Retention.Age > 0 || c.script.HasPayments() {
			c.timestamps.at(r.Position).Store(uint64(r.Time))
		}
		return 0, true
	}
	was = cell(word.Load())
	if (was^claimed)&facts != 0 {
		return was, false
	}
	if was&flags != flags {
		was = cell(word.Or(uint64(flags)))
	}
	return was, true
}

// possible reports whether a correct log could hold r.
func (c *checker) possible(r recording.Record) bool {
	if r.Position <= c.meta.Preloaded && (r.Operation != r.Position-1 || r.Body != recording.Original) {
		return false
	}
	return r.Position > 0 && r.Position < recording.MaxPosition && r.Body != recording.Garbled && r.Outcome.Recordable()
}

// observe records that a witness knew of a position by the given time.
func (w *worker) observe(f *frontier, time int64, position uint64) {
	position = min(position, recording.MaxPosition-1)
	f.see(time, position)
	w.last = max(w.last, position)
}

// gatherLogs claims every record that a log reader saw.
func (c *checker) gatherLogs() error {
	finals := map[*recording.Trace]*finalLog{}
	for _, t := range c.traces {
		if t.Final {
			finals[t] = &finalLog{trace: t, began: forever, first: recording.MaxPosition}
			for _, b := range t.Blocks {
				finals[t].began = min(finals[t].began, b.Earliest)
			}
			c.finals = append(c.finals, finals[t])
		}
	}
	var expiries struct {
		sync.Mutex
		pages []recording.Page
	}
	err := each(c, c.blocks(recording.PagesBlock), func(w *worker, b recording.Block) error {
		return w.Pages(b, func(p *recording.Page) {
			last := c.gatherPage(w, b.Trace, p)
			if final := finals[b.Trace]; final != nil {
				final.cover(p.From, last)
			}
			if p.Oldest > 0 {
				raise(&c.oldest, p.Oldest)
				expiries.Lock()
				defer expiries.Unlock()
				expiries.pages = append(expiries.pages, recording.Page{From: p.From, Oldest: p.Oldest, Done: p.Done})
			}
		})
	})
	c.expiries = expiries.pages
	for _, final := range c.finals {
		c.reached = max(c.reached, final.last)
	}
	return err
}

// gatherPage returns the last position that the page accounts for.
func (c *checker) gatherPage(w *worker, t *recording.Trace, p *recording.Page) uint64 {
	w.checked[tailsHaveNoGaps]++
	w.checked[logsAgree] += int64(len(p.Records))
	next := max(p.From, p.Oldest)
	for _, r := range p.Records {
		if r.Position != next {
			c.fail(tailsHaveNoGaps, "%s was due position %d at %s, and got %d", t.Name, next, c.formatTime(p.Done), r.Position)
		}
		next = r.Position + 1
		if was, ok := c.claim(r, 0); !ok {
			c.fail(logsAgree, "%s was told that %v", t.Name, contradiction{c, r.Position, cellOf(r), was})
		}
	}
	if len(p.Records) > 0 || p.Oldest > 0 {
		w.observe(c.frontiers[t.Machine], p.Done, next-1)
	}
	return max(next, 1) - 1
}

// gatherCalls claims every record that an answer named, and collects the balance reads.
func (c *checker) gatherCalls() error {
	err := each(c, c.blocks(recording.CallsBlock), func(w *worker, b recording.Block) error {
		frontier := c.frontiers[b.Trace.Machine]
		return w.Calls(b, func(call *recording.Call) {
			if call.Kind == recording.Write {
				w.writes[call.Status]++
				if call.Expired && call.Retry {
					w.expiredRetries++
				}
				w.batched = w.batched || call.Follows
				c.activity.add(call)
				c.countLoad(w, call)
			}
			if call.Status != recording.Answered {
				return
			}
			w.observe(frontier, call.Done, max(call.Position, call.ReadAt))
			switch call.Kind {
			case recording.Write:
				c.gatherReceipt(w, call)
			case recording.Lookup:
				c.gatherLookup(w, call)
			case recording.ReadBalance:
				holding := recording.Holding{Found: call.Found, Body: call.Body, Standing: uint32(call.Sum), Balance: call.Balance}
				w.reads = append(w.reads, balanceRead{call.ReadAt, call.Subject, holding})
			case recording.GetHold, recording.ReadCut:
				w.paymentReads = append(w.paymentReads, *call)
			}
		})
	})
	if err != nil {
		return err
	}
	err = each(c, c.blocks(recording.StatementsBlock), func(w *worker, b recording.Block) error {
		return w.Statements(b, func(s *recording.Statement) { w.observe(c.frontiers[b.Trace.Machine], s.Done, s.ReadAt) })
	})
	c.last = max(c.meta.Preloaded, c.meta.Before)
	for _, w := range c.workers {
		c.last = max(c.last, w.last)
	}
	for _, f := range c.frontiers {
		f.seal()
	}
	return err
}

func (c *checker) gatherReceipt(w *worker, call *recording.Call) {
	if call.Outcome == recording.IDConflict {
		return // a conflict omits the first operation's outcome, so checkConflict checks it later
	}
	w.checked[receiptsMatch]++
	var flags cell
	if !call.Duplicate {
		flags = firstTime
		c.checkTimestamp(w, call)
	}
	was, ok := c.claim(call.Record(), flags)
	if ok && !call.Duplicate && c.meta.Retention.Age > 0 {
		c.sentAt.at(call.Position).Store(uint64(call.Sent))
	}
	switch {
	case !ok:
		w.lost++
		if !call.Duplicate {
			w.unlogged = append(w.unlogged, *call)
		}
		c.fail(receiptsMatch, "a writer was told at %s that %v", c.formatTime(call.Done), contradiction{c, call.Position, cellOf(call.Record()), was})
	case call.Position > c.reached && len(c.finals) > 0:
		w.lost++
		c.fail(receiptsMatch, "%s was acknowledged at position %d at %s, but the final logs end at %d", c.name(call.Subject), call.Position, c.formatTime(call.Done), c.reached)
	case !call.Duplicate && (was&firstTime != 0 || call.Position <= c.meta.Preloaded):
		c.fail(exactlyOnce, "%s, at position %d, was acknowledged as new more than once", c.name(call.Subject), call.Position)
	}
}

func (c *checker) gatherLookup(w *worker, call *recording.Call) {
	w.checked[lookupsMatch]++
	if !call.Found || call.Kept { // a kept receipt has no body, so checkKeptReceipt checks it later
		return
	}
	if was, ok := c.claim(call.Record(), 0); !ok {
		c.fail(lookupsMatch, "a look-up was told at %s that %v", c.formatTime(call.Done), contradiction{c, call.Position, cellOf(call.Record()), was})
	}
	if call.Position > call.ReadAt {
		c.fail(lookupsMatch, "a look-up as of position %d found %s at %d", call.ReadAt, c.name(call.Subject), call.Position)
	}
}

// index finds the positions of each operation, and reports those that ran more than once.
func (c *checker) index() error {
	var mutex sync.Mutex
	c.reruns = map[uint64][]uint64{}
	err := c.eachCell(func(w *worker, position uint64, held cell) {
		if held.body() == recording.Foreign {
			return
		}
		w.checked[exactlyOnce]++
		n := held.operation()
		if position <= c.meta.Preloaded || n >= c.meta.Preloaded && c.positions.at(n).CompareAndSwap(0, position) {
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		if c.reruns[n] == nil {
			c.reruns[n] = []uint64{c.somePosition(n)}
		}
		c.reruns[n] = append(c.reruns[n], position)
	})
	for n, positions := range c.reruns {
		slices.Sort(positions)
		for i, again := range positions[1:] {
			c.fail(exactlyOnce, "%s ran at position %d and again at %d", c.name(n), positions[i], again)
		}
	}
	for _, w := range c.workers {
		for _, call := range w.unlogged {
			c.checkSecondReceipt(call)
		}
	}
	return err
}

// checkSecondReceipt checks a receipt that the log contradicts. A replica that runs an id again may later
// repair its state, so that the log holds the id once. The two receipts are then the only trace.
func (c *checker) checkSecondReceipt(call recording.Call) {
	first := c.somePosition(call.Subject)
	if first != 0 && cell(c.cells.load(first))&firstTime != 0 {
		c.fail(exactlyOnce, "%s was acknowledged as new at position %d, and also at %d", c.name(call.Subject), first, call.Position)
	}
}

// somePosition returns a position at which operation n ran, or zero.
func (c *checker) somePosition(n uint64) uint64 {
	if n < c.meta.Preloaded {
		return n + 1
	}
	return c.positions.load(n)
}

// eachPosition visits all the positions at which operation n ran.
func (c *checker) eachPosition(n uint64, visit func(position uint64)) {
	if positions := c.reruns[n]; positions != nil {
		for _, position := range positions {
			visit(position)
		}
	} else if position := c.somePosition(n); position != 0 {
		visit(position)
	}
}
