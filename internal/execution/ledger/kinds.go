package ledger

import (
	"bytes"
	"errors"
	"fmt"
)

// This file has every dispatch on an operation's kind, and no rule. Each kind has a file of its own,
// such as transfer.go. To add a kind, write its file and add its constant here. Lint then names each
// switch that lacks the kind, here and in the API.
//
// These are switches, and not a table of functions, because an [Op] that is passed
// to a function value escapes to the heap.

// A Kind says what an operation does.
type Kind uint8

// The kinds of operation. Their numbers are stored on disk. Numbers 3, 10 and 13 are short forms: see short.go.
const (
	OpenAccount Kind = 1
	Transfer    Kind = 2

	// These need cluster version 5.
	Transaction Kind = 4
	Resolve     Kind = 5
	Amend       Kind = 6
	Cut         Kind = 7

	// Only the ledger writes these, and their id is that of a hold. See ending.go.
	Expiry  Kind = 8 // the hold has reached its deadline
	HoldEnd Kind = 9 // the Resolve or Adjust at the position before has ended the hold; this record changes nothing

	// These need cluster version 7.
	Adjust  Kind = 11
	Guarded Kind = 12
	Assign  Kind = 14
)

func (k Kind) String() string {
	switch k {
	case OpenAccount:
		return "open-account"
	case Transfer:
		return "transfer"
	case Transaction:
		return "transaction"
	case Resolve:
		return "resolve"
	case Amend:
		return "amend"
	case Cut:
		return "cut"
	case Expiry:
		return "expiry"
	case HoldEnd:
		return "hold-end"
	case Adjust:
		return "adjust"
	case Guarded:
		return "guarded"
	case Assign:
		return "assign"
	}
	return fmt.Sprintf("kind-%d", uint8(k))
}

// IDNamesAccount reports whether an operation's id lives on as the id of an account.
func (k Kind) IDNamesAccount() bool {
	switch k {
	case OpenAccount:
		return true
	case Transfer, Transaction, Resolve, Amend, Cut, Expiry, HoldEnd, Adjust, Guarded, Assign:
	}
	return false
}

// EndsHold reports whether this is a kind of record that the ledger writes itself when a hold ends. No client may send one.
func (k Kind) EndsHold() bool { return k == Expiry || k == HoldEnd }

// HasLegs reports whether an operation's terms begin with those of a [Transaction].
func (k Kind) HasLegs() bool { return k == Transaction || k == Guarded }

// NamesHold reports whether an operation acts on the open hold that [Op.Hold] names, and may end that hold.
func (k Kind) NamesHold() bool { return k == Resolve || k == Adjust }

// NeedsVersion7 reports whether a kind is one that the frozen cluster versions lack.
func (k Kind) NeedsVersion7() bool { return k > HoldEnd }

// validateTerms checks an operation's terms, which are all its fields but the kind and the id.
func (op *Op) validateTerms() error {
	switch op.Kind {
	case OpenAccount:
		return op.validateOpening()
	case Transfer:
		return op.validateTransfer()
	case Transaction, Resolve, Amend, Adjust, Guarded, Assign: // their constructors have checked the rest
		if len(op.terms) == 0 {
			return fmt.Errorf("the %v has no terms", op.Kind)
		}
		return op.validateMemo()
	case Cut:
		if len(op.Memo) > 0 {
			return errors.New("a cut takes no memo")
		}
		return nil
	case Expiry, HoldEnd:
		return fmt.Errorf("only the cluster writes a record of the kind %v: to end a hold, resolve it", op.Kind)
	}
	return errors.New("an operation must open an account, or be a transfer, transaction, guarded transaction, resolve, adjust, amend, assign or cut")
}

// sameTerms compares two valid operations of one kind.
func (op *Op) sameTerms(other *Op) bool {
	switch op.Kind {
	case OpenAccount:
		return op.sameOpening(other)
	case Transfer:
		return op.sameTransfer(other)
	case Transaction, Resolve, Amend, Cut, Expiry, HoldEnd, Adjust, Guarded, Assign:
		return bytes.Equal(op.terms, other.terms) && bytes.Equal(op.Memo, other.Memo)
	}
	return false
}

