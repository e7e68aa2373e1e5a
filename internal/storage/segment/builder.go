package segment

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"sort"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
)

// Slabs double between these sizes. The first keeps a tiny segment cheap, and the
// second keeps each write to the disk short.
const (
	minSlabBytes = 2 << 10
	maxSlabBytes = 512 << 10
)

// A Supply holds slabs whose memory has been touched. In a virtual machine the
// first touch of a slab can take 2 ms, which execution should not wait for.
// It is safe for concurrent use.
type Supply chan []byte

// NewSupply returns an empty supply.
func NewSupply() Supply { return make(Supply, 8) }

// Replace makes up for bytes that a builder has drained, and at first adds more.
func (s Supply) Replace(drained []byte) {
	for i := 0; i < 2 && len(drained) > maxSlabBytes/8 && len(s) < cap(s); i++ {
		fresh := make([]byte, maxSlabBytes)
		for at := 0; at < len(fresh); at += 4 << 10 {
			fresh[at] = 1
		}
		select {
		case s <- fresh[:0]:
		default:
		}
	}
}

func (s Supply) take(size int) []byte {
	if size > maxSlabBytes/8 {
		select {
		case ready := <-s:
			return ready
		default:
		}
	}
	return make([]byte, 0, size)
}

// An Image is a segment, or its beginning, in memory. It is a value that further
// appends don't disturb, so any goroutine may read it without a lock.
type Image struct {
	Span
	slabs   []slab   // that are full
	tail    slab     // the one that is being filled
	offsets []uint32 // of the blocks that have been begun
	tailSum uint32   // the checksum of the last block so far, if that is unfinished
}

// A slab is a stretch of a segment. No block lies in two.
type slab struct {
	offset uint32
	bytes  []byte
}

func (s slab) end() uint32 { return s.offset + uint32(len(s.bytes)) }

// Read implements [Reader].
func (m *Image) Read(records []Record, from ledger.Position, limit, maxBytes int) ([]Record, error) {
	to := min(m.End(), from+ledger.Position(limit))
	first := m.blockOf(from)
	for block := first; m.firstIn(block) < to && int(m.offsets[block]-m.offsets[first]) <= maxBytes; block++ {
		at, within := m.offsets[block], m.tail
		if at < within.offset {
			within = m.slabs[sort.Search(len(m.slabs), func(i int) bool { return m.slabs[i].end() > at })]
		}
		if !m.intact(block, within) {
			return nil, ErrDamaged
		}
		var err error
		if records, err = m.decodeBlock(records, block, within.bytes[at-within.offset:], from, to); err != nil {
			return nil, err
		}
	}
	return records, nil
}

// intact reports whether a block, which lies in the given slab, still matches its checksum.
func (m *Image) intact(block int, within slab) bool {
	end, last := within.end(), block == len(m.offsets)-1
	if !last {
		end = m.offsets[block+1]
	}
	bytes := within.bytes[m.offsets[block]-within.offset : end-within.offset]
	if unfinished := last && m.Count%blockRecords != 0 && len(m.tail.bytes) > 0; unfinished {
		return checksum(m.firstIn(block), bytes) == m.tailSum
	}
	records := bytes[:len(bytes)-checksumBytes]
	return checksum(m.firstIn(block), records) == binary.LittleEndian.Uint32(bytes[len(records):])
}

// Rest returns an open segment's bytes from an offset on. It ends the last block as
// Seal would, so that [Scan] can read them.
func (m *Image) Rest(from int64) (rest []byte) {
	for _, s := range append(slices.Clip(m.slabs), m.tail) {
		if skip := max(from-int64(s.offset), 0); skip < int64(len(s.bytes)) {
			rest = append(rest, s.bytes[skip:]...)
		}
	}
	if m.Count%blockRecords != 0 {
		rest = binary.LittleEndian.AppendUint32(rest, m.tailSum)
	}
	return rest
}

// A Builder makes one segment. It only ever appends to its memory, which lets
// readers and the disk have the beginning while the rest is being made.
type Builder struct {
	image   Image
	coder   coder
	drained int    // slabs
	summed  uint32 // the offset up to which the checksums cover the records
	supply  Supply
}

