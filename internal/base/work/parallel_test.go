package work

import (
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
)

func TestEveryPieceIsDoneOnce(t *testing.T) {
	for workers := range 6 {
		for pieces := range 12 {
			done := make([][]int, max(workers, 1))
			Parallel(workers, pieces, func(worker, piece int) { done[worker] = append(done[worker], piece) })
			all := slices.Sorted(slices.Values(slices.Concat(done...)))
			if len(all) != pieces || len(slices.Compact(all)) != pieces {
				t.Errorf("%d workers did %d pieces as %v", workers, pieces, done)
			}
		}
	}
}

func TestWorkersLetOthersHaveTheOnlyProcessor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const workers, pieces = 8, 8000
	var done, doneByHeartbeat atomic.Int64
	doneByHeartbeat.Store(pieces)
	Parallel(workers, pieces, func(_, _ int) {
		if done.Add(1) == 1 {
			go func() {
				runtime.Gosched() // to the back of the queue, where the network's goroutines are put
				doneByHeartbeat.Store(done.Load())
			}()
		}
	})
	if waited := doneByHeartbeat.Load(); waited >= pieces/workers {
		t.Errorf("another goroutine waited for %d pieces", waited)
	}
}
