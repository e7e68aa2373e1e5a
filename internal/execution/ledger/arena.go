package ledger

import (
	"unsafe"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
)

const (
	hugePageBytes = 2 << 20
	// Blocks double up to fullBlockBytes, which bounds the pause for their page faults. Later blocks are prepared in the background.
	fullBlockBytes = 2 * hugePageBytes
	// A block is not aligned, so one huge page's worth of it has small pages. A large arena therefore grows by a 32nd, up to this size.
	maxBlockBytes = 8 * hugePageBytes
	// aheadBytes is what is left of a block when the next is begun. Holds use that up in 20 ms at the fastest.
	aheadBytes = 1 << 20
)

// An arena is a bump allocator that hands out zeroed pages from large blocks.
//
// Accounts are read at random. In ordinary memory each read would miss the TLB as well as the cache,
// and in a virtual machine the TLB miss costs more. Large blocks can be backed by huge pages.
type arena[Page any] struct {
	rest  []Page // the unused pages of the newest block
	total int    // how many pages all the blocks have

	ahead *blockAhead[Page] // the next block, once blocks have their full size and the newest is nearly used up
}

// A blockAhead is a block whose page faults are taken in the background. They would stop execution for several milliseconds.
type blockAhead[Page any] struct {
	pages []Page
	ready work.Task
}

// preallocate gives an empty arena its first pages.
func (a *arena[Page]) preallocate(count int) {
	a.rest, a.total = prefaultedBlock[Page](count), count
}

func (a *arena[Page]) next() *Page {
	if len(a.rest) == 0 {
		a.grow()
	}
	page := &a.rest[0]
	a.rest = a.rest[1:]
	if pageBytes := int(unsafe.Sizeof(*page)); len(a.rest)*pageBytes <= aheadBytes && a.ahead == nil && a.total >= fullBlockBytes/pageBytes {
		ahead, size := new(blockAhead[Page]), min(max(a.total/32, fullBlockBytes/pageBytes), maxBlockBytes/pageBytes)
		work.Scheduler(nil).Start("page faults of a block", &ahead.ready, func() { ahead.pages = prefaultedBlock[Page](size) })
		a.ahead = ahead
	}
	return page
}

func (a *arena[Page]) grow() {
	if a.ahead != nil {
		a.ahead.ready.Wait()
		a.rest, a.ahead = a.ahead.pages, nil
	} else {
		a.rest = block[Page](min(max(a.total, 1), fullBlockBytes/int(unsafe.Sizeof(a.rest[0]))))
	}
	a.total += len(a.rest)
}

// present returns a page that is not nil. Without this comparison, the compiler checks the pointer by loading the
// page's first byte. That load is a second cache miss, and a frequent one, since the starts of all pages compete for a few sets of the cache.
func present[Page any](page *Page) *Page {
	if page == nil {
		panic("ledger: a page is missing")
	}
	return page
}

// block is make, for a type without pointers that will be read at random.
func block[T any](count int) []T {
	s := make([]T, count)
	if bytes := bytesOf(s); len(bytes) >= 2*hugePageBytes {
		adviseHuge(bytes)
	}
	return s
}

// alignedBlock is block for a single list that is too short to contain a huge page by chance. The list may have spare capacity.
func alignedBlock(count int) []uint64 {
	const pageWords = hugePageBytes / 8
	if count < pageWords/4 {
		return make([]uint64, count)
	}
	words := (count + pageWords - 1) / pageWords * pageWords
	s := block[uint64](words + pageWords)
	return s[-uintptr(unsafe.Pointer(&s[0]))%hugePageBytes/8:][:count:words]
}

// prefaultedBlock returns a block whose page faults have already happened. In a virtual machine a
// fault can take milliseconds for each huge page, so several cores take the faults in advance.
func prefaultedBlock[T any](count int) []T {
	s := block[T](count)
	bytes := bytesOf(s)
	workers := work.Scheduler(nil).Team(len(bytes) > maxBlockBytes).Size
	work.Parallel(workers, workers, func(worker, _ int) {
		for at := len(bytes) / workers * worker; at < len(bytes)/workers*(worker+1); at += 4 << 10 {
			bytes[at] = 0
		}
	})
	return s
}

func bytesOf[T any](s []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(s))), len(s)*int(unsafe.Sizeof(s[0])))
}
