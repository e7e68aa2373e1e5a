package work

import (
	"slices"
	"sync"
)

// A Scheduler runs the concurrent pieces of one job. The nil Scheduler, which a server uses, gives
// them goroutines.
//
// Any other Scheduler is a source of decisions for a deterministic test. The pieces then run one at
// a time on the calling goroutine, in an order that goroutines could have produced. The function is
// called whenever there are several choices, and returns a number below choices. The name says
// what kind of work is being scheduled.
type Scheduler func(name string, choices int) int

// Parallel is like the function [Parallel]. Each worker still does its own pieces in order.
func (s Scheduler) Parallel(name string, workers, pieces int, do func(worker, piece int)) {
	workers = min(workers, pieces)
	if s == nil || workers <= 1 {
		Parallel(workers, pieces, do)
		return
	}
	next := make([]int, workers) // the next piece of each worker that has not finished
	for worker := range next {
		next[worker] = worker
	}
	for len(next) > 0 {
		i := 0
		if len(next) > 1 {
			i = s(name, len(next))
		}
		do(next[i]%workers, next[i])
		next[i] += workers
		if next[i] >= pieces {
			next = slices.Delete(next, i, i+1)
		}
	}
}

// Start runs do in the background. The caller must call task.Wait before it uses the task again.
// A deterministic Scheduler runs do either at once or in Wait, which are the two extremes.
func (s Scheduler) Start(name string, task *Task, do func()) {
	switch {
	case s == nil:
		task.running.Go(do)
	case s(name, 2) == 0:
		do()
	default:
		task.postponed = do
	}
}

// A Task is a handle on work that [Scheduler.Start] began. The zero Task is finished.
type Task struct {
	running   sync.WaitGroup
	postponed func()
}

// Wait returns when the task has finished.
func (t *Task) Wait() {
	if do := t.postponed; do != nil {
		t.postponed = nil
		do()
	}
	t.running.Wait()
}
