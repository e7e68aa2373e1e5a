package ledger

import "slices"

// An applied [Adjust] ends its hold, moves what it captures, and opens a successor with the same id, unless
// nothing remains. So the table of holds needs no way to change a row. Among equal deadlines, the successor has the Adjust's position.
// The row is copied whole, but as a rule only the accounts of the changed legs are read or written.
//
// A hold reserves each account's net debit. Only if no account is on both sides is that the sum of the account's
// legs, so that the legs can be captured apart. Each account is then either a payer or a payee.

// An adjustment is the working memory of an [Adjust].
type adjustment struct {
	legs      []adjustedLeg
	changes   []Change
	changed   []adjustedLeg // the leg of each change
	payers    []bool        // for each of the nets
	successor Decision
	netting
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
	if outcome := a.findHoldToChange(d, holdOf(op.terms, op.Party), &t, c); outcome != Applied {
		return outcome
	}
	state, first := d.hold.state, !d.hold.adjusted()
	w.load(d.legs)
	if first && !w.findPayers() {
		return HoldNotAdjustable
	}
	if outcome := w.applyChanges(); outcome != Applied {
		return outcome
	}
	extends := t.Expires > state.expires // which concerns every leg
	if outcome, o := a.checkGrowth(w, first, extends, c); outcome != Applied {
		d.DeclinedAccount = a.directory.ID(o)
		return outcome
	}
	state.expires = max(state.expires, t.Expires)
	state.keepsSpentLegs = state.keepsSpentLegs || first && c.Holds.KeepsSpentLegs
	remains := false
	for i := range w.legs {
		leg := &w.legs[i]
		if t.Finish {
			leg.after = 0
		}
		remains, state.captured = remains || leg.after > 0, state.captured || leg.moved > 0
	}
	w.postCaptures(d)
	d.details = append(w.appendDetails(d.details, state, remains && c.Holds.ListsChangedLegs && !extends), d.reference...)
	d.Ending = state.ending(remains)
	if remains {
		w.succeed(d, c.Position, state)
	} else {
		a.endHold(d, c)
	}
	return Applied
}

// load sets the legs to all those of a hold, unchanged.
func (w *adjustment) load(legs []shortLeg) {
	w.legs = slices.Grow(w.legs[:0], len(legs))[:len(legs)]
	for i, leg := range legs {
		w.legs[i] = adjustedLeg{Parties: leg.Parties, before: leg.amount, after: leg.amount}
	}
}

// appendDetails encodes the state and the legs for the record.
func (w *adjustment) appendDetails(b []byte, state holdState, mayBePartial bool) []byte {
	state.partial = mayBePartial && len(w.legs) > MaxLegsRepeated
	if state.partial {
		return appendAdjustedLegs(state.append(b), w.changed)
	}
	return appendAdjustedLegs(state.append(b), w.legs)
}

// findPayers reports whether the hold has legs, and no account that both pays and is paid. Such an account's legs would cancel in part.
func (w *adjustment) findPayers() bool {
	n, sides := &w.netting, 0
	n.sumAdjusted(w.legs, func(*adjustedLeg) int64 { return 1 })
	w.payers = w.payers[:0]
	for i := range n.nets {
		count := int(n.nets[i].change.low)
		w.payers, sides = append(w.payers, count < 0), sides+max(count, -count)
	}
	return sides == 2*len(w.legs) && sides > 0
}

func (w *adjustment) applyChanges() Outcome {
	w.changed = w.changed[:0]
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
		w.changed = append(w.changed, *leg)
	}
	return Applied
}

// checkGrowth checks what grows as a new hold is checked, and returns the first account that fails. With a later deadline that is all
// that remains. Nothing else is checked, so a capture or a release within the remainders cannot fail.
// The first adjustment of a hold also checks the totals, which only an increase can raise.
func (a *Accounts) checkGrowth(w *adjustment, first, extends bool, c *Context) (Outcome, Ordinal) {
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
	if !first && !grows {
		return Applied, 0
	} else if o := w.overflowingTotal(); o != 0 {
		return Overflow, o
	} else if !grows {
		return Applied, 0
	}
	w.findPayers()
	if c.Writer.party != 0 { // as in [Accounts.checkNetsFor]
		if outcome, o := a.checkIncreases(w, extends, false); outcome != Applied {
			return outcome, o
		}
	}
	return a.checkIncreases(w, extends, true)
}

// overflowingTotal returns the first account whose legs would add up to more than a line of a statement can show, or zero.
func (w *adjustment) overflowingTotal() Ordinal {
	n := &w.netting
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
	n, outcome := &w.netting, Applied
	var remains [2 * MaxLegs]bool
	if extends {
		n.sumAdjusted(w.legs, func(l *adjustedLeg) int64 { return l.after })
		for i := range n.nets {
			remains[i] = n.nets[i].change.negative()
		}
	}
	n.sumAdjusted(w.legs, func(l *adjustedLeg) int64 { return l.reserved() - l.before })
	for i, net := range n.nets {
		if net.change == (int128{}) && !remains[i] {
			continue
		}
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

// postCaptures posts to the accounts in the order in which the hold first names them, as the running state hash expects.
func (w *adjustment) postCaptures(d *Decision) {
	n := &w.netting
	n.sumAdjusted(w.changed, func(l *adjustedLeg) int64 { return l.moved })
	n.nets = slices.DeleteFunc(n.nets, func(n net) bool { return n.change.low == 0 })
	if len(n.nets) > 2 {
		n.sumAdjusted(w.legs, func(l *adjustedLeg) int64 { return l.moved })
	} else if len(n.nets) == 2 && w.firstNaming(n.nets[1].account) < w.firstNaming(n.nets[0].account) {
		n.nets[0], n.nets[1] = n.nets[1], n.nets[0]
	}
	for i := range n.nets {
		if change := int64(n.nets[i].change.low); change != 0 {
			d.post(n.nets[i].account, change)
		}
	}
}

// firstNaming returns how many accounts, with repeats, the legs name before they name a given one.
func (w *adjustment) firstNaming(o Ordinal) int {
	i := slices.IndexFunc(w.legs, func(l adjustedLeg) bool { return l.Debit == o || l.Credit == o })
	return 2*i + int(flagIf(w.legs[i].Debit != o, 1))
}

// succeed has a decision open what remains of its hold. Unless the binding legs change, the two decisions' nets are those of the changed legs alone.
func (w *adjustment) succeed(d *Decision, at Position, state holdState) {
	next := &w.successor
	next.legs = append(next.legs[:0], d.legs...)
	for _, c := range w.changes {
		next.legs[c.Leg].amount = w.legs[c.Leg].after
	}
	next.hold, next.holdsAdded = d.hold.withRemainders(next.row[:0], at, state, next.legs), 1
	next.row, next.legs, d.legs = next.hold.row, state.binding(next.legs), d.hold.binding(d.legs)
	d.successor = next
	if !state.keepsSpentLegs && slices.ContainsFunc(w.changed, func(l adjustedLeg) bool { return l.before == 0 || l.after == 0 }) {
		d.sumLegs()
		next.sumLegs()
		return
	}
	w.sumAdjusted(w.changed, func(l *adjustedLeg) int64 { return l.before })
	d.nets = append(d.nets[:0], w.nets...)
	w.sumAdjusted(w.changed, func(l *adjustedLeg) int64 { return l.after })
	next.nets = append(next.nets[:0], w.nets...)
}
