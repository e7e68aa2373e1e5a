package ledger

import (
	"hash/maphash"
	"math/bits"
	"sync/atomic"

	"github.com/ledgerlog/ledgerlog/internal/base/cacheline"
)

// A table is a sharded, open-addressing hash table from an account's id to its ordinal. It holds no
// ids and no pointers. Each cell is one word: half of the id's hash as a tag, and the ordinal.
//
// A single array for ten million accounts would stop execution for a tenth of a second whenever it
// doubled. So the shards double one at a time. Each has a different load limit, or they would all
// double together.
//
// One goroutine inserts, and any may search meanwhile.
type table struct {
	// seed is secret, so that a client can't choose ids that collide. It decides
	// where a word lies in the table and nothing that can be observed, so it may
	// differ between replicas and between runs of one simulation.
	seed      maphash.Seed
	shards    [shardCount]atomic.Pointer[shard]
	seedCheck uint64 // the hash of the zero id, as a check word for the seed

	corrupt atomic.Bool           // see [Directory.Corruption]
	strays  atomic.Pointer[stray] // see [table.keepStrays]

	overdrafts largeOverdrafts // every [Directory] of these accounts shares them, as it does the table
	owners     ownerColumn     // likewise

	tallies [shardCount]tally
}

// A tally is what the goroutine that inserts keeps about one shard. It fills two cache lines, so that shards can be loaded side by side.
type tally struct {
	count       int      // of the cells in use
	sum         uint64   // of the cells; see [verification]
	expectedSum uint64   // see [table.expect]
	groupChecks []uint64 // see [groupCells]
	_           [80]byte
}

func newTable() *table {
	t, empty := &table{seed: maphash.MakeSeed()}, make(shard, 1)
	t.seedCheck = t.hash(new(ID))
	for i := range t.shards {
		t.setShard(i, empty)
	}
	return t
}

func (t *table) setShard(i int, s shard) {
	t.tallies[i].groupChecks = s.groupChecks()
	t.shards[i].Store(&s)
}

func (t *table) hash(id *ID) uint64 { return maphash.Bytes(t.seed, id[:]) }

const shardCount = 256

// A shard is an array of cells with linear probing. The top bits of a tag choose the first cell to
// try. Tags therefore lie nearly in order, and doubling is one sequential pass. A shard's length
// is a power of two, and a shard is never full.
type shard []atomic.Uint64

// A cell has a tag in its high 31 bits, then a parity bit, and an ordinal in its low 32. Zero means empty.
type cell uint64

const tagShift = cellParityBit + 1

func (s cell) ordinal() Ordinal { return Ordinal(s) }

func (s cell) matches(hash uint64) bool { return (uint64(s)^hash)>>tagShift == 0 }

func (s shard) home(hash uint64) int { return int(hash >> 32 * uint64(len(s)) >> 32) }

// first returns the cell at which a search for hash begins.
func (t *table) first(hash uint64) cell {
	s := *t.shards[hash%shardCount].Load()
	return cell(s[s.home(hash)].Load())
}

// touch loads the cell and the check word at which an insertion of hash begins. Only the goroutine that inserts into that shard may call it.
func (t *table) touch(hash uint64) uint64 {
	s := *t.shards[hash%shardCount].Load()
	home := s.home(hash)
	return s[home].Load() + t.tallies[hash%shardCount].groupChecks[home/groupCells]
}

// appendLines appends the addresses of what [table.touch] loads.
func (t *table) appendLines(lines []cacheline.Address, hash uint64) []cacheline.Address {
	s := *t.shards[hash%shardCount].Load()
	home := s.home(hash)
	return append(lines, cacheline.Of(&s[home]), cacheline.Of(&t.tallies[hash%shardCount].groupChecks[home/groupCells]))
}

// find returns the first ordinal that has hash's tag and for which accept is true, or zero.
func (t *table) find(hash uint64, accept func(Ordinal) bool) Ordinal {
	s := *t.shards[hash%shardCount].Load()
	home := s.home(hash)
	for i := home; i < home+len(s); i++ { // a flipped bit may have filled the last empty cell
		found := cell(s[i&(len(s)-1)].Load())
		if found == 0 {
			break
		}
		if !found.intact() {
			t.suspect(found, hash)
		} else if found.matches(hash) && accept(found.ordinal()) {
			return found.ordinal()
		}
	}
	for each := t.strays.Load(); each != nil; each = each.next {
		t.suspect(each.cell, hash)
	}
	return 0
}

// insert adds an ordinal. If same is true for an existing ordinal with hash's tag, insert adds
// nothing and reports false.
func (t *table) insert(hash uint64, ordinal Ordinal, same func(Ordinal) bool) bool {
	i := int(hash % shardCount)
	s := *t.shards[i].Load()
	// The load limit runs from 1/2 for the first shard to 3/4 for the last.
	if (t.tallies[i].count+1)*4*shardCount > len(s)*(2*shardCount+i) {
		s = s.doubled()
		t.replaceShard(i, s)
	}
	for at := s.home(hash); ; at = (at + 1) & (len(s) - 1) {
		switch found := cell(s[at].Load()); {
		case found == 0:
			t.fill(i, at, uint64(newCell(hash, ordinal)))
			return true
		case found.matches(hash) && same(found.ordinal()):
			return false
		}
	}
}

// fill stores a value in an empty cell of shard i.
func (t *table) fill(i, at int, value uint64) {
	s := *t.shards[i].Load()
	s[at].Store(value)
	t.tallies[i].count++
	t.tallies[i].sum += value
	t.tallies[i].groupChecks[at/groupCells] ^= value
	t.checkReachable(s, value)
}

// replaceShard replaces shard i by a larger copy. It checks both, since the new check words would match any error.
func (t *table) replaceShard(i int, larger shard) {
	old := *t.shards[i].Load()
	t.keepStrays(old)
	for group := range t.tallies[i].groupChecks {
		t.checkGroup(i, group)
	}
	t.setShard(i, larger)
	for at := range old {
		if value := old[at].Load(); value != 0 {
			t.checkReachable(larger, value)
		}
	}
}

// preallocate sizes an empty table for count accounts, so that it need not double on the way.
func (t *table) preallocate(count int) {
	if count < shardCount {
		return
	}
	size := func(shard int) int { return 1 << bits.Len(uint(4*count/(2*shardCount+shard))) }
	total := 0
	for i := range t.shards {
		total += size(i)
	}
	cells := shard(prefaultedBlock[atomic.Uint64](total))
	for i := range t.shards {
		empty := cells[:size(i)]
		t.tallies[i].groupChecks = empty.zeroChecks()
		t.shards[i].Store(&empty)
		cells = cells[size(i):]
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
