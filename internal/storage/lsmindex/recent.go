package lsmindex

import "sync"

const generationIDs = 1 << 15

// recent holds the last few thousand ids. The store looks each batch up twice, the
// second time among the newest positions only, and Pebble could not narrow that search.
type recent struct {
	mu          sync.Mutex
	generations [2]generation // the older first
}

type generation struct {
	span
	positions map[[16]byte]uint64
}

func (r *recent) add(first uint64, ids [][16]byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	old, young := &r.generations[0], &r.generations[1]
	if young.End != first || young.positions == nil {
		*old = generation{span{first, first}, map[[16]byte]uint64{}}
		*young = generation{span{first, first}, map[[16]byte]uint64{}}
	} else if len(young.positions) >= generationIDs {
		clear(old.positions)
		*old, *young = *young, generation{span{first, first}, old.positions}
	}
	for _, id := range ids {
		young.positions[id] = young.End
		young.End++
	}
}

// find answers a search if all of its positions are recent.
func (r *recent) find(first, last uint64, ids [][16]byte, visit func(i int, position uint64)) (answered bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if first < r.generations[0].First || last >= r.generations[1].End {
		return false
	}
	for _, g := range r.generations {
		for i := 0; i < len(ids) && first < g.End; i++ {
			if position, ok := g.positions[ids[i]]; ok && first <= position && position <= last {
				visit(i, position)
			}
		}
	}
	return true
}
