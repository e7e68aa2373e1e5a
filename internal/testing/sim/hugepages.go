//go:build linux && !race

package sim

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// useHugePages asks Linux for transparent huge pages in the next gibibytes of the heap, which saves page faults and
// misses of the TLB. Go has no setting for that. So this reserves the addresses by allocating them, and frees
// them untouched for the heap to use again. Journal: journal/ci-in-15-minutes.md.
func useHugePages(gibibytes int) {
	regions := make([][]byte, gibibytes) // the kernel may refuse one region that is larger than the memory
	for i := range regions {
		regions[i] = make([]byte, 1<<30)
		_ = unix.Madvise(regions[i], unix.MADV_HUGEPAGE) // a kernel without huge pages is only slower
	}
	runtime.KeepAlive(regions)
	runtime.GC()
}
