package postings

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/base/wire"
)

// A list is a static B-tree of pages. Each page ends with a CRC-32C that is seeded with the list's identity and the page's number.
//
//	list:      pages of rows, and then the directory's levels, with the root last
//	rows:      16-bit count, the first row's Before as three varints, row...
//	row:       head, uvarint(key - previous key), uvarint(offset - previous offset)..., varint(sum)...
//	head:      the number of postings less one in five bits, and a bit for each sum that is not zero
//	directory: for each page of the level below, its first key and offset, in 8 and 4 bytes, big-endian
//
// Rows are sorted by key and then by position. An offset is a position less the list's first. The previous
// offset is zero at the start of a page or a key. A list with one page of rows has no directory.
const (
	// PageBytes is the size of a page. A list is read and written in whole pages.
	PageBytes = 4096

	bodyBytes      = PageBytes - crc32.Size
	entryBytes     = 12
	entriesPerPage = bodyBytes / entryBytes

	// maxRowPostings bounds the records that must be read to learn the sums at a position inside a row.
	maxRowPostings = 1 << countBits
	countBits      = 5
	maxRowBytes    = 1 + (1+len(Sums{}))*binary.MaxVarintLen64 + maxRowPostings*binary.MaxVarintLen32
)

// A Row is some consecutive postings of one key.
type Row struct {
	Key    Key
	Before Sums // of the key's earlier rows in this list
	Sums   Sums // of this row

	count     int
	positions [maxRowPostings]order.Position
}

// Positions returns the row's positions, in order. There is at least one.
func (r *Row) Positions() []order.Position { return r.positions[:r.count] }

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (d *Descriptor) checksum(number int, page []byte) uint32 {
	const mix = 0x9e3779b97f4a7c15
	seed := (((d.Stamp+uint64(d.First))*mix+uint64(d.Last))*mix + uint64(number)) * mix
	return crc32.Update(uint32(seed>>32), castagnoli, page[:bodyBytes])
}

func appendEntry(b []byte, key Key, offset uint32) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b, uint64(key)), offset)
}

// amounts are [Sums] in a form that the compiler keeps in registers.
type amounts struct{ first, second, third int64 }

func (a amounts) plus(b amounts) amounts {
	return amounts{a.first + b.first, a.second + b.second, a.third + b.third}
}

func (a amounts) sums() Sums { return Sums{a.first, a.second, a.third} }

// A pageBuffer holds a page's body. A varint is read or written as a whole word, so the buffer has room beyond the longest row.
type pageBuffer [PageBytes + maxRowBytes + 8]byte

func (b *pageBuffer) uvarint(at int) (value uint64, next int) {
	word := binary.LittleEndian.Uint64(b[at:])
	if ends := wire.ContinuationBits &^ word; ends != 0 {
		return wire.DecodeWord(word), at + bits.TrailingZeros64(ends)>>3 + 1
	}
	value, size := binary.Uvarint(b[at:])
	if size <= 0 || at > bodyBytes {
		return 0, bodyBytes + 1
	}
	return value, at + size
}

// offsets fills a slice with the running sums of some uvarints, from a start. It returns the last sum in full.
func (b *pageBuffer) offsets(at int, offset uint64, offsets []uint32) (last uint64, next int) {
	for i := range offsets {
		word := binary.LittleEndian.Uint32(b[at : at+4])
		if ends := 0x80808080 &^ word; ends != 0 {
			word &= (ends ^ (ends - 1)) & 0x7f7f7f7f
			word -= word & 0x7f007f00 >> 1
			offset, at = offset+uint64(word-word>>16*(3<<14)), at+bits.TrailingZeros32(ends)>>3+1
		} else {
			var step uint64
			step, at = b.uvarint(at)
			if at > bodyBytes {
				break
			}
			offset += min(step, 1<<32)
		}
		offsets[i] = uint32(offset)
	}
	return offset, at
}

// putOffsets writes the steps between some offsets, from a start. It is the inverse of [pageBuffer.offsets].
func (b *pageBuffer) putOffsets(at int, previous uint32, offsets []uint32) (next int) {
	for _, offset := range offsets {
		if step := offset - previous; step>>28 == 0 {
			at = b.putShort(at, step)
		} else {
			at = b.putUvarint(at, uint64(step))
		}
		previous = offset
	}
	return at
}

func (b *pageBuffer) varint(at int) (value int64, next int) {
	zigzag, next := b.uvarint(at)
	return unzigzag(zigzag), next
}

func unzigzag(zigzag uint64) int64 { return int64(zigzag>>1) ^ -int64(zigzag&1) }

