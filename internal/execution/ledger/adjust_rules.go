package ledger

// An applied [Adjust] ends its hold, moves what it captures, and opens a successor with the same id, unless
// nothing remains. So the table of holds needs no way to change a row. Among equal deadlines, the successor has the Adjust's position.
//
// A hold reserves each account's net debit. Only if no account is on both sides is that the sum of the account's
// legs, so that the legs can be captured apart. Each account is then either a payer or a payee.

// An adjustment is the working memory of an [Adjust].
type adjustment struct {
	legs      []adjustedLeg
	changes   []Change
	payers    []bool // for each of the nets
	successor Decision
}

// An adjustedLeg is a leg of a hold, and what an [Adjust] does to it. Its amounts are in minor units.
type adjustedLeg struct {
	Parties
	before, after int64 // its remainders
	moved         int64
}

// reserved returns the leg's remainder between the reserve and the capture.
func (l *adjustedLeg) reserved() int64 { return l.after + l.moved }

func (l *adjustedLeg) touched() bool { return l.before|l.after|l.moved != 0 }

// sumAdjusted sets the nets from one amount of each leg. The nets have the same order whatever the amounts are.
func (n *netting) sumAdjusted(legs []adjustedLeg, amount func(*adjustedLeg) int64) {
	n.legs = n.legs[:0]
	for i := range legs {
		n.legs = append(n.legs, shortLeg{legs[i].Parties, amount(&legs[i])})
	}
	n.sumLegs()
}

func (a *Accounts) decideAdjust(d *Decision, op *Op, c *Context) Outcome {
	if d.adjustment == nil {
		d.adjustment = new(adjustment)
	}
	w := d.adjustment
	t := op.adjustIn(w.changes[:0])
	w.changes = t.Changes
	hold := holdOf(op.terms, op.Party)
	if !a.endHold(d, hold, c) {
		return a.endingOf(hold.scoped(), c)
	}
	state := w.load(&d.hold)
	if outcome := a.rightToChange(hold, w.successor.legs, t.sidesNeeded(), c); outcome != Applied {
		return outcome
	}
	if c.Time >= d.hold.expires {
		return HoldExpired // its Expiry is waiting for its turn
	}
	if !w.findPayers() {
		return HoldNotAdjustable
	}
	if outcome := w.applyChanges(); outcome != Applied {
		return outcome
	}
	if outcome, o := a.checkGrowth(w, t.Expires > state.expires, c); outcome != Applied {
		d.DeclinedAccount = a.directory.ID(o)
		return outcome
	}
	state.expires = max(state.expires, t.Expires)
	remains := false
	for i := range w.legs {
		leg := &w.legs[i]
		if t.Finish {
			leg.after = 0
		}
		remains, state.captured = remains || leg.after > 0, state.captured || leg.moved > 0
	}
	w.postCaptures(d)
	d.details = append(appendAdjustedLegs(state.append(d.details), w.legs), d.reference...)
	d.Ending = state.ending(remains)
	if remains {
		d.successor = w.succeed(&d.hold, c.Position, state)
	}
	return Applied
}

// load sets the legs, and the successor's, to all those of a hold, unchanged.
func (w *adjustment) load(h *openHold) holdState {
	scratch := &w.successor.netting
	scratch.legs = decodeShortLegs(scratch.legs[:0], h.row[h.legsAt:], MaxLegs)
	state := holdState{expires: h.expires}
	if h.adjusted() {
		state, _ = cutRemainders(h.remainders(), scratch.legs)
	}
	w.legs = w.legs[:0]
	for _, leg := range scratch.legs {
		w.legs = append(w.legs, adjustedLeg{Parties: leg.Parties, before: leg.amount, after: leg.amount})
	}
	return state
}

// findPayers reports whether the hold has legs, and no account that both pays and is paid. Such an account's legs would cancel in part.
func (w *adjustment) findPayers() bool {
	n, sides := &w.successor.netting, 0
	n.sumAdjusted(w.legs, func(*adjustedLeg) int64 { return 1 })
	w.payers = w.payers[:0]
	for i := range n.nets {
		count := int(n.nets[i].change.low)
		w.payers, sides = append(w.payers, count < 0), sides+max(count, -count)
	}
	return sides == 2*len(w.legs) && sides > 0
}

