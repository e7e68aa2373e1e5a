// Package kept is the file format of kept receipts: what remains of expired records so that their ids never run again.
//
// A file holds the receipts of a range of positions, most of which may have none. Its bytes depend on
// those receipts alone, so they are the same on every replica.
//
//	file:    the section of undated ids, then the section of UUIDv7 ids
//	section: pages of 1 KiB, in order of position; the last page is not padded
//	page:    count, receipt..., padding, CRC-32C
//	receipt: id, digest, outcome, uvarint(position delta), varint(time delta), [uvarint(space)]
//
// The top bit of the outcome says that a space follows.
//
// The id index leads from an id to its position, so a file is searched by position alone. Pages have a fixed size,
// so the search needs no table, and a reader needs nothing in memory but the [Layout].
// UUIDv7 ids are apart because the id index reads those alone, to learn which of its entries are still needed.
package kept

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/base/wire"
)

const (
	pageBytes     = 1 << 10
	checksumBytes = 4
	// MinReceiptBytes is the size of a receipt that directly follows another of the same time.
	MinReceiptBytes = 16 + 4 + 1 + 1 + 1
	maxReceiptBytes = MinReceiptBytes + 2*(binary.MaxVarintLen64-1) + binary.MaxVarintLen16
)

// A Receipt is all that a retry needs of an expired record. This package interprets only the id and the position.
type Receipt struct {
	ID       [16]byte
	Position order.Position
	Time     int64  // in Unix nanoseconds
	Digest   uint32 // of the operation's body
	Outcome  uint8  // below 128
	Space    uint16 // tells apart the ids of two owners, which may be equal
}

const hasSpace = 0x80

func (r *Receipt) appendAfter(b []byte, previous *Receipt) []byte {
	if r.Time == previous.Time && r.Position == previous.Position+1 && r.Space == 0 && cap(b)-len(b) >= MinReceiptBytes { // the usual case
		to, id := (*[MinReceiptBytes]byte)(b[len(b):cap(b)]), r.ID
		*(*[16]byte)(to[:]) = id
		binary.LittleEndian.PutUint32(to[16:], r.Digest)
		to[20], to[21], to[22] = r.Outcome, 1, 0
		return b[:len(b)+MinReceiptBytes]
	}
	b = binary.LittleEndian.AppendUint32(append(b, r.ID[:]...), r.Digest)
	b = binary.AppendUvarint(append(b, r.Outcome|uint8(min(r.Space, 1))*hasSpace), uint64(r.Position-previous.Position))
	b = binary.AppendVarint(b, r.Time-previous.Time)
	if r.Space != 0 {
		b = binary.AppendUvarint(b, uint64(r.Space))
	}
	return b
}

// readNext replaces r with the receipt that follows it.
func (r *Receipt) readNext(in *wire.Reader) {
	in.Fill(r.ID[:])
	r.Digest, r.Outcome = in.Uint32(), in.Byte()
	r.Position += order.Position(in.Uvarint())
	r.Time += in.Varint()
	r.Space = 0
	if r.Outcome&hasSpace != 0 {
		r.Outcome, r.Space = r.Outcome&^hasSpace, uint16(in.Uvarint())
	}
}

// A Section is the part of a file that holds one kind of id.
type Section int

// The sections, in the order in which a file has them.
const (
	Undated Section = iota
	Dated           // UUIDv7
	sections
)

// SectionOf returns the section in which an id belongs.
func SectionOf(id *[16]byte) Section {
	if id[6]>>4 == 7 && id[8]>>6 == 2 { // version 7, RFC variant
		return Dated
	}
	return Undated
}

// A Layout gives the size of each section of a file. The zero Layout stands for no file.
type Layout [sections]struct {
	Count int   // of receipts
	Bytes int64 // of pages
}

// Count returns the number of receipts in the file.
func (l Layout) Count() int { return l[Undated].Count + l[Dated].Count }

// Bytes returns the size of the file.
func (l Layout) Bytes() int64 { return l[Undated].Bytes + l[Dated].Bytes }

// Append encodes l.
func (l Layout) Append(b []byte) []byte {
	for _, s := range l {
		b = wire.AppendUvarints(b, uint64(s.Count), uint64(s.Bytes))
	}
	return b
}

// ReadLayout decodes what [Layout.Append] wrote.
func ReadLayout(r *wire.Reader) (l Layout) {
	for i := range l {
		count, bytes := r.Uvarint(), r.Uvarint()
		r.Require(bytes < 1<<40 && count <= bytes/MinReceiptBytes && (count == 0) == (bytes == 0))
		l[i].Count, l[i].Bytes = int(count), int64(bytes)
	}
	return l
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksum also covers a page's place, so a misdirected write is found like any other corruption.
func checksum(first order.Position, s Section, number int64, page []byte) uint32 {
	place := uint64(first)*0x9e3779b97f4a7c15 + uint64(number)*uint64(sections) + uint64(s)
	return crc32.Update(uint32(place)^uint32(place>>32), castagnoli, page)
}
