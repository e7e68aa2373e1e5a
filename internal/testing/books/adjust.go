package books

import (
	"container/heap"
	"math"
	"slices"
)

// This file has the rules of adjustments and guarded transactions.

// A Change is what an Adjust does to one leg.
type Change struct {
	Leg              int
	Reserve, Capture int64
}

// A Remainder is what adjustments have left of a hold. It has all the hold's legs, of which some may have no amount.
type Remainder struct {
	Legs     []Leg
	Expires  int64 // in Unix nanoseconds
	Captured bool
	Partial  bool // the hold stays open, and Legs has only the leg of each of the record's changes
}

// maxLegsRepeated is the most legs of a hold whose adjustments list them all from cluster version 8 on.
const maxLegsRepeated = 8

// listing returns the details of an adjustment of a hold that the hold's rules allow.
func (h *hold) listing(r *Record, terms Terms) (before []Leg, after *Remainder) {
	after = h.adjusted(&r.Op)
	partial := terms.Version >= 8 || terms.Version == 0 && r.Remainder != nil && r.Remainder.Partial
	if !partial || after.Expires > h.remaining().Expires || len(h.Legs) <= maxLegsRepeated || withAmounts(after.Legs) == nil {
		return h.reserved(), after
	}
	all := after.Legs
	after.Legs, after.Partial = nil, true
	for _, c := range r.Changes {
		before, after.Legs = append(before, h.remaining().Legs[c.Leg]), append(after.Legs, all[c.Leg])
	}
	return withAmounts(before), after
}

// Equal reports whether two remainders are the same, or are both nil.
func (m *Remainder) Equal(other *Remainder) bool {
	if m == nil || other == nil {
		return m == other
	}
	return slices.Equal(m.Legs, other.Legs) && m.Expires == other.Expires && m.Captured == other.Captured && m.Partial == other.Partial
}

// A Value is what a Condition tests. It has its number in the schema.
type Value uint8

// The values.
const (
	BalanceValue Value = iota + 1
	UnheldValue
	VersionValue
)

// A Condition bounds a value of an account.
type Condition struct {
	Account         ID
	Value           Value
	AtLeast, AtMost *int64
}

// A Sweep is a last leg whose amount the ledger computes.
type Sweep struct {
	Debit, Credit ID
	Keep          int64
	AtMost        *int64
}

// withAmounts returns the legs whose amounts are not zero.
func withAmounts(legs []Leg) (left []Leg) {
	for _, leg := range legs {
		if leg.Amount != 0 {
			left = append(left, leg)
		}
	}
	return left
}

// remaining returns all of a hold's legs, with what each still reserves.
func (h *hold) remaining() Remainder {
	if h.Remainder != nil {
		return *h.Remainder
	}
	return Remainder{Legs: h.Legs, Expires: h.Expires}
}

// reserved returns the legs that still reserve money.
func (h *hold) reserved() []Leg {
	if h.Remainder == nil {
		return h.Legs
	}
	return withAmounts(h.Remainder.Legs)
}

// adjusted returns what an Adjust that is allowed leaves of a hold.
func (h *hold) adjusted(op *Op) *Remainder {
	m := h.remaining()
	m.Legs, m.Expires = slices.Clone(m.Legs), max(m.Expires, op.Until)
	for _, c := range op.Changes {
		m.Legs[c.Leg].Amount += c.Reserve - c.Capture
		m.Captured = m.Captured || c.Capture > 0
	}
	for i := 0; op.Finish && i < len(m.Legs); i++ {
		m.Legs[i].Amount = 0
	}
	return &m
}

// Captures returns the legs along which an applied Adjust has moved money.
func (r *Record) Captures() (legs []Leg) {
	for i, c := range r.Changes {
		if r.Remainder != nil && c.Capture > 0 {
			if !r.Remainder.Partial {
				i = c.Leg
			}
			legs = append(legs, Leg{r.Remainder.Legs[i].Debit, r.Remainder.Legs[i].Credit, c.Capture})
		}
	}
	return legs
}

// declineAdjust returns the reasons to decline an adjustment of an open hold that is not overdue.
func (b *Books) declineAdjust(h *hold, op *Op, terms Terms) (must reasons) {
	before := h.remaining()
	isPaid := func(payer Leg) bool {
		return slices.ContainsFunc(h.Legs, func(leg Leg) bool { return leg.Credit == payer.Debit })
	}
	must.add(len(h.Legs) == 0 || slices.ContainsFunc(h.Legs, isPaid), HoldNotAdjustable, ID{})
	totals, increases := slices.Clone(before.Legs), []Leg(nil) // the remainders before the captures, and their changes
	for _, c := range op.Changes {
		if c.Leg >= len(totals) {
			must.add(true, ExceedsHold, ID{})
			continue
		}
		leg := &totals[c.Leg]
		total := sumOf(leg.Amount).plus(sumOf(c.Reserve))
		must.add(!total.fits(), Overflow, ID{})
		must.add(total.minus(sumOf(c.Capture)).negative(), ExceedsHold, ID{})
		leg.Amount, increases = int64(total.low), append(increases, Leg{leg.Debit, leg.Credit, c.Reserve})
	}
	if must != nil {
		return must
	}
	var extended []Leg
	if op.Until > before.Expires {
		extended = withAmounts(h.adjusted(op).Legs)
	}
	for _, leg := range slices.Concat(increases, extended) {
		if leg.Amount > 0 {
			must = append(must, b.declineLegs([]Leg{leg}, terms)...)
		}
	}
	for _, c := range b.netChanges(totals) {
		must.add(!c.net.fits(), Overflow, c.ID)
	}
	for _, leg := range extended {
		increases = append(increases, Leg{leg.Debit, leg.Credit, 0})
	}
	limits := b.declineIncreases(increases, extended)
	for _, c := range b.netChanges(increases) {
		limits.add(op.Party != 0 && !isPaid(Leg{Debit: c.ID}) && c.isBeyondAnyParty(), InsufficientFunds, c.ID)
	}
	ofPayers := slices.DeleteFunc(slices.Clone(limits), func(r Result) bool { return isPaid(Leg{Debit: r.DeclinedAccount}) })
	if op.Party != 0 && len(ofPayers) > 0 { // as in declinePartysPayers
		limits = ofPayers
	}
	return append(must, limits...)
}

