package idindex

import "sync/atomic"

const (
	offsetBits      = 21
	offsetMask      = 1<<offsetBits - 1
	minTableIDs     = 16
	maxTableIDs     = 1 << offsetBits
	tableGrowth     = 4
	tableBytesPerID = 16 // a key and two slots
)

// A table holds recent ids in memory: a list in order of position, and over it
// a hash table that is at most half full. A slot is four bytes, a tag from the
// hash and an offset into the list, so a miss seldom needs more than one cache line.
//
// One goroutine adds to it, and others may call span and find meanwhile.
type table struct {
	idList
	all    []key        // the list's whole capacity
	count  atomic.Int64 // of the keys that have their slots
	slots  []uint32
	memory region
	sealed bool // takes no more ids, and may be written out
}

// newTable makes a table for a number of ids, which must be a power of two.
func newTable(capacity int) *table {
	memory := allocate(capacity*tableBytesPerID, minMappedBytes)
	half := len(memory.bytes) / 2
	all := view[key](memory.bytes[:half])
	return &table{
		idList: idList{keys: all[:0]},
		all:    all,
		slots:  view[uint32](memory.bytes[half:]),
		memory: memory,
	}
}

func (t *table) span() span   { return span{t.first, t.first + uint64(t.count.Load())} }
func (t *table) room() int    { return cap(t.keys) - len(t.keys) }
func (t *table) bytes() int64 { return int64(len(t.memory.bytes)) }
func (t *table) free()        { t.memory.free() }

func (t *table) reset() {
	t.memory.clear()
	t.idList, t.sealed = idList{keys: t.keys[:0]}, false
	t.count.Store(0)
}

func (t *table) home(k key) int { return int(k.among(int64(len(t.slots)))) }

// tagOf takes bits of the hash that home does not use. It is never zero, which
// marks an empty slot.
func tagOf(k key) uint32 { return uint32(k>>16)<<offsetBits | 1<<31 }

// add appends as many of the ids as fit, and returns how many that was.
func (t *table) add(seed uint64, ids [][16]byte) int {
	start := len(t.keys)
	t.append(seed, ids[:min(len(ids), t.room())])
	for _, k := range t.keys[start:] {
		prefetch(&t.slots[t.home(k)])
	}
	mask := len(t.slots) - 1
	for offset := start; offset < len(t.keys); offset++ {
		k := t.keys[offset]
		slot := t.home(k)
		for t.slots[slot] != 0 {
			slot = (slot + 1) & mask
		}
		atomic.StoreUint32(&t.slots[slot], tagOf(k)|uint32(offset))
	}
	t.count.Store(int64(len(t.keys)))
	return len(t.keys) - start
}

// find appends the candidates for the keys to found.
func (t *table) find(keys []key, found []candidate) []candidate {
	for _, k := range keys {
		prefetch(&t.slots[t.home(k)])
	}
	mask := len(t.slots) - 1
	for i, k := range keys {
		tag := tagOf(k)
		for slot := t.home(k); ; slot = (slot + 1) & mask {
			word := atomic.LoadUint32(&t.slots[slot])
			if word == 0 {
				break
			}
			if offset := word ^ tag; offset <= offsetMask && t.all[offset] == k {
				found = append(found, candidate{i, t.first + uint64(offset)})
			}
		}
	}
	return found
}
