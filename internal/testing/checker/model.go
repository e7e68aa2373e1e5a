package checker

import (
	"errors"
	"math"

	"github.com/ledgerlog/ledgerlog/internal/load/recording"
)

// A modelAccount is an account in the checker's model of the ledger.
type modelAccount struct {
	open    bool
	balance int64
}

// transfer applies the ledger's rule for a transfer as the API documents it. It was written
// independently of the server's code, and changes the two accounts only if the outcome is Applied.
func transfer(s *recording.Script, t recording.Terms, debit, credit *modelAccount) recording.Outcome {
	debitCurrency, overdraft := s.Attributes(t.Debit)
	creditCurrency, _ := s.Attributes(t.Credit)
	switch {
	case t.Debit == t.Credit:
		return recording.SameAccount
	case !debit.open:
		return recording.UnknownDebitAccount
	case !credit.open:
		return recording.UnknownCreditAccount
	case debitCurrency != creditCurrency:
		return recording.CurrencyMismatch
	case debit.balance < math.MinInt64+t.Amount || credit.balance > math.MaxInt64-t.Amount:
		return recording.Overflow
	case overdraft != recording.Unlimited && debit.balance-t.Amount < -overdraft:
		return recording.InsufficientFunds
	}
	debit.balance -= t.Amount
	credit.balance += t.Amount
	return recording.Applied
}

// A model is the state of the script's accounts.
type model struct {
	script   *recording.Script
	accounts []modelAccount
	unopened modelAccount // stands for every account that the script never opens
	fetched  int64        // keeps the compiler from removing the loads in prefetch
}

func newModel(script *recording.Script) *model {
	return &model{script: script, accounts: make([]modelAccount, script.Shape.Accounts)}
}

func (m *model) account(n uint64) *modelAccount {
	if n < uint64(len(m.accounts)) {
		return &m.accounts[n]
	}
	return &m.unopened
}

// prefetch loads the accounts of several steps into the CPU cache together. Otherwise cache misses
// would take most of the checker's time.
func (m *model) prefetch(steps []step) {
	for i := range steps {
		m.fetched += m.account(steps[i].terms.Debit).balance + m.account(steps[i].terms.Credit).balance
	}
}

func (m *model) enter(_ uint64, s step) error {
	if outcome := m.apply(s.held.operation(), s.terms); outcome != s.held.outcome() && s.held.outcome() != 0 {
		return errors.New(outcome.String())
	}
	return nil
}

func (m *model) holding(n uint64) recording.Holding {
	return recording.Holding{Found: m.account(n).open, Balance: m.account(n).balance}
}

func (m *model) finish() {}

// apply executes operation n, whose terms are t if it is a transfer.
func (m *model) apply(n uint64, t recording.Terms) recording.Outcome {
	if n >= uint64(len(m.accounts)) {
		return transfer(m.script, t, m.account(t.Debit), m.account(t.Credit))
	}
	if m.accounts[n].open {
		return recording.AccountExists
	}
	m.accounts[n].open = true
	return recording.Applied
}
