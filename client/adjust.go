package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
)

// An Adjust changes an open hold, all or nothing. The hold keeps its id, and each of its legs has a remainder. Every Reserve
// applies first, then every Capture, and then Finish. A later [Resolve] or expiry acts only on the remainders.
//
// An increase is checked like a new hold, and a later deadline like a new hold of all that remains. A capture or a release within the
// remainder cannot fail, and beyond it gets [ExceedsHold]. The hold ends on Finish, or when nothing remains. It then counts as
// posted if anything was ever captured, and otherwise as voided.
type Adjust struct {
	ID        ID       // the idempotency key, which differs from the hold's
	Hold      ID       // of the transaction that made the hold
	HoldParty *Party   // as in [Resolve]
	Changes   []Change // at most one for each leg
	Finish    bool     // free what remains, and end the hold
	// Expires, unless it is zero, is the hold's new deadline. A hold that has a later one keeps that. Give the same time in every retry.
	Expires time.Time
	Memo    []byte  // optional; at most MaxMemoBytes
	After   *uint64 // optional, as in [Transfer]
}

// A Change is what an [Adjust] does to one leg. Its amounts are in minor units.
type Change struct {
	Leg     int   // its index in the hold, from 0
	Reserve int64 // is added to the leg's remainder; may be negative
	Capture int64 // is then moved, and taken from the remainder
}

// An Adjustment is the part of an [Adjust] for which an [Op] has no other field.
type Adjustment struct {
	Changes []Change
	Finish  bool
	Expires time.Time
}

// Op returns the adjustment as an operation for [Client.Submit].
func (a Adjust) Op() Op {
	return Op{Kind: KindAdjust, ID: a.ID, HoldID: a.Hold, HoldParty: a.HoldParty, Adjustment: &Adjustment{a.Changes, a.Finish, a.Expires}, Memo: a.Memo, After: a.After}
}

// Adjust increases, extends, releases or captures a hold, in whole or in part. It needs cluster version 7.
// The receipt and the errors are those of [Client.Transact].
func (c *Client) Adjust(ctx context.Context, adjust Adjust) (Receipt, error) {
	return c.submitOne(ctx, adjust.Op())
}

// A Remainder is what adjustments have left of a hold.
type Remainder struct {
	Legs     []Leg     // all the hold's legs, in their order, with what each still reserves; that may be zero
	Expires  time.Time // the hold's deadline
	Captured bool      // some adjustment has moved money
	// Partial says that the hold stays open, and that Legs has only the leg of each of the record's changes, in their order.
	// From cluster version 8, that is so in the record of an [Adjust] if the hold has more than 8 legs. [Client.GetHold] gives all the legs.
	Partial bool
}

// Ended reports whether nothing remains.
func (m *Remainder) Ended() bool {
	return !m.Partial && !slices.ContainsFunc(m.Legs, func(leg Leg) bool { return leg.Amount > 0 })
}

// Remaining returns what is left of an open hold, adjusted or not, given the record that a read of open holds has returned.
// For any record that made no hold it returns the zero value.
func (r *Record) Remaining() Remainder {
	switch {
	case r.Op.Hold == nil || r.Outcome != Applied:
		return Remainder{}
	case r.Remainder != nil:
		return *r.Remainder
	}
	return Remainder{Legs: r.Op.Legs, Expires: r.Op.Hold.Expires}
}

func (op *Op) adjust() (_ ledger.Op, err error) {
	a := op.Adjustment
	if a == nil {
		return ledger.Op{}, errors.New("the Adjustment is missing")
	}
	terms := ledger.AdjustTerms{Hold: ledger.ID(op.HoldID), HoldParty: op.HoldParty, Changes: make([]ledger.Change, len(a.Changes)), Finish: a.Finish, Memo: op.Memo}
	for i, c := range a.Changes {
		terms.Changes[i] = ledger.Change(c)
	}
	if !a.Expires.IsZero() {
		if terms.Expires, err = streamcodec.LaterDeadline(a.Expires); err != nil {
			return ledger.Op{}, err
		}
	}
	return ledger.NewAdjust(ledger.ID(op.ID), terms)
}

func publicAdjustment(t ledger.AdjustTerms) *Adjustment {
	a := &Adjustment{Finish: t.Finish}
	for _, c := range t.Changes {
		a.Changes = append(a.Changes, Change(c))
	}
	if t.Expires != 0 {
		a.Expires = time.Unix(0, t.Expires).UTC()
	}
	return a
}

func publicRemainder(m *ledger.Remainder) *Remainder {
	if m == nil {
		return nil
	}
	return &Remainder{publicLegs(m.Legs), time.Unix(0, m.Expires).UTC(), m.Captured, m.Partial}
}

// captured returns the legs along which an applied [Adjust] has moved money.
func (r *Record) captured() (legs []Leg) {
	for place, c := range r.Op.Adjustment.Changes {
		if r.Remainder != nil && !r.Remainder.Partial {
			place = c.Leg
		}
		if c.Capture > 0 && r.Remainder != nil && place < len(r.Remainder.Legs) {
			leg := r.Remainder.Legs[place]
			legs = append(legs, Leg{leg.Debit, leg.Credit, c.Capture})
		}
	}
	return legs
}
