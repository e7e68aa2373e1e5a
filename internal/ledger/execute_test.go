package ledger

import (
	"math"
	"testing"
)

func TestPostingsAreCheckedAndAppliedTogether(t *testing.T) {
	for name, c := range map[string]struct {
		postings []posting
		want     Outcome
	}{
		"within limits":           {[]posting{{1, -5, 5}, {2, -2, Unlimited}, {3, 7, Unlimited}}, Applied},
		"the last debtor is poor": {[]posting{{3, 7, Unlimited}, {1, -5, 5}, {2, -2, 1}}, InsufficientFunds},
		"overflow comes first":    {[]posting{{1, -5, 0}, {4, math.MaxInt64, Unlimited}}, Overflow},
	} {
		a := NewAccounts()
		for n := 1; n <= 5; n++ {
			a.Execute(opening(n, euro, Unlimited), new(Resolved), NoAccountLimit)
		}
		a.Execute(transfer(5, 4, 1), new(Resolved), NoAccountLimit)
		before := a.Hash()
		d := &Decision{Outcome: a.checkFunds(c.postings), postings: c.postings}
		a.Apply(d)
		if d.Outcome != c.want || (a.Hash() != before) != (c.want == Applied) {
			t.Errorf("%s: the outcome is %v, want %v; accounts changed: %v", name, d.Outcome, c.want, a.Hash() != before)
		}
		for _, p := range c.postings {
			if got := a.Balance(p.account); c.want == Applied && got != p.change {
				t.Errorf("%s: account %d has %d, want %d", name, p.account, got, p.change)
			}
		}
	}
}
