package sequencer

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
)

// If the estimate were capped at the target delay, then beside a slow quorum every batch would commit
// just after its deadline, and no client would get an answer.
func TestABatchIsRefusedIfEntriesTakeLongerThanItHasLeft(t *testing.T) {
	const now, took = 10 * time.Second, 900 * time.Millisecond
	s := Sequencer{host: stoppedHost{now: now}, config: Config{Limits: flow.Tuning{}.WithDefaults()}}
	s.window = flow.NewWindow(s.config.Limits, 0)
	s.window.Propose(now-2*took, 1, 1)
	s.window.Confirm(now-took, 1)
	s.window.Propose(now-took, 2, 1)
	for timeLeft, want := range map[time.Duration]bool{took - time.Millisecond: true, took + time.Millisecond: false} {
		batch := forwardedBatch{arrivedAt: now}
		batch.TimeLeft = timeLeft
		if got := s.wouldBeLate(&batch); got != want {
			t.Errorf("entries take %v, and a batch with %v left is late: %t", took, timeLeft, got)
		}
	}
}

type stoppedHost struct {
	Host
	now time.Duration
}

func (h stoppedHost) Now() time.Duration { return h.now }
