package ledger

import (
	"encoding/binary"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/base/work"
)

// A Restorer rebuilds the accounts from what a [Snapshot] encoded: first attributes, then balances, then each delta,
// and then the rest. AddAttributes, AddBalances and AddChanges may each get several parts at once.
type Restorer struct {
	accounts *Accounts
	team     work.Team
	balanced atomic.Int64 // how many accounts have balances
	summed   bool         // the check words and the hash tree are complete

	// unread are the positions of the open holds whose rows are yet to come. Without listed, every row is that of an open hold.
	unread []Position
	listed bool

	shardLocks [shardCount]sync.Mutex
	batches    sync.Pool     // of *tableBatch
	batchCount atomic.Uint32 // so far
}

// NewRestorer prepares for about this many accounts.
func NewRestorer(count int, team work.Team) *Restorer {
	a, pages := NewAccounts(), (count+pageAccounts-1)/pageAccounts
	a.attributesArena.preallocate(pages)
	a.balanceArena.preallocate(pages)
	a.rowArena.preallocate((count + rowPageAccounts - 1) / rowPageAccounts)
	a.directory.table.preallocate(count)
	return &Restorer{accounts: a, team: team, batches: sync.Pool{New: func() any { return new(tableBatch) }}}
}

// Grow makes room for the attributes of count accounts in all.
func (r *Restorer) Grow(count int) { r.accounts.grow(count) }

// AddAttributes takes what AppendAttributes encoded, and inserts those accounts into the table.
func (r *Restorer) AddAttributes(encoded []byte, skip, count int) error {
	d, batch := &r.accounts.directory, r.batches.Get().(*tableBatch)
	for o := Ordinal(skip + 1); count > 0 && len(encoded) > idBytes+len(Currency{}) && d.has(o); o, count = o+1, count-1 {
		limit, rest, ok := uvarint(encoded[idBytes+len(Currency{}):])
		t := attributes{id: ID(encoded), currency: Currency(encoded[idBytes:]), overdraft: int64(limit - 1)}
		if !ok || t.overdraft < Unlimited || !t.currency.valid() {
			break
		}
		d.setAttributes(o, t)
		batch.add(d, o)
		encoded = rest
	}
	if err := endRows("accounts' attributes", encoded, count); err != nil {
		return err
	}
	return r.insertBatch(batch)
}

// AddBalances takes what AppendBalances encoded.
func (r *Restorer) AddBalances(encoded []byte, skip, count int) error {
	r.balanced.Add(int64(count))
	for o := uint64(skip + 1); count > 0 && r.readBalance(&encoded, o); o++ {
		count--
	}
	return endRows("accounts' balances", encoded, count)
}

// AddChanges takes what AppendChanges encoded.
func (r *Restorer) AddChanges(encoded []byte, count int) error {
	for o := uint64(0); count > 0; count-- {
		gap, rest, ok := uvarint(encoded)
		if !ok || o+gap <= o || !r.readBalance(&rest, o+gap) {
			break
		}
		o, encoded = o+gap, rest
	}
	return endRows("changed balances", encoded, count)
}

