package kept

import (
	"encoding/binary"
	"fmt"

	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
)

// A File reads kept receipts. Every read verifies the pages that it uses, and reports a page that fails
// as [segment.ErrDamaged].
type File struct {
	First, End order.Position // the range of positions
	Layout     Layout
	// Fetch returns a range of the file, which is within its size.
	Fetch func(offset int64, length int) ([]byte, error)
}

// Find returns the receipt at a position, if that receipt has the given id.
func (f File) Find(id *[16]byte, p order.Position) (receipt Receipt, found bool, err error) {
	_, err = f.seek(SectionOf(id), p, func(r *Receipt) {
		if r.Position == p && r.ID == *id {
			receipt, found = *r, true
		}
	})
	return receipt, found, err
}

// Read visits a section's receipts from a position on, in order, until it has read about maxBytes. It returns the
// position from which to go on, which is End after the last receipt. After an error it has visited none.
func (f File) Read(s Section, from order.Position, maxBytes int, visit func(*Receipt)) (next order.Position, err error) {
	first, err := f.seek(s, from, func(*Receipt) {})
	if err != nil {
		return from, err
	}
	end := min(first+1+int64(maxBytes/pageBytes), f.pages(s))
	err = f.readPages(s, first, end, func(r *Receipt) {
		if r.Position >= from {
			visit(r)
			next = r.Position + 1
		}
	})
	if end == f.pages(s) {
		next = f.End
	}
	return next, err
}

// Scan visits every receipt. It fetches the file from start to end, so the file may be a stream.
func (f File) Scan(visit func(*Receipt)) error {
	const stepPages = pieceBytes / pageBytes
	for s := range sections {
		for first := int64(0); first < f.pages(s); first += stepPages {
			if err := f.readPages(s, first, min(first+stepPages, f.pages(s)), visit); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f File) pages(s Section) int64 { return (f.Layout[s].Bytes + pageBytes - 1) / pageBytes }

// seek returns the first page of a section that has a receipt at or after a position, or the number of pages.
// It passes visit every receipt that it reads, which includes the receipt at that position, if there is one.
//
// This is an interpolation search, which takes two or three reads if the receipts are spread evenly. Every
// third step bisects instead, so no spread takes more than three times the reads of a binary search.
func (f File) seek(s Section, p order.Position, visit func(*Receipt)) (page int64, err error) {
	low, high := int64(0), f.pages(s) // the answer is from low to high
	from, to := f.First, f.End        // the pages from low, and before high, lie within these positions
	for step := 1; low < high; step++ {
		share := 0.5
		if step%3 != 0 && from <= p && p < to {
			share = float64(p-from) / float64(to-from)
		}
		guess := min(low+int64(share*float64(high-low)), high-1)
		first, last := f.End, f.First
		err := f.readPages(s, guess, guess+1, func(r *Receipt) {
			first, last = min(first, r.Position), r.Position
			visit(r)
		})
		switch {
		case err != nil:
			return 0, err
		case last < p:
			low, from = guess+1, last+1
		case first <= p:
			return guess, nil
		default:
			high, to = guess, first
		}
	}
	return low, nil
}

// readPages verifies some pages of a section, and then visits their receipts.
func (f File) readPages(s Section, first, end int64, visit func(*Receipt)) error {
	if first == end {
		return nil
	}
	offset := first * pageBytes
	length := min(end*pageBytes, f.Layout[s].Bytes) - offset
	if s == Dated {
		offset += f.Layout[Undated].Bytes
	}
	data, err := f.Fetch(offset, int(length))
	if err != nil {
		return err
	}
	pages := make([][]byte, end-first)
	for i := range pages {
		page := data[i*pageBytes : min((i+1)*pageBytes, len(data))]
		size := len(page) - checksumBytes
		if size <= 0 || checksum(f.First, s, first+int64(i), page[:size]) != binary.LittleEndian.Uint32(page[size:]) {
			return segment.ErrDamaged
		}
		pages[i] = page[:size]
	}
	var r Receipt
	for _, page := range pages {
		in := wire.NewReader(page)
		r = Receipt{}
		for range in.Byte() {
			r.readNext(in)
			if in.Err() != nil || r.Position < f.First || r.Position >= f.End {
				// The page has passed its checksum, so a copy from a peer would be no different.
				return fmt.Errorf("the kept receipts from position %d on: %w", f.First, wire.ErrUnknownFormat)
			}
			visit(&r)
		}
	}
	return nil
}
