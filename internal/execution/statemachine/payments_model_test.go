package statemachine

import (
	"cmp"
	"math/big"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

// A paymentsModel is the rules of every kind of operation, written as plainly as possible. It shares no logic
// with the ledger, and stores nothing that it can work out from its records and its open holds.
type paymentsModel struct {
	records  []ledger.Record
	accounts []*ledger.Account // without Held
	holds    []ledger.Record   // that are open, in the order of expiry
	cuts     []modelCut
	maxHolds int

	// The machine says how far history has expired.
	oldest, firstRecord, forgottenThrough ledger.Position
}

type modelCut struct {
	id      ledger.ID
	byAdmin bool
	ledger.CutPage
}

func (m *paymentsModel) account(id ledger.ID) *ledger.Account {
	if i := slices.IndexFunc(m.accounts, func(a *ledger.Account) bool { return a.ID == id }); i >= 0 {
		return m.accounts[i]
	}
	return nil
}

func netOf(legs []ledger.Leg, account ledger.ID) *big.Int {
	sum := new(big.Int)
	for _, leg := range legs {
		if leg.Credit == account {
			sum.Add(sum, big.NewInt(leg.Amount))
		}
		if leg.Debit == account {
			sum.Sub(sum, big.NewInt(leg.Amount))
		}
	}
	return sum
}

// reserved returns the most that the open holds could take from an account, and the most that they could add.
func (m *paymentsModel) reserved(account ledger.ID) (held, incoming *big.Int) {
	held, incoming = new(big.Int), new(big.Int)
	for _, hold := range m.holds {
		if net := netOf(hold.Op.Transaction().Legs, account); net.Sign() < 0 {
			held.Sub(held, net)
		} else {
			incoming.Add(incoming, net)
		}
	}
	return held, incoming
}

func (m *paymentsModel) view() (accounts []ledger.Account) {
	for i, a := range m.accounts {
		held, _ := m.reserved(a.ID)
		accounts = append(accounts, *a)
		accounts[i].Held = held.Int64()
	}
	return accounts
}

func (m *paymentsModel) next() ledger.Position { return ledger.Position(len(m.records) + 1) }

func (m *paymentsModel) expire(now int64) {
	for len(m.holds) > 0 && m.holds[0].Op.Transaction().Expires <= now {
		op, legs := ledger.Op{Kind: ledger.Expiry, ID: m.holds[0].Op.ID}, m.holds[0].Op.Transaction().Legs
		m.records = append(m.records, ledger.Record{Position: m.next(), Time: now, Outcome: ledger.Applied, Op: op, HoldLegs: legs})
		m.holds = m.holds[1:]
	}
}

// firstUse returns the record that has used an id, unless that is forgotten and is not among some open holds.
func (m *paymentsModel) firstUse(id ledger.ID, open []ledger.Record) *ledger.Record {
	for _, r := range slices.Concat(open, m.records[m.forgottenThrough:]) {
		if r.Op.ID == id && !r.Op.Kind.EndsHold() {
			return &r
		}
	}
	return nil
}

// ending returns the latest retained record that has ended a hold.
func (m *paymentsModel) ending(hold ledger.ID) *ledger.Record {
	for _, r := range slices.Backward(m.records[m.oldest-1:]) {
		if r.Op.Kind == ledger.Expiry && r.Op.ID == hold || r.Op.Kind == ledger.Resolve && r.Outcome == ledger.Applied && r.Op.Resolve().Hold == hold {
			return &r
		}
	}
	return nil
}

// submit answers an operation of an entry, given the holds that were open when the entry began.
func (m *paymentsModel) submit(op ledger.Op, writer ledger.Writer, now int64, open []ledger.Record) ledger.Receipt {
	if first := m.firstUse(op.ID, open); first != nil {
		if string(first.Op.Append(nil)) != string(op.Append(nil)) {
			return ledger.Receipt{Position: first.Position, Time: first.Time, Outcome: ledger.IDConflict}
		}
		if first.Position < m.firstRecord {
			first.DeclinedAccount = ledger.ID{}
		}
		return ledger.Receipt{Position: first.Position, Time: first.Time, Outcome: first.Outcome, Duplicate: true, DeclinedAccount: first.DeclinedAccount}
	}
	r := ledger.Record{Position: m.next(), Time: now, Op: op, Writer: writer}
	switch op.Kind {
	case ledger.OpenAccount:
		r.Outcome = ledger.AccountExists
		if m.account(op.ID) == nil {
			r.Outcome, m.accounts = ledger.Applied, append(m.accounts, &ledger.Account{ID: op.ID, Currency: op.Currency, Overdraft: op.Overdraft})
		}
	case ledger.Transfer:
		r.Outcome, _ = m.transact(r, ledger.TransactionTerms{Legs: []ledger.Leg{{Debit: op.Debit, Credit: op.Credit, Amount: op.Amount}}})
	case ledger.Transaction:
		r.Outcome, r.DeclinedAccount = m.transact(r, op.Transaction())
	case ledger.Resolve:
		r.Outcome, r.HoldLegs = m.resolve(op.Resolve())
	case ledger.Amend:
		r.Outcome = m.amend(op.Amend())
	default:
		r.Outcome = m.cut(op.ID, r.Writer.Admin)
	}
	m.records = append(m.records, r)
	if op.Kind == ledger.Resolve && r.Outcome == ledger.Applied {
		m.records = append(m.records, ledger.Record{Position: m.next(), Time: now, Outcome: ledger.Applied, Op: ledger.Op{Kind: ledger.HoldEnd, ID: op.Resolve().Hold}})
	}
	return ledger.Receipt{Position: r.Position, Time: now, Outcome: r.Outcome, DeclinedAccount: r.DeclinedAccount}
}

func (m *paymentsModel) checkLeg(leg ledger.Leg, admin bool) (ledger.Outcome, ledger.ID) {
	switch debit, credit := m.account(leg.Debit), m.account(leg.Credit); {
	case leg.Debit == leg.Credit:
		return ledger.SameAccount, leg.Debit
	case debit == nil:
		return ledger.UnknownDebitAccount, leg.Debit
	case credit == nil:
		return ledger.UnknownCreditAccount, leg.Credit
	case debit.Currency != credit.Currency:
		return ledger.CurrencyMismatch, leg.Credit
	case debit.Closed:
		return ledger.AccountClosed, leg.Debit
	case credit.Closed:
		return ledger.AccountClosed, leg.Credit
	case debit.DebitsBlocked && !admin:
		return ledger.DebitsBlocked, leg.Debit
	case credit.CreditsBlocked:
		return ledger.CreditsBlocked, leg.Credit
	}
	return ledger.Applied, ledger.ID{}
}

func (m *paymentsModel) transact(r ledger.Record, t ledger.TransactionTerms) (ledger.Outcome, ledger.ID) {
	if t.Expires != 0 && t.Expires <= r.Time {
		return ledger.HoldExpired, ledger.ID{}
	}
	var named, poor []ledger.ID
	for _, leg := range t.Legs {
		if outcome, account := m.checkLeg(leg, r.Writer.Admin); outcome != ledger.Applied {
			return outcome, account
		}
		named = append(named, leg.Debit, leg.Credit)
	}
	for _, id := range named {
		a, net := m.account(id), netOf(t.Legs, id)
		held, incoming := m.reserved(id)
		after := new(big.Int).Add(big.NewInt(a.Balance), net)
		lowest, highest := new(big.Int).Sub(after, held), new(big.Int).Add(after, incoming)
		if !lowest.IsInt64() || !highest.IsInt64() {
			return ledger.Overflow, id
		}
		if net.Sign() < 0 && a.Overdraft != ledger.Unlimited && lowest.Int64() < -a.Overdraft {
			poor = append(poor, id)
		}
	}
	if len(poor) > 0 {
		return ledger.InsufficientFunds, poor[0]
	}
	if t.Expires == 0 {
		m.move(t.Legs)
		return ledger.Applied, ledger.ID{}
	}
	for _, id := range named {
		if held, _ := m.reserved(id); !held.Sub(held, netOf(t.Legs, id)).IsInt64() && held.Sign() > 0 {
			return ledger.Overflow, id
		}
	}
	if len(m.holds) >= m.maxHolds {
		return ledger.TooManyHolds, ledger.ID{}
	}
	r.Outcome = ledger.Applied
	m.holds = append(slices.Clone(m.holds), r)
	slices.SortStableFunc(m.holds, func(x, y ledger.Record) int {
		return cmp.Compare(x.Op.Transaction().Expires, y.Op.Transaction().Expires)
	})
	return ledger.Applied, ledger.ID{}
}

func (m *paymentsModel) move(legs []ledger.Leg) {
	for _, a := range m.accounts {
		after := new(big.Int).Add(big.NewInt(a.Balance), netOf(legs, a.ID))
		if !after.IsInt64() || a.Closed && after.Sign() != 0 {
			panic("the rules let a balance overflow, or let money reach a closed account")
		}
		a.Balance = after.Int64()
	}
}

func (m *paymentsModel) resolve(t ledger.ResolveTerms) (ledger.Outcome, []ledger.Leg) {
	for i, hold := range m.holds {
		if legs := hold.Op.Transaction().Legs; hold.Op.ID == t.Hold {
			if t.Action == ledger.Post {
				m.move(legs)
			}
			m.holds = slices.Delete(slices.Clone(m.holds), i, i+1)
			return ledger.Applied, legs
		}
	}
	switch end := m.ending(t.Hold); {
	case end == nil:
		return ledger.UnknownHold, nil
	case end.Op.Kind == ledger.Expiry:
		return ledger.HoldExpired, nil
	case end.Op.Resolve().Action == ledger.Post:
		return ledger.HoldPosted, nil
	}
	return ledger.HoldVoided, nil
}

func (m *paymentsModel) amend(t ledger.AmendTerms) ledger.Outcome {
	a := m.account(t.Account)
	inHold := slices.ContainsFunc(m.holds, func(hold ledger.Record) bool {
		return slices.ContainsFunc(hold.Op.Transaction().Legs, func(leg ledger.Leg) bool { return leg.Debit == t.Account || leg.Credit == t.Account })
	})
	switch {
	case a == nil:
		return ledger.UnknownAccount
	case a.Closed:
		return ledger.AccountClosed
	case t.IfVersion != nil && *t.IfVersion != a.Version:
		return ledger.VersionConflict
	case t.Close && (a.Balance != 0 || inHold):
		return ledger.AccountNotEmpty
	}
	a.Version, a.Closed, a.Overdraft = a.Version+1, t.Close, *cmp.Or(t.Overdraft, &a.Overdraft)
	a.DebitsBlocked, a.CreditsBlocked = *cmp.Or(t.DebitsBlocked, &a.DebitsBlocked), *cmp.Or(t.CreditsBlocked, &a.CreditsBlocked)
	return ledger.Applied
}

// cut computes the digest as an auditor would.
func (m *paymentsModel) cut(id ledger.ID, byAdmin bool) ledger.Outcome {
	page := ledger.CutPage{Position: m.next(), OpenHolds: append([]ledger.Record(nil), m.holds...), Accounts: m.view()}
	var since []ledger.Record
	if len(m.cuts) > 0 {
		previous := m.cuts[len(m.cuts)-1]
		page.PreviousPosition, page.PreviousDigest, since = previous.Position, previous.Digest, m.records[previous.Position:]
	}
	digest := ledger.NewDigest(page.PreviousDigest)
	for i := range since {
		digest.AddRecord(&since[i])
	}
	digest.AddCut(page.Position, id)
	for i := range page.OpenHolds {
		digest.AddHold(&page.OpenHolds[i])
	}
	for i := range page.Accounts {
		digest.AddAccount(&page.Accounts[i])
	}
	page.Digest = digest.Sum()
	m.cuts = append(m.cuts, modelCut{id, byAdmin, page})
	return ledger.Applied
}
