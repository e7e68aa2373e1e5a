package archiver

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

func TestAnOpeningThatReusesAPaymentsIDDoesNotMakeTheArchiveForeign(t *testing.T) {
	f := newFixtureAt(t, beforeTimelines)
	f.backUp()
	paid, _ := f.payDated(rand.New(rand.NewPCG(1, 1)))
	f.backUp()
	f.expireAll()
	if !f.isExpired(paid) {
		t.Fatal("the payment's second is not closed")
	}
	opening := ledger.Op{Kind: ledger.OpenAccount, ID: paid, Currency: ledger.Currency{'E', 'U', 'R'}}
	f.execute(vsr.Entry{Kind: vsr.KindOperations}, opening.Append(nil))
	if f.isExpired(paid) {
		t.Fatal("the opening has not run")
	}
	f.configure(func(a *statemachine.Archive) { a.Restarts++ })
	f.must(f.catchUp())
	if problems := f.problems(); len(problems) > 0 {
		t.Errorf("the archive has %v", problems)
	}
}

func TestABranchThatMadeTheSamePaymentAtAnotherPositionIsNotAdopted(t *testing.T) {
	live, other := diverge(newFixtureAt(t, beforeTimelines), newFixtureAt(t, beforeTimelines))
	payment := ledger.Op{Kind: ledger.Transfer, ID: ledger.ID{9}, Debit: bank, Credit: alice, Amount: 1}
	for _, f := range []*fixture{live, other} {
		f.execute(vsr.Entry{Kind: vsr.KindOperations}, payment.Append(nil))
	}
	other.backUp()
	live.pay(50)
	live.skipAll()
	if err := live.catchUp(); !errors.Is(err, archive.ErrForked) {
		t.Errorf("archiving gets %v, want %v", err, archive.ErrForked)
	}
}
