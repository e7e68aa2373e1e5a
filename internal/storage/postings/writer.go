package postings

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
)

// A writer encodes sorted postings as the pages that page.go describes. It joins the postings of a key into rows, as far as they fit.
type writer struct {
	Descriptor
	out       []byte         // whole pages that the caller has not taken yet
	sealed    int            // pages so far
	directory directoryLevel // an entry for each page of rows
	audit     audit

	row openRow

	page   pageBuffer // being filled
	filled int        // bytes of that page
	rows   int        // in that page
	key    Key        // of that page's last row
	offset uint32     // of that row's last posting
}

// An openRow is a row that has not been encoded yet.
type openRow struct {
	key          Key
	before, sums amounts
	count        int
	offsets      [maxRowPostings]uint32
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

// add takes postings of one key that must stay in one row. It adds base to each of their offsets.
func (w *writer) add(key Key, sums amounts, base uint32, offsets []uint32) {
	r := &w.row
	if key != r.key || r.count+len(offsets) > maxRowPostings {
		w.beginRow(key)
	}
	for i, offset := range offsets {
		r.offsets[uint(r.count+i)%maxRowPostings] = base + offset
	}
	r.count, r.sums = r.count+len(offsets), r.sums.plus(sums)
}

// beginRow encodes the open row, and opens another.
func (w *writer) beginRow(key Key) {
	r := &w.row
	if r.count > 0 {
		if w.filled+maxRowBytes-(maxRowPostings-r.count)*binary.MaxVarintLen32 > bodyBytes {
			w.endPage()
		}
		if w.rows == 0 {
			w.beginPage()
		}
		previous := w.offset
		if r.key != w.key {
			previous = 0
		}
		b := &w.page
		at := b.putOffsets(b.putUvarint(w.filled+1, uint64(r.key-w.key)), previous, r.offsets[:r.count])
		present, at := b.putAmounts(at, r.sums)
		b[w.filled] = byte(r.count-1) | present<<countBits
		w.filled, w.rows, w.key, w.offset = at, w.rows+1, r.key, r.offsets[r.count-1]
	}
	before := amounts{}
	if key == r.key {
		before = r.before.plus(r.sums)
	}
	r.key, r.before, r.sums, r.count = key, before, amounts{}, 0
}

func (w *writer) beginPage() {
	r, b := &w.row, &w.page
	w.directory.add(appendEntry(nil, r.key, r.offsets[0]))
	w.filled = b.putVarint(b.putVarint(b.putVarint(2, r.before.first), r.before.second), r.before.third)
	w.key, w.offset = 0, 0
}

func (w *writer) endPage() {
	if w.rows > 0 {
		binary.LittleEndian.PutUint16(w.page[:], uint16(w.rows))
		w.audit.checkRows(w.seal(w.page[:w.filled]), w.First)
		w.filled, w.rows = 0, 0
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
	w.beginRow(noKey)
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
