package rebuild

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
)

// A modelDisk moves bytes for one call at a time. Each call then takes a further delay, which may overlap with other calls.
type modelDisk struct {
	mu        sync.Mutex
	busyUntil time.Time
}

// call returns how long the call waited for earlier calls.
func (d *modelDisk) call(transfer, delay time.Duration) (queued time.Duration) {
	d.mu.Lock()
	queued = max(time.Until(d.busyUntil), 0)
	d.busyUntil = time.Now().Add(queued + transfer)
	d.mu.Unlock()
	time.Sleep(queued + transfer + delay)
	return queued
}

// serveBesideALog reads chunks as fast as the Serve lane can, while a log is written
// on the same disk. It returns the chunks read in a second, and the p99 of the log's waits.
func serveBesideALog(chunkTime, delay time.Duration) (chunksPerSecond int64, p99 time.Duration) {
	const seconds = 2
	gate, end := &ReadGate{Now: time.Now}, time.Now().Add(seconds*time.Second)
	var disk modelDisk
	var chunks atomic.Int64
	var workers sync.WaitGroup
	for range work.Serve.Width() {
		workers.Go(func() {
			for ; time.Now().Before(end); chunks.Add(1) {
				gate.do(func() int {
					disk.call(chunkTime, delay)
					return 256 << 10
				})
			}
		})
	}
	var waits []time.Duration
	for ; time.Now().Before(end); time.Sleep(1370 * time.Microsecond) {
		waits = append(waits, disk.call(0, 0))
	}
	workers.Wait()
	slices.Sort(waits)
	return chunks.Load() / seconds, waits[len(waits)*99/100]
}

func TestADonorFillsItsDiskAndLeavesTheLogAShortQueue(t *testing.T) {
	const ms = time.Millisecond
	for _, disk := range []struct {
		name             string
		chunkTime, delay time.Duration
		leastChunks      int64
		longestWait      time.Duration
	}{
		{"a capped volume", ms, 0, 950, 2 * ms},
		{"a fast disk", ms / 5, ms / 10, 4500, ms},
		{"a distant volume", ms / 2, ms, 1800, 3 * ms / 2},
		{"a disk of long delays", 0, 8 * ms, 600, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			chunks, p99 := serveBesideALog(disk.chunkTime, disk.delay)
			t.Logf("%s: %d chunks a second, and a p99 of %v", disk.name, chunks, p99)
			if chunks < disk.leastChunks || p99 > disk.longestWait {
				t.Errorf("want at least %d chunks, and at most %v", disk.leastChunks, disk.longestWait)
			}
		})
	}
}