func (b *pageBuffer) putUvarint(at int, value uint64) (next int) {
	if value>>28 != 0 {
		return at + binary.PutUvarint(b[at:], value)
	}
	return b.putShort(at, uint32(value))
}

// putShort writes a uvarint below 2²⁸, without a branch.
func (b *pageBuffer) putShort(at int, value uint32) (next int) {
	value += value &^ 0x3fff * 3 // these two lines spread the groups of seven bits
	value += value & 0x3f803f80
	top := bits.Len32(value|1) - 1
	binary.LittleEndian.PutUint32(b[at:at+4], value|0x808080&(1<<(top&31)-1))
	return at + top>>3 + 1
}

func (b *pageBuffer) putVarint(at int, value int64) (next int) {
	return b.putUvarint(at, uint64(value<<1^value>>63))
}

// A decodedRow is a [Row] without its running sums.
type decodedRow struct {
	key      Key
	sums     amounts
	from, to uint32 // its part of [decodedPage.offsets]
}

// A decodedPage is the rows of one verified page. Its memory is reused for the next page.
type decodedPage struct {
	before  amounts // of the first row
	rows    []decodedRow
	offsets []uint32
	body    pageBuffer
}

func (d *decodedPage) offsetsOf(r *decodedRow) []uint32 { return d.offsets[r.from:r.to] }

// decode reports false if the page is malformed.
func (d *decodedPage) decode(page []byte) (ok bool) {
	b, at := &d.body, 2
	copy(b[:], page[:bodyBytes])
	d.before.first, at = b.varint(at)
	d.before.second, at = b.varint(at)
	d.before.third, at = b.varint(at)
	count := int(binary.LittleEndian.Uint16(page))
	rows, offsets := slices.Grow(d.rows[:0], count)[:count], d.offsets[:0]
	var key Key
	var offset, offsetBits uint64
	for i := 0; i < count && at <= bodyBytes; i++ {
		r, head, word := &rows[i], b[at], binary.LittleEndian.Uint64(b[at+1:])
		r.from, r.sums = uint32(len(offsets)), amounts{}
		ends := wire.ContinuationBits &^ word
		laterEnds := ends & (ends - 1)
		var keyStep, offsetStep uint64
		// Most rows are one posting with one sum, whose three varints fit in a word.
		if lastEnds := laterEnds & (laterEnds - 1); head == 1<<countBits && lastEnds != 0 {
			keyBytes, twoBytes, size := bits.TrailingZeros64(ends)>>3+1, bits.TrailingZeros64(laterEnds)>>3+1, bits.TrailingZeros64(lastEnds)>>3+1
			joined := wire.JoinGroups(word & (lastEnds ^ (lastEnds - 1)))
			keyStep, offsetStep = joined&(1<<(7*keyBytes&63)-1), joined&(1<<(7*twoBytes&63)-1)>>(7*keyBytes&63)
			r.sums.first = unzigzag(joined >> (7 * twoBytes & 63))
			at, head = at+1+size, 0
		} else {
			keyStep, at = b.uvarint(at + 1)
			offsetStep, at = b.uvarint(at)
		}
		if keyStep != 0 {
			offset = 0
		}
		key, offset = key+Key(keyStep), offset+offsetStep
		offsets, offsetBits = append(offsets, uint32(offset)), offsetBits|offset
		if left := int(head % maxRowPostings); left > 0 && at <= bodyBytes {
			offsets = slices.Grow(offsets, left)[:len(offsets)+left]
			offset, at = b.offsets(at, offset, offsets[len(offsets)-left:])
			offsetBits |= offset
		}
		if head>>countBits != 0 {
			r.sums, at = b.amounts(at, head>>countBits)
		}
		r.key, r.to = key, uint32(len(offsets))
		ok = i == count-1
	}
	d.rows, d.offsets = rows, offsets
	return (ok || count == 0) && at <= bodyBytes && offsetBits>>32 == 0
}

// amounts reads the sums that have a bit in present.
func (b *pageBuffer) amounts(at int, present byte) (a amounts, next int) {
	if present&1 != 0 {
		a.first, at = b.varint(at)
	}
	if present&2 != 0 {
		a.second, at = b.varint(at)
	}
	if present&4 != 0 {
		a.third, at = b.varint(at)
	}
	return a, at
}

// putAmounts writes the sums that are not zero, and returns a bit for each of those.
func (b *pageBuffer) putAmounts(at int, a amounts) (present byte, next int) {
	if a.first != 0 {
		present, at = 1, b.putVarint(at, a.first)
	}
	if a.second != 0 {
		present, at = present|2, b.putVarint(at, a.second)
	}
	if a.third != 0 {
		present, at = present|4, b.putVarint(at, a.third)
	}
	return present, at
}
