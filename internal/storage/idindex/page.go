package idindex

import "encoding/binary"

// A page is a block of entries: a 16-bit count, then the entries in order of hash.
//
// An entry has 48 bits of hash, and 32 bits of offset from the run's first position. In a
// partitioned run the top bits of the hash are known, so they hold the top bits of a longer offset.
type page []byte

const entryBytes = 10

func pageEntries(blockBytes int) int { return (blockBytes - 2 - checksumBytes) / entryBytes }

// homesFor returns the number of home pages for so many ids. Pages are 94% full on average, so that
// few entries overflow.
func homesFor(ids int64, blockBytes int) int64 {
	return ceilDivide(ids*100, int64(pageEntries(blockBytes))*94)
}

func (p page) count() int         { return min(int(binary.LittleEndian.Uint16(p)), pageEntries(len(p))) }
func (p page) setCount(count int) { binary.LittleEndian.PutUint16(p, uint16(count)) }

// An entryCodec reads and writes the entries in the pages of one run.
type entryCodec struct {
	firstPosition uint64
	prefix        key // the leading bits of every hash
	prefixMask    key // selects those bits
}

// offsetShift moves the bits of an offset that don't fit in 32 bits to the place of the prefix.
const offsetShift = 64 - partitionBits - offsetBitsInEntry

func (r *run) codec() entryCodec {
	return entryCodec{r.span.first, r.partition.firstHash(), ^(^key(0) >> r.partition.prefixBits())}
}

func (c entryCodec) get(p page, i int) entry {
	b := p[2+i*entryBytes:][:entryBytes]
	word := key(binary.LittleEndian.Uint64(b) << 16)
	offset := uint64(word&c.prefixMask)>>offsetShift | uint64(binary.LittleEndian.Uint32(b[6:]))
	return entry{word&^c.prefixMask | c.prefix, c.firstPosition + offset}
}

func (c entryCodec) set(p page, i int, e entry) {
	b := p[2+i*entryBytes:][:entryBytes]
	offset := e.position - c.firstPosition
	binary.LittleEndian.PutUint64(b, uint64(e.hash&^c.prefixMask|key(offset<<offsetShift)&c.prefixMask)>>16)
	binary.LittleEndian.PutUint32(b[6:], uint32(offset))
}
