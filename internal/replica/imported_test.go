package replica

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

func (c *cluster) writeAs(m *machine, writer ledger.Writer, ops ...ledger.Op) (receipts []ledger.Receipt) {
	w, err := Write{Count: len(ops), Writer: writer}, ErrUnknown
	for _, op := range ops {
		w.Ops = op.Append(w.Ops)
	}
	m.after(0, func() {
		prepared := m.replica.Prepare(w)
		if m.slot == 4 && writer.Party != 0 { // as if every id were a false positive of the index
			prepared.MayRepeatImported = []int{0, 1, 2, 3, 4, 5, 6}[:len(ops)]
		}
		m.replica.Submit(prepared, func(got []ledger.Receipt, failure error) { receipts, err = got, failure })
	})
	c.runFor(100 * ms)
	if err != nil {
		c.t.Fatal(err)
	}
	return receipts
}

func openInEuros(id ledger.ID) ledger.Op {
	return ledger.Op{Kind: ledger.OpenAccount, ID: id, Currency: ledger.Currency{'E', 'U', 'R'}, Overdraft: 100}
}

// The log begins as an import by a5bef346 leaves it: the importer has written the first records, all in space 0.
func TestAPartyCanRetryAPaymentThatWasImportedForTheOperator(t *testing.T) {
	t.Parallel()
	c := newCluster(t, [5]time.Duration{ms, ms, ms, ms, ms})
	must := func(op ledger.Op, err error) ledger.Op {
		if err != nil {
			t.Fatal(err)
		}
		return op
	}
	own, other := ledger.ID{1}, ledger.ID{2}
	pay := func(id byte, debit, credit ledger.ID, amount int64) ledger.Op {
		return ledger.Op{Kind: ledger.Transfer, ID: ledger.ID{id}, Debit: debit, Credit: credit, Amount: amount}
	}
	legs := func(id byte, debit, credit ledger.ID) ledger.Op {
		return must(ledger.NewTransaction(ledger.ID{id}, ledger.TransactionTerms{Legs: []ledger.Leg{{Debit: own, Credit: other, Amount: 2}, {Debit: debit, Credit: credit, Amount: 1}}}))
	}
	c.writeAs(c.primary(), ledger.Writer{Name: ledger.ImporterName},
		openInEuros(own), openInEuros(other), must(ledger.NewAssign(ledger.ID{3}, ledger.AssignTerms{Account: own, Party: 7})),
		pay(4, own, other, 1), legs(5, own, other), pay(6, own, other, 1), pay(7, other, own, 1), legs(8, other, own))
	c.writeAs(c.primary(), ledger.Writer{Name: "shop"}, pay(9, own, other, 1))

	cases := []struct {
		name     string
		op       ledger.Op
		outcome  ledger.Outcome
		position ledger.Position
	}{
		{"a new payment", pay(10, own, other, 1), ledger.Applied, 10},
		{"an imported transfer", pay(4, own, other, 1), ledger.Applied, 4},
		{"another payment with an imported id", pay(6, own, other, 2), ledger.Applied, 11},
		{"an imported transaction", legs(5, own, other), ledger.Applied, 5},
		{"a guess at another's transfer", pay(7, other, own, 1), ledger.NotOwner, 12},
		{"a guess at another's transaction", legs(8, other, own), ledger.NotOwner, 13},
		{"the twin of a payment that was not imported", pay(9, own, other, 1), ledger.Applied, 14},
	}
	var ops []ledger.Op
	for _, each := range cases {
		ops = append(ops, each.op)
	}
	party := ledger.Writer{Name: "bank", Party: 7}
	for attempt, m := range c.machines {
		for i, got := range c.writeAs(m, party, ops...) {
			if want := cases[i]; got.Outcome != want.outcome || got.Position != want.position || got.Duplicate != (attempt > 0 || want.position < 10) {
				t.Errorf("at attempt %d, %s gets %+v", attempt, want.name, got)
			}
		}
		if got := c.writeAs(m, party, ops[1]); got[0].Position != 4 {
			t.Errorf("a retry by itself gets %+v", got)
		}
	}
}

func TestAPartyLooksUpAPaymentThatWasImportedForTheOperator(t *testing.T) {
	knownbug.Open(t, "outside-party-pays-an-imported-payment-again")
	c := newCluster(t, [5]time.Duration{ms, ms, ms, ms, ms})
	own, other, rent := ledger.ID{1}, ledger.ID{2}, ledger.ID{4}
	assign, err := ledger.NewAssign(ledger.ID{3}, ledger.AssignTerms{Account: own, Party: 7})
	if err != nil {
		t.Fatal(err)
	}
	c.writeAs(c.primary(), ledger.Writer{Name: ledger.ImporterName},
		openInEuros(own), openInEuros(other), assign, ledger.Op{Kind: ledger.Transfer, ID: rent, Debit: own, Credit: other, Amount: 1})
	if found, _, err := c.primary().replica.machine.LookupScoped(ledger.Party(7).Scoped(rent)); err != nil || found[0] == nil {
		t.Errorf("the look-up finds %v and %v", found, err)
	}
}
