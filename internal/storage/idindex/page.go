package idindex

import "encoding/binary"

// A page is a block of entries: a 16-bit count, then the entries in order of hash.
//
// An entry has 48 bits of hash, and 32 bits of offset from the run's first position. In a
// partitioned run the top bits of the hash are known, so they hold the top bits of a longer offset.
//
// A thinned run may span more positions than that. Its entries are then wide: they have 64 bits of offset.
type page []byte

const (
	entryBytes     = 10
	wideEntryBytes = 14
)

func (p page) setCount(count int) { binary.LittleEndian.PutUint16(p, uint16(count)) }

// An entryCodec reads and writes the entries in the pages of one run.
type entryCodec struct {
	firstPosition uint64
	prefix        key // the leading bits of every hash
	prefixMask    key // selects those bits
	entryBytes    int
	capacity      int // entries in a page
}

// homesFor returns the number of home pages for so many ids. Pages are 94% full on average, so that
// few entries overflow.
func (c entryCodec) homesFor(ids int64) int64 { return ceilDivide(ids*100, int64(c.capacity)*94) }

func (c entryCodec) count(p page) int { return min(int(binary.LittleEndian.Uint16(p)), c.capacity) }

// offsetShift moves the bits of an offset that don't fit in 32 bits to the place of the prefix.
const offsetShift = 64 - partitionBits - offsetBitsInEntry

func (r *run) codec() entryCodec {
	size := entryBytes
	if r.writtenEnd > r.span.first+r.partition.maxSpan() {
		size = wideEntryBytes
	}
	return entryCodec{r.span.first, r.partition.firstHash(), ^(^key(0) >> r.partition.prefixBits()), size, (r.blockBytes - 2 - checksumBytes) / size}
}

func (c entryCodec) get(p page, i int) entry {
	b := p[2+i*c.entryBytes:][:c.entryBytes]
	word := key(binary.LittleEndian.Uint64(b) << 16)
	offset := uint64(word&c.prefixMask)>>offsetShift | uint64(binary.LittleEndian.Uint32(b[6:]))
	if len(b) == wideEntryBytes {
		offset = binary.LittleEndian.Uint64(b[6:])
	}
	return entry{word&^c.prefixMask | c.prefix, c.firstPosition + offset}
}

func (c entryCodec) set(p page, i int, e entry) {
	b := p[2+i*c.entryBytes:][:c.entryBytes]
	offset := e.position - c.firstPosition
	binary.LittleEndian.PutUint64(b, uint64(e.hash&^c.prefixMask|key(offset<<offsetShift)&c.prefixMask)>>16)
	binary.LittleEndian.PutUint32(b[6:], uint32(offset))
	if len(b) == wideEntryBytes {
		binary.LittleEndian.PutUint64(b[6:], offset)
	}
}
