package ledger

import (
	"math"
	"sync"
	"sync/atomic"
)

// An Ordinal numbers accounts from 1 in the order of their opening. Accounts are
// never deleted, so it is a short, permanent name that all replicas agree on.
// Zero means no account.
type Ordinal uint32

// pageAccounts makes a page of balances 4 KiB, which is cheap to copy.
const pageAccounts = 512

func (o Ordinal) locate() (page, row uint32) {
	return uint32(o-1) / pageAccounts, uint32(o-1) % pageAccounts
}

// A balancePage has the balances of a page of accounts as they were when a [Snapshot] was taken.
type balancePage [pageAccounts]int64

// A Directory is a snapshot of which accounts and writers exist. It maps ordinals to ids, and ids to ordinals.
// Later openings don't disturb it, so any goroutine may read it without a lock.
type Directory struct {
	pages   []*[pageAccounts]attributeRow
	count   int
	table   *table
	writers *writerList
}

// Len returns the number of accounts.
func (d Directory) Len() int { return d.count }

// ID returns the id of an account whose ordinal is from 1 to Len.
func (d Directory) ID(o Ordinal) ID { return d.checked(o).id }

func (d *Directory) has(o Ordinal) bool { return o != 0 && int(o) <= d.count }

// Accounts are the ledger's whole state: an in-memory store with copy-on-write snapshots.
//
// There are two columns, each a list of pages. Attributes are only appended to. Rows change in place, and their
// balances are first copied for any [Snapshot] that still needs them. No page holds a pointer, so the garbage collector
// does not scan ten million accounts. Amendments and open holds are apart, in standing.go and holds.go.
//
// Methods that only read, such as Get, may run concurrently. Any other method needs exclusive access.
type Accounts struct {
	directory Directory
	rows      []*rowPage
	shared    pageSet                       // the pages of balances that a snapshot may be reading
	snapshots []*Snapshot                   // not yet seen to be released, oldest first
	spare     []*balancePage                // free pages, for copies
	spareList []atomic.Pointer[balancePage] // for the next snapshot; allocating megabytes could make execution assist the garbage collector
	tree      hashTree

	changes     changeLog      // since the last checkpoint
	spareChunks []*changeChunk // free memory for that log
	sharesTaken int            // by [Accounts.NextShare]

	standings  pool[standing]
	amendments vector[amendment] // in the order of the accounts' first amendments
	holds      holdTable
	holdHint   *HoldHint // the latest
	holdBytes  int64     // of all the holds' rows
	extraLegs  int64     // see [Accounts.ExtraHoldLegs]
	widestHold int       // see [Accounts.WidestHold]
	holdsHash  uint64    // the sum of the holds' hashes

	partyHolds      map[Party]holdUsage
	partiesMaxBytes int64 // the sum of their maxBytes

	assignments vector[assignment] // all that have been applied, in order
	ownersHash  uint64             // the sum of the hashes of each account's last assignment

	decision  Decision  // working memory of Execute and Redo
	lookahead Lookahead // working memory of Redo

	attributesArena arena[[pageAccounts]attributeRow]
	balanceArena    arena[balancePage]
	rowArena        arena[rowPage]
	chunkArena      arena[changeChunk]
}

// NewAccounts returns an empty ledger.
func NewAccounts() *Accounts {
	return &Accounts{
		directory: Directory{table: newTable(), writers: &writerList{ordinals: new(sync.Map), byFront: new(sync.Map)}},
		holds:     newHoldTable(),
	}
}

// Directory returns the accounts that have been opened so far.
func (a *Accounts) Directory() Directory { return a.directory }

// Ordinal returns the ordinal of an account, or zero if there is none.
func (a *Accounts) Ordinal(id ID) Ordinal { return a.find(&id) }

func (a *Accounts) find(id *ID) Ordinal { return a.directory.find(id) }

func (d *Directory) find(id *ID) Ordinal {
	return d.table.find(d.table.hash(id), func(o Ordinal) bool { return d.has(o) && d.checked(o).id == *id })
}

// add appends an account to the columns and to the hash tree, but not to the table.
func (a *Accounts) add(t attributes) {
	a.grow(a.directory.count + 1)
	o := Ordinal(a.directory.count)
	a.directory.setAttributes(o, t)
	a.directory.table.expect(a.directory.table.hash(&a.directory.attributes(o).id), o)
	a.tree.insert(o, t.hash(o)+balanceHash(o, 0))
	if page, _ := o.locate(); a.shared.has(page) {
		a.preserve(page)
	}
	*a.row(o) = newRow(&t, 0)
}

// grow extends the columns to count accounts. The caller must fill the new rows, and add them to the hash tree.
func (a *Accounts) grow(count int) {
	if uint64(count) > math.MaxUint32 {
		panic("ledger: more accounts than ordinals") // the limit on accounts is reached first
	}
	for len(a.rows)*rowPageAccounts < count {
		a.rows = append(a.rows, a.rowArena.next())
	}
	for len(a.directory.pages)*pageAccounts < count {
		a.directory.pages = append(a.directory.pages, a.attributesArena.next())
		if len(a.directory.pages) > 64*len(a.shared) {
			a.shared = append(a.shared, 0)
		}
		// After a snapshot of all accounts, nearly every page is copied within a moment, and page faults on that
		// much new memory would stall execution. So each page comes with a pre-faulted spare.
		spare := a.balanceArena.next()
		spare[0] = 0
		a.spare = append(a.spare, spare)
	}
	a.directory.count = count
}

// Prefix returns the directory as it was when it had at most count accounts.
func (d Directory) Prefix(count int) Directory {
	d.count = min(d.count, count)
	return d
}
