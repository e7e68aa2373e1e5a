package kept

import (
	"encoding/binary"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/base/order"
)

// pieceBytes bounds the pieces in which a builder holds a file, and so each write of the file.
const pieceBytes = 256 * pageBytes

// A Builder makes one file in memory.
type Builder struct {
	first    order.Position
	layout   Layout // its sizes leave out the open pages
	sections [sections]struct {
		pieces [][]byte // the finished pages
		page   []byte   // the open page, or empty
		last   Receipt  // the position and time of the open page's last receipt
	}
}

// NewBuilder starts a file whose range begins at a position.
func NewBuilder(first order.Position) *Builder { return &Builder{first: first} }

// Add appends a receipt to the section of its id. Within a section, positions must rise.
func (b *Builder) Add(r *Receipt) {
	number := SectionOf(&r.ID)
	s := &b.sections[number]
	if len(s.page) == 0 {
		s.page = append(slices.Grow(s.page, pageBytes+maxReceiptBytes), 0)
	}
	before := len(s.page)
	s.page = r.appendAfter(s.page, &s.last)
	if len(s.page)+checksumBytes > pageBytes {
		s.page = append(s.page[:before], make([]byte, pageBytes-checksumBytes-before)...)
		b.endPage(number)
		s.page = r.appendAfter(append(s.page, 0), &s.last)
	}
	s.last.Position, s.last.Time = r.Position, r.Time
	s.page[0]++
	b.layout[number].Count++
}

func (b *Builder) endPage(number Section) {
	s, size := &b.sections[number], &b.layout[number].Bytes
	s.page = binary.LittleEndian.AppendUint32(s.page, checksum(b.first, number, *size/pageBytes, s.page))
	if *size%pieceBytes == 0 {
		s.pieces = append(s.pieces, make([]byte, 0, min(*size, pieceBytes)))
	}
	piece := &s.pieces[len(s.pieces)-1]
	*piece = append(*piece, s.page...)
	*size += int64(len(s.page))
	s.page, s.last = s.page[:0], Receipt{}
}

// Count returns the number of receipts so far.
func (b *Builder) Count() int { return b.layout.Count() }

// Bytes returns about the size of the file so far.
func (b *Builder) Bytes() int64 {
	return b.layout.Bytes() + int64(len(b.sections[Undated].page)+len(b.sections[Dated].page))
}

// Finish ends the file, and returns its bytes in consecutive pieces.
func (b *Builder) Finish() (Layout, [][]byte) {
	for number := range sections {
		if len(b.sections[number].page) > 0 {
			b.endPage(number)
		}
	}
	return b.layout, slices.Concat(b.sections[Undated].pieces, b.sections[Dated].pieces)
}
