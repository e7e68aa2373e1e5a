package idindex

import (
	"math/bits"

	"github.com/ledgerlog/ledgerlog/internal/base/cacheline"
)

// A Key is a first computation of an id's hash. An [Inserter] computes the hash again before it relies on the key.
type Key = key

// KeyOf returns an id's key.
func (x *Index) KeyOf(id *[16]byte) Key { return keyOf(x.disk.hasher.seeds[0], id) }

// An Inserter adds ids at consecutive positions, and finds out in the same probe of the memtable whether each is a recent retry.
// It does no I/O, and counts as a caller of [Index.Add].
//
// An Inserter holds the index's lock for reading from one call to the next, for at most insertedPerLock ids. Call Flush before any other use of the index.
type Inserter struct {
	x    *Index
	from uint64 // the first position that is searched
	next uint64 // the position of the next id

	// These are set while the lock is held.
	t     *memtable   // the newest
	older []*memtable // the others that have positions to search
	start int         // how many ids t had when the lock was taken
	// added and sum stand in for the memtable's own fields, which share cache lines with those that other cores read.
	added    int    // how many ids t has now
	sum      uint64 // of the added entries' checksums
	timesSum uint64 // of the timeline when the lock was taken
	seed     uint64 // for the second computation of each key
	left     int    // how many more ids may be added before a Flush
	period   int    // of the last time-ordered id; see [timeline.addNear]
}

// insertedPerLock bounds how long an Inserter keeps out those who need the lock for writing.
const insertedPerLock = 256

// Recent reports whether the memtables that no flush can remove hold all the positions from first up to end.
func (x *Index) Recent(first, end uint64) bool {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return x.recent(first, end)
}

func (x *Index) recent(first, end uint64) bool {
	for _, t := range x.memtables {
		if s := t.span(); s.contains(first) && !t.sealed {
			first = s.end
		}
	}
	return first >= end
}

// Begin prepares to add ids from a position on. The Inserter searches those ids, and the earlier positions from another on, which must be [Index.Recent].
func (in *Inserter) Begin(x *Index, from, next uint64) { in.x, in.from, in.next = x, from, next }

// lock takes the lock if the newest memtable has room for the next id, and reports whether it has.
func (in *Inserter) lock() bool {
	in.Flush()
	x := in.x
	x.mu.RLock()
	last := len(x.memtables) - 1
	if last < 0 || x.memtables[last].sealed || !x.memtables[last].endsAt(in.next) || x.memtables[last].room() == 0 {
		x.mu.RUnlock()
		return false
	}
	t := x.memtables[last]
	for _, older := range x.memtables[:last] {
		if in.from < t.first && (!older.sound() || older.span().overlaps(span{in.from, t.first})) {
			in.older = append(in.older, older)
		}
	}
	in.t, in.start, in.left = t, len(t.keys), min(t.room(), insertedPerLock)
	in.added, in.sum, in.timesSum, in.seed = in.start, 0, t.times.sum(), x.disk.hasher.seeds[1]
	return true
}

// Flush shows the added ids to searches, and releases the lock.
func (in *Inserter) Flush() {
	x, t := in.x, in.t
	if t == nil {
		return
	}
	added := span{in.next - uint64(in.added-in.start), in.next}
	t.keys = t.keys[:in.added]
	t.idList.sum, t.timesSum = t.idList.sum+in.sum, t.timesSum+t.times.sum()-in.timesSum
	t.publish(&x.disk.hasher, in.start)
	if added.size() > 0 {
		x.addedEnd.Store(added.end) // before any run is retired, so that no copied run slips in between
	}
	more := x.mode == ingesting || x.nextCapacity(t, len(t.keys)) > x.memtableCapacity || x.runs.holdsAnyOf(added)
	capacity := x.nextCapacity(t, len(t.keys))
	x.mu.RUnlock()
	clear(in.older)
	in.t, in.older, in.left = nil, in.older[:0], 0
	x.pacer.earn(int(added.size()))
	if more && added.size() > 0 {
		x.onAdded(added, capacity)
	}
}

// onAdded retires the runs that claim some new positions, and raises the capacity of the next memtable. So each
// memtable is larger than the last until one holds a whole segment, and none is ever rehashed.
func (x *Index) onAdded(added span, capacity int) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.mode == ingesting {
		x.mode = serving
	}
	if capacity > x.memtableCapacity {
		x.memtableCapacity = capacity
		x.wantSpare()
	}
	x.forget(added)
}

