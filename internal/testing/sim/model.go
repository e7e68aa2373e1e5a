package sim

import (
	"math/big"
	"sort"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/testing/nextversion"
)

// A model is a reference implementation of the ledger, written from the documentation for clarity.
// It shares no logic with the real ledger. It keeps every version of everything, so it can give the
// right answer as of any position.
type model struct {
	records  []ledger.Record // position p is at p-1
	uses     map[ledger.ID][]ledger.Position
	accounts map[ledger.ID][]version
	opened   []ledger.ID // in order
	limit    int64       // the most accounts that may be opened; zero is no limit

	nextVersion bool // the cluster has been upgraded to the version that exists only in tests
}

// A version is an account from a position on.
type version struct {
	since ledger.Position
	ledger.Account
}

func newModel() *model {
	return &model{uses: map[ledger.ID][]ledger.Position{}, accounts: map[ledger.ID][]version{}}
}

func (m *model) position() ledger.Position { return ledger.Position(len(m.records)) }

// lookup returns the operation with this id among the positions [oldest, at].
func (m *model) lookup(id ledger.ID, oldest, at ledger.Position) *ledger.Record {
	uses := m.uses[id]
	i := sort.Search(len(uses), func(i int) bool { return uses[i] > at })
	if i == 0 || uses[i-1] < oldest {
		return nil
	}
	return &m.records[uses[i-1]-1]
}

// account returns a copy of an account as it was at a position.
func (m *model) account(id ledger.ID, at ledger.Position) *ledger.Account {
	versions := m.accounts[id]
	i := sort.Search(len(versions), func(i int) bool { return versions[i].since > at })
	if i == 0 {
		return nil
	}
	return new(versions[i-1].Account)
}

// execute executes the log's next operation. The ids at positions before oldest have expired.
func (m *model) execute(op ledger.Op, time int64, oldest ledger.Position) ledger.Receipt {
	if first := m.lookup(op.ID, oldest, m.position()); first != nil {
		if !sameOp(first.Op, op) {
			return ledger.Receipt{Position: first.Position, Time: first.Time, Outcome: ledger.IDConflict}
		}
		return ledger.Receipt{Position: first.Position, Time: first.Time, Outcome: first.Outcome, Duplicate: true}
	}
	at := m.position() + 1
	outcome, changed := m.decide(op, at)
	if op.Kind == ledger.OpenAccount && outcome == ledger.Applied {
		m.opened = append(m.opened, op.ID)
	}
	for _, account := range changed {
		m.accounts[account.ID] = append(m.accounts[account.ID], version{at, *account})
	}
	m.uses[op.ID] = append(m.uses[op.ID], at)
	m.records = append(m.records, ledger.Record{Position: at, Time: time, Outcome: outcome, Op: op})
	return ledger.Receipt{Position: at, Time: time, Outcome: outcome}
}

func (m *model) decide(op ledger.Op, at ledger.Position) (ledger.Outcome, []*ledger.Account) {
	if op.Kind == ledger.OpenAccount {
		if m.account(op.ID, at) != nil {
			return ledger.AccountExists, nil
		} else if m.limit > 0 && int64(len(m.opened)) >= m.limit {
			return ledger.TooManyAccounts, nil
		} else if m.nextVersion && nextversion.Declines(op.ID) {
			return ledger.TooManyAccounts, nil
		}
		return ledger.Applied, []*ledger.Account{{ID: op.ID, Currency: op.Currency, Overdraft: op.Overdraft}}
	}
	debit, credit := m.account(op.Debit, at), m.account(op.Credit, at)
	switch {
	case op.Debit == op.Credit:
		return ledger.SameAccount, nil
	case debit == nil:
		return ledger.UnknownDebitAccount, nil
	case credit == nil:
		return ledger.UnknownCreditAccount, nil
	case debit.Currency != credit.Currency:
		return ledger.CurrencyMismatch, nil
	}
	lower := new(big.Int).Sub(big.NewInt(debit.Balance), big.NewInt(op.Amount))
	higher := new(big.Int).Add(big.NewInt(credit.Balance), big.NewInt(op.Amount))
	switch {
	case !lower.IsInt64() || !higher.IsInt64():
		return ledger.Overflow, nil
	case debit.Overdraft != ledger.Unlimited && lower.Int64() < -debit.Overdraft:
		return ledger.InsufficientFunds, nil
	}
	debit.Balance, credit.Balance = lower.Int64(), higher.Int64()
	return ledger.Applied, []*ledger.Account{debit, credit}
}

func sameOp(a, b ledger.Op) bool {
	return a.Kind == b.Kind && a.ID == b.ID && a.Debit == b.Debit && a.Credit == b.Credit && a.Amount == b.Amount &&
		string(a.Memo) == string(b.Memo) && a.Currency == b.Currency && a.Overdraft == b.Overdraft
}

func sameRecord(a, b *ledger.Record) bool {
	if a == nil || b == nil {
		return a == b
	}
	return a.Position == b.Position && a.Time == b.Time && a.Outcome == b.Outcome && sameOp(a.Op, b.Op)
}
