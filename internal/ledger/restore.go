package ledger

import (
	"errors"
	"fmt"
	"runtime"

	"github.com/ledgerlog/ledgerlog/internal/wire"
)

// minSharedAccounts is the size of ledger from which several cores restore it.
const minSharedAccounts = 1 << 16

// A Restorer makes accounts again from what a [Snapshot] encoded. An account's
// terms come before its balance, perhaps long before.
type Restorer struct {
	accounts          *Accounts
	indexed, balanced int // how many are in the table, and have their balances
}

// NewRestorer prepares for about this many accounts.
func NewRestorer(count int) *Restorer {
	a, pages := NewAccounts(), (count+pageAccounts-1)/pageAccounts
	a.termsArena.reserve(pages)
	a.balanceArena.reserve(2 * pages) // half for the copies that a snapshot causes
	a.directory.table.reserve(count)
	return &Restorer{accounts: a}
}

// AddTerms takes the next count accounts, as AppendTerms encoded them.
func (r *Restorer) AddTerms(encoded []byte, count int) error {
	rows := wire.NewReader(encoded)
	for ; count > 0 && rows.Len() > 0; count-- {
		var t terms
		rows.Fill(t.id[:])
		rows.Fill(t.currency[:])
		t.overdraft = int64(rows.Uvarint() - 1)
		rows.Require(t.overdraft >= Unlimited && t.currency.valid())
		r.accounts.add(t)
	}
	rows.Require(count == 0)
	if err := rows.Finish(); err != nil {
		return fmt.Errorf("accounts' terms: %w", err)
	}
	return nil
}

// AddBalances takes the next count balances, as AppendBalances encoded them.
func (r *Restorer) AddBalances(encoded []byte, count int) error {
	rows := wire.NewReader(encoded)
	for ; count > 0 && rows.Len() > 0 && r.balanced < r.accounts.directory.count; count-- {
		r.balanced++
		*r.accounts.writable(Ordinal(r.balanced)) = rows.Varint()
	}
	rows.Require(count == 0)
	if err := rows.Finish(); err != nil {
		return fmt.Errorf("accounts' balances: %w", err)
	}
	return nil
}

// Index enters the accounts added so far in the table, which spares Finish that.
func (r *Restorer) Index() error { return r.index(false) }

func (r *Restorer) index(shared bool) error {
	var errs [maxWorkers]error
	sideBySide(shared, func(worker, workers int) {
		errs[worker] = r.accounts.fillShards(r.indexed, uint64(worker*shardCount/workers), uint64(shardCount/workers))
	})
	r.indexed = r.accounts.directory.count
	return errors.Join(errs[:]...)
}

// Finish returns the accounts.
func (r *Restorer) Finish() (*Accounts, error) {
	count := r.accounts.directory.count
	if r.balanced != count {
		return nil, fmt.Errorf("%d accounts have %d balances", count, r.balanced)
	}
	return r.accounts, r.index(count-r.indexed >= minSharedAccounts)
}

// An entrant is an account on its way into the table.
type entrant struct {
	hash    uint64
	ordinal Ordinal
}

// fillShards enters the accounts, after skipping some, that belong in some of the table's shards.
func (a *Accounts) fillShards(skip int, first, count uint64) error {
	batch := make([]entrant, 0, 2*Stride)
	for i := skip; i < a.directory.count; i++ {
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
