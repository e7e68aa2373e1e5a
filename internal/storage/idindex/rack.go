package idindex

import (
	"slices"
	"sync/atomic"
)

// rackLanes is the number of words in a cache line.
const rackLanes = 8

// A rack interleaves the first filters of full-sized gates, a word of each in turn.
// They are alike in size and salt, so an id's words in all of them are in one cache
// line, and the miss that it takes for the first gate has paid for the others.
//
// Only where the words lie is different: a search knows nothing of racks, nor does a file.
type rack struct {
	region
	lanes [rackLanes]*gate
	dirty [rackLanes]bool
	size  atomic.Int64 // of the region; all else is Work's own
}

// minRackedGates is how many gates are worth a rack, most of which they leave empty.
const minRackedGates = 3

// lend gives a gate a free lane for its first filter, if there is one.
func (k *rack) lend(g *gate, blocks int64, blockBytes int) bool {
	lane := slices.Index(k.lanes[:], nil)
	if lane < 0 {
		return false
	}
	if k.bytes == nil {
		k.region = allocate(rackLanes*int(blocks)*blockBytes, minMappedFilterBytes)
		k.size.Store(int64(len(k.bytes)))
	}
	f := emptyFilter(maxFilters, blocks, blockBytes)
	f.bytes, f.stride = k.bytes[8*lane:], rackLanes
	if k.dirty[lane] {
		for i, words := 0, view[uint64](f.bytes); i < len(words); i += rackLanes {
			words[i] = 0
		}
	}
	g.filters[0], k.lanes[lane], k.dirty[lane] = f, g, true
	return true
}

// reclaim takes back a gate's lane, if it has one. The last to go frees the rack.
func (k *rack) reclaim(g *gate) {
	if lane := slices.Index(k.lanes[:], g); lane >= 0 {
		k.lanes[lane] = nil
	}
	if k.lanes == [rackLanes]*gate{} {
		k.free()
		clear(k.dirty[:])
		k.size.Store(0)
	}
}
