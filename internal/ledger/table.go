package ledger

import (
	"hash/maphash"
	"math/bits"
	"sync/atomic"
)

// A table finds an account's ordinal from the hash of its id. It holds no ids
// and no pointers, only words: half of the hash as a tag, and the ordinal.
//
// One table of ten million accounts would stop execution for a tenth of a second
// whenever it doubled. So it is cut into shards that double one by one, and each
// does so at a load of its own, or they would all reach theirs together.
//
// One goroutine inserts, and any may search meanwhile.
type table struct {
	// seed is secret, so that a client can't choose ids that collide. It decides
	// where a word lies in the table and nothing that can be observed, so it may
	// differ between replicas and between runs of one simulation.
	seed   maphash.Seed
	shards [shardCount]atomic.Pointer[shard]
	counts [shardCount]int
	sums   [shardCount]uint64 // of each shard's slots; see [checksum]
}

func newTable() *table {
	t, empty := &table{seed: maphash.MakeSeed()}, make(shard, 1)
	for i := range t.shards {
		t.shards[i].Store(&empty)
	}
	return t
}

func (t *table) hash(id *ID) uint64 { return maphash.Bytes(t.seed, id[:]) }

const shardCount = 256

// A shard is probed linearly from the slot that the top bits of a tag choose.
// Tags therefore lie nearly in order, and doubling is one sequential pass.
// It has a power of two of slots, and is never full.
type shard []atomic.Uint64

// A slot is a tag above an ordinal. Zero is empty.
type slot uint64

func (s slot) ordinal() Ordinal { return Ordinal(s) }

func (s slot) matches(hash uint64) bool { return (uint64(s)^hash)>>32 == 0 }

func (s shard) home(hash uint64) int { return int(hash >> 32 * uint64(len(s)) >> 32) }

// first returns the slot at which a search for hash begins.
func (t *table) first(hash uint64) slot {
	s := *t.shards[hash%shardCount].Load()
	return slot(s[s.home(hash)].Load())
}

// find returns the first ordinal with hash's tag that accept takes, or zero.
func (t *table) find(hash uint64, accept func(Ordinal) bool) Ordinal {
	s := *t.shards[hash%shardCount].Load()
	for i := s.home(hash); ; i = (i + 1) & (len(s) - 1) {
		if found := slot(s[i].Load()); found == 0 || found.matches(hash) && accept(found.ordinal()) {
			return found.ordinal()
		}
	}
}

// insert enters an ordinal, and reports false instead if there is one with hash's tag
// that same takes.
func (t *table) insert(hash uint64, ordinal Ordinal, same func(Ordinal) bool) bool {
	i := int(hash % shardCount)
	s := *t.shards[i].Load()
	// The load limit runs from 1/2 for the first shard to 3/4 for the last.
	if (t.counts[i]+1)*4*shardCount > len(s)*(2*shardCount+i) {
		s = s.doubled()
		t.shards[i].Store(new(s))
	}
	for at := s.home(hash); ; at = (at + 1) & (len(s) - 1) {
		switch found := slot(s[at].Load()); {
		case found == 0:
			value := hash>>32<<32 | uint64(ordinal)
			s[at].Store(value)
			t.counts[i]++
			t.sums[i] += value
			return true
		case found.matches(hash) && same(found.ordinal()):
			return false
		}
	}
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
	slots := shard(touchedBlock[atomic.Uint64](total))
	for i := range t.shards {
		t.shards[i].Store(new(slots[:size(i)]))
		slots = slots[size(i):]
	}
}

func (s shard) doubled() shard {
	larger := shard(block[atomic.Uint64](max(4, 2*len(s))))
	for i := range s {
		if moved := s[i].Load(); moved != 0 {
			larger.place(moved)
		}
	}
	return larger
}

func (s shard) place(value uint64) {
	i := s.home(value)
	for s[i].Load() != 0 {
		i = (i + 1) & (len(s) - 1)
	}
	s[i].Store(value)
}
