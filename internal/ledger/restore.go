package ledger

import (
	"errors"
	"fmt"
	"runtime"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/wire"
	"github.com/ledgerlog/ledgerlog/internal/work"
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
func (r *Restorer) Index() error { return r.index(1) }

// index goes by rounds: the workers each hash some of the accounts, and then each
// enter those that belong in their share of the table's shards.
func (r *Restorer) index(workers int) error {
	const roundAccounts = 1 << 18
	d := &r.accounts.directory
	var sorted [maxWorkers][maxWorkers][]entrant // by who hashed them, and who enters them
	var errs [maxWorkers]error
	for r.indexed < d.count && errors.Join(errs[:]...) == nil {
		first, count := r.indexed, min(d.count-r.indexed, roundAccounts)
		work.Parallel(workers, workers, func(worker, _ int) {
			sorted[worker] = d.sortOut(sorted[worker], first+count*worker/workers, first+count*(worker+1)/workers, workers)
		})
		work.Parallel(workers, workers, func(worker, _ int) {
			for from := 0; from < workers && errs[worker] == nil; from++ {
				errs[worker] = d.enter(sorted[from][worker])
			}
		})
		r.indexed += count
	}
	return errors.Join(errs[:]...)
}

// Finish returns the accounts.
func (r *Restorer) Finish() (*Accounts, error) {
	count := r.accounts.directory.count
	if r.balanced != count {
		return nil, fmt.Errorf("%d accounts have %d balances", count, r.balanced)
	}
	return r.accounts, r.index(workersFor(count-r.indexed >= minSharedAccounts))
}

// An entrant is an account on its way into the table.
type entrant struct {
	hash    uint64
	ordinal Ordinal
}

// sortOut hashes the accounts after one ordinal and through another, and deals them
// into some lists by their shards.
func (d *Directory) sortOut(lists [maxWorkers][]entrant, after, through, shares int) [maxWorkers][]entrant {
	for i := range lists {
		lists[i] = lists[i][:0]
	}
	for i := after; i < through; i++ {
		ordinal := Ordinal(i + 1)
		hash := d.table.hash(&d.terms(ordinal).id)
		list := &lists[int(hash%shardCount)*shares/shardCount]
		*list = append(*list, entrant{hash, ordinal})
	}
	return lists
}

// enter overlaps its cache misses as Resolve does.
func (d *Directory) enter(entrants []entrant) error {
	for batch := range slices.Chunk(entrants, 2*Stride) {
		touched := slot(0)
		for _, e := range batch {
			touched += d.table.first(e.hash)
		}
		runtime.KeepAlive(touched)
		for _, e := range batch {
			if !d.table.insert(e.hash, e.ordinal, func(o Ordinal) bool { return d.terms(o).id == d.terms(e.ordinal).id }) {
				return fmt.Errorf("account %v is listed twice", d.ID(e.ordinal))
			}
		}
	}
	return nil
}