// readBalance takes an account's balance from the front of some bytes. It reports false if either is missing.
func (r *Restorer) readBalance(encoded *[]byte, ordinal uint64) bool {
	balance, size := binary.Varint(*encoded)
	if size <= 0 || ordinal > uint64(r.accounts.directory.count) {
		return false
	}
	r.accounts.row(Ordinal(ordinal)).balance = balance
	*encoded = (*encoded)[size:]
	return true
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
		if !ok || r.accounts.enroll(ref, Position(first)).named == nil {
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

// AddHoldPositions takes the next count positions, as AppendHoldPositions encoded them. AddHolds then passes over the rows of other holds.
func (r *Restorer) AddHoldPositions(encoded []byte, count int) error {
	r.listed = true
	r.accounts.ForgetHeapOrder()
	for position := uint64(0); count > 0; count-- {
		distance, rest, ok := uvarint(encoded)
		if !ok {
			break
		}
		position, encoded = position+distance, rest
		r.unread = append(r.unread, Position(position))
	}
	return endRows("positions of open holds", encoded, count)
}

// AddHolds takes the next count rows of holds, as AppendHolds or AppendHoldsInHeapOrder encoded them.
func (r *Restorer) AddHolds(encoded []byte, count int) error {
	if err := r.endBalances(); err != nil {
		return err
	}
	var records [Stride]StoredRecord
	holds := make([]openHold, 0, Stride)
	for ; count > 0; count-- {
		record := &records[len(holds)]
		h, ok := decodeHold(encoded, record)
		if !ok || !r.accounts.directory.Holds(record.Parties) {
			break
		}
		encoded = encoded[len(h.row):]
		if r.takesHold(h.position) {
			holds = append(holds, h)
		}
		if len(holds) == Stride {
			r.openHolds(holds, records[:])
			holds = holds[:0]
		}
	}
	r.openHolds(holds, records[:])
	return endRows("open holds", encoded, count)
}

// takesHold reports whether the next row is that of an open hold, given the row's position.
func (r *Restorer) takesHold(at Position) bool {
	if len(r.unread) == 0 || r.unread[0] != at {
		return !r.listed
	}
	r.unread = r.unread[1:]
	return true
}

// openHolds adds up to [Stride] holds, given their records.
func (r *Restorer) openHolds(holds []openHold, records []StoredRecord) {
	a, d := r.accounts, &r.accounts.decision
	a.lookahead.Reset()
	for i := range holds {
		a.List(&a.lookahead, &records[i].Op, Parties{})
	}
	a.FindHolds(&a.lookahead, nil)
	for i := range holds {
		if i%WarmStride == 0 {
			a.Warm(&a.lookahead, i)
		}
		d.hold, d.holdsAdded = holds[i], 1
		d.sumHold(&records[i])
		a.changeHolds(d)
	}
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

// Finish returns the accounts.
func (r *Restorer) Finish() (*Accounts, error) {
	if err := r.endBalances(); err != nil {
		return nil, err
	}
	if len(r.unread) > 0 {
		return nil, fmt.Errorf("the open hold at position %d has no row", r.unread[0])
	}
	if r.accounts.holds.heap != nil {
		r.accounts.holds.relist()
	}
	return r.accounts, nil
}

// endBalances computes the rest of the rows and the hash tree, once every account has its last balance.
func (r *Restorer) endBalances() error {
	a, count := r.accounts, r.accounts.directory.count
	if balanced := r.balanced.Load(); balanced != int64(count) {
		return fmt.Errorf("%d accounts have %d balances", count, balanced)
	}
	if r.summed {
		return nil
	}
	leaves := alignedBlock((count + treeFanout - 1) / treeFanout)
	r.team.Parallel("hashing of accounts", (count+blockAccounts-1)/blockAccounts, func(_, piece int) {
		for i := piece * blockAccounts; i < min((piece+1)*blockAccounts, count); i++ {
			o := Ordinal(i + 1)
			t, row := a.directory.unpack(a.directory.attributes(o)), a.row(o)
			*row = newRow(&t, row.balance)
			row.setOwner(a.directory.owner(o))
			leaves[i/treeFanout] += t.hash(o) + balanceHash(o, row.balance)
		}
	})
	a.tree.levels[0] = leaves
	a.tree.sumUpperLevels()
	r.summed = true
	return nil
}

// A tableBatch is some accounts that are about to be inserted into the table, by shard.
type tableBatch struct {
	entries      [shardCount][]tableEntry
	expectedSums [shardCount]uint64 // see [table.expect]
}

type tableEntry struct {
	hash    uint64
	ordinal Ordinal
}

func (b *tableBatch) add(d *Directory, o Ordinal) {
	id := &d.attributes(o).id
	hash, again := d.table.hash(id), d.table.hash(id)
	b.entries[hash%shardCount] = append(b.entries[hash%shardCount], tableEntry{hash, o})
	b.expectedSums[again%shardCount] += uint64(newCell(again, o))
}

// insertBatch empties a batch into the table. Batches begin at shards that lie far apart, so that they seldom wait for each other.
func (r *Restorer) insertBatch(b *tableBatch) error {
	const goldenStep = 159
	d, first := &r.accounts.directory, r.batchCount.Add(1)*goldenStep
	for step := range uint32(shardCount) {
		i := (first + step) % shardCount
		r.shardLocks[i].Lock()
		d.table.tallies[i].expectedSum += b.expectedSums[i]
		err := d.insertAll(b.entries[i])
		r.shardLocks[i].Unlock()
		if err != nil {
			return err
		}
		b.entries[i], b.expectedSums[i] = b.entries[i][:0], 0
	}
	r.batches.Put(b)
	return nil
}

// insertAll inserts accounts into the table. It loads a batch of cells first, so that their cache misses overlap.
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
