package ledger

import (
	"errors"
	"fmt"
	"runtime"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/wire"
	"github.com/ledgerlog/ledgerlog/internal/work"
)

// A Restorer rebuilds the accounts from what a [Snapshot] encoded. An account's attributes must be
// added before its balance, and may be added long before. Amendments and holds come after all balances.
type Restorer struct {
	accounts          *Accounts
	indexed, balanced int  // how many accounts are in the table, and how many have balances
	summed            bool // the hash tree is complete
}

// NewRestorer prepares for about this many accounts.
func NewRestorer(count int) *Restorer {
	a, pages := NewAccounts(), (count+pageAccounts-1)/pageAccounts
	a.attributesArena.preallocate(pages)
	a.balanceArena.preallocate(2 * pages) // half for the copies that a snapshot causes
	a.checkArena.preallocate(pages)
	a.directory.table.preallocate(count)
	a.tree.preallocate(count)
	return &Restorer{accounts: a}
}

// AddAttributes takes the next count accounts, as AppendAttributes encoded them.
func (r *Restorer) AddAttributes(encoded []byte, count int) error {
	rows := wire.NewReader(encoded)
	for ; count > 0 && rows.Len() > 0; count-- {
		var t attributes
		rows.Fill(t.id[:])
		rows.Fill(t.currency[:])
		t.overdraft = int64(rows.Uvarint() - 1)
		rows.Require(t.overdraft >= Unlimited && t.currency.valid())
		o := r.accounts.appendRow(t)
		r.accounts.tree.load(o, t.hash(o))
	}
	rows.Require(count == 0)
	if err := rows.Finish(); err != nil {
		return fmt.Errorf("accounts' attributes: %w", err)
	}
	return nil
}

// AddBalances takes the next count balances, as AppendBalances encoded them.
func (r *Restorer) AddBalances(encoded []byte, count int) error {
	rows := wire.NewReader(encoded)
	for ; count > 0 && rows.Len() > 0 && r.balanced < r.accounts.directory.count; count-- {
		r.balanced++
		o, balance := Ordinal(r.balanced), rows.Varint()
		r.accounts.setBalance(o, balance)
		r.accounts.tree.load(o, balanceHash(o, balance))
	}
	rows.Require(count == 0)
	if err := rows.Finish(); err != nil {
		return fmt.Errorf("accounts' balances: %w", err)
	}
	return nil
}

// AddWriters takes the next count writers, as AppendWriters encoded them.
func (r *Restorer) AddWriters(encoded []byte, count int) error {
	for ; count > 0; count-- {
		var ref WriterRef
		first, rest, ok := uvarint(encoded)
		ok = ok && len(rest) > 0
		if ok {
			encoded, ok = ref.decode(rest)
		}
		if !ok || r.accounts.enroll(ref.named, Position(first)).named == nil {
			break
		}
	}
	return endRows("writers", encoded, count)
}

// AddAmendments takes the next count amended accounts, as AppendAmendments encoded them.
func (r *Restorer) AddAmendments(encoded []byte, count int) error {
	if err := r.endBalances(); err != nil {
		return err
	}
	rows := wire.NewReader(encoded)
	for ; count > 0; count-- {
		row := amendment{Ordinal(rows.Uvarint()), readControls(rows)}
		if rows.Err() != nil || !r.accounts.directory.has(row.account) {
			break
		}
		r.accounts.amend(row)
	}
	return endRows("amendments", rows.Take(rows.Len()), count)
}

// ExpectHolds prepares for this many open holds.
func (r *Restorer) ExpectHolds(count int) { r.accounts.holds.reserve(count) }

// AddHolds takes the next count open holds, as AppendHolds encoded them.
func (r *Restorer) AddHolds(encoded []byte, count int) error {
	if err := r.endBalances(); err != nil {
		return err
	}
	a, d := r.accounts, &r.accounts.decision
	var records [Stride]StoredRecord
	var holds [Stride]openHold
	for ; count > 0; count -= min(count, Stride) {
		for i := range min(count, Stride) {
			h, ok := decodeHold(encoded, &records[i])
			if !ok || !a.directory.Holds(records[i].Parties) {
				return endRows("open holds", encoded, count)
			}
			holds[i], encoded = h, encoded[len(h.row):]
			a.warm(&records[i].Op, Parties{})
		}
		runtime.KeepAlive(a.warmListed(nil))
		for i := range min(count, Stride) {
			d.hold, d.holdsAdded = holds[i], 1
			d.sumLegsOf(&records[i].Op)
			a.changeHolds(d)
		}
	}
	return endRows("open holds", encoded, count)
}

