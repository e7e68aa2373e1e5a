package main

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// A caller makes calls of every kind at one replica. If it roams, it sends most writes until it has a receipt; if not, it gives up.
type caller struct {
	*load
	at       int
	roams    bool
	patience time.Duration // if not the usual
	bulk     bool          // most of its writes are batches, of up to 12 operations

	acknowledged []Op // those that it may send again
}

func (c *caller) callAgainAndAgain() {
	for ; c.ctx.Err() == nil; time.Sleep(rand.N(2 * pause)) {
		inUse := slices.Contains(c.entrances(), c.at)
		if c.roams && (!inUse || rand.N(200) == 0) {
			c.at, inUse = c.anywhere(), true
		}
		if inUse && !c.lull.Load() {
			c.callOnce()
		}
	}
}

func (c *caller) send(r request, via string) []Call {
	r.patience = c.patience
	return c.attempt(r, via, c.at)
}

func (c *caller) callOnce() {
	lane := rand.N(lanes)
	op, group := c.transfer(lane)
	old := *c.recent.Load()
	if len(c.acknowledged) > 0 {
		old = anyAge(c.acknowledged)
	}

	var calls []Call
	switch draw := rand.N(100); {
	case draw < 22:
		calls = c.send(single(balance, Op{ID: op.Debit}), "")
	case draw < 24:
		calls = c.send(request{calls: c.balances(lane, group)}, pick(viaStream, viaUpgrade))
	case draw < 32:
		calls = c.send(single(lookup, Op{ID: pick(c.recent.Load().ID, old.ID)}), "")
	case draw < 34:
		both := []Call{{Kind: lookup, Op: Op{ID: c.recent.Load().ID}}, {Kind: lookup, Op: Op{ID: old.ID}}}
		calls = c.send(request{calls: both, acceptsExpired: rand.N(4) > 0}, pick(viaStream, viaUpgrade))
	case draw < 40 && len(c.acknowledged) > 0:
		calls = c.send(single(write, old), "")
	case draw < 41 && len(c.acknowledged) > 0:
		c.send(single(conflict, changed(old)), "")
		return
	case draw == 41 || draw == 42:
		other, _ := c.transfer(lane)
		c.send(request{calls: []Call{{Kind: spoilt, Op: op}, {Kind: spoilt, Op: other}}, invalid: draw == 41, foreign: draw == 42}, "")
		return
	default:
		calls = c.writeNew(op, lane)
	}
	if c.roams && calls[0].Answer != answered {
		c.at = c.anywhere()
	}
}

// anyAge picks one of the operations: any as likely as another, or else each order of magnitude of age as likely as another.
func anyAge(ops []Op) Op {
	return pick(pick(ops...), ops[len(ops)-int(math.Pow(float64(len(ops)), rand.Float64()))])
}

// writeNew sends a new transfer, alone or at the head of a batch.
func (c *caller) writeNew(op Op, lane int) (calls []Call) {
	c.recent.Store(&op)
	r := single(write, op)
	if c.bulk && rand.N(5) > 0 {
		r = c.batch(op, lane, 1+rand.N(11), c.acknowledged)
	} else if rand.N(6) == 0 {
		r = c.batch(op, lane, 1+rand.N(6), c.acknowledged)
	} else if rand.N(3) == 0 {
		r.after = new(c.highest.Load())
	}
	if rand.N(15) == 0 { // the same request, at two replicas at once
		c.running.Go(func() { c.attempt(r, "", c.anywhere()) })
	}
	if hurried := r; rand.N(4) == 0 { // sent once, so that a refusal is the last word
		hurried.deadline = time.Millisecond << rand.N(10)
		calls = c.send(hurried, "")
	} else if c.roams {
		calls = c.persist(c.ctx, r, &c.at)
	} else {
		calls = c.send(r, "")
	}
	if calls[0].Answer == answered {
		c.acknowledged = append(c.acknowledged, op)
	}
	return calls
}

// batch begins with a new transfer. Among further new ones it has repeats, old retries and conflicts.
func (l *load) batch(first Op, lane, further int, acknowledged []Op) request {
	number := l.batches.Add(1)
	calls := []Call{{Kind: write, Op: first, Batch: number}}
	for i := range further {
		switch draw := rand.N(10); {
		case draw == 0:
			calls = append(calls, Call{Kind: write, Op: first})
		case draw == 1 && len(acknowledged) > 0:
			calls = append(calls, Call{Kind: write, Op: anyAge(acknowledged)})
		case draw == 2 && len(acknowledged) > 0:
			calls = append(calls, Call{Kind: conflict, Op: changed(anyAge(acknowledged))})
		default:
			op, _ := l.transfer(pick(lane, rand.N(lanes)))
			calls = append(calls, Call{Kind: write, Op: op, Batch: number, Index: i + 1})
		}
	}
	return request{calls: calls, acceptsExpired: rand.N(4) > 0}
}
