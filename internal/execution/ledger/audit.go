package ledger

import (
	"fmt"
	"math/big"
)

// Audit checks what every sequence of operations preserves: the balances in each
// currency sum to zero, closed accounts are empty, and no account is past its overdraft unless it has been amended.
func (a *Accounts) Audit() error {
	var currencies []Currency // in order of appearance, so that the error is always the same
	sums := map[Currency]*big.Int{}
	var amount big.Int
	for o := Ordinal(1); int(o) <= a.directory.count; o++ {
		t, balance := a.directory.unpack(a.directory.attributes(o)), a.Balance(o)
		if s := a.standingOf(o); s.version == 0 && passes(balance-s.held, t.overdraft) {
			return fmt.Errorf("account %v has a balance of %d with %d held, past its overdraft of %d", t.id, balance, s.held, t.overdraft)
		} else if s.bars&closed != 0 && (balance != 0 || s.holds > 0) {
			return fmt.Errorf("account %v is closed, but has a balance of %d and %d open holds", t.id, balance, s.holds)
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
	if a.Hash() != replay.Hash() {
		return fmt.Errorf("the checkpoint's %d open holds and %d writers are not the %d and %d that history gives",
			a.OpenHolds(), a.directory.Writers(), replay.OpenHolds(), replay.directory.Writers())
	}
	return nil
}
