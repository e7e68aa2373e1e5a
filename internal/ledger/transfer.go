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
// own (record.go) and a prefetch of their accounts (resolved.go).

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
	oneCurrency := true
	if !resolved.Known() {
		resolved.Parties = Parties{Debit: a.find(&op.Debit), Credit: a.find(&op.Credit)}
		if resolved.Known() {
			*resolved, oneCurrency = a.directory.resolve(resolved.Parties)
		}
	}
	if resolved.Known() {
		d.postTransfer(resolved.Parties, op.Amount)
	}
	switch {
	case resolved.Debit == resolved.Credit && op.Debit == op.Credit:
		return SameAccount
	case resolved.Debit == 0:
		return UnknownDebitAccount
	case resolved.Credit == 0:
		return UnknownCreditAccount
	case !oneCurrency:
		return CurrencyMismatch
	case a.plain(resolved.Debit) && a.plain(resolved.Credit):
		return a.checkFunds(resolved, op.Amount)
	}
	// The rules are those of a transaction with one leg.
	outcome, _ := a.checkParties(resolved.Parties, c)
	if outcome == Applied {
		outcome, _ = a.checkNets([]net{{resolved.Debit, wide(-op.Amount)}, {resolved.Credit, wide(op.Amount)}})
	}
	return outcome
}

// checkFunds is the fast path of [Accounts.checkNets], for two accounts that have no standing.
func (a *Accounts) checkFunds(accounts *Resolved, amount int64) Outcome {
	debit, credit := a.uncheckedBalance(accounts.Debit), a.uncheckedBalance(accounts.Credit)
	switch {
	case debit-amount > debit || credit+amount < credit:
		return Overflow
	case passes(debit-amount, accounts.overdraft):
		return InsufficientFunds
	}
	return Applied
}

func (a *Accounts) recallTransfer(d *Decision, r *StoredRecord) Outcome {
	if !a.has(r.Parties) {
		return UnknownDebitAccount
	}
	d.postTransfer(r.Parties, r.Op.Amount)
	return a.checkFunds(&Resolved{r.Parties, Unlimited}, r.Op.Amount)
}

func (d *Decision) postTransfer(accounts Parties, amount int64) {
	d.post(accounts.Debit, -amount)
	d.post(accounts.Credit, amount)
}

func (a *Accounts) warmTransfer(p Parties) int64 {
	if !a.has(p) {
		return 0
	}
	return a.touch(p.Debit) + a.touch(p.Credit)
}

func (a *Accounts) has(p Parties) bool { return a.directory.has(p.Debit) && a.directory.has(p.Credit) }
