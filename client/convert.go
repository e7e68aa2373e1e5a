package client

import (
	"errors"
	"fmt"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
)

// This file converts between the public types and the ledger's.

// opBytes is an upper bound on the encoded size of an operation, not counting its memo, reference, legs, changes and guard.
const opBytes = 64

func (op *Op) size() int {
	items := len(op.Legs)
	if op.Guard != nil {
		items += len(op.Guard.Conditions) + 2
	} else if op.Adjustment != nil {
		items += len(op.Adjustment.Changes)
	}
	return opBytes + len(op.Memo) + len(op.Reference) + items*ledger.MaxLegBytes
}

// appendTo validates the operation, and appends its encoding.
func (op *Op) appendTo(b []byte) ([]byte, error) {
	if field := op.strayField(); field != "" {
		return nil, fmt.Errorf("an operation of the kind %v takes no %s", op.Kind, field)
	}
	var made ledger.Op
	var err error
	switch op.Kind {
	case KindTransaction, KindGuarded:
		return op.appendTransaction(b)
	case KindResolve:
		return ledger.AppendResolve(b, ledger.ID(op.ID), ledger.ResolveTerms{Hold: ledger.ID(op.HoldID), HoldParty: op.HoldParty, Action: ledger.Action(op.Action), Memo: op.Memo})
	case KindAmend:
		made, err = op.amend()
	case KindAdjust:
		made, err = op.adjust()
	case KindAssign:
		made, err = op.assign()
	default:
		made.Kind, made.ID, made.Memo = ledger.Kind(op.Kind), ledger.ID(op.ID), op.Memo
		made.Debit, made.Credit, made.Amount = ledger.ID(op.Debit), ledger.ID(op.Credit), op.Amount
		made.Currency, made.Overdraft = ledger.Currency(op.Currency), op.Overdraft
		err = made.Validate()
	}
	if err != nil {
		return nil, err
	}
	return made.Append(b), made.CheckAccounts()
}

// strayField names the fields of another kind that are set. To ignore those would, for example, move
// the money of a transfer that was meant as a hold.
func (op *Op) strayField() string {
	switch {
	case !ledger.Kind(op.Kind).HasLegs() && (op.Legs != nil || op.Hold != nil || op.Reference != "" || op.RefersTo != ID{}):
		return "Legs, Hold, Reference or RefersTo"
	case op.Kind != KindResolve && (op.Action != 0 || (op.HoldID != ID{} || op.HoldParty != nil) && op.Kind != KindAdjust):
		return "HoldID, HoldParty or Action"
	case op.Kind != KindAdjust && op.Adjustment != nil:
		return "Adjustment"
	case op.Kind != KindGuarded && op.Guard != nil:
		return "Guard"
	case op.Kind != KindAmend && op.Amendment != nil:
		return "Amendment"
	case op.Kind != KindAssign && op.Assignment != nil:
		return "Assignment"
	case op.Kind <= KindTransfer: // the ledger checks the rest of these
	case op.Amount != 0 || op.Debit != ID{} || op.Credit != ID{}:
		return "Debit, Credit or Amount"
	case op.Overdraft != 0 || op.Currency != Currency{}:
		return "Currency or Overdraft"
	}
	return ""
}

func (op *Op) appendTransaction(b []byte) (_ []byte, err error) {
	terms := ledger.TransactionTerms{Legs: make([]ledger.Leg, 0, 8), Memo: op.Memo, Reference: op.Reference, RefersTo: ledger.ID(op.RefersTo)}
	if len(op.Legs) > cap(terms.Legs) { // a few fit on the stack
		terms.Legs = make([]ledger.Leg, 0, len(op.Legs))
	}
	for _, leg := range op.Legs {
		terms.Legs = append(terms.Legs, ledger.Leg{Debit: ledger.ID(leg.Debit), Credit: ledger.ID(leg.Credit), Amount: leg.Amount})
	}
	if op.Hold != nil {
		if terms.Expires, err = streamcodec.HoldDeadline(op.Hold.Expires); err != nil {
			return nil, err
		}
	}
	if op.Kind == KindGuarded {
		return op.appendGuarded(b, &terms)
	}
	return ledger.AppendTransaction(b, ledger.ID(op.ID), &terms)
}

