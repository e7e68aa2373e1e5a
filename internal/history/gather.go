package history

import (
	"fmt"
	"slices"
	"sync"
)

// A finalLog is the extent of what one replica held at the end.
type finalLog struct {
	trace *trace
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

// claim enters that r is in the log, and sets flags on its cell. It returns the
// cell as it was, and whether the claim agrees with it.
func (c *checker) claim(r Record, flags cell) (was cell, ok bool) {
	if !c.possible(r) {
		return 0, false
	}
	word, claimed := c.cells.at(r.Position), cellOf(r)
	if word.Load() == 0 && word.CompareAndSwap(0, uint64(claimed|flags)) {
		if c.meta.Retention.Age > 0 {
			c.stamps.at(r.Position).Store(uint64(r.Time))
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

func (c *checker) possible(r Record) bool {
	if r.Position <= c.meta.Preloaded && (r.Operation != r.Position-1 || r.Body != Original) {
		return false
	}
	return r.Position > 0 && r.Position < maxPosition && r.Body != Garbled && r.Outcome >= Applied && r.Outcome < IDConflict
}

// sight notes that a witness knew of a position by some time.
func (w *worker) sight(f *frontier, time int64, position uint64) {
	position = min(position, maxPosition-1)
	f.see(time, position)
	w.last = max(w.last, position)
}

// gatherLogs enters all that readers of the log saw.
func (c *checker) gatherLogs() error {
	finals := map[*trace]*finalLog{}
	for _, t := range c.traces {
		if t.Final {
			finals[t] = &finalLog{trace: t, began: forever, first: maxPosition}
			for _, b := range t.blocks {
				finals[t].began = min(finals[t].began, b.earliest)
			}
			c.finals = append(c.finals, finals[t])
		}
	}
	var expiries struct {
		sync.Mutex
		pages []Page
	}
	err := each(c, c.blocks(pagesBlock), func(w *worker, b block) error {
		return w.pages(b, func(p *Page) {
			last := c.gatherPage(w, b.trace, p)
			if final := finals[b.trace]; final != nil {
				final.cover(p.From, last)
			}
			if p.Oldest > 0 {
				raise(&c.oldest, p.Oldest)
				expiries.Lock()
				defer expiries.Unlock()
				expiries.pages = append(expiries.pages, Page{From: p.From, Oldest: p.Oldest, Done: p.Done})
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
func (c *checker) gatherPage(w *worker, t *trace, p *Page) uint64 {
	w.checked[tailsHaveNoGaps]++
	w.checked[logsAgree] += int64(len(p.Records))
	next := max(p.From, p.Oldest)
	for _, r := range p.Records {
		if r.Position != next {
			c.fail(tailsHaveNoGaps, "%s was due position %d at %s, and got %d", t.Name, next, c.when(p.Done), r.Position)
		}
		next = r.Position + 1
		if was, ok := c.claim(r, 0); !ok {
			c.fail(logsAgree, "%s was told that %v", t.Name, contradiction{c, r.Position, cellOf(r), was})
		}
	}
	if len(p.Records) > 0 || p.Oldest > 0 {
		w.sight(c.frontiers[t.Machine], p.Done, next-1)
	}
	return max(next, 1) - 1
}

// gatherCalls enters all that callers were told.
func (c *checker) gatherCalls() error {
	err := each(c, c.blocks(callsBlock), func(w *worker, b block) error {
		frontier := c.frontiers[b.trace.Machine]
		return w.calls(b, func(call *Call) {
			if call.Kind == Write {
				w.writes[call.Status]++
				w.batched = w.batched || call.Follows
				c.activity.add(call)
			}
			if call.Status != Answered {
				return
			}
			w.sight(frontier, call.Done, max(call.Position, call.ReadAt))
			switch call.Kind {
			case Write:
				c.gatherReceipt(w, call)
			case Lookup:
				c.gatherLookup(w, call)
			case ReadBalance:
				w.reads = append(w.reads, balanceRead{call.ReadAt, call.Subject, Holding{call.Found, call.Body, call.Balance}})
			}
		})
	})
	if err != nil {
		return err
	}
	err = each(c, c.blocks(statementsBlock), func(w *worker, b block) error {
		return w.statements(b, func(s *Statement) { w.sight(c.frontiers[b.trace.Machine], s.Done, s.ReadAt) })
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

func (call *Call) record() Record {
	return Record{call.Position, call.Time, call.Subject, call.Body, call.Outcome}
}

func (c *checker) gatherReceipt(w *worker, call *Call) {
	if call.Outcome == IDConflict {
		return // it doesn't give the first operation's outcome, so it is judged later
	}
	w.checked[receiptsMatch]++
	var flags cell
	if !call.Duplicate {
		flags = firstTime
		c.judgeDate(w, call)
	}
	was, ok := c.claim(call.record(), flags)
	if ok && !call.Duplicate && c.meta.Retention.Age > 0 {
		c.sendings.at(call.Position).Store(uint64(call.Sent))
	}
	switch {
	case !ok:
		w.lost++
		c.fail(receiptsMatch, "a writer was told at %s that %v", c.when(call.Done), contradiction{c, call.Position, cellOf(call.record()), was})
	case call.Position > c.reached && len(c.finals) > 0:
		w.lost++
		c.fail(receiptsMatch, "%s was acknowledged at position %d at %s, but the final logs end at %d", c.name(call.Subject), call.Position, c.when(call.Done), c.reached)
	case !call.Duplicate && (was&firstTime != 0 || call.Position <= c.meta.Preloaded):
		c.fail(exactlyOnce, "%s, at position %d, was acknowledged as new more than once", c.name(call.Subject), call.Position)
	}
}

func (c *checker) gatherLookup(w *worker, call *Call) {
	w.checked[lookupsMatch]++
	if !call.Found {
		return
	}
	if was, ok := c.claim(call.record(), 0); !ok {
		c.fail(lookupsMatch, "a look-up was told at %s that %v", c.when(call.Done), contradiction{c, call.Position, cellOf(call.record()), was})
	}
	if call.Position > call.ReadAt {
		c.fail(lookupsMatch, "a look-up as of position %d found %s at %d", call.ReadAt, c.name(call.Subject), call.Position)
	}
}

// index finds where each operation ran, and which ran more than once.
func (c *checker) index() error {
	var mutex sync.Mutex
	c.reruns = map[uint64][]uint64{}
	err := c.eachCell(func(w *worker, position uint64, held cell) {
		if held.body() == Foreign {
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
			if !c.mayHaveExpired(positions[i], moment{again, c.stamp(again), c.firstSeen(again)}) {
				c.fail(exactlyOnce, "%s ran at position %d and again at %d", c.name(n), positions[i], again)
			}
		}
	}
	return err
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
