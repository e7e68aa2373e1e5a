package ledger

import (
	"errors"
	"fmt"
	"runtime"

	"github.com/ledgerlog/ledgerlog/internal/wire"
)

// minSharedAccounts is the size of ledger from which several cores restore it.
const minSharedAccounts = 1 << 16

// A Restorer makes accounts again from what a [Snapshot] encoded.
type Restorer struct {
	accounts *Accounts
	count    int
}

// NewRestorer prepares for this many accounts.
func NewRestorer(count int) *Restorer {
	a, pages := NewAccounts(), (count+pageAccounts-1)/pageAccounts
	a.termsArena.reserve(pages)
	a.balanceArena.reserve(2 * pages) // half for the copies that a snapshot causes
	a.directory.table.reserve(count)
	return &Restorer{accounts: a, count: count}
}

// Add takes the next accounts, as AppendTerms and AppendBalances encoded them.
func (r *Restorer) Add(encodedTerms, encodedBalances []byte) error {
	rows, balances := wire.NewReader(encodedTerms), wire.NewReader(encodedBalances)
	for rows.Len() > 0 {
		var t terms
		rows.Fill(t.id[:])
		rows.Fill(t.currency[:])
		t.overdraft = int64(rows.Uvarint() - 1)
		rows.Require(t.overdraft >= Unlimited && t.currency.valid())
		r.accounts.add(t, balances.Varint())
	}
	if err := errors.Join(rows.Finish(), balances.Finish()); err != nil {
		return fmt.Errorf("accounts: %w", err)
	}
	return nil
}

// Finish builds the table and returns the accounts.
func (r *Restorer) Finish() (*Accounts, error) {
	a := r.accounts
	if a.directory.count != r.count {
		return nil, fmt.Errorf("%d accounts were listed, and %d found", r.count, a.directory.count)
	}
	var errs [maxWorkers]error
	sideBySide(r.count >= minSharedAccounts, func(worker, workers int) {
		errs[worker] = a.fillShards(uint64(worker*shardCount/workers), uint64(shardCount/workers))
	})
	return a, errors.Join(errs[:]...)
}

// An entrant is an account on its way into the table.
type entrant struct {
	hash    uint64
	ordinal Ordinal
}

// fillShards enters the accounts that belong in some of the table's shards.
func (a *Accounts) fillShards(first, count uint64) error {
	batch := make([]entrant, 0, 2*Stride)
	for i := range a.directory.count {
		ordinal := Ordinal(i + 1)
		if hash := a.directory.table.hash(&a.directory.terms(ordinal).id); hash%shardCount-first < count {
			batch = append(batch, entrant{hash, ordinal})
		}
		if len(batch) == cap(batch) {
			if err := a.enter(batch); err != nil {
				return err
			}
			batch = batch[:0]
		}
	}
	return a.enter(batch)
}

// enter overlaps its cache misses as Resolve does.
func (a *Accounts) enter(batch []entrant) error {
	touched := slot(0)
	for _, e := range batch {
		touched += a.directory.table.first(e.hash)
	}
	runtime.KeepAlive(touched)
	for _, e := range batch {
		id := a.directory.ID(e.ordinal)
		if a.directory.table.find(e.hash, func(o Ordinal) bool { return a.directory.ID(o) == id }) != 0 {
			return fmt.Errorf("account %v is listed twice", id)
		}
		a.directory.table.insert(e.hash, e.ordinal)
	}
	return nil
}
