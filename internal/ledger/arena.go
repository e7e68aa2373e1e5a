package ledger

import "unsafe"

const (
	hugePageBytes = 2 << 20
	// maxBlockBytes bounds the pause when accounts outgrow what was reserved.
	maxBlockBytes = 2 * hugePageBytes
)

// An arena hands out zeroed pages from large blocks.
//
// Accounts are read at random. On ordinary memory each read would miss the
// processor's table of addresses as well as its cache, and in a virtual machine
// that is the dearer of the two. Large blocks can be backed by huge pages.
type arena[Page any] struct {
	rest  []Page
	total int
}

// reserve gives an empty arena its first pages, and touches them now: in a virtual
// machine, the first touch of a huge page can take milliseconds.
func (a *arena[Page]) reserve(count int) {
	a.rest, a.total = block[Page](count), count
	clear(a.rest)
}

func (a *arena[Page]) next() *Page {
	if len(a.rest) == 0 {
		var page Page
		a.rest = block[Page](min(max(a.total, 1), maxBlockBytes/int(unsafe.Sizeof(page))))
		a.total += len(a.rest)
	}
	page := &a.rest[0]
	a.rest = a.rest[1:]
	return page
}

// block is make, for a type without pointers that will be read at random.
func block[T any](count int) []T {
	s := make([]T, count)
	if size := count * int(unsafe.Sizeof(*unsafe.SliceData(s))); size >= 2*hugePageBytes {
		adviseHuge(unsafe.Slice((*byte)(unsafe.Pointer(&s[0])), size))
	}
	return s
}