// endRows returns an error unless a table's part has neither bytes nor rows left.
func endRows(table string, rest []byte, count int) error {
	rows := wire.NewReader(rest)
	rows.Require(count == 0)
	if err := rows.Finish(); err != nil {
		return fmt.Errorf("%s: %w", table, err)
	}
	return nil
}

// Index inserts the accounts that were added so far into the table, so that Finish need not.
func (r *Restorer) Index() error { return r.index(nil, 1) }

// index works in rounds of two phases. First each worker hashes some of the accounts. Then each
// worker inserts the accounts that belong in its own range of the table's shards.
func (r *Restorer) index(scheduler work.Scheduler, workers int) error {
	const roundAccounts = 1 << 18
	d := &r.accounts.directory
	var sorted [maxWorkers][maxWorkers][]tableEntry // by the worker that hashed them, then the one that inserts them
	var errs [maxWorkers]error
	for r.indexed < d.count && errors.Join(errs[:]...) == nil {
		first, count := r.indexed, min(d.count-r.indexed, roundAccounts)
		scheduler.Parallel("hashing of accounts", workers, workers, func(worker, _ int) {
			sorted[worker] = d.partition(sorted[worker], first+count*worker/workers, first+count*(worker+1)/workers, workers)
		})
		scheduler.Parallel("insertion of accounts", workers, workers, func(worker, _ int) {
			for from := 0; from < workers && errs[worker] == nil; from++ {
				errs[worker] = d.insertAll(sorted[from][worker])
			}
		})
		r.indexed += count
	}
	return errors.Join(errs[:]...)
}

// Finish returns the accounts. If at least minParallelAccounts are not in the table yet, several
// workers insert them.
func (r *Restorer) Finish(minParallelAccounts int, scheduler work.Scheduler) (*Accounts, error) {
	if err := r.endBalances(); err != nil {
		return nil, err
	}
	return r.accounts, r.index(scheduler, workersFor(r.balanced-r.indexed >= minParallelAccounts))
}

// endBalances completes the hash tree, once every account has its balance.
func (r *Restorer) endBalances() error {
	if count := r.accounts.directory.count; r.balanced != count {
		return fmt.Errorf("%d accounts have %d balances", count, r.balanced)
	}
	if !r.summed {
		r.accounts.tree.sumUpperLevels()
		r.summed = true
	}
	return nil
}

// A tableEntry is an account that is about to be inserted into the table.
type tableEntry struct {
	hash    uint64
	ordinal Ordinal
}

// partition hashes the accounts with ordinals in (after, through], and divides them by their shards
// among the first shares lists.
func (d *Directory) partition(lists [maxWorkers][]tableEntry, after, through, shares int) [maxWorkers][]tableEntry {
	for i := range lists {
		lists[i] = lists[i][:0]
	}
	for i := after; i < through; i++ {
		ordinal := Ordinal(i + 1)
		hash := d.table.hash(&d.attributes(ordinal).id)
		list := &lists[int(hash%shardCount)*shares/shardCount]
		*list = append(*list, tableEntry{hash, ordinal})
	}
	return lists
}

// insertAll inserts accounts into the table. It overlaps its cache misses as Resolve does.
func (d *Directory) insertAll(entries []tableEntry) error {
	for batch := range slices.Chunk(entries, 2*Stride) {
		touched := uint64(0)
		for _, e := range batch {
			touched += d.table.touch(e.hash)
		}
		runtime.KeepAlive(touched)
		for _, e := range batch {
			if !d.table.insert(e.hash, e.ordinal, func(o Ordinal) bool { return d.attributes(o).id == d.attributes(e.ordinal).id }) {
				return fmt.Errorf("account %v is listed twice", d.ID(e.ordinal))
			}
		}
	}
	return nil
}
