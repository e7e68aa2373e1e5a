//go:build linux && !race

package hugepages

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// regionBytes is small because Go clears a whole region, and so spends memory on it, if any part has been used before.
const regionBytes = 8 << 20

// ForHeap asks Linux for huge pages in the next gibibytes of the heap. It reserves the addresses by allocating
// them, and frees them untouched for the heap to use again.
func ForHeap(gibibytes int) {
	regions := make([][]byte, gibibytes*(1<<30/regionBytes))
	for i := range regions {
		regions[i] = make([]byte, regionBytes)
		_ = unix.Madvise(regions[i], unix.MADV_HUGEPAGE) // a kernel without huge pages is only slower
	}
	runtime.KeepAlive(regions)
	runtime.GC()
}
