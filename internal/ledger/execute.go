package ledger

import (
	"math/bits"
	"runtime"
)

// An operation is executed in two steps. [Accounts.Decide] asks the operation's kind for a
// [Decision], and changes nothing. [Accounts.Apply] knows no kind and no rule, and is the only
// function that opens an account or moves money. Execution, the replay of a bookmark and an offline
// verification all end in Apply.

// A Decision is an operation's outcome, and the effects that the operation has if the outcome is
// Applied. Decide reuses a Decision's memory, so keep one for many operations.
type Decision struct {
	Outcome  Outcome
	opened   []attributes
	postings []posting
}

// A posting is an operation's net change to one balance, as in double-entry bookkeeping. The postings of
// an applied operation name each account once, and sum to zero in each currency.
type posting struct {
	account   Ordinal
	change    int64 // in minor units
	overdraft int64 // how far below zero this change may take the balance, or Unlimited
}

func (d *Decision) reset() {
	d.Outcome, d.opened, d.postings = 0, d.opened[:0], d.postings[:0]
}

func (d *Decision) post(account Ordinal, change, overdraft int64) {
	d.postings = append(d.postings, posting{account, change, overdraft})
}

// checkFunds returns Applied if the balances allow all the postings, or else the reason why they don't.
func (a *Accounts) checkFunds(postings []posting) Outcome {
	outcome := Applied
	for i := range postings {
		p := &postings[i]
		before := a.Balance(p.account)
		after := before + p.change
		if (after < before) != (p.change < 0) {
			return Overflow
		}
		if p.overdraft != Unlimited && after < -p.overdraft {
			outcome = InsufficientFunds
		}
	}
	return outcome
}

// Apply makes a decision's changes, if its outcome is Applied. The accounts must not have changed since Decide.
func (a *Accounts) Apply(d *Decision) {
	if d.Outcome != Applied {
		return
	}
	for i := range d.opened {
		a.add(d.opened[i])
		table := a.directory.table
		table.insert(table.hash(&d.opened[i].id), Ordinal(a.directory.count), func(Ordinal) bool { return false })
	}
	for i := range d.postings {
		a.addToBalance(d.postings[i].account, d.postings[i].change)
	}
}

// BalanceDigest combines the balances that a decision's postings name, for the running state hash.
// Any one wrong balance changes the digest. It reports false if there are no postings.
func (a *Accounts) BalanceDigest(d *Decision) (digest uint64, ok bool) {
	for i := range d.postings {
		digest ^= bits.RotateLeft64(uint64(a.Balance(d.postings[i].account)), 32*i)
	}
	return digest, len(d.postings) > 0
}

// Execute decides a new operation and applies its effects. Its arguments are those of Decide.
func (a *Accounts) Execute(op *Op, resolved *Resolved, maxAccounts int64) Outcome {
	a.Decide(&a.decision, op, resolved, maxAccounts)
	a.Apply(&a.decision)
	return a.decision.Outcome
}

// Redo applies the effects that a block of history records. It trusts the recorded outcomes.
// It stops and reports false if an effect is impossible.
func (a *Accounts) Redo(records []StoredRecord) bool {
	touched := int64(0)
	for i := range records {
		touched += a.warm(&records[i].Op, records[i].Parties)
	}
	runtime.KeepAlive(touched)
	for i := range records {
		r := &records[i]
		if r.Outcome != Applied {
			continue
		}
		a.recall(&a.decision, r)
		if a.decision.Outcome != Applied {
			return false
		}
		a.Apply(&a.decision)
	}
	return true
}

// Reexecute executes a record's operation again under all the rules, and returns the outcome for
// the caller to compare. History does not say what the limit on accounts was at the time. So the
// limit counts as reached exactly when the record says so.
func (a *Accounts) Reexecute(r *Record) Outcome {
	maxAccounts := int64(NoAccountLimit)
	if r.Outcome == TooManyAccounts {
		maxAccounts = 0
	}
	return a.Execute(&r.Op, new(Resolved), maxAccounts)
}
