package ledger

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
	if d.count == 0 {
		return
	}
	// Among millions of accounts, finding one costs two cache misses: its cell in the table, and its attributes.
	// So this is a software pipeline, which loads one stride's attributes while it reads those of the stride before.
	var guesses [2][Stride]Parties
	stride := func(n int) []Op { return ops[min(n*Stride, len(ops)):min((n+1)*Stride, len(ops))] }
	d.guess(stride(0), named, &guesses[0])
	for n := 0; n*Stride < len(ops); n++ {
		if next := stride(n + 1); len(next) > 0 {
			d.guess(next, named[(n+1)*Stride:], &guesses[(n+1)%2])
		}
		d.confirm(stride(n), named[n*Stride:], &guesses[n%2], resolved[n*Stride:])
	}
}

// confirm resolves the transfers whose guesses are right.
func (d *Directory) confirm(ops []Op, named []Parties, guesses *[Stride]Parties, resolved []Resolved) {
	// A tag can match the wrong account. The transfer then stays unresolved, and Decide looks again.
	for i := range ops {
		op, p := &ops[i], guesses[i]
		if !d.has(p.Debit) || !d.has(p.Credit) {
			continue
		}
		if named[i].Known() || d.attributes(p.Debit).id == op.Debit && d.attributes(p.Credit).id == op.Credit {
			if accounts, ok := d.resolve(p); ok {
				resolved[i] = accounts
			}
		}
	}
}

// guess finds the likely parties of up to Stride transfers, and begins to load their attributes. For a
// transfer that names no ordinals it compares only hash tags, so the caller must check the ids.
func (d *Directory) guess(ops []Op, named []Parties, guesses *[Stride]Parties) {
	var (
		places [Stride]uint8
		hashes [2 * Stride]uint64
	)
	d.warmPageTable(named[len(ops):min(len(ops)+Stride, len(named))])
	count := 0
	for i := range ops {
		guesses[i] = named[i]
		if ops[i].Kind != Transfer {
			guesses[i] = Parties{}
		} else if !named[i].Known() {
			places[count] = uint8(i)
			hashes[2*count], hashes[2*count+1] = d.table.hash(&ops[i].Debit), d.table.hash(&ops[i].Credit)
			count++
		}
	}
	d.table.warmCells(hashes[:2*count])
	for n, i := range places[:count] { // the table may be ahead of this directory
		guesses[i] = Parties{d.table.find(hashes[2*n], d.has), d.table.find(hashes[2*n+1], d.has)}
	}
	d.warmAttributes(guesses[:len(ops)])
}
