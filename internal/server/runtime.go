package server

import (
	"context"
	"log/slog"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"syscall"
	"time"
)

// Build says what this program was built from, as far as the Go tool recorded it.
func Build() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Version + " " + info.GoVersion
	}
	return "unknown"
}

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

// fitConnections keeps clients from using up the process's files, which would shut out the
// operator, and keep the replica from opening its own.
func fitConnections(wanted, files int, logger *slog.Logger) int {
	const ownFiles = 2048
	fit := min(wanted, max(files-ownFiles, files/4))
	if fit < wanted {
		logger.Warn("taking fewer clients than clients.max_connections allows: raise the limit on open files", "connections", fit, "files", files)
	}
	return fit
}

func openFileLimit() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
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
//
// What clients make the replica hold comes out of the room for garbage, so that a
// hoarder can't earn more of that too.
func limitGarbage(ctx context.Context, held *atomic.Int64) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}}
	ticker := time.NewTicker(250 * time.Millisecond)
	defer ticker.Stop()
	for percent, cycles := 100, uint64(0); ; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		metrics.Read(samples)
		// Only just after a collection is there a true figure for what must be scanned. From
		// then on it includes new garbage, which would earn room for eight times as much.
		if samples[2].Value.Uint64() == cycles {
			continue
		}
		cycles = samples[2].Value.Uint64()
		live, scanned := samples[0].Value.Uint64(), samples[1].Value.Uint64()
		// A change stops the world for a moment, so small ones aren't made.
		if want := garbagePercent(live, scanned, uint64(held.Load())); want > percent+percent/4 || want < percent-percent/4 {
			percent = want
			debug.SetGCPercent(percent)
		}
	}
}

func garbagePercent(live, scanned, held uint64) int {
	room := max(minGarbageBytes+held, 8*scanned) - held
	return int(min(100*room/(live+1)+1, 100))
}
