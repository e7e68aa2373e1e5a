package ledger

import "slices"

// vectorPageRows makes a page about as cheap to copy as a page of balances.
const vectorPageRows = 256

// A vector is a paged list with copy-on-write snapshots. It grows without copying its rows.
type vector[Row any] struct {
	pages  []*[vectorPageRows]Row
	shared []bool // for each page, whether a snapshot may be reading it
	length int
}

// snapshot returns a copy that may only be read.
func (v *vector[Row]) snapshot() vector[Row] {
	used := (v.length + vectorPageRows - 1) / vectorPageRows
	for page := range used {
		v.shared[page] = true
	}
	return vector[Row]{pages: slices.Clone(v.pages[:used]), length: v.length}
}

// onSnapshotsReleased stops the copying of pages.
func (v *vector[Row]) onSnapshotsReleased() { clear(v.shared) }

// at returns a row, which must not be changed.
func (v *vector[Row]) at(i int) *Row {
	return &present(v.pages[uint(i)/vectorPageRows])[uint(i)%vectorPageRows]
}

// set changes a row, or appends a row if i is the length.
func (v *vector[Row]) set(i int, row Row) {
	page := i / vectorPageRows
	if page == len(v.pages) {
		v.pages, v.shared = append(v.pages, new([vectorPageRows]Row)), append(v.shared, false)
	}
	if v.shared[page] {
		v.pages[page], v.shared[page] = new(*v.pages[page]), false
	}
	*v.at(i), v.length = row, max(v.length, i+1)
}

// sorted returns a sorted copy of the rows.
func (v *vector[Row]) sorted(compare func(x, y Row) int) []Row {
	rows := make([]Row, v.length)
	for i := range rows {
		rows[i] = *v.at(i)
	}
	slices.SortFunc(rows, compare)
	return rows
}
