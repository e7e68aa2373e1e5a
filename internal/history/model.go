package history

import "math"

// A holder is an account in the checker's model of the ledger.
type holder struct {
	open    bool
	balance int64
}

// transfer is the ledger's rule as the API documents it, written independently
// of the server's. It changes the two accounts if the outcome is Applied.
func (s *Script) transfer(t terms, debit, credit *holder) Outcome {
	debitCurrency, overdraft := s.account(t.debit)
	creditCurrency, _ := s.account(t.credit)
	switch {
	case t.debit == t.credit:
		return SameAccount
	case !debit.open:
		return UnknownDebitAccount
	case !credit.open:
		return UnknownCreditAccount
	case debitCurrency != creditCurrency:
		return CurrencyMismatch
	case debit.balance < math.MinInt64+t.amount || credit.balance > math.MaxInt64-t.amount:
		return Overflow
	case overdraft != Unlimited && debit.balance-t.amount < -overdraft:
		return InsufficientFunds
	}
	debit.balance -= t.amount
	credit.balance += t.amount
	return Applied
}

// A model is the state of the script's accounts.
type model struct {
	script   *Script
	accounts []holder
	nobody   holder // stands for every account that the script never opens
	fetched  int64
}

func newModel(script *Script) *model {
	return &model{script: script, accounts: make([]holder, script.Shape.Accounts)}
}

func (m *model) account(n uint64) *holder {
	if n < uint64(len(m.accounts)) {
		return &m.accounts[n]
	}
	return &m.nobody
}

// fetch brings the accounts of some steps into the cache, all at once. Waiting
// for each in turn would be most of the checker's time.
func (m *model) fetch(steps []step) {
	for i := range steps {
		m.fetched += m.account(steps[i].terms.debit).balance + m.account(steps[i].terms.credit).balance
	}
}

// apply executes operation n, whose terms are t if it is a transfer.
func (m *model) apply(n uint64, t terms) Outcome {
	if n >= uint64(len(m.accounts)) {
		return m.script.transfer(t, m.account(t.debit), m.account(t.credit))
	}
	if m.accounts[n].open {
		return AccountExists
	}
	m.accounts[n].open = true
	return Applied
}
