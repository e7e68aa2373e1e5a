package ledger

import (
	"math"
	"math/bits"
)

// An operation is executed in two steps. [Accounts.Decide] holds every rule, and changes nothing.
// [Accounts.Apply] holds no rule, and is the only function that opens an account or moves money.
// Execution, the replay of a bookmark and an offline verification all end in Apply.

const (
	// DefaultMaxAccounts is the default limit on accounts. That many take 6.8 GB of memory.
	DefaultMaxAccounts = 100_000_000
	// NoAccountLimit is a limit on accounts that is never reached.
	NoAccountLimit = math.MaxInt64
)

// Effects are the changes that one operation makes. The zero value changes nothing, and is what a
// refused operation has.
type Effects struct {
	opening *Op     // the operation that opens an account, or nil
	parties Parties // the accounts between which money moves
	amount  int64   // in minor units; 0 if no money moves
}

// Execute decides a new operation and applies its effects. Its arguments are those of Decide.
func (a *Accounts) Execute(op *Op, resolved *Resolved, maxAccounts int64) Outcome {
	outcome, effects := a.Decide(op, resolved, maxAccounts)
	a.Apply(effects)
	return outcome
}

// Decide returns the outcome and the effects that a new operation would have now, if at most
// maxAccounts may be opened. It does not change the accounts.
//
// The resolved argument is what [Directory.Resolve] gave for the operation, or zero. Decide fills
// in the parties that exist. A transfer in short form must be either resolved or expanded.
func (a *Accounts) Decide(op *Op, resolved *Resolved, maxAccounts int64) (Outcome, Effects) {
	if op.Kind == OpenAccount {
		return a.decideOpening(op, maxAccounts)
	}
	oneCurrency := true
	if !resolved.Known() {
		resolved.Parties = Parties{Debit: a.find(&op.Debit), Credit: a.find(&op.Credit)}
		if resolved.Known() {
			*resolved, oneCurrency = a.directory.resolve(resolved.Parties)
		}
	}
	switch {
	case resolved.Debit == resolved.Credit && op.Debit == op.Credit:
		return SameAccount, Effects{}
	case resolved.Debit == 0:
		return UnknownDebitAccount, Effects{}
	case resolved.Credit == 0:
		return UnknownCreditAccount, Effects{}
	case !oneCurrency:
		return CurrencyMismatch, Effects{}
	}
	if outcome := a.checkFunds(resolved, op.Amount); outcome != Applied {
		return outcome, Effects{}
	}
	return Applied, Effects{parties: resolved.Parties, amount: op.Amount}
}

func (a *Accounts) decideOpening(op *Op, maxAccounts int64) (Outcome, Effects) {
	switch {
	case a.find(&op.ID) != 0:
		return AccountExists, Effects{}
	case int64(a.directory.count) >= maxAccounts:
		return TooManyAccounts, Effects{}
	}
	return Applied, Effects{opening: op}
}

// checkFunds returns Applied if the balances allow a transfer, or else the reason why they don't.
func (a *Accounts) checkFunds(resolved *Resolved, amount int64) Outcome {
	from, to := a.Balance(resolved.Debit), a.Balance(resolved.Credit)
	switch {
	case from < math.MinInt64+amount || to > math.MaxInt64-amount:
		return Overflow
	case resolved.overdraft != Unlimited && from-amount < -resolved.overdraft:
		return InsufficientFunds
	}
	return Applied
}

// Apply makes the changes that Decide returned. The accounts must not have changed in between.
func (a *Accounts) Apply(e Effects) {
	if op := e.opening; op != nil {
		a.add(attributes{id: op.ID, overdraft: op.Overdraft, currency: op.Currency})
		table := a.directory.table
		table.insert(table.hash(&op.ID), Ordinal(a.directory.count), func(Ordinal) bool { return false })
	}
	if e.amount != 0 {
		a.addToBalance(e.parties.Debit, -e.amount)
		a.addToBalance(e.parties.Credit, e.amount)
	}
}

// Redo applies the effects that a block of history records. It trusts the recorded outcomes, and so
// need not read any account's attributes. It stops and reports false if an effect is impossible.
func (a *Accounts) Redo(records []StoredRecord) bool {
	for i := range records {
		a.warmRecord(&records[i])
	}
	for i := range records {
		r := &records[i]
		if r.Outcome != Applied {
			continue
		}
		effects, possible := a.recordedEffects(r)
		if !possible {
			return false
		}
		a.Apply(effects)
	}
	return true
}

// recordedEffects returns the effects of a record whose outcome is Applied.
func (a *Accounts) recordedEffects(r *StoredRecord) (effects Effects, possible bool) {
	if r.Op.Kind == OpenAccount {
		outcome, effects := a.decideOpening(&r.Op, NoAccountLimit)
		return effects, outcome == Applied
	}
	possible = a.has(r.Parties) && a.checkFunds(&Resolved{r.Parties, Unlimited}, r.Op.Amount) == Applied
	return Effects{parties: r.Parties, amount: r.Op.Amount}, possible
}

func (a *Accounts) has(p Parties) bool { return p.Known() && a.directory.Holds(p) }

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

// BalanceDigest combines the balances of two accounts that exist, for the running state hash.
func (a *Accounts) BalanceDigest(p Parties) uint64 {
	return uint64(a.Balance(p.Debit)) ^ bits.RotateLeft64(uint64(a.Balance(p.Credit)), 32)
}
