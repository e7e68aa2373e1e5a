package blackbox

import (
	"math/big"
	"sort"
)

// The outcomes, spelled as the command line prints them.
const (
	applied           = "applied"
	insufficientFunds = "insufficient-funds"
	unknownDebit      = "unknown-debit-account"
	unknownCredit     = "unknown-credit-account"
	currencyMismatch  = "currency-mismatch"
	overflow          = "overflow"
	sameAccount       = "same-account"
	accountExists     = "account-exists"
	idConflict        = "id-conflict"
	tooManyAccounts   = "too-many-accounts"
)

const unlimited = -1 // as an overdraft

// A model is the ledger as docs/api.md describes it. It keeps every version of
// every account, so that it can answer a read at any position.
type model map[string][]version

type version struct {
	position uint64
	account  Account
}

// at returns an account as it was once the given position had been executed.
func (m model) at(id string, position uint64) Account {
	versions := m[id]
	n := sort.Search(len(versions), func(i int) bool { return versions[i].position > position })
	if n == 0 {
		return Account{}
	}
	return versions[n-1].account
}

func (m model) set(id string, position uint64, account Account) {
	m[id] = append(m[id], version{position, account})
}

// open executes an opening and returns its outcome. Full says that the ledger is at its limit on accounts.
func (m model) open(position uint64, op Op, full bool) string {
	switch {
	case m[op.ID] != nil:
		return accountExists
	case full:
		return tooManyAccounts
	}
	m.set(op.ID, position, Account{Currency: op.Currency, Overdraft: op.Overdraft})
	return applied
}

// transfer executes a transfer and returns its outcome.
func (m model) transfer(position uint64, op Op) string {
	debit, credit := m.at(op.Debit, position), m.at(op.Credit, position)
	debited := new(big.Int).Sub(big.NewInt(debit.Balance), big.NewInt(op.Amount))
	credited := new(big.Int).Add(big.NewInt(credit.Balance), big.NewInt(op.Amount))
	switch {
	case op.Debit == op.Credit:
		return sameAccount
	case debit == Account{}:
		return unknownDebit
	case credit == Account{}:
		return unknownCredit
	case debit.Currency != credit.Currency:
		return currencyMismatch
	case !debited.IsInt64() || !credited.IsInt64():
		return overflow
	case debit.Overdraft != unlimited && debited.Int64() < -debit.Overdraft:
		return insufficientFunds
	}
	debit.Balance, credit.Balance = debited.Int64(), credited.Int64()
	m.set(op.Debit, position, debit)
	m.set(op.Credit, position, credit)
	return applied
}
