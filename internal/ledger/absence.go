package ledger

import "math/bits"

// A read that finds no account has no path in the [hashTree] to check. It checks instead all that its
// search has relied on: the cells that it passed, and the ids that it compared.

// groupCells is how many adjacent cells of a shard share a check word, which is their exclusive or.
const groupCells = 64

// groupChecks returns the check words for a shard.
func (s shard) groupChecks() []uint64 {
	checks := make([]uint64, (len(s)+groupCells-1)/groupCells)
	for i := range s {
		checks[i/groupCells] ^= s[i].Load()
	}
	return checks
}

// checkGroup reports corruption if a group of cells differs from its check word. Single flipped bits are
// left to [table.suspect], which reports them in a way that does not depend on the secret seed.
func (t *table) checkGroup(shard, group int) {
	s := *t.shards[shard].Load()
	difference, parityErrors := t.groupChecks[shard][group], 0
	for i := group * groupCells; i < min((group+1)*groupCells, len(s)); i++ {
		c := cell(s[i].Load())
		difference ^= uint64(c)
		if !c.intact() {
			parityErrors++
		}
	}
	if bits.OnesCount64(difference) > parityErrors {
		t.corrupt.Store(true)
	}
}

// checkAbsence reports corruption if a search for an id may have failed only because of a fault.
// It must not run beside an insertion.
func (d *Directory) checkAbsence(id *ID) {
	t := d.table
	hash := t.hash(id)
	shard := int(hash % shardCount)
	s := *t.shards[shard].Load()
	home := s.home(hash)
	for i := home; i < home+len(s); i++ {
		at := i & (len(s) - 1)
		if i == home || at%groupCells == 0 {
			t.checkGroup(shard, at/groupCells)
		}
		c := cell(s[at].Load())
		if c == 0 {
			return
		}
		if c.matches(hash) && !d.owns(c) {
			t.corrupt.Store(true)
		}
	}
}

// owns reports whether the account that a cell names has an id with the cell's tag.
func (d *Directory) owns(c cell) bool {
	return d.has(c.ordinal()) && c.matches(d.table.hash(&d.attributes(c.ordinal()).id))
}
