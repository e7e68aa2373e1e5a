package server

import (
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestGarbageFollowsTheCostOfMarking(t *testing.T) {
	for _, c := range []struct {
		heap                string
		live, scanned, held uint64
		want                int
	}{
		{"before the first collection", 0, 0, 0, 100},
		{"small", 40 << 20, 4 << 20, 0, 100},
		{"mostly accounts", 1 << 30, 10 << 20, 0, 13},
		{"mostly connections", 1 << 30, 300 << 20, 0, 100},
		{"partly connections", 1 << 30, 40 << 20, 0, 32},
		{"partly held by clients", 1 << 30, 40 << 20, 256 << 20, 13},
		{"enormous", 64 << 30, 10 << 20, 0, 1},
	} {
		if got := garbagePercent(c.live, c.scanned, c.held, 4<<30); got != c.want {
			t.Errorf("a heap that is %s allows %d%% of garbage, want %d%%", c.heap, got, c.want)
		}
	}
}

func TestALargeHeapOnALargeMachineIsCollectedLessOften(t *testing.T) {
	for _, c := range []struct {
		heap               string
		live, held, memory uint64
		want               int
	}{
		{"large", 2 << 30, 0, 32 << 30, 25},
		{"large, on a smaller machine", 2 << 30, 0, 8 << 30, 13},
		{"large, on an unknown machine", 2 << 30, 0, 0, 7},
		{"of middling size", 512 << 20, 0, 32 << 30, 50},
		{"mostly held by clients", 1 << 30, 900 << 20, 32 << 30, 13},
	} {
		if got := garbagePercent(c.live, 10<<20, c.held, c.memory); got != c.want {
			t.Errorf("a heap that is %s allows %d%% of garbage, want %d%%", c.heap, got, c.want)
		}
	}
}

func TestClientsCannotUseUpTheFiles(t *testing.T) {
	for files, want := range map[int]int{1 << 20: 16384, 10_000: 7952, 1024: 256} {
		if got := fitConnections(16384, files, slog.New(slog.DiscardHandler)); got != want {
			t.Errorf("%d files allow %d connections, want %d", files, got, want)
		}
	}
}

func TestProcessorsFollowALastingLoad(t *testing.T) {
	var demand processorDemand
	for i, step := range []struct {
		samples            int
		copying, executing bool
		want               int
	}{
		{busySamples - 1, false, true, maxProcessors},
		{1, false, false, maxProcessors},
		{busySamples - 1, false, true, maxProcessors},
		{1, false, true, maxBusyProcessors},
		{1, true, true, maxCopyProcessors},
		{calmSamples - 1, false, false, maxBusyProcessors},
		{calmSamples, false, true, maxBusyProcessors},
		{calmSamples - 1, false, false, maxBusyProcessors},
		{calmSamples, false, false, maxProcessors},
	} {
		for range step.samples {
			if got := demand.limit(step.copying, step.executing); got != step.want {
				t.Fatalf("step %d allows %d processors, want %d", i, got, step.want)
			}
		}
	}
}

var kept, garbage any

// The heap is the whole process's, so this test runs beside no other.
func TestGarbageWithPointersEarnsNoRoomForMore(t *testing.T) {
	if os.Getenv("GOGC") != "" {
		t.Skip("the collector is left to GOGC")
	}
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	synctest.Test(t, func(t *testing.T) {
		kept = make([]byte, 512<<20) // never touched
		defer func() { kept = nil }()
		runtime.GC()
		go tuneGC(t.Context(), new(atomic.Int64), 4<<30)
		samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}}
		for range 25 {
			time.Sleep(time.Second)
			metrics.Read(samples)
			if samples[1].Value.Uint64()-samples[0].Value.Uint64() > 3*minGarbageBytes/2 {
				t.Fatalf("%d MiB may grow to %d", samples[0].Value.Uint64()>>20, samples[1].Value.Uint64()>>20)
			}
			for range 4 << 10 {
				garbage = make([]*byte, 128)
			}
		}
	})
}
