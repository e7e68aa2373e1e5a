package idindex

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"
)

// sliceIDBits makes a slice hold up to about 4,096 ids, so that it is sorted within the processor's
// cache.
const sliceIDBits = 12

// sliceBitsFor returns the number of hash bits that choose a slice, for so many ids.
func sliceBitsFor(ids int64) uint { return uint(max(bits.Len64(uint64(ids))-sliceIDBits, 0)) }

// A source holds entries, and gives them up one slice at a time, in order of slice.
type source interface {
	// appendSlice appends, in any order, the entries of the next slice, which ends at lastHash.
	appendSlice(entries []entry, lastHash key) ([]entry, error)
}

// A merger yields the entries of several sources in order of hash.
//
// It is a distribution sort and not a k-way merge. It cuts the range of hashes into equal slices,
// gathers one slice from all sources, and sorts that slice by buckets. Hashes are uniform, so the
// cost for each entry is small and does not depend on the number of sources.
type merger struct {
	sources   []source
	partition partition
	sliceBits uint    // there are 1<<sliceBits slices
	nextSlice uint64  // the number of the next slice to gather
	ready     []entry // sorted entries that have not been consumed

	// These are scratch space.
	gathered, sorted []entry
	counts           []uint32
}

// refill makes m.ready non-empty, unless the sources have ended.
func (m *merger) refill() error {
	for len(m.ready) == 0 && !m.ended() {
		entries, err := m.gather()
		if err != nil {
			return err
		}
		m.ready = m.sort(entries, m.fixedBits())
	}
	return nil
}

func (m *merger) ended() bool { return m.nextSlice >= 1<<m.sliceBits }

// fixedBits returns how many leading bits the hashes of a slice share.
func (m *merger) fixedBits() uint { return m.partition.prefixBits() + m.sliceBits }

// gather returns the entries of the next slice, unsorted.
func (m *merger) gather() (_ []entry, err error) {
	lastHash := m.partition.firstHash() | key(m.nextSlice)<<(64-m.fixedBits()) | ^key(0)>>m.fixedBits()
	m.nextSlice++
	m.gathered = m.gathered[:0]
	for _, s := range m.sources {
		if m.gathered, err = s.appendSlice(m.gathered, lastHash); err != nil {
			return nil, err
		}
	}
	return m.gathered, nil
}

// sort returns a slice's entries in order. After one pass of bucket sort, an insertion sort has
// only a few neighbours to swap.
func (m *merger) sort(entries []entry, fixedBits uint) []entry {
	const largeBucket = 32
	buckets := 2 * len(entries)
	bucketOf := func(e entry) uint64 {
		number, _ := bits.Mul64(uint64(e.hash)<<(fixedBits&63), uint64(buckets))
		return number
	}
	m.counts, m.sorted = resized(m.counts, buckets+1), resized(m.sorted, len(entries))
	next, sorted := m.counts, m.sorted
	clear(next)
	for _, e := range entries {
		next[bucketOf(e)+1]++
	}
	var total, fullest uint32
	for i, count := range next {
		total += count
		fullest = max(fullest, count)
		next[i] = total
	}
	for _, e := range entries {
		slot := &next[bucketOf(e)]
		sorted[*slot] = e
		*slot++
	}
	if fullest > largeBucket { // only if ids collide
		slices.SortFunc(sorted, func(a, b entry) int { return cmp.Compare(a.hash, b.hash) })
	}
	for i := 1; i < len(sorted); i++ {
		for j := i; j > 0 && sorted[j].hash < sorted[j-1].hash; j-- {
			sorted[j], sorted[j-1] = sorted[j-1], sorted[j]
		}
	}
	return sorted
}

// A cursor is a source that reads one section of a run, or one partition of that section.
type cursor struct {
	run       *run
	class     class
	positions span  // entries at other positions are skipped
	skipped   span  // and so are entries at these positions
	firstHash key   // entries before this hash are skipped
	err       error // why the run could not be read

	next, end int64 // the data blocks still to read
	likelyEnd int64 // the block after the last one that is needed, unless entries have overflowed
	stepBytes int   // the size of one read
	buffer    []byte
	unread    []byte // pages in buffer that have not been consumed
	consumed  int    // entries of the first unread page that have been consumed

	bufferHash uint64 // of buffer, as it was read
	entrySum   uint64 // of the checksums of the entries that have been given up
	check      uint64 // see checkword.go
}

// cursor returns a cursor over the entries of a class that are in a partition and a span.
func (r *run) cursor(c class, p partition, positions span, stepBytes int) *cursor {
	first, lastHash := r.firstPage(c), p.lastHash()
	input := &cursor{
		run: r, class: c, positions: positions, firstHash: p.firstHash(), stepBytes: stepBytes,
		next: first + r.home(c, p.firstHash()), likelyEnd: first + r.home(c, lastHash) + 2, end: first + r.sections[c].pages,
	}
	input.check = input.sum()
	return input
}

// skip leaves out the entries at some positions. If no others remain, the cursor reads nothing.
func (c *cursor) skip(s span) {
	before := c.sum()
	c.skipped = s
	if s == c.positions {
		c.next = c.end
	}
	c.check += c.sum() - before
}

func (c *cursor) appendSlice(entries []entry, lastHash key) ([]entry, error) {
	if c.check != c.sum() {
		return entries, errCorruptBuffer
	}
	defer func() { c.check = c.sum() }()
	codec, positions, skipped, firstHash := c.run.codec(), c.positions, c.skipped, c.firstHash
	for len(c.unread) > 0 || c.next < c.end {
		if len(c.unread) == 0 {
			c.err = c.readAhead()
			if c.err != nil {
				return entries, c.err
			}
		}
		p := page(c.unread[:c.run.blockBytes])
		for i, count := c.consumed, codec.count(p); i < count; i++ {
			e := codec.get(p, i)
			if e.hash > lastHash {
				c.consumed = i
				return entries, nil
			}
			if e.hash >= firstHash && positions.contains(e.position) && !skipped.contains(e.position) {
				entries = append(entries, e)
				c.entrySum += e.checksum(c.class)
			}
		}
		c.unread, c.consumed = c.unread[len(p):], 0
	}
	return entries, nil
}

// verifyBuffer checks that the pages have not changed since they were read. A paced compaction holds them for long.
func (c *cursor) verifyBuffer() error {
	if c.buffer != nil && xxh3.Hash(c.buffer) != c.bufferHash {
		return errCorruptBuffer
	}
	return nil
}

func (c *cursor) readAhead() error {
	if err := c.verifyBuffer(); err != nil {
		return err
	}
	blockBytes := int64(c.run.blockBytes)
	blocks := min(int64(c.stepBytes)/blockBytes, max(c.likelyEnd-c.next, 1), c.end-c.next)
	if c.buffer == nil {
		// No sum would miss the entries of a skipped page, so the first page is computed again.
		if c.next != c.run.firstPage(c.class)+c.run.home(c.class, c.firstHash) {
			return errCorruptBuffer
		}
		c.buffer = buffer(int(blocks * blockBytes)) // no later read is larger
	}
	c.unread = c.buffer[:blocks*blockBytes]
	c.next += blocks
	err := c.run.readData(c.unread, c.next-blocks)
	c.bufferHash = xxh3.Hash(c.buffer)
	return err
}
