package ledger

import (
	"errors"
	"math/rand/v2"
	"testing"
)

func TestADeltaHasTheLastBalanceOfEachChangedAccount(t *testing.T) {
	const count = bucketAccounts + 1000
	a, random := openedAccounts(count), rand.New(rand.NewPCG(1, 2))
	base, r := a.Snapshot(), newRestorer(count)
	err := errors.Join(r.AddAttributes(base.AppendAttributes(nil, 0, count), 0, count), r.AddBalances(base.AppendBalances(nil, 0, count), 0, count))
	base.Release()
	for range 3 { // the later rounds reuse the memory of the first
		changed := map[Ordinal]bool{}
		for range 5000 {
			p := Parties{[]Ordinal{1, bucketAccounts - 1, bucketAccounts, count}[random.IntN(4)], Ordinal(1 + random.IntN(count))}
			a.Apply(moving(1+random.Int64N(1<<40), p))
			changed[p.Debit], changed[p.Credit] = true, true
		}
		s, total := a.Checkpoint(func(func(int, int) bool) {}), 0
		for part, rows := s.AppendChanges(nil, 700); rows > 0; part, rows = s.AppendChanges(nil, 700) {
			err = errors.Join(err, r.AddChanges(part, rows))
			total += rows
		}
		s.Release()
		if total != len(changed) {
			t.Errorf("%d accounts have changed, and the delta has %d rows", len(changed), total)
		}
	}
	restored, finishErr := r.Finish()
	if err = errors.Join(err, finishErr); err != nil || restored.Hash() != a.Hash() {
		t.Errorf("the deltas lead to other balances: %v", err)
	}
}

func TestExactlyOneShareFindsAnErrorThatKeepsTheSumOfBalances(t *testing.T) {
	const count, shares = 4*blockAccounts + 5, 3
	a := openedAccounts(count)
	a.amend(amendment{blockAccounts + 1, controls{version: 1}})
	for _, o := range []Ordinal{1, blockAccounts - 1, 2*blockAccounts + 1, count - 1} {
		a.row(o).balance, a.row(o+1).balance = 7, -7
		failed := 0
		for share := range shares {
			s := a.snapshot(a.newVerification(share, shares))
			if s.Verify(count) != nil {
				failed++
			}
			s.Release()
		}
		if failed != 1 {
			t.Errorf("%d shares found an error in account %d", failed, o)
		}
		a.row(o).balance, a.row(o+1).balance = 0, 0
	}
}
