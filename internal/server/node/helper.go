package node

import (
	"sync/atomic"

	"github.com/ledgerlog/ledgerlog/internal/front/reactor"
)

// A helper runs the jobs that calls wait for, and that do not suit the node's thread. It gives a job to its own thread
// if that thread is free, and to a pool otherwise. So no job waits for another, and most wake one thread and not three.
type helper struct {
	thread *reactor.Thread
	pool   *reactor.Pool
	busy   atomic.Bool // the thread has a job
}

func (h *helper) Go(job func()) {
	if h.busy.Swap(true) {
		h.pool.Go(job)
		return
	}
	h.thread.Go(func() {
		job()
		h.busy.Store(false)
	})
}
