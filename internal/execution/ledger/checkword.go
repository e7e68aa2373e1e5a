package ledger

import (
	"errors"
	"math/bits"
)

// A [verification] reads millions of accounts. An answer can't wait
// for that. So each account also has check words, which are verified whenever it is read: one for its attributes,
// one for its row, and a parity bit in its cell of the table. Each finds any one flipped bit.
//
// A read that fails its check still returns a value, and sets a flag that stays set. Whoever answers a client
// must call [Directory.Corruption] after the reads, and before the answer leaves.

var errCheckWord = errors.New("an account in memory fails its check word or its hash")

// Corruption returns an error if any read of these accounts has failed its check.
func (d Directory) Corruption() error {
	if d.table != nil && d.table.corrupt.Load() {
		return errCheckWord
	}
	return nil
}

func (d *Directory) reportCorruption() { d.table.corrupt.Store(true) }

// cellParityBit is the lowest bit of the high half of a cell. It makes the number of set bits even.
const cellParityBit = 32

func newCell(hash uint64, o Ordinal) cell {
	c := hash>>tagShift<<tagShift | uint64(o)
	return cell(c | uint64(bits.OnesCount64(c)&1)<<cellParityBit)
}

func (s cell) intact() bool { return bits.OnesCount64(uint64(s))&1 == 0 }

// suspect reports corruption if a cell that is not intact may be the one that a search wants. Other searches
// are not affected. Which of those pass the cell depends on the secret seed, and a simulation must not.
func (t *table) suspect(corrupt cell, hash uint64) {
	if bits.OnesCount64((uint64(corrupt)^hash)>>tagShift) <= 1 {
		t.corrupt.Store(true)
	}
}

// keepStrays lists the corrupt cells of a shard that is about to double. A wrong tag would move a cell to
// where the search for its account does not pass.
func (t *table) keepStrays(s shard) {
	for i := range s {
		if c := cell(s[i].Load()); !c.intact() {
			t.strays.Store(&stray{c, t.strays.Load()})
		}
	}
}

// A stray is an element of an immutable list of corrupt cells.
type stray struct {
	cell cell
	next *stray
}
