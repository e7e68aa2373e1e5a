package sim

import (
	"runtime/debug"

	"github.com/ledgerlog/ledgerlog/internal/base/hugepages"
)

// TuneHeap sets up the garbage collector of a process that runs simulations. A seed's live heap is tiny,
// so at the usual pace the collector would run all the time. At a slower pace, whatever outlives its
// run by one collection would grow the heap without end, so there is a limit too. GOMEMLIMIT may lower that limit.
func TuneHeap(gcPercent, limitGiB int) {
	limit := min(debug.SetMemoryLimit(-1), int64(limitGiB)<<30)
	hugepages.ForHeap(int(limit >> 30))
	debug.SetMemoryLimit(limit)
	debug.SetGCPercent(gcPercent)
}
