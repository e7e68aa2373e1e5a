package ledger

import (
	"fmt"
	"math/big"
)

// Audit checks what every sequence of operations preserves: the balances in each
// currency sum to zero, and none is past its overdraft.
func (a *Accounts) Audit() error {
	var currencies []Currency // in order of appearance, so that the error is always the same
	sums := map[Currency]*big.Int{}
	var amount big.Int
	for o := Ordinal(1); int(o) <= a.directory.count; o++ {
		t, balance := a.directory.attributes(o), a.Balance(o)
		if t.overdraft != Unlimited && balance < -t.overdraft {
			return fmt.Errorf("account %v has a balance of %d, past its overdraft of %d", t.id, balance, t.overdraft)
		}
		sum := sums[t.currency]
		if sum == nil {
			sum = new(big.Int)
			sums[t.currency], currencies = sum, append(currencies, t.currency)
		}
		sum.Add(sum, amount.SetInt64(balance))
	}
	for _, currency := range currencies {
		if sums[currency].Sign() != 0 {
			return fmt.Errorf("money is not conserved: the balances in %v sum to %v", currency, sums[currency])
		}
	}
	return nil
}

// CompareWithReplay returns an error unless a checkpoint's accounts equal those that executing
// all of history again has given.
func (a *Accounts) CompareWithReplay(replay *Accounts) error {
	if opened := replay.directory.count; opened != a.directory.count {
		return fmt.Errorf("the checkpoint has %d accounts, but history opens %d", a.directory.count, opened)
	}
	for i := range a.directory.count {
		id := a.directory.ID(Ordinal(i + 1))
		if recorded, replayed := a.Get(id), replay.Get(id); replayed == nil || *recorded != *replayed {
			return fmt.Errorf("the checkpoint has account %+v, but history gives %+v", recorded, replayed)
		}
	}
	return nil
}
