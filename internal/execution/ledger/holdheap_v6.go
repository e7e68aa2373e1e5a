package ledger

// A holdHeap is a min-heap of the open holds. A checkpoint of cluster version 5 or 6 lists the holds in the heap's order,
// which depends on every insertion and removal. Nothing else reads the heap: see [Accounts.ForgetHeapOrder].
type holdHeap struct {
	entries vector[holdEntry]
	indexes []uint32 // into entries, by the slot of a hold's first cell
}

const heapFanout = 8

// ForgetHeapOrder saves the cost of the order that [Snapshot.AppendHoldsInHeapOrder] needs. No later snapshot has that order.
func (a *Accounts) ForgetHeapOrder() { a.holds.heap = nil }

// AppendHoldsInHeapOrder is [Snapshot.AppendHolds] for the cluster versions up to 6.
func (s *Snapshot) AppendHoldsInHeapOrder(b []byte, skip, count int) []byte {
	entries := make([]holdEntry, count)
	for i := range entries {
		entries[i] = *s.holdHeap.at(skip + i)
	}
	return s.appendHoldRows(b, entries)
}

// relist puts the list of holds in the order of their positions, after they have been restored in the heap's order.
func (t *holdTable) relist() {
	t.list = holdList{}
	for _, e := range t.heap.entries.sorted(holdEntry.compareByPosition) {
		t.cells.at(e.first).place = t.list.add(e)
	}
}

func (h *holdHeap) push(e holdEntry) {
	for len(h.indexes) <= int(e.first) {
		h.indexes = append(h.indexes, 0)
	}
	h.sift(h.entries.length, e)
}

func (h *holdHeap) remove(first slot) {
	h.entries.length--
	if i := int(h.indexes[first]); i < h.entries.length {
		h.sift(i, *h.entries.at(h.entries.length))
	}
}

// sift fills a hole with an entry, after moving the hole up or down to where that entry belongs.
func (h *holdHeap) sift(hole int, e holdEntry) {
	heap := &h.entries
	for hole > 0 {
		parent := heap.at((hole - 1) / heapFanout)
		if !e.before(&parent.holdKey) {
			break
		}
		h.place(hole, *parent)
		hole = (hole - 1) / heapFanout
	}
	for first := hole*heapFanout + 1; first < heap.length; first = hole*heapFanout + 1 {
		at, least := first, heap.at(first)
		for i := first + 1; i < min(first+heapFanout, heap.length); i++ {
			if child := heap.at(i); child.before(&least.holdKey) {
				at, least = i, child
			}
		}
		if e.before(&least.holdKey) {
			break
		}
		h.place(hole, *least)
		hole = at
	}
	h.place(hole, e)
}

func (h *holdHeap) place(i int, e holdEntry) {
	h.entries.set(i, e)
	if int(e.first) < len(h.indexes) { // it is, unless a bit has flipped
		h.indexes[e.first] = uint32(i)
	}
}
