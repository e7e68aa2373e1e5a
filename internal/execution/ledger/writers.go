package ledger

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"strings"
	"sync"
	"unsafe"
)

// Every record names its writer, and a name may be longer than the rest of the record. So writers are dictionary-encoded:
// the ledger numbers them in the order of their first records, and only a writer's first record has its name.
// A tag names the writer of what follows it:
//
//	110xxxxx                             ordinal x; zero is no writer
//	111xxxxx, uvarint(y)                 ordinal 32y+x, where y is not zero
//	1110000a, 0, len(name), name         a writer that has no ordinal yet; a is 1 for an admin
//	11100100, 0, len(name), name, len(front), front     the same through a front, from cluster version 7
//	11100010, 0, uvarint(party), any tag above          a writer that has a party, from cluster version 7
//
// Every tag of a party has its number. So the key of any operation or record follows from the bytes of its entry or block alone.
//
// In history a tag precedes a record whose writer differs from that of the block's previous record. In the log a tag begins a
// request, and holds only for operations whose first byte has the bit [signed]. So a request from a gateway
// that names no writer never takes the name, or the rights, of the request before it.

const (
	// MaxWriterBytes bounds a writer's name.
	MaxWriterBytes = 127
	// MaxFrontBytes bounds a front's name.
	MaxFrontBytes = 63
	// MaxWriterTagBytes bounds what naming its writer adds to a request or a record.
	MaxWriterTagBytes = 2 + binary.MaxVarintLen16 + 4 + MaxWriterBytes + MaxFrontBytes

	writerTag     = 0b1100_0000
	longWriterTag = 0b1110_0000
	writerTagBits = 5
	writerTagMask = 1<<writerTagBits - 1
	signed        = 1 << 6

	// The low bits of a tag that has a name. They exclude each other, since no admin's right passes through a front.
	adminBit = 1
	frontBit = 4

	partyTag = longWriterTag | 2
)

// A Writer is the certificate that sent an operation. It is no part of the operation's body, so another writer may retry.
type Writer struct {
	Name  string
	Front string // the front that vouched for the name, or empty if the writer spoke to a replica itself
	Admin bool   // may debit an account whose debits are blocked; never with a front or a party
	Party Party  // limits the writer's rights, unless it is zero
}

// A WriterRef is a writer as a tag names it. The zero value is no writer.
type WriterRef struct {
	ordinal uint32
	party   Party
	named   *Writer // if the tag has the name in place of an ordinal
}

func (w WriterRef) append(b []byte) []byte {
	if w.named != nil {
		return w.named.append(b)
	}
	b = appendPartyTag(b, w.party)
	if w.ordinal <= writerTagMask {
		return append(b, writerTag|byte(w.ordinal))
	}
	return binary.AppendUvarint(append(b, longWriterTag|byte(w.ordinal&writerTagMask)), uint64(w.ordinal>>writerTagBits))
}

func appendPartyTag(b []byte, party Party) []byte {
	if party == 0 {
		return b
	}
	return binary.AppendUvarint(append(b, partyTag, 0), uint64(party))
}

// EndingWriter returns the tag of the record that ends a hold. It names no writer, but has the hold's party.
func EndingWriter(party Party) WriterRef { return WriterRef{party: party} }

func (w *Writer) append(b []byte) []byte {
	tag := byte(longWriterTag)
	if w.Admin {
		tag |= adminBit
	}
	if w.Front != "" {
		tag |= frontBit
	}
	b = append(append(appendPartyTag(b, w.Party), tag, 0, byte(len(w.Name))), w.Name...)
	if w.Front != "" {
		b = append(append(b, byte(len(w.Front))), w.Front...)
	}
	return b
}

// decode reads the tag at the front of b.
func (w *WriterRef) decode(b []byte) (rest []byte, ok bool) {
	if b[0] != partyTag || len(b) < 2 || b[1] != 0 {
		return w.decodeWithoutParty(b)
	}
	party, rest, _ := readParty(b[2:])
	if party == 0 || len(rest) == 0 || rest[0] < writerTag {
		return nil, false
	}
	rest, ok = w.decodeWithoutParty(rest)
	w.party = party
	if w.named != nil {
		w.named.Party, ok = party, ok && !w.named.Admin
	}
	return rest, ok
}

func (w *WriterRef) decodeWithoutParty(b []byte) (rest []byte, ok bool) {
	low := uint32(b[0] & writerTagMask)
	if b[0] < longWriterTag {
		*w = WriterRef{ordinal: low}
		return b[1:], true
	}
	high, rest, _ := uvarint(b[1:])
	if high != 0 {
		*w = WriterRef{ordinal: uint32(high)<<writerTagBits | low}
		return rest, high <= math.MaxUint32>>writerTagBits
	}
	name, rest, ok := shortBytes(rest, MaxWriterBytes)
	*w = WriterRef{named: &Writer{Name: string(name), Admin: low == adminBit}}
	if !ok || low != frontBit {
		return rest, ok && low <= adminBit
	}
	front, rest, ok := shortBytes(rest, MaxFrontBytes)
	w.named.Front = string(front)
	return rest, ok && len(front) > 0
}

