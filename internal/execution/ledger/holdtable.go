package ledger

import (
	"cmp"
	"hash/maphash"
	"math/bits"

	"github.com/ledgerlog/ledgerlog/internal/base/cacheline"
)

// A holdTable stores the rows of the open holds, and finds a row by its id or by its deadline. It is a pool of cells, with
// a hash index and a [holdList] over them.
//
// Among millions of holds, every step of a search is a cache miss. So each structure is flat, which lets the misses of many operations
// overlap, and has no pointers for the garbage collector to follow. Each grows a page at a time, so none stops execution.
//
// A snapshot shares the cells, since no row changes, and no cell is reused while a snapshot may read it.
type holdTable struct {
	holdIndex
	list holdList
	heap *holdHeap // nil from cluster version 7 on
}

// holdIndex is the part of a [holdTable] that finds a hold by its id.
type holdIndex struct {
	holdRows
	// buckets are a table with linear hashing: it grows by splitting one bucket at a time. Each is the first slot of a chain.
	buckets pool[slot]
	seeds   [2]uint64 // secret, as in [table]
}

// holdRows is the part of a [holdTable] that a snapshot shares.
type holdRows struct{ cells pool[holdCell] }

// A holdKey orders holds by deadline, and then by position.
type holdKey struct {
	expires  int64 // in Unix nanoseconds
	position Position
}

type holdEntry struct {
	holdKey
	first slot             // of the hold's cells
	names accountSignature // fills what would be padding
}

func (e holdEntry) compare(other holdEntry) int {
	return cmp.Or(cmp.Compare(e.expires, other.expires), cmp.Compare(e.position, other.position))
}

func (e holdEntry) compareByPosition(other holdEntry) int {
	return cmp.Compare(e.position, other.position)
}

func (k *holdKey) before(other *holdKey) bool {
	return k.expires < other.expires || k.expires == other.expires && k.position < other.position
}

// A holdCell fills two cache lines, and has all the row of a hold with two legs and a memo of 32 bytes.
// The cells' data is the row without the hold's id.
type holdCell struct {
	// These are set only in a hold's first cell.
	id      ScopedID
	legsAt  uint16    // the offset of the legs in the row, which directly follow the id
	chained slot      // the next hold in the same bucket
	place   holdPlace // in the list

	more slot  // the cell in which the row goes on
	size uint8 // of the data, in bytes
	data [95]byte
}

func newHoldTable() holdTable {
	t := holdTable{heap: new(holdHeap)}
	t.seeds = [2]uint64{maphash.String(maphash.MakeSeed(), "seed"), maphash.String(maphash.MakeSeed(), "seed")}
	t.buckets.allocate()
	return t
}

// idAt returns the offset of the id in the row, which is that of the legs in the data.
func (c *holdCell) idAt() int { return max(int(c.legsAt)-idBytes, 0) }

// appendRow appends the row that begins in a cell.
func (r *holdRows) appendRow(b []byte, s slot) []byte {
	if !r.cells.has(s) {
		return b
	}
	first := r.cells.at(s)
	for before, limit := first.idAt(), len(b)+MaxRecordBytes; r.cells.has(s) && len(b) < limit; { // a flipped bit may have made a cycle
		c := r.cells.at(s)
		data := c.data[:min(int(c.size), len(c.data))]
		if uint(before) < uint(len(data)) {
			b = append(appendID(appendShort(b, c.data[:], before), &first.id.ID), data[before:]...)
		} else {
			b = append(b, data...)
		}
		before, s = before-len(data), c.more
	}
	return b
}

// appendLines appends the addresses of both cache lines of a cell, if there is such a cell.
func (r *holdRows) appendLines(lines []cacheline.Address, s slot) []cacheline.Address {
	if !r.cells.has(s) {
		return lines
	}
	c := r.cells.at(s)
	return append(lines, cacheline.Of(c), cacheline.Of(&c.data[len(c.data)-1]))
}

func (t *holdIndex) bucket(name holdName) *slot {
	mask := slot(1)<<bits.Len32(uint32(t.buckets.last)) - 1
	// This is the folded multiplication of wyhash. The library's hash takes any length, and three times as long.
	high, low := bits.Mul64(name.low^t.seeds[0], name.high^t.seeds[1])
	i := slot(mix(high^low+uint64(name.party))) & mask
	unsplit := slot((int64(t.buckets.last) - 1 - int64(i)) >> 63) // all ones if that bucket has not been split off yet; a branch would be mispredicted
	return t.buckets.at(i&^(unsplit&^(mask>>1)) + 1)
}

// link returns the word that holds the first slot of a hold, or nil if there is no such hold.
func (t *holdTable) link(name holdName) *slot {
	link := t.bucket(name)
	for left := t.list.count; left > 0 && t.cells.has(*link); left-- { // a flipped bit may have made a cycle
		c := t.cells.at(*link)
		if c.id.name() == name {
			return link
		}
		link = &c.chained
	}
	return nil
}

func (t *holdTable) insert(h *openHold, names accountSignature) {
	first := t.cells.allocate()
	c := t.cells.at(first)
	h.id.name().put(&c.id)
	c.legsAt = h.legsAt
	for before, after := h.row[:c.idAt()], h.row[h.legsAt:]; ; c = t.cells.at(c.more) {
		head := copy(c.data[:], before)
		tail := copy(c.data[head:], after)
		c.size, c.more = uint8(head+tail), 0
		before, after = before[head:], after[tail:]
		if len(after) == 0 {
			break
		}
		c.more = t.cells.allocate()
	}
	t.chain(first)
	t.cells.at(first).place = t.list.add(holdEntry{h.holdKey, first, names})
	if t.heap != nil {
		t.heap.push(holdEntry{h.holdKey, first, names})
	}
	t.reserve(t.list.count)
}

// reserve adds buckets for a number of holds. Two for each hold keep most holds first in their chains.
// A large table splits many buckets at once, so that the cache misses of their cells overlap.
func (t *holdTable) reserve(holds int) {
	for int(t.buckets.last) < 2*holds {
		var lines [2 * Stride]cacheline.Address
		count := min(len(lines), int(t.buckets.last)/len(lines)+1)
		for i := range count {
			if s := *t.splitBy(t.buckets.last + slot(i)); t.cells.has(s) {
				lines[i] = cacheline.Of(t.cells.at(s))
			}
		}
		cacheline.Prefetch(lines[:count])
		for range count {
			t.split()
		}
	}
}

// splitBy returns the older bucket from which the bucket with an index takes its ids.
func (t *holdTable) splitBy(added slot) *slot {
	return t.buckets.at(added - 1<<(bits.Len32(uint32(added))-1) + 1)
}

func (t *holdTable) chain(s slot) {
	c := t.cells.at(s)
	bucket := t.bucket(c.id.name())
	c.chained, *bucket = *bucket, s
}

// split adds a bucket, which takes over half of the ids of an older bucket.
func (t *holdTable) split() {
	older := t.splitBy(t.buckets.allocate() - 1)
	s := *older
	*older = 0
	for t.cells.has(s) {
		next := t.cells.at(s).chained
		t.chain(s)
		s = next
	}
}

// remove deletes the hold that a link leads to, and appends the slots of its cells to freed. shared says that a snapshot may read the table.
func (t *holdTable) remove(link *slot, freed []slot, shared bool) []slot {
	first, c := *link, t.cells.at(*link)
	*link = c.chained
	t.list.remove(c.place, shared)
	if t.heap != nil {
		t.heap.remove(first)
	}
	for s := first; t.cells.has(s); s = t.cells.at(s).more {
		freed = append(freed, s)
	}
	return freed
}
