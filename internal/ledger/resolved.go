package ledger

import "runtime"

// Stride is how many operations are resolved or warmed together. It is large enough for a core to
// overlap its cache misses, and small enough that the data is still in the first-level cache when
// it is used.
const Stride = 32

// Resolved is all that a transfer needs to know about its accounts, except their balances and standings. None of
// it ever changes, so it can be prefetched long before the transfer is executed. With the zero
// value, [Accounts.Decide] looks the accounts up itself.
type Resolved struct {
	Parties         // two accounts of one currency
	overdraft int64 // that the debit account was opened with
}

// resolve reads the attributes of two accounts that exist, and reports whether they have one currency.
func (d *Directory) resolve(p Parties) (Resolved, bool) {
	debit := d.checked(p.Debit)
	return Resolved{p, debit.overdraft}, debit.currency == d.checked(p.Credit).currency
}

// Resolve sets resolved[i] for each transfer between two accounts of one currency that are in this
// directory. It clears the other elements. If ops[i] is in short form, named[i] has its parties.
func (d Directory) Resolve(ops []Op, named []Parties, resolved []Resolved) {
	clear(resolved)
	for i := 0; i < len(ops) && d.count > 0; i += Stride {
		d.resolveStride(ops[i:min(i+Stride, len(ops))], named[i:], resolved[i:])
	}
}

// resolveStride is software prefetching. Among millions of accounts, finding one costs two cache
// misses: its cell in the table, and its attributes. Taken one operation at a time, the misses would
// come one after another. So each step is a tight loop over many operations, whose loads overlap.
func (d *Directory) resolveStride(ops []Op, named []Parties, resolved []Resolved) {
	var (
		guesses [Stride]Parties
		touched int64 // keeps the compiler from dropping loads that only warm the cache
	)
	copy(guesses[:], named[:len(ops)])
	d.guess(ops, guesses[:])
	for i, p := range guesses[:len(ops)] {
		if p.Known() && d.Holds(p) && !ops[i].shortLegs {
			touched += d.attributes(p.Debit).overdraft + d.attributes(p.Credit).overdraft
		} else {
			guesses[i] = Parties{}
		}
	}
	runtime.KeepAlive(touched)

	// A tag can match the wrong account. The transfer then stays unresolved, and Decide looks again.
	for i := range ops {
		op, p := &ops[i], guesses[i]
		if !p.Known() {
			continue
		}
		if named[i].Known() || d.attributes(p.Debit).id == op.Debit && d.attributes(p.Credit).id == op.Credit {
			if accounts, ok := d.resolve(p); ok {
				resolved[i] = accounts
			}
		}
	}
}

// guess asks the table for the parties of the transfers that have none yet. It compares only
// hash tags, so the caller must check the ids.
func (d *Directory) guess(ops []Op, guesses []Parties) {
	var (
		places  [Stride]int
		hashes  [2 * Stride]uint64
		touched uint64
	)
	count := 0
	for i := range ops {
		if ops[i].Kind == Transfer && !guesses[i].Known() {
			places[count] = i
			hashes[2*count], hashes[2*count+1] = d.table.hash(&ops[i].Debit), d.table.hash(&ops[i].Credit)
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
