package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
)

// A [Transfer] moves an amount from one account to another of the same currency.
//
//	terms: debit, credit, uvarint(amount), uvarint(len(memo)), memo
//
// Nearly every operation is a transfer, so transfers alone also have a form of record of their
// own (record.go), and are executed straight from a [Plan].

// MaxMemoBytes bounds an operation's memo.
const MaxMemoBytes = 1024

// Parties are the accounts that a transfer names.
type Parties struct{ Debit, Credit Ordinal }

// Known reports whether both accounts exist.
func (p Parties) Known() bool { return p.Debit != 0 && p.Credit != 0 }

func (op *Op) validateTransfer() error {
	switch {
	case op.Amount <= 0:
		return notPositive(op.Amount)
	case op.Currency != Currency{} || op.Overdraft != 0:
		return errors.New("a transfer takes no currency or overdraft: those belong to its accounts")
	}
	return op.validateMemo()
}

func notPositive(amount int64) error {
	return fmt.Errorf("amount %d is not positive: to move money the other way, swap debit and credit", amount)
}

func (op *Op) sameTransfer(other *Op) bool {
	return op.Debit == other.Debit && op.Credit == other.Credit && op.Amount == other.Amount && bytes.Equal(op.Memo, other.Memo)
}

func (op *Op) appendTransfer(b []byte) []byte {
	return op.appendAmountAndMemo(appendID(appendID(b, &op.Debit), &op.Credit))
}

func (op *Op) appendAmountAndMemo(b []byte) []byte {
	return op.appendMemo(binary.AppendUvarint(b, uint64(op.Amount)))
}

func (op *Op) decodeTransfer(b []byte) (rest []byte, ok bool) {
	if len(b) < 2*idBytes {
		return nil, false
	}
	op.Debit, op.Credit = ID(b), ID(b[idBytes:])
	return op.decodeAmountAndMemo(b[2*idBytes:])
}

func (op *Op) decodeAmountAndMemo(b []byte) (rest []byte, ok bool) {
	amount, rest, _ := uvarint(b)
	op.Amount = int64(amount)
	rest, ok = op.decodeMemo(rest)
	return rest, ok && op.Amount > 0
}

// describeTransfer names an account by its ordinal if this directory does not have the account yet.
func (d Directory) describeTransfer(op *Op, named Parties) string {
	if !d.Holds(named) {
		return fmt.Sprintf("debit_ordinal=%d credit_ordinal=%d amount=%d memo=%q", named.Debit, named.Credit, op.Amount, op.Memo)
	}
	d.Expand(op, named)
	return fmt.Sprintf("debit=%v credit=%v amount=%d memo=%q", op.Debit, op.Credit, op.Amount, op.Memo)
}

func (a *Accounts) decideTransfer(d *Decision, op *Op, resolved *Resolved, c *Context) Outcome {
	if !resolved.Known() {
		resolved.Parties = Parties{Debit: a.find(&op.Debit), Credit: a.find(&op.Credit)}
	}
	switch p := resolved.Parties; {
	case p.Known():
		d.postTransfer(p, op.Amount)
		return a.checkTransfer(p, a.row(p.Debit), a.row(p.Credit), op.Amount, c)
	case !a.mayDebit(p.Debit, c):
		return NotOwner
	case op.Debit == op.Credit:
		return SameAccount
	case p.Debit == 0:
		return UnknownDebitAccount
	}
	return UnknownCreditAccount
}

// ExecuteTransfer decides and applies operation i of a plan, for which [Plan.IsTransferWithin] holds.
func (a *Accounts) ExecuteTransfer(plan *Plan, i int, c *Context) Outcome {
	p, amount := plan.steps[i].named, plan.steps[i].amount
	debit, credit := a.row(p.Debit), a.row(p.Credit)
	outcome := a.checkTransfer(p, debit, credit, amount, c)
	if outcome == Applied {
		a.addToBalance(p.Debit, debit, -amount)
		a.addToBalance(p.Credit, credit, amount)
	}
	return outcome
}

// checkTransfer has the rules of a transfer between two accounts that exist, given their rows. They are those of a
// transaction with one leg, and need no wide arithmetic unless an account has a standing.
func (a *Accounts) checkTransfer(p Parties, debit, credit *accountRow, amount int64, c *Context) Outcome {
	plain := (debit.terms|credit.terms)>>rowStandingShift == 0 && debit.intact() && credit.intact()
	switch {
	case c.Writer.party != 0 && (!plain || debit.extra() != uint32(c.Writer.party)) && !a.mayDebit(p.Debit, c):
		return NotOwner
	case !plain || p.Debit == p.Credit || !sameCurrency(debit, credit) || overflows(debit, credit, amount):
		return a.checkLeg(p, amount, c)
	case a.overdrawn(p.Debit, debit, debit.balance-amount) || debit.balance-amount < -maxPartyOverdraft && c.Writer.party != 0:
		return InsufficientFunds
	}
	return Applied
}

func (a *Accounts) checkLeg(p Parties, amount int64, c *Context) Outcome {
	outcome, _ := a.checkParties(p, c)
	if outcome == Applied {
		outcome, _ = a.checkNetsFor(c, []net{{account: p.Debit, change: wide(-amount)}, {account: p.Credit, change: wide(amount)}})
	}
	return outcome
}

func overflows(debit, credit *accountRow, amount int64) bool {
	return debit.balance-amount > debit.balance || credit.balance+amount < credit.balance
}

func (a *Accounts) recallTransfer(d *Decision, r *StoredRecord) Outcome {
	if !a.has(r.Parties) {
		return UnknownDebitAccount
	}
	d.postTransfer(r.Parties, r.Op.Amount)
	if overflows(a.row(r.Parties.Debit), a.row(r.Parties.Credit), r.Op.Amount) {
		return Overflow
	}
	return Applied
}

func (d *Decision) postTransfer(accounts Parties, amount int64) {
	d.post(accounts.Debit, -amount)
	d.post(accounts.Credit, amount)
}

func (a *Accounts) has(p Parties) bool { return a.directory.has(p.Debit) && a.directory.has(p.Credit) }
