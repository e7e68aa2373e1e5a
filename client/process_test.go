package client

import (
	"sync"
	"testing"
)

func TestWritersStartInTurnAndAStuckOneHoldsUpNoOther(t *testing.T) {
	const writers = 100
	var limiter startLimiter // its only turn is held by a goroutine that is yet to run
	var running sync.WaitGroup
	stuck := make(chan struct{})
	defer close(stuck)
	running.Add(writers)
	for range writers {
		limiter.start(func() { running.Done(); <-stuck })
	}
	if len(limiter.waiting) != writers {
		t.Fatalf("%d writers joined the run queue", writers-len(limiter.waiting))
	}
	limiter.run(func() {})
	running.Wait()
	if limiter.free != 1 {
		t.Errorf("one turn has become %d", limiter.free)
	}
}
