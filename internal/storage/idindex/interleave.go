package idindex

import (
	"slices"
	"sync/atomic"
)

// interleavedColumns is the number of 64-bit words in a cache line.
const interleavedColumns = 8

// interleavedFilters stores the first filters of up to eight full-sized shared filters in one
// array, word by word: each cache line is a row, and each filter is a column. The filters have the
// same size and salt, so an id's words in all of them are in one row. The cache miss for the first
// shared filter therefore serves the others too.
//
// Only the filters' stride differs. Searches and files know nothing of the interleaving. Only Work
// uses the fields, except for size.
type interleavedFilters struct {
	region
	columns [interleavedColumns]*sharedFilter // the owner of each column, or nil
	dirty   [interleavedColumns]bool          // the column has been used, and must be cleared before reuse
	size    atomic.Int64                      // bytes in the region
}

// minInterleavedFilters is the number of shared filters from which interleaving is worth its
// memory, since the array always has all eight columns.
const minInterleavedFilters = 3

// assign places a shared filter's first filter in a free column, and reports whether there was one.
func (il *interleavedFilters) assign(sf *sharedFilter, blocks int64, blockBytes int) bool {
	column := slices.Index(il.columns[:], nil)
	if column < 0 {
		return false
	}
	if il.bytes == nil {
		il.region = allocate(interleavedColumns*int(blocks)*blockBytes, minMappedFilterBytes)
		il.size.Store(int64(len(il.bytes)))
	}
	f := emptyFilter(maxFilters, blocks, blockBytes)
	f.bytes, f.stride = il.bytes[8*column:], interleavedColumns
	if il.dirty[column] {
		for i, words := 0, asWords[uint64](f.bytes); i < len(words); i += interleavedColumns {
			words[i] = 0
		}
	}
	sf.filters[0] = f
	il.columns[column] = sf
	il.dirty[column] = true
	return true
}

// release frees a shared filter's column, if it has one. It frees the array when no column is in
// use.
func (il *interleavedFilters) release(sf *sharedFilter) {
	if column := slices.Index(il.columns[:], sf); column >= 0 {
		il.columns[column] = nil
	}
	if il.columns == [interleavedColumns]*sharedFilter{} {
		il.free()
		clear(il.dirty[:])
		il.size.Store(0)
	}
}
