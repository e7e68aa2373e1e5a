package postings

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/ledgerlog/ledgerlog/internal/order"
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

func appendEntry(b []byte, key Key, offset order.Position) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b, uint64(key)), uint32(offset))
}

// A rowDecoder reads the rows of one verified page.
type rowDecoder struct {
	Row                  // the latest
	first order.Position // the list's
	body  []byte
	at    int // the next byte of body; past its end if the page is malformed
	left  int // rows
}

func (d *rowDecoder) reset(page []byte, first order.Position) {
	d.first, d.body, d.at, d.left = first, page[:bodyBytes], 2, int(binary.LittleEndian.Uint16(page))
	d.Key, d.count, d.Sums = 0, 0, Sums{}
	d.Before = Sums{d.varint(), d.varint(), d.varint()}
}

// next decodes a row, and reports false at the end of the page.
func (d *rowDecoder) next() bool {
	if d.left == 0 || d.at >= len(d.body) {
		return false
	}
	head := d.body[d.at]
	d.at++
	d.left--
	position, keyStep := d.first, Key(d.uvarint())
	switch {
	case d.count == 0: // the page's first row
	case keyStep == 0:
		position, d.Before = d.positions[d.count-1], d.Before.Plus(d.Sums)
	default:
		d.Before = Sums{}
	}
	d.Key += keyStep
	d.count = int(head%maxRowPostings) + 1
	for i := range d.count {
		position += order.Position(d.uvarint())
		d.positions[i] = position
	}
	for i := range d.Sums {
		d.Sums[i] = 0
		if head>>(countBits+i)&1 != 0 {
			d.Sums[i] = d.varint()
		}
	}
	return true
}

// malformed reports whether a page that has ended held other rows than its count says.
func (d *rowDecoder) malformed() bool { return d.left > 0 || d.at > len(d.body) }

func (d *rowDecoder) uvarint() (value uint64) {
	for at, shift := d.at, 0; at < len(d.body); at, shift = at+1, shift+7 {
		b := d.body[at]
		value |= uint64(b&0x7f) << (shift & 63)
		if b < 0x80 {
			d.at = at + 1
			return value
		}
	}
	d.at = len(d.body) + 1
	return 0
}

func (d *rowDecoder) varint() int64 {
	zigzag := d.uvarint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}
