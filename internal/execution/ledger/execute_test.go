package ledger

import (
	"math"
	"testing"
)

func valid(op Op, err error) *Op {
	if err != nil {
		panic(err)
	}
	return &op
}

func leg(debit, credit int, amount int64) Leg { return Leg{numbered(debit), numbered(credit), amount} }

func transaction(legs ...Leg) *Op { return valid(NewTransaction(ID{1}, TransactionTerms{Legs: legs})) }

func hold(id ID, expires int64, legs ...Leg) *Op {
	return valid(NewTransaction(id, TransactionTerms{Legs: legs, Expires: expires}))
}

func resolve(hold ID, action Action) *Op {
	return valid(NewResolve(ID{1}, ResolveTerms{Hold: hold, Action: action}))
}

func TestLegsAreCheckedAndAppliedTogether(t *testing.T) {
	const most = math.MaxInt64
	for name, c := range map[string]struct {
		legs     []Leg
		want     Outcome
		declined int
		balances [5]int64
	}{
		"within limits":                {[]Leg{leg(1, 3, 5), leg(2, 3, 1)}, Applied, 0, [5]int64{-5, -1, 6, 1, -1}},
		"a circle needs no funds":      {[]Leg{leg(1, 2, 90), leg(2, 3, 91), leg(3, 1, 90)}, Applied, 0, [5]int64{0, -1, 1, 1, -1}},
		"sums may pass 64 bits":        {[]Leg{leg(1, 2, most), leg(1, 2, most), leg(2, 1, most), leg(2, 1, most-1)}, Applied, 0, [5]int64{-1, 1, 0, 1, -1}},
		"a net may pass 64 bits":       {[]Leg{leg(4, 5, most), leg(4, 5, 1)}, Applied, 0, [5]int64{0, 0, 0, -most, most}},
		"the last debtor is poor":      {legs: []Leg{leg(1, 3, 5), leg(2, 3, 2)}, want: InsufficientFunds, declined: 2},
		"the first to appear is named": {legs: []Leg{leg(3, 2, 1), leg(1, 3, 9), leg(2, 3, 9)}, want: InsufficientFunds, declined: 2},
		"overflow comes first":         {legs: []Leg{leg(1, 3, 9), leg(3, 4, most)}, want: Overflow, declined: 4},
		"a net of 2⁶⁴ is not zero":     {legs: []Leg{leg(1, 2, most), leg(1, 2, most), leg(1, 2, 2)}, want: Overflow, declined: 1},
		"accounts come before funds":   {legs: []Leg{leg(1, 3, 9), leg(3, 9, 1)}, want: UnknownCreditAccount, declined: 9},
	} {
		a, d := NewAccounts(), new(Decision)
		for n, overdraft := range []int64{5, 1, Unlimited, Unlimited, Unlimited} {
			a.Execute(opening(n+1, euro, overdraft), new(Resolved), Unbounded())
		}
		a.Execute(transfer(5, 4, 1), new(Resolved), Unbounded())
		before := a.Hash()
		a.Decide(d, transaction(c.legs...), new(Resolved), Unbounded())
		a.Apply(d)
		if d.Outcome != c.want || d.DeclinedAccount != numbered(c.declined) || (a.Hash() != before) != (c.want == Applied) {
			t.Errorf("%s: the outcome is %v for %v, want %v; accounts changed: %v", name, d.Outcome, d.DeclinedAccount, c.want, a.Hash() != before)
		}
		for i, want := range c.balances {
			if got := a.Balance(Ordinal(i + 1)); c.want == Applied && got != want {
				t.Errorf("%s: account %d has %d, want %d", name, i+1, got, want)
			}
		}
	}
}