func (op *Op) amend() (ledger.Op, error) {
	a := op.Amendment
	if a == nil {
		return ledger.Op{}, errors.New("the Amendment is missing")
	}
	return ledger.NewAmend(ledger.ID(op.ID), ledger.AmendTerms{
		Account: ledger.ID(a.Account), IfVersion: a.IfVersion, Overdraft: a.Overdraft,
		DebitsBlocked: a.DebitsBlocked, CreditsBlocked: a.CreditsBlocked, Close: a.Close, Memo: op.Memo,
	})
}

func publicAccount(a *ledger.Account) Account {
	return Account{
		ID: ID(a.ID), Currency: Currency(a.Currency), Overdraft: a.Overdraft, Balance: a.Balance,
		Held: a.Held, Version: a.Version, DebitsBlocked: a.DebitsBlocked, CreditsBlocked: a.CreditsBlocked, Closed: a.Closed, Party: a.Party,
	}
}

// RecordOf converts a record that the command line has read from an archive. Applications have no use for it.
func RecordOf(stored *ledger.Record) *Record {
	r := new(Record)
	r.set(stored)
	return r
}

// set fills in a record that is zero.
func (r *Record) set(from *ledger.Record) {
	r.Position, r.Time, r.Outcome = uint64(from.Position), from.Time, Outcome(from.Outcome)
	r.Writer, r.Front, r.Party = from.Writer.Name, from.Writer.Front, from.Op.Party
	r.HoldLegs, r.DeclinedAccount = publicLegs(from.HoldLegs), ID(from.DeclinedAccount)
	r.HoldReference, r.Swept, r.Remainder = from.HoldReference, from.Swept, publicRemainder(from.Remainder)
	op := &r.Op
	op.Kind, op.ID, op.Memo = Kind(from.Op.Kind), ID(from.Op.ID), from.Op.Memo
	switch op.Kind {
	case KindOpenAccount:
		op.Currency, op.Overdraft = Currency(from.Op.Currency), from.Op.Overdraft
	case KindTransfer:
		op.Debit, op.Credit, op.Amount = ID(from.Op.Debit), ID(from.Op.Credit), from.Op.Amount
	case KindTransaction, KindGuarded:
		t := from.Op.Transaction()
		op.Legs, op.Reference, op.RefersTo = publicLegs(t.Legs), t.Reference, ID(t.RefersTo)
		if t.Expires != 0 {
			op.Hold = &Hold{Expires: time.Unix(0, t.Expires).UTC()}
		}
		if op.Kind == KindGuarded {
			op.Guard = publicGuard(from.Op.Guard())
		}
	case KindAdjust:
		t := from.Op.Adjust()
		op.HoldID, op.HoldParty, op.Adjustment = ID(t.Hold), t.HoldParty, publicAdjustment(t)
	case KindResolve:
		t := from.Op.Resolve()
		op.HoldID, op.HoldParty, op.Action = ID(t.Hold), t.HoldParty, Action(t.Action)
	case KindAmend:
		t := from.Op.Amend()
		op.Amendment = &Amendment{ID(t.Account), t.IfVersion, t.Overdraft, t.DebitsBlocked, t.CreditsBlocked, t.Close}
	case KindAssign:
		t := from.Op.Assign()
		op.Assignment = &Assignment{ID(t.Account), t.Party}
	case KindCut, KindExpiry, KindHoldEnd:
	}
}

func publicLegs(legs []ledger.Leg) []Leg {
	if len(legs) == 0 {
		return nil
	}
	public := make([]Leg, len(legs))
	for i, leg := range legs {
		public[i] = Leg{ID(leg.Debit), ID(leg.Credit), leg.Amount}
	}
	return public
}
