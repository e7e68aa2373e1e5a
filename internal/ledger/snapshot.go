package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/big"
	"runtime"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/wire"
)

// A Snapshot is the accounts at one moment. Another goroutine may read it while
// execution goes on. Taking one copies a pointer for every 512 accounts.
type Snapshot struct {
	Directory
	balances []*[pageAccounts]int64
	source   *Accounts
}

// Snapshot freezes the balances. Release it to stop the copying of pages.
func (a *Accounts) Snapshot() *Snapshot {
	a.snapshots.Add(1)
	for page := range a.shared {
		a.shared[page] = true
	}
	return &Snapshot{Directory: a.directory, balances: slices.Clone(a.balances), source: a}
}

// Release ends the snapshot, which must not be used again.
func (s *Snapshot) Release() {
	s.source.snapshots.Add(-1)
	*s = Snapshot{}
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
	for ; int(first) <= a.directory.count; first += 2 * stride {
		if err := a.enter(first, min(2*stride, a.directory.count-int(first)+1)); err != nil {
			return err
		}
	}
	return nil
}

// enter puts restored accounts into the table, overlapping the cache misses as
// Resolve does.
func (a *Accounts) enter(first Ordinal, count int) error {
	var buffer [2 * stride]uint64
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
