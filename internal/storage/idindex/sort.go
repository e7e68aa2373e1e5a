package idindex

import "sync"

// A slicedList is an idList whose entries are grouped by class and by slice, for a [merger].
//
// Sorting a segment's million ids at once would miss the cache for each id, and hold a processor
// for tens of milliseconds. So the ids are first only grouped by the top bits of their hashes. Each
// slice is sorted when the builder reaches it.
type slicedList struct {
	first     uint64 // the position of the list's first id
	sliceBits uint   // the number of hash bits that choose the slice
	// words holds the slices of one class, and then those of the other. Each word is a hash shifted
	// left to drop the slice's bits, with the id's offset in the list in the low bits.
	words  []key
	bounds []int // slice n is words[bounds[n]:bounds[n+1]]
}

// sliceList groups a list's keys into scratch, which must have the list's length.
func sliceList(list *idList, scratch []key) *slicedList {
	shift := sliceBitsFor(int64(len(list.keys)))
	sliceOf := func(k key) key { return k&1<<shift | k>>(64-shift) }
	// This is a counting sort. The size of slice n is counted in bounds[n+2], so the prefix sums
	// leave its start in bounds[n+1]. Filling the slice moves that value to its end, which is the
	// start of slice n+1.
	bounds := make([]int, int(classes)<<shift+2)
	for _, k := range list.keys {
		bounds[sliceOf(k)+2]++
	}
	for i := 1; i < len(bounds); i++ {
		bounds[i] += bounds[i-1]
	}
	for offset, k := range list.keys {
		next := &bounds[sliceOf(k)+1]
		scratch[*next] = k.hash()<<shift | key(offset)
		*next++
	}
	return &slicedList{first: list.first, sliceBits: shift, words: scratch, bounds: bounds}
}

func (l *slicedList) ids(c class) int64 {
	return int64(l.bounds[int(c+1)<<l.sliceBits] - l.bounds[int(c)<<l.sliceBits])
}

// A listSource is the source of one class of a slicedList. Its merger must use the list's sliceBits.
type listSource struct {
	*slicedList
	class class
}

func (s listSource) appendSlice(entries []entry, lastHash key) ([]entry, error) {
	shift := s.sliceBits & 63
	slice := lastHash >> (64 - shift)
	number := int(s.class)<<shift | int(slice)
	top, offsetMask := slice<<(64-shift), ^(hashMask << shift)
	for _, word := range s.words[s.bounds[number]:s.bounds[number+1]] {
		entries = append(entries, entry{top | (word&^offsetMask)>>shift, s.first + uint64(word&offsetMask)})
	}
	return entries, nil
}

// resized returns a slice of the given length with arbitrary contents, and reuses s if it can. A
// new slice gets spare capacity, since segments and slices vary a little in size.
func resized[T any](s []T, length int) []T {
	if cap(s) < length {
		return make([]T, length, length+length/8)
	}
	return s[:length]
}

// A keyPool is a free list of key slices. Without it, a rebuild would make 16 bytes of garbage for each id,
// and the page faults that go with that.
type keyPool struct {
	kept chan []key // the two that indexing one segment needs
	// others has those of parallel indexing, until that has ended. It is a pointer because the runtime keeps a used
	// pool alive for two collections, and with it any struct that holds the pool.
	others *sync.Pool
}

func newKeyPool() keyPool { return keyPool{kept: make(chan []key, 2), others: new(sync.Pool)} }

func (p *keyPool) borrow(length int) (keys []key) {
	select {
	case keys = <-p.kept:
	default:
		if other, ok := p.others.Get().(*[]key); ok {
			keys = *other
		}
	}
	return resized(keys, length)
}

func (p *keyPool) giveBack(keys []key) {
	select {
	case p.kept <- keys:
	default:
		p.others.Put(&keys)
	}
}