// appendTerms writes an encoding that delimits itself, and that is equal for equal terms.
func (op *Op) appendTerms(b []byte) []byte {
	switch op.Kind {
	case OpenAccount:
		return op.appendOpening(b)
	case Transfer:
		return op.appendTransfer(b)
	case Transaction, Resolve, Amend, Adjust, Guarded, Assign:
		return op.appendMemo(append(b, op.terms...))
	case Cut, Expiry, HoldEnd:
	}
	return b
}

// decodeTerms fills in an operation that has only its kind and id. It accepts only valid terms.
func (op *Op) decodeTerms(b []byte) (rest []byte, ok bool) {
	switch op.Kind {
	case OpenAccount:
		return op.decodeOpening(b)
	case Transfer:
		return op.decodeTransfer(b)
	case Transaction, Guarded:
		_, rest, ok = op.decodeTransaction(b)
		return rest, ok
	case Resolve:
		return op.decodeResolve(b)
	case Adjust:
		return op.decodeAdjust(b)
	case Amend:
		return op.decodeAmend(b)
	case Assign:
		return op.decodeAssign(b)
	case Cut, Expiry, HoldEnd:
		return b, true
	}
	return nil, false
}

// DescribeTerms lists the terms of an operation from the log for an operator, as key=value pairs.
func (d Directory) DescribeTerms(op *Op, named Parties) string {
	switch op.Kind {
	case OpenAccount:
		return op.describeOpening()
	case Transfer:
		return d.describeTransfer(op, named)
	case Transaction:
		return d.describeTransaction(op, named)
	case Guarded:
		return d.describeTransaction(op, named) + op.describeGuard()
	case Adjust:
		return op.describeAdjust()
	case Resolve:
		return op.describeResolve()
	case Amend:
		return op.describeAmend()
	case Assign:
		return op.describeAssign()
	case Cut, Expiry, HoldEnd:
	}
	return ""
}

// Decide sets d to the outcome and the effects that a new operation would have now. It does not change the accounts.
//
// The resolved argument is what [Directory.Resolve] gave for the operation, or zero. Decide fills
// in the parties of a transfer that exist. A transfer in short form must be either resolved or expanded.
func (a *Accounts) Decide(d *Decision, op *Op, resolved *Resolved, c *Context) {
	d.reset()
	if c.Writer.party != 0 && !op.Kind.openToParties() && !op.Kind.EndsHold() {
		d.Outcome = NotOwner // the API has refused it already
		return
	}
	switch op.Kind {
	case OpenAccount:
		d.Outcome = a.decideOpening(d, op, c.MaxAccounts)
	case Transfer:
		d.Outcome = a.decideTransfer(d, op, resolved, c)
	case Transaction, Guarded:
		d.Outcome = a.decideTransaction(d, op, resolved, c)
	case Resolve:
		d.Outcome = a.decideResolve(d, op, c)
	case Adjust:
		d.Outcome = a.decideAdjust(d, op, c)
	case Amend:
		d.Outcome = a.decideAmend(d, op)
	case Assign:
		d.Outcome = a.decideAssign(d, op)
	case Cut:
		d.Outcome = a.decideCut(d, c)
	case Expiry:
		d.Outcome = a.decideExpiry(d, op, c)
	case HoldEnd:
		d.Outcome = Applied
	}
}

// recall sets d to the effects of a record whose outcome is Applied. For a transfer it checks
// only that they are possible, and so need not read any account's attributes.
func (a *Accounts) recall(d *Decision, r *StoredRecord) {
	if r.Op.Kind != Transfer {
		a.Decide(d, &r.Op, new(Resolved), new(r.context()))
		return
	}
	d.reset()
	d.Outcome = a.recallTransfer(d, r)
}

// list tells a [Lookahead] what its latest operation will touch.
func (a *Accounts) list(l *Lookahead, op *Op, named Parties) {
	switch op.Kind {
	case OpenAccount:
		l.lines = a.directory.table.appendLines(l.lines, a.directory.table.hash(&op.ID))
	case Transfer:
		l.parties = append(l.parties, named)
	case Transaction, Guarded:
		a.listTransaction(l, op)
	case Resolve, Adjust:
		l.resolves = append(l.resolves, listedResolve{holdOf(op.terms, op.Party), l.count - 1})
	case Amend, Cut, Expiry, HoldEnd, Assign:
	}
}
