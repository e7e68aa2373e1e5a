package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/big"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/ledgerlog/ledgerlog/internal/wire"
)

// A Snapshot is the accounts at one moment. Another goroutine may read it while
// execution goes on. Taking one copies a pointer for every 512 accounts.
type Snapshot struct {
	Directory
	balances []*balancePage
	released atomic.Bool
	// replaced are the pages that execution copied while this was the newest
	// snapshot. They are free once it and all older ones are released.
	replaced []*balancePage
}

// Snapshot freezes the balances. Release it to stop the copying of pages.
func (a *Accounts) Snapshot() *Snapshot {
	a.reclaim()
	for page := range a.shared {
		a.shared[page] = true
	}
	s := &Snapshot{Directory: a.directory, balances: slices.Clone(a.balances)}
	a.snapshots = append(a.snapshots, s)
	return s
}

// Release ends the snapshot, which must not be read again.
func (s *Snapshot) Release() {
	s.balances = nil
	s.released.Store(true)
}

// unshare makes a page of balances safe to write.
func (a *Accounts) unshare(page uint32) {
	a.shared[page] = false
	if a.reclaim(); len(a.snapshots) == 0 {
		return
	}
	if len(a.spare) == 0 {
		a.spare = append(a.spare, a.balanceArena.next())
	}
	old, fresh, newest := a.balances[page], a.spare[len(a.spare)-1], a.snapshots[len(a.snapshots)-1]
	*fresh = *old
	a.balances[page], a.spare, newest.replaced = fresh, a.spare[:len(a.spare)-1], append(newest.replaced, old)
}

func (a *Accounts) reclaim() {
	for len(a.snapshots) > 0 && a.snapshots[0].released.Load() {
		a.spare = append(a.spare, a.snapshots[0].replaced...)
		a.snapshots = slices.Delete(a.snapshots, 0, 1)
	}
}

// AppendTerms encodes the id, currency and overdraft of each of count accounts,
// after skipping some. These bytes never change.
func (s *Snapshot) AppendTerms(b []byte, skip, count int) []byte {
	for i := range count {
		t := s.terms(Ordinal(skip + i + 1))
		b = binary.AppendUvarint(append(append(b, t.id[:]...), t.currency[:]...), uint64(t.overdraft)+1)
	}
	return b
}

// AppendBalances encodes the balances of count accounts, after skipping some.
func (s *Snapshot) AppendBalances(b []byte, skip, count int) []byte {
	for i := skip; i < skip+count; i++ {
		b = binary.AppendVarint(b, s.balances[i/pageAccounts][i%pageAccounts])
	}
	return b
}

// Restore appends the accounts that AppendTerms and AppendBalances encoded.
// After an error the Accounts must be thrown away.
func (a *Accounts) Restore(encodedTerms, encodedBalances []byte) error {
	first := Ordinal(a.directory.count + 1)
	r, balances := wire.NewReader(encodedTerms), wire.NewReader(encodedBalances)
	for r.Len() > 0 {
		var t terms
		r.Fill(t.id[:])
		r.Fill(t.currency[:])
		t.overdraft = int64(r.Uvarint() - 1)
		r.Require(t.overdraft >= Unlimited && t.currency.valid())
		a.add(t, balances.Varint())
	}
	if err := errors.Join(r.Finish(), balances.Finish()); err != nil {
		return fmt.Errorf("accounts: %w", err)
	}
	for ; int(first) <= a.directory.count; first += 2 * Stride {
		if err := a.enter(first, min(2*Stride, a.directory.count-int(first)+1)); err != nil {
			return err
		}
	}
	return nil
}

// enter puts restored accounts into the table, overlapping the cache misses as
// Resolve does.
func (a *Accounts) enter(first Ordinal, count int) error {
	var buffer [2 * Stride]uint64
	hashes, touched := buffer[:count], slot(0)
	for i := range hashes {
		hashes[i] = a.hash(&a.directory.terms(first + Ordinal(i)).id)
	}
	for _, hash := range hashes {
		touched += a.table.first(hash)
	}
	runtime.KeepAlive(touched)
	for i, hash := range hashes {
		ordinal := first + Ordinal(i)
		id := a.directory.ID(ordinal)
		if a.table.find(hash, func(o Ordinal) bool { return a.directory.ID(o) == id }) != 0 {
			return fmt.Errorf("account %v is listed twice", id)
		}
		a.table.insert(hash, ordinal)
	}
	return nil
}

// Audit checks what every sequence of operations preserves: the balances in each
// currency sum to zero, and none is past its overdraft.
func (a *Accounts) Audit() error {
	var currencies []Currency // in order of appearance, so that the error is always the same
	sums := map[Currency]*big.Int{}
	var amount big.Int
	for o := Ordinal(1); int(o) <= a.directory.count; o++ {
		t, balance := a.directory.terms(o), a.Balance(o)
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
