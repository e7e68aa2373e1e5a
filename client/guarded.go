package client

import (
	"context"
	"errors"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

// MaxConditions is the most conditions in one [Guarded].
const MaxConditions = ledger.MaxConditions

// A Guarded is a transaction with conditions and an optional sweep, under the transaction's id.
type Guarded struct {
	Transaction Transaction // may be a hold, unless there is a sweep
	// Conditions test the accounts just before the transaction. The first that is false gives [ConditionFailed], and is the receipt's DeclinedAccount.
	Conditions []Condition
	Sweep      *Sweep
}

// A Guard is the part of a [Guarded] for which an [Op] has no other field.
type Guard struct {
	Conditions []Condition
	Sweep      *Sweep
}

// A Value is what a [Condition] tests of an [Account].
type Value uint8

// The values.
const (
	ValueBalance = Value(ledger.BalanceValue)
	ValueUnheld  = Value(ledger.UnheldValue) // Balance - Held
	ValueVersion = Value(ledger.VersionValue)
)

func (v Value) String() string { return ledger.Value(v).String() }

// A Condition needs at least one bound. Both are inclusive, so equal bounds mean "only if it is as I read it".
type Condition struct {
	Account         ID
	Value           Value
	AtLeast, AtMost *int64
}

// A Sweep is a last leg whose amount the ledger computes: the debit account's balance after the other legs, less what is held, less Keep.
// It moves at least zero, and is checked like any leg. [Record.Swept] has the amount.
type Sweep struct {
	Debit, Credit ID
	Keep          int64  // in minor units
	AtMost        *int64 // optional: the most to move
}

// Op returns the guarded transaction as an operation for [Client.Submit].
func (g Guarded) Op() Op {
	op := g.Transaction.Op()
	op.Kind, op.Guard = KindGuarded, &Guard{g.Conditions, g.Sweep}
	return op
}

// TransactGuarded commits a guarded transaction. It needs cluster version 7. The receipt and the errors are those of
// [Client.Transact]. [Client.Lookup] tells how much a sweep has moved.
func (c *Client) TransactGuarded(ctx context.Context, guarded Guarded) (Receipt, error) {
	return c.submitOne(ctx, guarded.Op())
}

func (op *Op) appendGuarded(b []byte, terms *ledger.TransactionTerms) ([]byte, error) {
	if op.Guard == nil {
		return nil, errors.New("the Guard is missing")
	}
	var guard ledger.Guard
	for _, c := range op.Guard.Conditions {
		guard.Conditions = append(guard.Conditions, ledger.Condition{
			Account: ledger.ID(c.Account), Value: ledger.Value(c.Value), AtLeast: ledger.BoundOf(c.AtLeast), AtMost: ledger.BoundOf(c.AtMost),
		})
	}
	if s := op.Guard.Sweep; s != nil {
		guard.Sweep = ledger.Sweep{Debit: ledger.ID(s.Debit), Credit: ledger.ID(s.Credit), Keep: s.Keep, AtMost: ledger.BoundOf(s.AtMost)}
		if !guard.Sweep.Exists() {
			return nil, ledger.ErrSweepLacksAccount
		}
	}
	return ledger.AppendGuarded(b, ledger.ID(op.ID), terms, &guard)
}

func publicGuard(g ledger.Guard) *Guard {
	public := new(Guard)
	for _, c := range g.Conditions {
		public.Conditions = append(public.Conditions, Condition{ID(c.Account), Value(c.Value), c.AtLeast.Pointer(), c.AtMost.Pointer()})
	}
	if s := &g.Sweep; s.Exists() {
		public.Sweep = &Sweep{ID(s.Debit), ID(s.Credit), s.Keep, s.AtMost.Pointer()}
	}
	return public
}
