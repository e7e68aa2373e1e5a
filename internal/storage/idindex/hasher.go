package idindex

import "sync/atomic"

// A hasher computes keys by majority vote, so that neither one wrong computation nor a flipped bit in the seed
// gives a wrong key. No checksum could find such a key later, and it would hide its id for good.
//
// Each key is computed twice, and a third time if the two results differ. Each computation has its own copy of the seed.
type hasher struct {
	seeds     [3]uint64
	disagreed atomic.Bool // two computations of a key, or of its slot in a memtable, have differed
}

func (h *hasher) setSeed(seed uint64) { h.seeds = [3]uint64{seed, seed, seed} }

// seed returns the majority of each bit of the copies.
func (h *hasher) seed() uint64 {
	a, b, c := h.seeds[0], h.seeds[1], h.seeds[2]
	return a&b | a&c | b&c
}

func (h *hasher) keyOf(id *[16]byte) key {
	first, second := keyOf(h.seeds[0], id), keyOf(h.seeds[1], id)
	if first == second {
		return first
	}
	h.disagreed.Store(true)
	third := keyOf(h.seeds[2], id)
	if third != first && third != second {
		panic("id index: three computations of one hash all differ; check this machine's memory and processor")
	}
	return third
}
