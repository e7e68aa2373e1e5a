package sim

import (
	"math"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/testing/books"
)

// This file has the adjustments and guarded transactions that clients send, and their conversions to the model's types.

// newKindsFrom is the first cluster version that has those kinds.
const newKindsFrom = 7

// drawsNewKind reports whether a client should now send an adjustment or a guarded transaction. Clients wait for the upgrade.
func (w *world) drawsNewKind() bool {
	return w.plan.adjustments > 0 && w.oracle.committed.Roster.Version >= newKindsFrom && w.chance(w.plan.adjustments)
}

// newAdjustment favours the open holds, and amounts near their remainders.
func (w *world) newAdjustment(id ledger.ID, memo []byte) (ledger.Op, error) {
	r, reference := w.rand, w.oracle.reference
	hold := w.anyHold()
	terms := ledger.AdjustTerms{Memo: memo, Finish: w.chance(0.15)}
	if open := reference.books.Contents().Holds; len(open) > 0 && w.chance(0.7) {
		picked := pick(r, open...)
		hold = ledger.ScopedID{ID: picked.ID, Party: ledger.Party(picked.Party)}
	}
	terms.Hold, terms.HoldParty = w.nameHold(hold)
	legs := []ledger.Leg{{Amount: 100}}
	if open := reference.openHold(keyOf(hold), reference.position()); open != nil {
		legs = open.Op.Transaction().Legs
		if m := reference.remainder(keyOf(hold), reference.position()); m != nil {
			legs = m.Legs
		}
	}
	if w.chance(0.03) {
		legs = append(legs[:len(legs):len(legs)], ledger.Leg{})
	}
	for _, i := range r.Perm(len(legs)) {
		if left := legs[i].Amount; w.chance(0.7) {
			reserve := pick(r, 0, 0, 0, 0, 1+r.Int64N(300), 1+r.Int64N(300), -left/3, -left/3, pick(r, -left, -left-1, math.MaxInt64-left, math.MaxInt64))
			capture := pick(r, 0, 0, left/3, left/3, left/2, max(left+reserve, 0), pick(r, left, max(left+1, 1)))
			terms.Changes = append(terms.Changes, ledger.Change{Leg: i, Reserve: reserve, Capture: capture})
		}
	}
	if !terms.Finish && (terms.Changes == nil || w.chance(0.25)) {
		terms.Expires = w.newDeadline()
	}
	return ledger.NewAdjust(id, terms)
}

// newGuard draws bounds near what the accounts have, as a client would that has just read them.
func (w *world) newGuard(hold bool) (g ledger.Guard) {
	r := w.rand
	for range pick(r, 0, 1, 1, 2, 3) {
		c := ledger.Condition{Account: w.anyPayer(w.busyAccount()), Value: pick(r, ledger.BalanceValue, ledger.UnheldValue, ledger.VersionValue)}
		a, _ := w.oracle.reference.books.Account(c.Account)
		value := [...]int64{a.Balance, a.Balance - a.Held, int64(a.Version)}[c.Value-ledger.BalanceValue]
		bound := ledger.Bound{Set: true, Limit: value + pick[int64](r, 0, 0, 0, 0, 1, -1)}
		c.AtLeast, c.AtMost = pick(r, bound, ledger.Bound{}), bound
		if c.AtLeast.Set && w.chance(0.5) {
			c.AtMost = ledger.Bound{}
		}
		g.Conditions = append(g.Conditions, c)
	}
	if !hold && w.chance(0.7) {
		g.Sweep = ledger.Sweep{Debit: w.anyPayer(w.busyAccount()), Credit: w.busyAccount(), Keep: pick[int64](r, 0, 0, 0, 50, -50, -500, math.MinInt64, math.MaxInt64)}
		g.Sweep.AtMost = ledger.BoundOf(pick(r, nil, nil, new(r.Int64N(200))))
	}
	return g
}

// A remainderVersion is what is left of a hold from a position on. It is nil until the hold is adjusted.
type remainderVersion struct {
	since ledger.Position
	*ledger.Remainder
}

// remainder returns what adjustments had left of the hold that was open at a position, or nil.
func (m *model) remainder(id ledger.ID, at ledger.Position) (found *ledger.Remainder) {
	for _, v := range m.remainders[id] {
		if v.since <= at && m.openHold(id, at) != nil {
			found = v.Remainder
		}
	}
	return found
}

// asOpenHold returns the record of a hold as a read of holds shows it at a position.
func (m *model) asOpenHold(hold *ledger.Record, at ledger.Position) *ledger.Record {
	if hold == nil {
		return nil
	}
	shown := *hold
	shown.Remainder = m.remainder(keyOf(hold.Op.Scoped()), at)
	return &shown
}

func bookAdjust(op *books.Op, t ledger.AdjustTerms) {
	op.Hold, op.HoldParty, op.Finish, op.Until = t.Hold, (*books.Party)(t.HoldParty), t.Finish, t.Expires
	for _, c := range t.Changes {
		op.Changes = append(op.Changes, books.Change(c))
	}
}

func bookGuard(op *books.Op, g ledger.Guard) {
	for _, c := range g.Conditions {
		op.Conditions = append(op.Conditions, books.Condition{Account: c.Account, Value: books.Value(c.Value), AtLeast: c.AtLeast.Pointer(), AtMost: c.AtMost.Pointer()})
	}
	if s := g.Sweep; s.Exists() {
		op.Sweep = &books.Sweep{Debit: s.Debit, Credit: s.Credit, Keep: s.Keep, AtMost: s.AtMost.Pointer()}
	}
}

func bookRemainder(m *ledger.Remainder) *books.Remainder {
	if m == nil {
		return nil
	}
	return &books.Remainder{Legs: bookLegs(m.Legs), Expires: m.Expires, Captured: m.Captured, Partial: m.Partial}
}

// setDetails gives a record the details that the books have computed.
func setDetails(r *ledger.Record, d books.Details) {
	r.HoldLegs, r.HoldReference, r.Swept = ledgerLegs(d.HoldLegs), d.HoldReference, d.Swept
	r.Remainder = ledgerRemainder(d.Remainder)
}

func ledgerRemainder(m *books.Remainder) *ledger.Remainder {
	if m == nil {
		return nil
	}
	return &ledger.Remainder{Legs: ledgerLegs(m.Legs), Expires: m.Expires, Captured: m.Captured, Partial: m.Partial}
}

func ledgerLegs(legs []books.Leg) (converted []ledger.Leg) {
	for _, leg := range legs {
		converted = append(converted, ledger.Leg{Debit: leg.Debit, Credit: leg.Credit, Amount: leg.Amount})
	}
	return converted
}
