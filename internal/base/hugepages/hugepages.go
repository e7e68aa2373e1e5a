//go:build linux && !race

package hugepages

import (
	"os"
	"runtime"
	"strings"

	"golang.org/x/sys/unix"
)

// regionBytes is small because Go clears a whole region, and so spends memory on it, if any part has been used before.
const regionBytes = 8 << 20

// ForHeap asks Linux for huge pages in the next gibibytes of the heap. It reserves the addresses by allocating
// them, and frees them untouched for the heap to use again. It does nothing where such addresses count against a limit.
func ForHeap(gibibytes int) {
	if !addressesAreFree() {
		return
	}
	regions := make([][]byte, gibibytes*(1<<30/regionBytes))
	for i := range regions {
		regions[i] = make([]byte, regionBytes)
		_ = unix.Madvise(regions[i], unix.MADV_HUGEPAGE) // a kernel without huge pages is only slower
	}
	runtime.KeepAlive(regions)
	runtime.GC()
}

// addressesAreFree reports whether the process may map memory that it never touches, at no cost. Go never unmaps its heap, and cannot survive a failed mapping.
func addressesAreFree() bool {
	for _, resource := range []int{unix.RLIMIT_DATA, unix.RLIMIT_AS} {
		var limit unix.Rlimit
		if err := unix.Getrlimit(resource, &limit); err != nil || limit.Cur != unix.RLIM_INFINITY {
			return false
		}
	}
	const strictOvercommit = "2"
	mode, err := os.ReadFile("/proc/sys/vm/overcommit_memory")
	return err == nil && strings.TrimSpace(string(mode)) != strictOvercommit
}
