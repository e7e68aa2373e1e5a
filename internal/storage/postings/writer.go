package postings

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/order"
)

// A writer encodes sorted postings as the pages that page.go describes. It joins the postings of a key into rows, as far as they fit.
type writer struct {
	Descriptor
	out       []byte         // whole pages that the caller has not taken yet
	sealed    int            // pages so far
	directory directoryLevel // an entry for each page of rows
	audit     audit

	row Row // not encoded yet

	page     []byte // being filled
	rows     int    // in that page
	key      Key    // of that page's last row
	position order.Position
}

// A directoryLevel is the entries of one level of the directory, which may wait in memory for minutes.
type directoryLevel struct {
	entries  []byte
	checksum uint32
}

func (l *directoryLevel) add(entry []byte) {
	l.checksum = crc32.Update(l.checksum, castagnoli, entry)
	l.entries = append(l.entries, entry...)
}

// add takes postings of one key that must stay in one row.
func (w *writer) add(key Key, sums *Sums, positions ...order.Position) {
	r := &w.row
	if key != r.Key || r.count+len(positions) > maxRowPostings {
		w.endRow()
		if key == r.Key {
			r.Before = r.Before.Plus(r.Sums)
		} else {
			r.Before = Sums{}
		}
		r.Key, r.Sums, r.count = key, Sums{}, 0
	}
	for _, p := range positions {
		r.positions[r.count] = p
		r.count++
	}
	for i := range sums {
		r.Sums[i] += sums[i]
	}
}

func (w *writer) endRow() {
	r := &w.row
	if r.count == 0 {
		return
	}
	if len(w.page)+maxRowBytes-(maxRowPostings-r.count)*binary.MaxVarintLen32 > bodyBytes {
		w.endPage()
	}
	b := w.page
	if w.rows == 0 {
		w.directory.add(appendEntry(nil, r.Key, r.positions[0]-w.First))
		w.key = 0
		b = append(b, 0, 0)
		for _, sum := range r.Before {
			b = binary.AppendVarint(b, sum)
		}
	}
	previous := w.position
	if w.rows == 0 || r.Key != w.key {
		previous = w.First
	}
	headAt := len(b)
	b = binary.AppendUvarint(append(b, byte(r.count-1)), uint64(r.Key-w.key))
	for _, p := range r.Positions() {
		b, previous = binary.AppendUvarint(b, uint64(p-previous)), p
	}
	for i, sum := range &r.Sums {
		if sum != 0 {
			b[headAt] |= 1 << (countBits + i)
			b = binary.AppendVarint(b, sum)
		}
	}
	w.page, w.key, w.position = b, r.Key, previous
	w.rows++
}

func (w *writer) endPage() {
	if w.rows > 0 {
		binary.LittleEndian.PutUint16(w.page, uint16(w.rows))
		w.audit.checkRows(w.seal(w.page), w.First)
		w.page, w.rows = w.page[:0], 0
	}
}

func (w *writer) seal(body []byte) (page []byte) {
	start := len(w.out)
	w.out = append(append(w.out, body...), make([]byte, bodyBytes-len(body))...)
	w.out = binary.LittleEndian.AppendUint32(w.out, w.checksum(w.sealed, w.out[start:]))
	w.sealed++
	return w.out[start:]
}

// finish writes the last rows and the directory, and returns the audit's verdict.
func (w *writer) finish() error {
	w.endRow()
	w.endPage()
	w.RowPages = w.sealed
	for level := w.directory; len(level.entries) > entryBytes; {
		var above directoryLevel
		var sealedChecksum uint32
		for entries := range slices.Chunk(level.entries, entriesPerPage*entryBytes) {
			page := w.seal(entries)
			above.add(page[:entryBytes])
			sealedChecksum = crc32.Update(sealedChecksum, castagnoli, page[:len(entries)])
		}
		w.audit.require(sealedChecksum == level.checksum)
		level = above
	}
	w.audit.require(w.RowPages*entryBytes == len(w.directory.entries))
	return w.audit.verdict(&w.Descriptor)
}
