package ledger

import "math/bits"

// A read that finds no account has no path in the [hashTree] to check. It checks instead all that its
// search has relied on: the cells that it passed, and the ids that it compared.
//
// Check words show only that the cells are as they were written. So every computation that decides where a cell
// lies is also made twice: the hash of a new id, the choice of its cell, each move to a larger shard, and the search itself.

// groupCells is how many adjacent cells of a shard share a check word, which is their exclusive or.
const groupCells = 64

// zeroChecks returns the check words for an empty shard of this length.
func (s shard) zeroChecks() []uint64 { return make([]uint64, (len(s)+groupCells-1)/groupCells) }

// groupChecks returns the check words for a shard.
func (s shard) groupChecks() []uint64 {
	checks := s.zeroChecks()
	for i := range s {
		checks[i/groupCells] ^= s[i].Load()
	}
	return checks
}

// checkGroup reports corruption if a group of cells differs from its check word. Single flipped bits are
// left to [table.suspect], which reports them in a way that does not depend on the secret seed.
func (t *table) checkGroup(shard, group int) {
	s := *t.shards[shard].Load()
	difference, parityErrors := t.tallies[shard].groupChecks[group], 0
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

// expect records the cell that a new account should get. Its caller hashes the id apart from the insertion, so that a shard's
// two sums differ if the insertion is left out, or computes a wrong hash, ordinal or shard.
func (t *table) expect(hash uint64, o Ordinal) {
	t.tallies[hash%shardCount].expectedSum += uint64(newCell(hash, o))
}

// checkReachable reports corruption unless a search of a shard comes to a cell with this value.
func (t *table) checkReachable(s shard, value uint64) {
	home := s.home(value)
	for i := home; i < home+len(s); i++ {
		found := s[i&(len(s)-1)].Load()
		if found == value {
			return
		}
		if found == 0 {
			break
		}
	}
	t.corrupt.Store(true)
}

// checkAbsence reports corruption if a search for an id may have failed only because of a fault.
// It must not run beside an insertion.
func (d *Directory) checkAbsence(id *ID) {
	t := d.table
	hash := t.hash(id)
	shard := int(hash % shardCount)
	if t.tallies[shard].sum != t.tallies[shard].expectedSum || t.hash(new(ID)) != t.seedCheck {
		t.corrupt.Store(true)
	}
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
		if c.matches(hash) && !d.belongsToAnother(c, id) {
			t.corrupt.Store(true)
		}
	}
}

// belongsToAnother reports whether the account that a cell names has an id with the cell's tag, and not the given id.
func (d *Directory) belongsToAnother(c cell, id *ID) bool {
	if !d.has(c.ordinal()) {
		return false
	}
	owner := &d.attributes(c.ordinal()).id
	return *owner != *id && c.matches(d.table.hash(owner))
}
