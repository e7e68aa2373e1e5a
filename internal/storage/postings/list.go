package postings

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sort"
	"sync"

	"github.com/ledgerlog/ledgerlog/internal/base/order"
)

// A Descriptor is all that is needed to read a list, besides its bytes.
type Descriptor struct {
	Range
	// Stamp identifies the range's last record, and so the history that the list was made from.
	Stamp    uint64
	Digest   Digest
	RowPages int
}

const descriptorLayout = "%020d-%020d-%016x-%016x-%d"

func (d Descriptor) String() string {
	return fmt.Sprintf(descriptorLayout, d.Last, d.First, d.Stamp, d.Digest, d.RowPages)
}

// ParseDescriptor reads what [Descriptor.String] wrote.
func ParseDescriptor(text string) (d Descriptor, ok bool) {
	_, err := fmt.Sscanf(text, descriptorLayout, &d.Last, &d.First, &d.Stamp, &d.Digest, &d.RowPages)
	return d, err == nil && d.String() == text && 0 < d.First && d.First <= d.Last && d.RowPages >= 0
}

// levelStarts returns the number of the first page of each level of the tree, and then the number of all pages.
func (d *Descriptor) levelStarts() []int {
	starts := []int{0, d.RowPages}
	for pages := d.RowPages; pages > 1; {
		pages = (pages + entriesPerPage - 1) / entriesPerPage
		starts = append(starts, starts[len(starts)-1]+pages)
	}
	return starts
}

// Bytes returns the size of the list.
func (d *Descriptor) Bytes() int64 {
	starts := d.levelStarts()
	return int64(starts[len(starts)-1]) * PageBytes
}

// A List has the postings of one range. It keeps nothing in memory, and every read verifies the pages that it uses.
type List struct {
	Descriptor
	// Fetch returns some whole pages, which the caller does not change.
	Fetch func(offset int64, length int) ([]byte, error)
	// Admit, if set, is called before each answer of [List.Rows], even one that needs no page. An error refuses that answer.
	Admit func() error
	// willFetch, if set, asks the disk for a page, and does not wait.
	willFetch func(offset int64)
}

func (l *List) readPages(first, count int) ([]byte, error) {
	pages, err := l.Fetch(int64(first)*PageBytes, count*PageBytes)
	if err != nil {
		return nil, err
	}
	if len(pages) != count*PageBytes {
		return nil, ErrDamaged
	}
	for i := range count {
		if page := pages[i*PageBytes:]; l.checksum(first+i, page) != binary.LittleEndian.Uint32(page[bodyBytes:]) {
			return nil, ErrDamaged
		}
	}
	return pages, nil
}

// Check reads every page, so many at a time. It returns [ErrDamaged] if one fails its checksum.
func (l *List) Check(pagesAtOnce int) error {
	total := int(l.Bytes() / PageBytes)
	for first := 0; first < total; first += pagesAtOnce {
		if _, err := l.readPages(first, min(pagesAtOnce, total-first)); err != nil {
			return err
		}
	}
	return nil
}

// seek returns the last page of rows that begins at or before a posting, or else the first page.
func (l *List) seek(key Key, p order.Position) (index int, _ error) {
	starts, wanted := l.levelStarts(), appendEntry(nil, key, uint32(p-l.First))
	for level := len(starts) - 2; level > 0; level-- {
		page, err := l.readPages(starts[level]+index, 1)
		if err != nil {
			return 0, err
		}
		index *= entriesPerPage
		entries := min(entriesPerPage, starts[level]-starts[level-1]-index)
		later := sort.Search(entries, func(i int) bool { return bytes.Compare(page[i*entryBytes:][:entryBytes], wanted) > 0 })
		index += max(later-1, 0)
	}
	return index, nil
}

// WillRead says that [List.Rows] will soon be called, so that the reads of many lists overlap on one goroutine.
func (l *List) WillRead(key Key, from order.Position) {
	if l.willFetch == nil {
		return
	}
	if number, err := l.seek(key, from); err == nil {
		l.willFetch(int64(number) * PageBytes)
	}
}

// Rows returns consecutive rows of a key. They begin with the last row that starts at or before from, or else with the
// key's first row. They end once they have count postings at or after from, or with the key's last row.
// There is at least one row if the list has the key. from must be in the list's range.
func (l *List) Rows(key Key, from order.Position, count int) (rows []Row, _ error) {
	if l.Admit != nil {
		if err := l.Admit(); err != nil {
			return nil, err
		}
	}
	number, err := l.seek(key, from)
	if err != nil {
		return nil, err
	}
	d := decodedPages.Get().(*decodedPage)
	defer decodedPages.Put(d)
	for ; number < l.RowPages && (count > 0 || len(rows) == 0); number++ {
		page, err := l.readPages(number, 1)
		if err != nil {
			return nil, err
		}
		if !d.decode(page) {
			return nil, ErrDamaged
		}
		var before amounts
		if len(d.rows) > 0 && d.rows[0].key == key {
			before = d.before
		}
		for i := sort.Search(len(d.rows), func(i int) bool { return d.rows[i].key >= key }); i < len(d.rows); i++ {
			r := &d.rows[i]
			row := Row{Key: r.key, Before: before.sums(), Sums: r.sums.sums(), count: int(r.to - r.from)}
			for j, offset := range d.offsetsOf(r) {
				row.positions[j] = l.First + order.Position(offset)
			}
			switch {
			case row.Key == key && row.positions[0] <= from:
				rows = rows[:0]
			case row.Key > key || count <= 0 && len(rows) > 0:
				return rows, nil
			}
			rows, before = append(rows, row), before.plus(r.sums)
			count -= row.count - sort.Search(row.count, func(i int) bool { return row.positions[i] >= from })
		}
	}
	return rows, nil
}

var decodedPages = sync.Pool{New: func() any { return new(decodedPage) }}