// listAhead is how many keys ahead the memtable's list is loaded. A store that misses holds up all later stores: 6% of a transfer's execution.
const listAhead = 40

// Warm begins to load the slots of some keys, and the room for later keys in the list.
func (in *Inserter) Warm(keys []Key) {
	if in.t == nil && !in.lock() {
		return
	}
	in.t.warm(keys, true)
	cacheline.PrefetchForWrite([]cacheline.Address{cacheline.At(in.t.all, uint(in.added+listAhead)), cacheline.At(in.t.all, uint(in.added+listAhead+8))})
	for _, t := range in.older {
		t.warm(keys, false)
	}
}

// AddIfNew gives an id the next position if the id is surely at none of the searched positions, and reports whether it has.
// Otherwise [Inserter.Candidates] can tell.
func (in *Inserter) AddIfNew(k Key, id *[16]byte) bool {
	if in.left == 0 && !in.lock() || k != keyOf(in.seed, id) {
		return false
	}
	for _, t := range in.older {
		if !t.sound() || t.probe(k) < 0 {
			return false
		}
	}
	slot := in.t.probe(k)
	if slot < 0 {
		return false
	}
	in.put(k, id, slot)
	return true
}

// probe returns the empty slot at which the search for a key ends, or -1 if the memtable may hold the key.
func (t *memtable) probe(k key) int {
	slots, tag := t.slots, tagOf(k)
	for slot := t.home(k); ; slot = (slot + 1) & (len(slots) - 1) {
		word := slots[slot]
		if word == 0 {
			return slot
		}
		offset := word&^(1<<slotParityBit) ^ tag
		if odd(uint64(word)) != 0 || offset <= offsetMask && bits.OnesCount64(uint64(t.all[offset]^k)) <= 1 {
			return -1
		}
	}
}

// Add gives an id the next position.
func (in *Inserter) Add(id *[16]byte) { in.add(in.x.disk.hasher.keyOf(id), id) }

func (in *Inserter) add(k key, id *[16]byte) {
	for in.left == 0 && !in.lock() {
		in.x.makeRoom(in.next)
	}
	t := in.t
	slot := t.home(k)
	for t.slots[slot] != 0 {
		slot = (slot + 1) & (len(t.slots) - 1)
	}
	in.put(k, id, slot)
}

// makeRoom tries to give the index a memtable whose next free position is the given one.
func (x *Index) makeRoom(position uint64) {
	x.mu.Lock()
	t, capacity := x.memtableFor(position), x.memtableCapacity
	x.mu.Unlock()
	if t == nil {
		// Work did not prepare the spare in time. Make it here, but without the lock, because
		// the first touch of fresh memory is slow.
		x.keepOrFreeSpare(newMemtable(capacity))
	}
}

func (in *Inserter) put(k key, id *[16]byte, slot int) {
	t := in.t
	in.sum += entry{k.hash(), in.next}.checksum(k.class())
	t.all[in.added] = k
	storeRelaxed(&t.slots[slot], slotWord(k, in.added))
	in.added++
	if k.class() == timeOrdered {
		in.period = t.times.addNear(in.period, dateOf(id))
	}
	in.next++
	in.left--
}

// Candidates appends the searched positions at which an id may be. It reports false if corrupt memory has left a gap in those positions.
func (in *Inserter) Candidates(positions []uint64, id *[16]byte) (_ []uint64, complete bool) {
	in.Flush()
	x, s := in.x, searches.Get().(*search)
	defer searches.Put(s)
	s.keys, s.found, s.corrupt = append(s.keys[:0], x.disk.hasher.keyOf(id)), s.found[:0], false
	within := span{in.from, in.next}
	x.mu.RLock()
	complete = x.recent(in.from, in.next)
	for _, t := range x.memtables {
		if t.span().overlaps(within) {
			t.findKeys(s, s.keys)
		}
	}
	x.mu.RUnlock()
	if s.corrupt || x.disk.hasher.disagreed.Load() {
		x.noteCorruptMemory()
	}
	for _, c := range s.found {
		if within.contains(c.position) {
			positions = append(positions, c.position)
		}
	}
	return positions, complete
}