// A writerList is a snapshot of the table of writers, which is only appended to.
type writerList struct {
	rows     []writerRow
	ordinals *sync.Map // from a Writer to its ordinal; it may be ahead of rows
	byFront  *sync.Map // from a front's name to the number of rows that have it; likewise
	hash     uint64    // the sum of the rows' hashes
}

type writerRow struct {
	Writer
	first Position // of the writer's first record
	check uint32   // of the other fields
}

func (r *writerRow) append(b []byte) []byte {
	return r.Writer.append(binary.AppendUvarint(b, uint64(r.first)))
}

func (r *writerRow) checkWord() uint32 {
	seed := uint32(r.first) ^ uint32(r.first>>32) ^ uint32(r.Party)<<16
	if r.Admin {
		seed = ^seed
	}
	sum := crc32.Update(seed, castagnoli, unsafe.Slice(unsafe.StringData(r.Name), len(r.Name)))
	if r.Front == "" {
		return sum
	}
	return crc32.Update(sum^uint32(len(r.Front)), castagnoli, unsafe.Slice(unsafe.StringData(r.Front), len(r.Front)))
}

// Writers returns the number of writers that have made a record.
func (d Directory) Writers() int {
	if d.writers == nil {
		return 0
	}
	return len(d.writers.rows)
}

// writer returns the writer that a tag names, or zero if this directory lacks its ordinal.
func (d *Directory) writer(ref WriterRef) Writer {
	if ref.named != nil {
		return *ref.named
	}
	if ref.ordinal == 0 || int(ref.ordinal) > d.Writers() {
		return Writer{Party: ref.party}
	}
	row := &d.writers.rows[ref.ordinal-1]
	if row.check != row.checkWord() {
		d.reportCorruption()
	}
	return row.Writer
}

// Sign returns the tag for a writer's request. The tag has an ordinal if the writer's first record is at or before a position.
func (d Directory) Sign(w Writer, through Position) WriterRef {
	if w == (Writer{}) {
		return WriterRef{}
	}
	w.Name = strings.ToValidUTF8(w.Name[:min(len(w.Name), MaxWriterBytes)], "")
	w.Front, w.Admin = w.Front[:min(len(w.Front), MaxFrontBytes)], w.Admin && w.Front == "" && w.Party == 0
	if found, ok := d.writers.ordinals.Load(w); ok {
		if ref := (WriterRef{ordinal: found.(uint32), party: w.Party}); int(ref.ordinal) <= d.Writers() && d.writer(ref) == w && d.writers.rows[ref.ordinal-1].first <= through {
			return ref
		}
	}
	return WriterRef{party: w.Party, named: new(w)}
}

// MaxWritersOfAFront bounds the rows that one front can add to the table, which never shrinks. A front only claims its
// writers' names, and so could invent them. The bound is the most connections that a front holds by default.
const MaxWritersOfAFront = 1 << 18

// HasRoomFor reports whether a writer is in the table, or may be added. Only admission asks, so writes under way may pass the bound.
func (d Directory) HasRoomFor(w Writer) bool {
	if w.Front == "" || d.Writers() < MaxWritersOfAFront || d.writers.rowsOf(w.Front) < MaxWritersOfAFront {
		return true
	}
	return d.Sign(w, math.MaxInt64).named == nil
}

func (l *writerList) rowsOf(front string) int {
	found, _ := l.byFront.Load(front)
	count, _ := found.(int)
	return count
}

// Enroll returns the tag for the record at a position, given its operation's tag in the log. It adds a new writer to the table.
func (a *Accounts) Enroll(ref WriterRef, at Position) WriterRef {
	if ref.named == nil && int(ref.ordinal) <= len(a.directory.writers.rows) {
		return ref
	}
	return a.enroll(ref, at)
}

func (a *Accounts) enroll(tag WriterRef, at Position) WriterRef {
	if tag.named == nil {
		return WriterRef{party: tag.party} // only a broken gateway names an ordinal that does not exist
	}
	ref := a.directory.Sign(*tag.named, at)
	if ref.named != nil {
		list, row := *a.directory.writers, writerRow{Writer: *ref.named, first: at}
		row.check = row.checkWord()
		list.rows = append(list.rows, row)
		list.hash += mix(uint64(len(list.rows))<<32 | uint64(row.check))
		list.ordinals.Store(row.Writer, uint32(len(list.rows)))
		list.byFront.Store(row.Front, list.rowsOf(row.Front)+1)
		a.directory.writers = &list
	}
	return ref
}