func (w *adjustment) applyChanges() Outcome {
	for _, c := range w.changes {
		if c.Leg >= len(w.legs) {
			return ExceedsHold
		}
		leg := &w.legs[c.Leg]
		reserved := leg.before + c.Reserve
		switch {
		case c.Reserve > 0 && reserved < 0:
			return Overflow
		case c.Capture > reserved:
			return ExceedsHold
		}
		leg.after, leg.moved = reserved-c.Capture, c.Capture
	}
	return Applied
}

// checkGrowth checks what grows as a new hold is checked, and returns the first account that fails. With a later deadline that is all
// that remains. Nothing else is checked, so a capture or a release within the remainders cannot fail.
func (a *Accounts) checkGrowth(w *adjustment, extends bool, c *Context) (Outcome, Ordinal) {
	grows := false
	for i := range w.legs {
		leg := &w.legs[i]
		if leg.reserved() > leg.before || extends && leg.after > 0 {
			grows = true
			if outcome, o := a.checkParties(leg.Parties, c); outcome != Applied {
				return outcome, o
			}
		}
	}
	if o := w.overflowingTotal(); o != 0 {
		return Overflow, o
	} else if !grows {
		return Applied, 0
	}
	if c.Writer.party != 0 { // as in [Accounts.checkNetsFor]
		if outcome, o := a.checkIncreases(w, extends, false); outcome != Applied {
			return outcome, o
		}
	}
	return a.checkIncreases(w, extends, true)
}

// overflowingTotal returns the first account whose legs would add up to more than a line of a statement can show, or zero.
func (w *adjustment) overflowingTotal() Ordinal {
	n := &w.successor.netting
	n.sumAdjusted(w.legs, (*adjustedLeg).reserved)
	for i := range n.nets {
		if !n.nets[i].change.fitsInt64() {
			return n.nets[i].account
		}
	}
	return 0
}

// checkIncreases applies the limits to each account's net increase. With extends, each payer that still has a remainder needs the funds too.
// Without payees, it checks only the payers, and as a party's.
func (a *Accounts) checkIncreases(w *adjustment, extends, payees bool) (outcome Outcome, declined Ordinal) {
	n, outcome := &w.successor.netting, Applied
	var remains [2 * MaxLegs]bool
	if extends {
		n.sumAdjusted(w.legs, func(l *adjustedLeg) int64 { return l.after })
		for i := range n.nets {
			remains[i] = n.nets[i].change.negative()
		}
	}
	n.sumAdjusted(w.legs, func(l *adjustedLeg) int64 { return l.reserved() - l.before })
	for i, net := range n.nets {
		r := a.checkedRow(net.account)
		s, after := a.standingAt(net.account, r), wide(r.balance).plus(net.change)
		if !w.payers[i] {
			if payees && !after.plus(int128{low: s.incoming}).fitsInt64() {
				return Overflow, net.account
			}
			continue
		}
		if !payees && net.change.negative() && a.isBeyondAnyParty(net.account, net.change) {
			return InsufficientFunds, net.account
		}
		lowest := after.minus(wide(s.held))
		if !lowest.fitsInt64() || !wide(s.held).minus(net.change).fitsInt64() {
			return Overflow, net.account
		}
		if (net.change.negative() || remains[i]) && outcome == Applied && a.lacksFunds(net.account, r, s, int64(lowest.low)) {
			outcome, declined = InsufficientFunds, net.account
		}
	}
	return outcome, declined
}

func (w *adjustment) postCaptures(d *Decision) {
	n := &w.successor.netting
	n.sumAdjusted(w.legs, func(l *adjustedLeg) int64 { return l.moved })
	for i := range n.nets {
		if change := int64(n.nets[i].change.low); change != 0 {
			d.post(n.nets[i].account, change)
		}
	}
}

// succeed returns the decision that opens what remains of a hold.
func (w *adjustment) succeed(h *openHold, at Position, state holdState) *Decision {
	next := &w.successor
	next.legs = next.legs[:0]
	for i := range w.legs {
		next.legs = append(next.legs, shortLeg{w.legs[i].Parties, w.legs[i].after})
	}
	next.hold, next.holdsAdded = h.withRemainders(next.row[:0], at, state, next.legs), 1
	next.row, next.legs = next.hold.row, withoutSpentLegs(next.legs)
	next.sumLegs()
	return next
}
