package client

import (
	"sync"
	"testing"
)

func TestWritersStartInTurnAndAStuckOneHoldsUpNoOther(t *testing.T) {
	const writers = 100
	var turns turnstile // whose one turn is taken, by a goroutine that is yet to run
	var running sync.WaitGroup
	stuck := make(chan struct{})
	defer close(stuck)
	running.Add(writers)
	for range writers {
		turns.start(func() { running.Done(); <-stuck })
	}
	if len(turns.waiting) != writers {
		t.Fatalf("%d writers joined the run queue", writers-len(turns.waiting))
	}
	turns.pass(func() {})
	running.Wait()
	if turns.free != 1 {
		t.Errorf("one turn has become %d", turns.free)
	}
}
