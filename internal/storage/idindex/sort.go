package idindex

import (
	"math/bits"
	"slices"
)

// partitionBits makes a partition hold up to about 4,096 ids, so that it is sorted within the
// processor's cache.
const partitionBits = 12

// A sorter is an incremental radix sort: it yields an idList's entries in order of hash, a few
// thousand at a time.
//
// Sorting a segment's million ids at once would miss the cache for each id, and hold a processor
// for tens of milliseconds. So the ids are first only partitioned by the top bits of their hashes.
// Each partition is sorted when the builder reaches it.
type sorter struct {
	first uint64 // the position of the list's first id
	shift int    // the number of hash bits that choose the partition
	// partitioned holds the partitions of one class, and then those of the other. Each word is a
	// hash shifted left to drop the partition's bits, with the id's offset in the list in the low
	// bits.
	partitioned []key
	bounds      []int // partition n is partitioned[bounds[n]:bounds[n+1]]

	// These are scratch space for sort.
	counts []uint32
	sorted []key
}

// newSorter partitions a list's keys into scratch, which must have the list's length.
func newSorter(list *idList, scratch []key) *sorter {
	shift := max(bits.Len(uint(len(list.keys)))-partitionBits, 0)
	partitionOf := func(k key) key { return k&1<<shift | k>>(64-shift) }
	// This is a counting sort. The size of partition n is counted in bounds[n+2], so the prefix
	// sums leave its start in bounds[n+1]. Filling the partition moves that value to its end, which
	// is the start of partition n+1.
	bounds := make([]int, int(classes)<<shift+2)
	for _, k := range list.keys {
		bounds[partitionOf(k)+2]++
	}
	for i := 1; i < len(bounds); i++ {
		bounds[i] += bounds[i-1]
	}
	for offset, k := range list.keys {
		next := &bounds[partitionOf(k)+1]
		scratch[*next] = k.hash()<<shift | key(offset)
		*next++
	}
	return &sorter{first: list.first, shift: shift, partitioned: scratch, bounds: bounds}
}

// cursor returns a cursor over a class's entries.
func (s *sorter) cursor(c class) cursor {
	return cursor{sorter: s, next: int64(c) << s.shift, end: int64(c+1) << s.shift}
}

func (s *sorter) ids(c class) int64 {
	return int64(s.bounds[int(c+1)<<s.shift] - s.bounds[int(c)<<s.shift])
}

// appendPartition appends the entries of one partition, in order.
func (s *sorter) appendPartition(entries []entry, number int64) []entry {
	top, offsetMask := key(number)<<(64-s.shift), ^(hashMask << s.shift)
	for _, word := range s.sort(s.partitioned[s.bounds[number]:s.bounds[number+1]]) {
		entries = append(entries, entry{top | (word&^offsetMask)>>s.shift, s.first + uint64(word&offsetMask)})
	}
	return entries
}

// sort returns the words in order. They are uniformly distributed, so after one pass of bucket
// sort, an insertion sort has only a few neighbours to swap.
func (s *sorter) sort(words []key) []key {
	const largeBucket = 32
	buckets := 2 * len(words)
	s.counts, s.sorted = resized(s.counts, buckets+1), resized(s.sorted, len(words))
	next, sorted, fullest := s.counts, s.sorted, uint32(0)
	clear(next)
	for _, word := range words {
		next[word.bucket(int64(buckets))+1]++
	}
	total := uint32(0)
	for i, count := range next {
		total += count
		fullest = max(fullest, count)
		next[i] = total
	}
	for _, word := range words {
		slot := &next[word.bucket(int64(buckets))]
		sorted[*slot] = word
		*slot++
	}
	if fullest > largeBucket { // only if ids were chosen to collide
		slices.Sort(sorted)
	}
	for i := 1; i < len(sorted); i++ {
		for j := i; j > 0 && sorted[j] < sorted[j-1]; j-- {
			sorted[j], sorted[j-1] = sorted[j-1], sorted[j]
		}
	}
	return sorted
}

// resized returns a slice of the given length with arbitrary contents, and reuses s if it can. A
// new slice gets spare capacity, since segments and partitions vary a little in size.
func resized[T any](s []T, length int) []T {
	if cap(s) < length {
		return make([]T, length, length+length/8)
	}
	return s[:length]
}

// A keyPool is a free list of key slices. It keeps the two that indexing one segment needs. Without
// it, a rebuild would make 30 MB of garbage a second, and the page faults that go with that.
type keyPool chan []key

func newKeyPool() keyPool { return make(keyPool, 2) }

func (p keyPool) borrow(length int) (keys []key) {
	select {
	case keys = <-p:
	default:
	}
	return resized(keys, length)
}

func (p keyPool) giveBack(keys []key) {
	select {
	case p <- keys:
	default:
	}
}
