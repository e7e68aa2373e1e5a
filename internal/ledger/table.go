package ledger

import "math/bits"

// A table finds an account's ordinal from the hash of its id. It holds no ids
// and no pointers, only words: half of the hash as a tag, and the ordinal.
//
// One table of ten million accounts would stop execution for a tenth of a second
// whenever it doubled. So it is cut into shards that double one by one, and each
// does so at a load of its own, or they would all reach theirs together.
type table struct {
	shards [shardCount]shard
}

const shardCount = 256

// A shard is probed linearly from the slot that the top bits of a tag choose.
// Tags therefore lie nearly in order, and doubling is one sequential pass.
type shard struct {
	slots []slot // a power of two of them, or none
	count int
}

// A slot is a tag above an ordinal. Zero is empty.
type slot uint64

func (s slot) ordinal() Ordinal { return Ordinal(s) }

func (s slot) matches(hash uint64) bool { return (uint64(s)^hash)>>32 == 0 }

func (s *shard) home(hash uint64) int { return int(hash >> 32 * uint64(len(s.slots)) >> 32) }

// first returns the slot at which a search for hash begins.
func (t *table) first(hash uint64) slot {
	s := &t.shards[hash%shardCount]
	if len(s.slots) == 0 {
		return 0
	}
	return s.slots[s.home(hash)]
}

// find returns the first ordinal with hash's tag that accept takes, or zero.
func (t *table) find(hash uint64, accept func(Ordinal) bool) Ordinal {
	s := &t.shards[hash%shardCount]
	for i := s.home(hash); i < len(s.slots) && s.slots[i] != 0; i = (i + 1) & (len(s.slots) - 1) {
		if found := s.slots[i]; found.matches(hash) && accept(found.ordinal()) {
			return found.ordinal()
		}
	}
	return 0
}

func (t *table) insert(hash uint64, ordinal Ordinal) {
	s := &t.shards[hash%shardCount]
	// The load limit runs from 1/2 for the first shard to 3/4 for the last.
	if s.count++; s.count*4*shardCount > len(s.slots)*(2*shardCount+int(hash%shardCount)) {
		s.resize(max(4, 2*len(s.slots)))
	}
	s.place(slot(hash>>32<<32) | slot(ordinal))
}

// reserve spares an empty table the doublings on its way to count accounts.
func (t *table) reserve(count int) {
	if count < shardCount {
		return
	}
	size := func(shard int) int { return 1 << bits.Len(uint(4*count/(2*shardCount+shard))) }
	total := 0
	for i := range t.shards {
		total += size(i)
	}
	slots := touchedBlock[slot](total)
	for i := range t.shards {
		t.shards[i].slots, slots = slots[:size(i)], slots[size(i):]
	}
}

func (s *shard) resize(size int) {
	old := s.slots
	s.slots = block[slot](size)
	for _, moved := range old {
		if moved != 0 {
			s.place(moved)
		}
	}
}

func (s *shard) place(value slot) {
	i := s.home(uint64(value))
	for s.slots[i] != 0 {
		i = (i + 1) & (len(s.slots) - 1)
	}
	s.slots[i] = value
}
