package ledger

import "runtime"

// Stride is how many operations are resolved together: enough to keep a core's
// memory requests overlapping, and few enough that what they fetch is still in its
// first cache when they are executed.
const Stride = 32

// Resolve finds the parties of up to Stride operations, as far as they exist now.
//
// Among millions of accounts, each one costs three cache misses: its slot, its
// terms and its balance. One operation at a time, they would be waited for one
// after another. So each step is a tight loop over many operations, whose loads
// don't depend on each other and overlap. Execute then finds all in the cache.
func (a *Accounts) Resolve(ops []Op, parties *[Stride]Parties) {
	var (
		hashBuffer  [2 * Stride]uint64
		guessBuffer [2 * Stride]Ordinal
		touched     uint64 // keeps the compiler from dropping loads that only warm the cache
	)
	hashes, guesses := hashBuffer[:2*len(ops)], guessBuffer[:2*len(ops)]
	for i := range ops {
		if op := &ops[i]; op.Kind == Transfer {
			hashes[2*i], hashes[2*i+1] = a.hash(&op.Debit), a.hash(&op.Credit)
		} else {
			hashes[2*i] = a.hash(&op.ID) // warms the slot that it will fill
		}
	}
	for _, hash := range hashes {
		touched += uint64(a.table.first(hash))
	}
	for i, hash := range hashes {
		guesses[i] = a.table.find(hash, func(Ordinal) bool { return true })
	}
	for _, guess := range guesses {
		if guess != 0 {
			touched += uint64(a.directory.terms(guess).overdraft + a.Balance(guess))
		}
	}
	runtime.KeepAlive(touched)

	// A tag can match the wrong account. That leaves zero, and Execute looks again.
	for i := range ops {
		p := Parties{Debit: guesses[2*i], Credit: guesses[2*i+1]}
		if op := &ops[i]; op.Kind != Transfer || !p.Known() ||
			a.directory.terms(p.Debit).id != op.Debit || a.directory.terms(p.Credit).id != op.Credit {
			p = Parties{}
		}
		parties[i] = p
	}
}
