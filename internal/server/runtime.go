package server

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// maxProcessors is more than a replica uses at its peak. Given more, Go's
// scheduler spreads the same work over more threads, which then spend their time
// being woken; journal/wake-ups.md has the figures.
const maxProcessors = 6

// limitProcessors yields to an operator who has set GOMAXPROCS.
func limitProcessors() {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > maxProcessors {
		runtime.GOMAXPROCS(maxProcessors)
	}
}

// minGarbageBytes is how much may be allocated between collections, at least.
const minGarbageBytes = 128 << 20

// limitGarbage paces the collector by what it has to do, until ctx ends. It yields
// to an operator who has set GOGC.
//
// Go lets garbage grow as large as the live heap, to pay for marking that. But most
// of a replica's heap is accounts and history, which hold no pointers and cost
// nothing to mark. A gigabyte of garbage would buy nothing, and each new page of it
// would be a fault on some commit's path.
func limitGarbage(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}}
	ticker := time.NewTicker(250 * time.Millisecond)
	defer ticker.Stop()
	for percent := 100; ; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		metrics.Read(samples)
		live, scanned := samples[0].Value.Uint64(), samples[1].Value.Uint64()
		// A change stops the world for a moment, so small ones aren't made.
		if want := garbagePercent(live, scanned); want > percent+percent/4 || want < percent-percent/4 {
			percent = want
			debug.SetGCPercent(percent)
		}
	}
}

func garbagePercent(live, scanned uint64) int {
	return int(min(100*max(minGarbageBytes, 4*scanned)/(live+1)+1, 100))
}
