package ledger

import "math"

// An Ordinal numbers accounts from 1 in the order of their opening. Accounts are
// never closed, so it is a short, permanent name that all replicas agree on.
// Zero means no account.
type Ordinal uint32

// Parties are the accounts that a transfer names.
type Parties struct{ Debit, Credit Ordinal }

// Known reports whether both accounts exist.
func (p Parties) Known() bool { return p.Debit != 0 && p.Credit != 0 }

// pageAccounts makes a page of balances 4 KiB, which is cheap to copy.
const pageAccounts = 512

func (o Ordinal) locate() (page, row uint32) {
	return uint32(o-1) / pageAccounts, uint32(o-1) % pageAccounts
}

// terms are the part of an account that never changes. Two fill a cache line.
type terms struct {
	id        ID
	overdraft int64
	currency  Currency
}

type balancePage [pageAccounts]int64

// A Directory maps ordinals to ids, and back. It is a value that later openings don't
// disturb, so any goroutine may read it without a lock.
type Directory struct {
	pages []*[pageAccounts]terms
	count int
	table *table
}

// Len returns the number of accounts.
func (d Directory) Len() int { return d.count }

// ID returns the id of an account whose ordinal is from 1 to Len.
func (d Directory) ID(o Ordinal) ID { return d.terms(o).id }

func (d *Directory) terms(o Ordinal) *terms {
	page, row := o.locate()
	return &d.pages[page][row]
}

// Accounts are the ledger's whole state.
//
// They lie in two columns of pages: terms, which are only appended to, and
// balances, whose pages are copied on write while a [Snapshot] is open. No page
// holds a pointer, so the collector does not look at ten million accounts.
//
// Get only reads, and may run beside itself. The caller keeps the
// other methods apart from it and from one another.
type Accounts struct {
	directory Directory
	balances  []*balancePage
	shared    []bool      // pages that a snapshot may still be reading
	snapshots []*Snapshot // not yet seen to be released, oldest first
	spare     []*balancePage
	termsSum  uint64 // see [checksum]

	termsArena   arena[[pageAccounts]terms]
	balanceArena arena[balancePage]
}

// NewAccounts returns an empty ledger.
func NewAccounts() *Accounts { return &Accounts{directory: Directory{table: newTable()}} }

// Directory returns the accounts that have been opened so far.
func (a *Accounts) Directory() Directory { return a.directory }

// Get returns an account, or nil if it was never opened.
func (a *Accounts) Get(id ID) *Account {
	o := a.find(&id)
	if o == 0 {
		return nil
	}
	t := a.directory.terms(o)
	return &Account{ID: id, Currency: t.currency, Overdraft: t.overdraft, Balance: a.Balance(o)}
}

// Balance returns the balance of an account that exists.
func (a *Accounts) Balance(o Ordinal) int64 {
	page, row := o.locate()
	return a.balances[page][row]
}

func (a *Accounts) find(id *ID) Ordinal {
	d := &a.directory
	return d.table.find(d.table.hash(id), func(o Ordinal) bool { return int(o) <= d.count && d.terms(o).id == *id })
}

// Execute carries out a first-time operation. The route is what Resolve gave for
// it, or zero, and is left with the parties that exist. An abridged transfer
// needs either a route or its accounts' ids.
func (a *Accounts) Execute(op *Op, route *Route) Outcome {
	if op.Kind == OpenAccount {
		if a.find(&op.ID) != 0 {
			return AccountExists
		}
		a.add(terms{id: op.ID, overdraft: op.Overdraft, currency: op.Currency})
		a.directory.table.insert(a.directory.table.hash(&op.ID), Ordinal(a.directory.count), func(Ordinal) bool { return false })
		return Applied
	}
	oneCurrency := true
	if !route.Known() {
		route.Parties = (Parties{Debit: a.find(&op.Debit), Credit: a.find(&op.Credit)})
		if route.Known() {
			*route, oneCurrency = a.directory.route(route.Parties)
		}
	}
	switch {
	case route.Debit == route.Credit && op.Debit == op.Credit:
		return SameAccount
	case route.Debit == 0:
		return UnknownDebitAccount
	case route.Credit == 0:
		return UnknownCreditAccount
	case !oneCurrency:
		return CurrencyMismatch
	}
	return a.move(route, op.Amount)
}

// Redo repeats an operation that history records as applied, between these parties
// if it is a transfer. It reports false if that cannot have been so.
func (a *Accounts) Redo(op *Op, parties Parties) bool {
	if op.Kind == OpenAccount {
		return a.Execute(op, new(Route)) == Applied
	}
	return a.has(parties) && a.move(&Route{parties, Unlimited}, op.Amount) == Applied
}

func (a *Accounts) has(p Parties) bool {
	return p.Known() && a.directory.Holds(p)
}

func (a *Accounts) move(route *Route, amount int64) Outcome {
	from, to := a.Balance(route.Debit), a.Balance(route.Credit)
	switch {
	case from < math.MinInt64+amount || to > math.MaxInt64-amount:
		return Overflow
	case route.overdraft != Unlimited && from-amount < -route.overdraft:
		return InsufficientFunds
	}
	*a.writable(route.Debit) = from - amount
	*a.writable(route.Credit) = to + amount
	return Applied
}

func (a *Accounts) writable(o Ordinal) *int64 {
	page, row := o.locate()
	if a.shared[page] {
		a.unshare(page)
	}
	return &a.balances[page][row]
}

// add appends an account to the columns, but not to the table.
func (a *Accounts) add(t terms) {
	if uint64(a.directory.count) == math.MaxUint32 {
		panic("ledger: more accounts than ordinals") // the store's limit comes first
	}
	if a.directory.count%pageAccounts == 0 {
		a.directory.pages = append(a.directory.pages, a.termsArena.next())
		a.balances, a.shared = append(a.balances, a.balanceArena.next()), append(a.shared, false)
		// A snapshot has nearly every page copied within a moment, which is no time for
		// the first touch of that much memory. So each page brings its spare, touched.
		spare := a.balanceArena.next()
		spare[0], a.spare = 0, append(a.spare, spare)
	}
	a.directory.count++
	o := Ordinal(a.directory.count)
	*a.directory.terms(o), *a.writable(o) = t, 0
	a.termsSum += t.checksum(o)
}
