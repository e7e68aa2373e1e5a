package work

import (
	"runtime"
	"sync"
)

// Parallel shares the pieces of one job among some workers, and waits for them all.
// A worker does every workers-th piece, in order. The first worker is the caller, so with
// only one, as in the simulator, nothing is left to chance.
//
// Workers yield between pieces. A quick read of the disk keeps its processor, and dozens of
// readers, each for a whole time slice, would keep a replica that has few from its heartbeats.
func Parallel(workers, pieces int, do func(worker, piece int)) {
	workers = max(min(workers, pieces), 1)
	share := func(worker int) {
		for piece := worker; piece < pieces; piece += workers {
			if piece != worker && workers > 1 {
				runtime.Gosched()
			}
			do(worker, piece)
		}
	}
	var others sync.WaitGroup
	for worker := 1; worker < workers; worker++ {
		others.Go(func() { share(worker) })
	}
	share(0)
	others.Wait()
}
