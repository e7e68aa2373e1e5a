package ledger

import (
	"math"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/base/opcount"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// requireCheapPage makes many holds with some legs, and a last one that pays account 1. A page of that account's holds must decode few.
func requireCheapPage(t *testing.T, accounts int, legs ...Leg) {
	t.Helper()
	const holds, page = 5000, 10
	a, c := populated(accounts), Unbounded()
	for ; c.Position < holds; c.Position++ {
		a.Execute(hold(numbered(int(c.Position)), math.MaxInt64, legs...), new(Resolved), c)
	}
	a.Execute(hold(numbered(holds), math.MaxInt64, leg(2, 1, 1)), new(Resolved), c)
	var counts opcount.Counts
	opcount.Into(&counts)
	defer opcount.Into(nil)
	found := a.SnapshotOfHolds().ScanHolds(1, a.HoldsNaming(1), math.MaxInt64, page)
	if decoded := counts.ParsedOps.Load(); decoded > holds/10 || len(found) != min(page, a.HoldsNaming(1)) {
		t.Errorf("a page of %d has decoded %d of %d holds", len(found), decoded, a.OpenHolds())
	}
}

func TestAPageOfABusyPayeesHoldsDecodesFewOfThem(t *testing.T) {
	knownbug.Open(t, "money-listing-a-busy-payees-holds-is-sixty-times-slower")
	requireCheapPage(t, 2, leg(2, 1, 1))
}

func TestAPageOfHoldsDecodesFewWideHoldsOfOtherAccounts(t *testing.T) {
	knownbug.Open(t, "limits-list-holds-is-far-slower-than-promised")
	const accounts = 64
	var legs []Leg
	for credit := 3; credit <= accounts; credit++ {
		legs = append(legs, leg(2, credit, 1))
	}
	requireCheapPage(t, accounts, legs...)
}
