package work

import (
	"runtime"
	"sync"
)

// Parallel is a parallel for loop: it calls do for each piece from 0 to pieces-1, and waits for all
// the calls. Worker w does pieces w, w+workers, and so on, in order. Worker 0 is the calling
// goroutine. Code that the simulator runs must use [Scheduler.Parallel] if the order can matter.
//
// Workers yield between pieces. A goroutine keeps its processor during a quick disk read. So on a
// machine with few processors, dozens of readers that each used a whole time slice would delay the
// replica's heartbeats.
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
