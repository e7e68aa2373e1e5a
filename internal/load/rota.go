package load

import (
	"context"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/load/recording"
)

const (
	// A process rests once in each rotaPeriod. Its calls have drainTime to end, and its collection has the remainder of restTime.
	rotaPeriod = 8 * time.Second
	restTime   = time.Second
	drainTime  = 200 * time.Millisecond

	// stockChannelsPerProcess take about 0.1 s to collect, on one processor.
	stockChannelsPerProcess = 1000
	// stockGarbageBytes is what the gRPC library allocates for a call.
	stockGarbageBytes = 8 << 10
)

// A rota keeps the generator's garbage collections out of the latency that it measures. Its processes rest in turn, as
// servers that are taken out of a balancer's rotation do. A process collects only while it rests, and meanwhile the others send its calls.
// Every call is still sent when it is due.
//
// A real session has a process of its own, or shares one with few others. A generator has thousands of the gRPC library's channels, with
// nine goroutines each, and a collection stopped all of them for 0.1 to 0.2 s. Journal: journal/the-tail-of-a-crowd.md.
//
// The zero value has no process rest.
type rota struct{ processes, connections int }

// rotaFor returns the rota of a workload that is divided among some processes.
func rotaFor(w *Workload, processes int) rota {
	if !w.isStockCrowd() || processes < 2 {
		return rota{}
	}
	return rota{processes, w.Connections}
}

func (r rota) isUsed() bool { return r.processes > 0 }

// isStockCrowd reports whether the workload has too many of the gRPC library's channels for one process.
func (w *Workload) isStockCrowd() bool {
	return w.StockGRPC && !w.Thin && w.Connections > stockChannelsPerProcess
}

// firstRest returns when a process first rests, from the start of the load.
func (r rota) firstRest(process int) time.Duration {
	return rotaPeriod * time.Duration(process) / time.Duration(r.processes)
}

func (r rota) rests(process int, at time.Duration) bool {
	since := at - r.firstRest(process)
	return since >= 0 && since%rotaPeriod < restTime
}

// sender returns the connection that sends a call. That is the call's own, unless its process rests. Then the call's number picks
// one of the connections next to it, which all belong to other processes, and nearly always to the same site.
func (r rota) sender(connection int, due time.Duration, number uint64) int {
	if !r.isUsed() || connection >= r.connections || !r.rests(connection%r.processes, due) {
		return connection
	}
	first := min(connection-connection%r.processes, r.connections-r.processes)
	for draw := uint64(0); ; draw++ {
		if other := first + int(recording.Below(recording.Hash(draw, number), uint64(r.processes))); !r.rests(other%r.processes, due) {
			return other
		}
	}
}

// collect turns the collector off, and runs it in each of a process's rests until ctx ends.
func (r rota) collect(ctx context.Context, process int, began time.Time) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	for next := began.Add(r.firstRest(process) + drainTime); ; next = next.Add(rotaPeriod) {
		select {
		case <-time.After(time.Until(next)):
			runtime.GC()
		case <-ctx.Done():
			return
		}
	}
}
