package ledger

import "runtime"

// Stride is how many operations are resolved or warmed together: enough to keep a
// core's memory requests overlapping, and few enough that what they fetch is still
// in its first cache when it is used.
const Stride = 32

// A Route is all that a transfer needs to know of its accounts but their balances.
// None of it ever changes, so it can be found long before the transfer's turn.
// The zero Route leaves Execute to find out.
type Route struct {
	Parties         // two accounts of one currency
	overdraft int64 // the debit account's
}

func (d *Directory) route(p Parties) (Route, bool) {
	debit := d.terms(p.Debit)
	return Route{p, debit.overdraft}, debit.currency == d.terms(p.Credit).currency
}

// Resolve finds a route for each operation, where this directory has one. Named has
// the parties of those that are abridged.
func (d Directory) Resolve(ops []Op, named []Parties, routes []Route) {
	clear(routes)
	for i := 0; i < len(ops) && d.count > 0; i += Stride {
		d.resolveStride(ops[i:min(i+Stride, len(ops))], named[i:], routes[i:])
	}
}

// Among millions of accounts, finding one costs two cache misses: its slot and its
// terms. One operation at a time, they would be waited for one after another. So
// each step is a tight loop over many operations, whose loads overlap.
func (d *Directory) resolveStride(ops []Op, named []Parties, routes []Route) {
	var (
		guesses [Stride]Parties
		touched int64 // keeps the compiler from dropping loads that only warm the cache
	)
	copy(guesses[:], named[:len(ops)])
	d.guess(ops, guesses[:])
	for i, p := range guesses[:len(ops)] {
		if p.Known() && d.Holds(p) {
			touched += d.terms(p.Debit).overdraft + d.terms(p.Credit).overdraft
		} else {
			guesses[i] = Parties{}
		}
	}
	runtime.KeepAlive(touched)

	// A tag can match the wrong account. That leaves no route, and Execute looks again.
	for i := range ops {
		op, p := &ops[i], guesses[i]
		if p.Known() && (named[i].Known() || d.terms(p.Debit).id == op.Debit && d.terms(p.Credit).id == op.Credit) {
			if route, ok := d.route(p); ok {
				routes[i] = route
			}
		}
	}
}

// guess asks the table for the parties of the transfers that have none yet.
func (d *Directory) guess(ops []Op, guesses []Parties) {
	var (
		places  [Stride]int
		hashes  [2 * Stride]uint64
		touched uint64
	)
	count := 0
	for i := range ops {
		if ops[i].Kind == Transfer && !guesses[i].Known() {
			places[count], hashes[2*count], hashes[2*count+1] = i, d.table.hash(&ops[i].Debit), d.table.hash(&ops[i].Credit)
			count++
		}
	}
	for _, hash := range hashes[:2*count] {
		touched += uint64(d.table.first(hash))
	}
	runtime.KeepAlive(touched)
	held := func(o Ordinal) bool { return int(o) <= d.count } // the table may be ahead of this directory
	for n, i := range places[:count] {
		guesses[i] = Parties{d.table.find(hashes[2*n], held), d.table.find(hashes[2*n+1], held)}
	}
}

// Warm fetches what up to Stride operations are about to need, all at once.
func (a *Accounts) Warm(ops []Op, routes []Route) {
	touched := int64(0)
	for i := range ops {
		if route := &routes[i]; route.Known() {
			touched += a.Balance(route.Debit) + a.Balance(route.Credit)
		} else if table := a.directory.table; ops[i].Kind == OpenAccount {
			touched += int64(table.first(table.hash(&ops[i].ID)))
		}
	}
	runtime.KeepAlive(touched)
}

// Touch is Warm for one operation that is about to be redone.
func (a *Accounts) Touch(op *Op, parties Parties) {
	if a.has(parties) {
		runtime.KeepAlive(a.Balance(parties.Debit) + a.Balance(parties.Credit))
	} else if table := a.directory.table; op.Kind == OpenAccount {
		runtime.KeepAlive(table.first(table.hash(&op.ID)))
	}
}
