package idindex

import (
	"math/bits"
	"slices"
	"sync/atomic"
)

const (
	// A filter has four bits an id, and lets one absent id in filterGain through.
	filterBitsPerID = 4
	filterGain      = 6
	// maxFilters in a row let through one in 9,000. That is stricter than is usual,
	// because a false alarm is a disk read on the serial path, and costs as much as
	// several thousand probes.
	maxFilters = 5
	// groupSize is how many cache misses are set off together.
	groupSize = 64
)

// A filter is a small Bloom filter: a key sets three bits of one 64-bit word.
//
// A section has several, which are independent and asked in turn, rather than one
// that is five times the size (as in Li et al., "ElasticBF", 2019). Most ids are
// turned away by the first, so a probe still costs little more than one cache miss.
// And when memory is short a section can give up some and keep the others, where
// a single filter would have to go entirely.
//
// It is the same in memory as on disk: whole blocks, each giving up its last word
// to the checksum. Blocks are in order of hash, so a merge fills them in one sweep.
// The zero filter is one that is not in memory.
type filter struct {
	region
	blockBytes, blocks uint64
	stride             uint64 // from one word to the next: one, except in a rack
	salt               uint64 // makes it independent of its section's other filters
}

// filterBlocksFor sizes a filter for a number of ids.
func filterBlocksFor(ids int64, blockBytes int) int64 {
	return ceilDivide(ids*filterBitsPerID, int64(blockBytes-8)*8)
}

// filterCapacity is the inverse.
func filterCapacity(blocks int64, blockBytes int) int64 {
	return blocks * int64(blockBytes-8) * 8 / filterBitsPerID
}

func ceilDivide(a, b int64) int64 { return (a + b - 1) / b }

func newFilter(number int, blocks int64, blockBytes int) filter {
	f := emptyFilter(number, blocks, blockBytes)
	f.region = allocate(int(blocks)*blockBytes, minMappedFilterBytes)
	return f
}

// emptyFilter is one that has yet to be given memory.
func emptyFilter(number int, blocks int64, blockBytes int) filter {
	return filter{blockBytes: uint64(blockBytes), blocks: uint64(blocks), stride: 1, salt: uint64(number+1) * 0xa0761d6478bd642f}
}

func (f *filter) resident() bool  { return len(f.bytes) > 0 }
func (f *filter) capacity() int64 { return filterCapacity(int64(f.blocks), int(f.blockBytes)) }

// locate returns the index of a hash's word, and its bits there. Hashes that share
// a block differ only in their low bits, which are stirred into all the rest.
func (f *filter) locate(hash key) (index, mask uint64) {
	block, _ := bits.Mul64(uint64(hash), f.blocks)
	high, low := bits.Mul64(uint64(hash>>16)^f.salt, 0x9e3779b97f4a7c15)
	word, p := bits.Mul64(high^low, f.blockBytes/8-1)
	return (block*(f.blockBytes/8) + word) * f.stride, 1<<(p>>58) | 1<<(p>>52&63) | 1<<(p>>46&63)
}

// copyOut fills a buffer as the disk should hold the filter, from a block on.
func (f *filter) copyOut(buffer []byte, block int64) {
	words, out := view[uint64](f.bytes)[uint64(block)*f.blockBytes/8*f.stride:], view[uint64](buffer)
	for i := range out {
		out[i] = words[uint64(i)*f.stride]
	}
}

// copyIn is the reverse.
func (f *filter) copyIn(buffer []byte, block int64) {
	words := view[uint64](f.bytes)[uint64(block)*f.blockBytes/8*f.stride:]
	for i, word := range view[uint64](buffer) {
		words[uint64(i)*f.stride] = word
	}
}

// addPage adds a page's entries to a filter that nobody asks yet.
func (f *filter) addPage(p page) {
	words := view[uint64](f.bytes)
	for i := range p.count() {
		index, mask := f.locate(p.hash(i))
		words[index] |= mask
	}
}

// addBesideReaders adds entries while others may sift. An atomic write waits for its
// word, so each group's words are sent for first.
func (f *filter) addBesideReaders(entries []entry) {
	words := view[uint64](f.bytes)
	var indexes, masks [groupSize]uint64
	for group := range slices.Chunk(entries, groupSize) {
		for i := range group {
			indexes[i], masks[i] = f.locate(group[i].hash)
		}
		for i := range group {
			atomic.LoadUint64(&words[indexes[i]])
		}
		for i := range group {
			atomic.OrUint64(&words[indexes[i]], masks[i])
		}
	}
}

// sift appends to passed the questions that the filter cannot rule out. The two
// slices may start at the same place.
//
// Nearly every word is a cache miss, so it works on groups, with no branch that
// depends on a word until all are loaded. That lets the misses overlap.
func (f *filter) sift(passed, questions []question) []question {
	words := view[uint64](f.bytes)
	var indexes, masks [groupSize]uint64
	for len(questions) > 0 {
		group := questions[:min(len(questions), groupSize)]
		questions = questions[len(group):]
		for i := range group {
			indexes[i], masks[i] = f.locate(group[i].hash)
		}
		for i := range group {
			masks[i] &^= atomic.LoadUint64(&words[indexes[i]])
		}
		for admitted := zeros(masks[:len(group)]); admitted != 0; admitted &= admitted - 1 {
			passed = append(passed, group[bits.TrailingZeros64(admitted)])
		}
	}
	return passed
}

// siftProbes is sift for probes of many runs, each of which meets the filter with this number
// in its own section. Behind a gate there are many runs and few questions, so it is across
// runs that the misses must overlap. It returns those that pass, in the same memory.
func siftProbes(probes []probe, c class, number int) []probe {
	var words [groupSize]*uint64
	var masks [groupSize]uint64
	passed := probes[:0]
	for group := range slices.Chunk(probes, groupSize) {
		for i := range group {
			words[i], masks[i] = &noWord, 0
			if f := &group[i].run.sections[c].filters[number]; f.resident() {
				index, mask := f.locate(group[i].hash)
				words[i], masks[i] = &view[uint64](f.bytes)[index], mask
			}
		}
		for i := range group {
			masks[i] &^= *words[i]
		}
		for admitted := zeros(masks[:len(group)]); admitted != 0; admitted &= admitted - 1 {
			passed = append(passed, group[bits.TrailingZeros64(admitted)])
		}
	}
	return passed
}

// noWord stands in for that of a filter which is not in memory.
var noWord uint64

// zeros has a bit for each of up to 64 words that is zero.
func zeros(words []uint64) (set uint64) {
	for i, word := range words {
		_, isZero := bits.Sub64(word, 1, 0)
		set |= isZero << (i & 63)
	}
	return set
}
