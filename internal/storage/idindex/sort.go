package idindex

import (
	"math/bits"
	"slices"
)

// partitionBits sizes a partition, at up to 4,096 ids, to be sorted in the nearest cache.
const partitionBits = 12

// A sorter yields a list's entries in order of hash, a few thousand at a time.
//
// To sort a segment's million ids in one go misses the cache for each, and holds a
// processor for tens of milliseconds. So they are only dealt into partitions, by their
// hashes' top bits, and each partition is sorted when the run's pages have come to it.
type sorter struct {
	first uint64
	shift int // how many bits choose the partition
	// dealt holds the partitions of one class and then of the other. A word is a hash
	// without those bits, and in the room that leaves, the id's offset in the list.
	dealt  []key
	bounds []int // of the partitions in dealt

	counts []uint32
	sorted []key
}

// newSorter deals a list into scratch, which must be as long.
func newSorter(list *idList, scratch []key) *sorter {
	shift := max(bits.Len(uint(len(list.keys)))-partitionBits, 0)
	partitionOf := func(k key) key { return k&1<<shift | k>>(64-shift) }
	// The counts are two places up, so that dealing moves each start on to the next bound.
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
	return &sorter{first: list.first, shift: shift, dealt: scratch, bounds: bounds}
}

// cursor returns one over a class's entries.
func (s *sorter) cursor(c class) cursor {
	return cursor{sorter: s, next: int64(c) << s.shift, end: int64(c+1) << s.shift}
}

func (s *sorter) ids(c class) int64 {
	return int64(s.bounds[int(c+1)<<s.shift] - s.bounds[int(c)<<s.shift])
}

// appendPartition appends the entries of one partition, in order.
func (s *sorter) appendPartition(entries []entry, number int64) []entry {
	top, offsetMask := key(number)<<(64-s.shift), ^(hashMask << s.shift)
	for _, word := range s.sort(s.dealt[s.bounds[number]:s.bounds[number+1]]) {
		entries = append(entries, entry{top | (word&^offsetMask)>>s.shift, s.first + uint64(word&offsetMask)})
	}
	return entries
}

// sort returns the words in order. They are uniform, so one pass of bucket sort
// leaves only a few neighbours to put right.
func (s *sorter) sort(words []key) []key {
	const crowdedBucket = 32
	buckets := 2 * len(words)
	s.counts, s.sorted = resized(s.counts, buckets+1), resized(s.sorted, len(words))
	next, sorted, fullest := s.counts, s.sorted, uint32(0)
	clear(next)
	for _, word := range words {
		next[word.among(int64(buckets))+1]++
	}
	total := uint32(0)
	for i, count := range next {
		total, fullest = total+count, max(fullest, count)
		next[i] = total
	}
	for _, word := range words {
		place := &next[word.among(int64(buckets))]
		sorted[*place] = word
		*place++
	}
	if fullest > crowdedBucket { // only if ids were chosen to collide
		slices.Sort(sorted)
	}
	for i := 1; i < len(sorted); i++ {
		for j := i; j > 0 && sorted[j] < sorted[j-1]; j-- {
			sorted[j], sorted[j-1] = sorted[j-1], sorted[j]
		}
	}
	return sorted
}

// resized returns a slice of the given length, whose contents are arbitrary. A new one
// has room to spare, since no two segments or partitions are quite the same size.
func resized[T any](s []T, length int) []T {
	if cap(s) < length {
		return make([]T, length, length+length/8)
	}
	return s[:length]
}

// A scratchpad lends out lists of keys, and keeps the two that a segment needs. A rebuild
// would otherwise leave the collector, and the system's page faults, 30 MB a second.
type scratchpad chan []key

func newScratchpad() scratchpad { return make(scratchpad, 2) }

func (p scratchpad) borrow(length int) (keys []key) {
	select {
	case keys = <-p:
	default:
	}
	return resized(keys, length)
}

func (p scratchpad) giveBack(keys []key) {
	select {
	case p <- keys:
	default:
	}
}
