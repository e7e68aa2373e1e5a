package gateway

import (
	"cmp"
	"errors"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

// A division removes head-of-line blocking from a write that merges independent calls. The calls that need
// no look-up are the fast part, and are forwarded at once. The others are the slow part, and go through the [precheck].
//
// If the fast part commits while the slow part waits for the disk, its receipts go to [Write.Partial].
// On a quick disk the look-ups end first. If they have answered the whole slow part, the fast part's
// commit shows that those ids are remembered, and so the write takes one batch and one answer.
type division struct {
	receipts []ledger.Receipt // of the whole write; zero until a part has committed
	isSlow   []bool           // by place
	partial  func(Ticket, []ledger.Receipt)
	ticket   Ticket
	done     func([]ledger.Receipt, error)

	fast, slow part
	lost       bool            // the receipts could not be put in their places
	told       bool            // partial has been called
	since      ledger.Position // the fast part runs only while the ids from here on are remembered; zero if it is unconditional
	afterFast  func()          // ends a slow part that waits for the fast part; nil if there is none
}

// A part is the state of one half of a division.
type part struct {
	ended bool
	err   error
}

// divide forwards the fast part of a write, and returns the slow part and its look-ups.
func (g *Gateway) divide(req request, w *PreparedWrite) (*division, request, []statemachine.PossibleDuplicate) {
	d := &division{receipts: make([]ledger.Receipt, req.count), isSlow: make([]bool, req.count), partial: w.Partial, ticket: w.Ticket, done: req.done}
	lookups := slices.Clone(w.PossibleDuplicates) // the write may be submitted again
	next, slowCount := 0, 0
	for from, to := range w.Calls.All() {
		if next == len(lookups) || lookups[next].Place >= to {
			continue
		}
		for ; next < len(lookups) && lookups[next].Place < to; next++ {
			lookups[next].Place += slowCount - from
		}
		for place := from; place < to; place++ {
			d.isSlow[place] = true
		}
		slowCount += to - from
	}
	slow := req.filter(func(place int) bool { return d.isSlow[place] })
	slow.done = d.onSlow
	if slowCount == req.count {
		d.fast.ended = true
	} else {
		g.enqueueWrite(g.fastPart(d, &req))
	}
	return d, slow, lookups
}

// fastPart returns the request for the calls that need no look-up. If the client gave no bound, the fast part gets the lowest that holds now.
func (g *Gateway) fastPart(d *division, req *request) request {
	fast := req.filter(func(place int) bool { return !d.isSlow[place] })
	fast.done = d.onFast
	if fast.since == 0 {
		unconditional := fast
		unconditional.done = func(receipts []ledger.Receipt, err error) {
			d.since = 0
			d.onFast(receipts, err)
		}
		fast.since, fast.whole = g.host.FirstRemembered(), &unconditional
	}
	d.since = fast.since
	return fast
}

// filter returns the part of a request that has the operations to keep.
func (r request) filter(keep func(place int) bool) request {
	syndrome := r.checksum.Syndrome(r.ops)
	r.ops, r.count, r.checksum = ledger.Filter(r.ops, keep)
	r.checksum ^= syndrome
	r.hasPost = r.hasPost && HasPost(r.ops)
	return r
}

// settle ends a slow part whose look-ups have left nothing to forward. It calls otherwise if the fast part proves too little.
func (d *division) settle(receipts []ledger.Receipt, otherwise func()) {
	d.afterFast = func() {
		switch {
		case d.fast.err != nil:
			d.onSlow(nil, d.fast.err)
		case d.since != 0 && !slices.ContainsFunc(receipts, func(r ledger.Receipt) bool { return r.Position < d.since }):
			d.onSlow(receipts, nil)
		default:
			otherwise()
		}
	}
	if d.fast.ended {
		d.afterFast()
	}
}

func (d *division) onFast(receipts []ledger.Receipt, err error) {
	d.fast = d.take(receipts, err, false)
	if d.slow.ended {
		d.finish()
	} else if d.afterFast != nil {
		d.afterFast()
	}
	d.tellOfWait()
}

func (d *division) onSlow(receipts []ledger.Receipt, err error) {
	d.slow = d.take(receipts, err, true)
	if d.fast.ended {
		d.finish()
	}
}

// take puts one part's receipts in their places, and returns that part's new state.
func (d *division) take(receipts []ledger.Receipt, err error, slow bool) part {
	if err != nil {
		return part{true, err}
	}
	next := 0
	for place := range d.isSlow {
		if d.isSlow[place] == slow {
			if next < len(receipts) {
				d.receipts[place] = receipts[next]
			}
			next++
		}
	}
	if next != len(receipts) { // a bit has flipped, so some receipts are in the wrong places
		clear(d.receipts)
		d.lost = true
	}
	return part{ended: true}
}

// tellOfWait gives a partial answer, once, if only the slow part remains.
func (d *division) tellOfWait() {
	if d.fast == (part{ended: true}) && !d.slow.ended && !d.told {
		d.told = true
		d.partial(d.ticket, slices.Clone(d.receipts))
	}
}

// finish answers the write. A failure speaks only of the operations that no partial answer has covered.
func (d *division) finish() {
	err := cmp.Or(d.fast.err, d.slow.err)
	switch {
	case d.lost || errors.Is(d.slow.err, ErrUnknown):
		err = ErrUnknown
	case err == nil:
		d.done(d.receipts, nil)
		return
	}
	if !d.told && slices.ContainsFunc(d.receipts, func(r ledger.Receipt) bool { return r != ledger.Receipt{} }) {
		d.partial(d.ticket, d.receipts)
	}
	d.done(nil, err)
}