// NewBuilder starts a segment at a position. The supply may be nil.
func NewBuilder(first ledger.Position, supply Supply) *Builder {
	return &Builder{image: Image{Span: Span{First: first}}, supply: supply}
}

// Next starts the segment after this one.
func (b *Builder) Next() *Builder {
	return NewBuilder(b.image.End(), b.supply)
}

// Span describes the records so far.
func (b *Builder) Span() Span { return b.image.Span }

// Image returns the records so far.
func (b *Builder) Image() Image {
	b.extendChecksum()
	return b.image
}

// extendChecksum adds the newest records to the last block's checksum. No byte is read twice,
// so a byte that is corrupted later can't become part of a valid checksum.
func (b *Builder) extendChecksum() {
	if m := &b.image; b.summed < m.tail.end() {
		m.tailSum = crc32.Update(m.tailSum, castagnoli, m.tail.bytes[b.summed-m.tail.offset:])
		b.summed = m.tail.end()
	}
}

// Append adds the record at the next position. The parties are those that
// executing the operation left.
func (b *Builder) Append(op *ledger.Op, parties ledger.Parties, outcome ledger.Outcome, stamp int64, age time.Duration) {
	m := &b.image
	if m.Count%blockRecords == 0 {
		m.offsets, b.coder = append(m.offsets, m.tail.end()), coder{}
		m.tailSum = checksum(m.End(), nil)
	}
	if cap(m.tail.bytes)-len(m.tail.bytes) < maxRecordBytes+checksumBytes {
		b.nextSlab()
	}
	// The record fits, so only the length changes.
	m.tail.bytes = m.tail.bytes[:len(b.coder.append(m.tail.bytes, op, parties, outcome, stamp))]
	m.Count++
	if m.Count%blockRecords == 0 {
		b.endBlock()
	}
	m.Size, m.LastAge = int64(m.tail.end()), age
}

// nextSlab moves the unfinished block to a new slab.
func (b *Builder) nextSlab() {
	m := &b.image
	at := m.offsets[len(m.offsets)-1]
	finished, unfinished := m.tail.bytes[:at-m.tail.offset], m.tail.bytes[at-m.tail.offset:]
	if len(finished) > 0 {
		m.slabs = append(m.slabs, slab{m.tail.offset, finished})
	}
	size := min(max(2*cap(m.tail.bytes), minSlabBytes), maxSlabBytes)
	m.tail = slab{at, append(b.supply.take(size), unfinished...)}
}

func (b *Builder) endBlock() {
	m := &b.image
	b.extendChecksum()
	m.tail.bytes = binary.LittleEndian.AppendUint32(m.tail.bytes, m.tailSum)
	b.summed = m.tail.end()
}

// SealedSize returns the size that an open segment would have if it ended now.
func (m *Image) SealedSize() int64 {
	switch {
	case m.Count == 0:
		return 0
	case m.Count%blockRecords != 0:
		return m.Size + checksumBytes + m.tableBytes()
	}
	return m.Size + m.tableBytes()
}

// Seal ends a segment that is not empty. Drain then gives the rest of its bytes.
func (b *Builder) Seal() {
	m := &b.image
	if m.Count%blockRecords != 0 {
		b.endBlock()
	}
	table := make([]byte, 0, m.tableBytes())
	for _, offset := range m.offsets {
		table = binary.LittleEndian.AppendUint32(table, offset)
	}
	last := slab{m.tail.end(), binary.LittleEndian.AppendUint32(table, m.tail.end())}
	m.slabs, m.tail = append(m.slabs, m.tail, last), slab{offset: last.end()}
	m.Size, b.summed = int64(last.end()), last.end()
}

// Drain returns the segment's next bytes that are final, or nil if there are
// none yet. They must not be changed.
func (b *Builder) Drain() []byte {
	if b.drained == len(b.image.slabs) {
		return nil
	}
	b.drained++
	return b.image.slabs[b.drained-1].bytes
}