// declineIncreases applies the limits to the net change in what a hold reserves. The payers of the extended legs need the funds even without an increase.
func (b *Books) declineIncreases(increases, extended []Leg) (must reasons) {
	for _, c := range b.netChanges(increases) {
		pays := func(leg Leg) bool { return leg.Debit == c.ID }
		if !slices.ContainsFunc(increases, pays) {
			must.add(!sumOf(c.Balance).plus(c.net).plus(c.incoming).fits(), Overflow, c.ID)
			continue
		}
		lowest := sumOf(c.Balance).plus(c.net).minus(sumOf(c.Held))
		must.add(!lowest.fits() || !sumOf(c.Held).minus(c.net).fits(), Overflow, c.ID)
		pastLimit := c.Overdraft != Unlimited && lowest.plus(sumOf(c.Overdraft)).negative()
		must.add(pastLimit && (c.net.negative() || slices.ContainsFunc(extended, pays)), InsufficientFunds, c.ID)
	}
	return must
}

// adjust applies an Adjust whose details have been checked.
func (b *Books) adjust(h *hold, r *Record, terms Terms) {
	b.move(r.Captures())
	after := h.adjusted(&r.Op)
	if withAmounts(after.Legs) == nil {
		b.end(h, r)
		return
	}
	b.reserve(h, -1)
	if h.Remainder == nil {
		h.adjustedIn = terms
	}
	h.Remainder, h.changedAt = after, r.Position
	b.reserve(h, 1)
	heap.Fix(&b.queue, h.place)
}

// declineConditions finds the first condition that does not hold.
func (b *Books) declineConditions(op *Op) reasons {
	for _, c := range op.Conditions {
		a := b.accounts[c.Account]
		if op.Party != 0 && b.Owner(c.Account) != op.Party {
			return reasons{{NotOwner, c.Account}}
		} else if a == nil {
			return reasons{{UnknownAccount, c.Account}}
		}
		value := map[Value]int64{BalanceValue: a.Balance, UnheldValue: a.Balance - a.Held, VersionValue: int64(a.Version)}[c.Value]
		if c.AtLeast != nil && value < *c.AtLeast || c.AtMost != nil && value > *c.AtMost {
			return reasons{{ConditionFailed, c.Account}}
		}
	}
	return nil
}

// swept returns the amount of an operation's sweep, or zero if it has none. It reports whether that amount fits in 64 bits.
func (b *Books) swept(op *Op) (amount int64, fits bool) {
	s := op.Sweep
	if s == nil || b.accounts[s.Debit] == nil {
		return 0, true
	}
	a := b.accounts[s.Debit]
	free := sumOf(a.Balance).minus(sumOf(a.Held)).minus(sumOf(s.Keep))
	for _, leg := range op.Legs {
		if leg.Credit == s.Debit {
			free = free.plus(sumOf(leg.Amount))
		}
		if leg.Debit == s.Debit {
			free = free.minus(sumOf(leg.Amount))
		}
	}
	switch {
	case free.negative():
		return 0, true
	case s.AtMost != nil && !free.minus(sumOf(*s.AtMost)).negative():
		return *s.AtMost, true
	case !free.fits():
		return math.MaxInt64, false
	}
	return int64(free.low), true
}

// WithSweep returns the operation's legs, and then its sweep as a leg of some amount, which may be zero.
func (op *Op) WithSweep(amount int64) []Leg {
	if op.Sweep == nil {
		return op.Legs
	}
	return append(slices.Clip(op.Legs), Leg{op.Sweep.Debit, op.Sweep.Credit, amount})
}

// Named returns the accounts that an applied record names, and so the statements on which it is a line. An account may come twice.
func (r *Record) Named() []ID {
	named := []ID{r.Account}
	if r.Kind == Opening {
		named[0] = r.ID
	}
	legs := slices.Concat(r.WithSweep(0), r.HoldLegs, r.Captures())
	if r.Kind == Adjust && r.Remainder != nil {
		legs = append(legs, withAmounts(r.Remainder.Legs)...)
	}
	for _, leg := range legs {
		named = append(named, leg.Debit, leg.Credit)
	}
	for _, c := range r.Conditions {
		named = append(named, c.Account)
	}
	return named
}
