package ledger

import (
	"unsafe"

	"github.com/ledgerlog/ledgerlog/internal/work"
)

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

// reserve gives an empty arena its first pages.
func (a *arena[Page]) reserve(count int) {
	a.rest, a.total = touchedBlock[Page](count), count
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
	if bytes := bytesOf(s); len(bytes) >= 2*hugePageBytes {
		adviseHuge(bytes)
	}
	return s
}

// touchedBlock is a block that has been given its memory. In a virtual machine that
// can take milliseconds a huge page, so it is done once, by several cores.
func touchedBlock[T any](count int) []T {
	s := block[T](count)
	bytes := bytesOf(s)
	workers := workersFor(len(bytes) > maxBlockBytes)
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

const maxWorkers = 4

// workersFor says among how many cores some work is shared.
func workersFor(large bool) int {
	if large {
		return maxWorkers
	}
	return 1
}
