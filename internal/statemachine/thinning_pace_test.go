package statemachine

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// The thinning gets a step only when execution waits for one, as if the log were infinitely fast.
func TestAFastLogWaitsForAThinningALittleAtATime(t *testing.T) {
	l := newExpiringLog(t, Options{})
	settings := l.State().Settings.Successor(1)
	settings.CheckpointBytes = 1 << 20
	l.apply(l.log.next(vsr.KindSettings, settings.Encode()))
	l.pay(10_000, false)
	l.log.wait(2 * time.Minute)

	steps, longestWait := 0, 0
	execute := func(e *vsr.Entry) {
		for waited := 0; ; waited++ {
			for l.State().FlushDue {
				check(t, l.Flush())
			}
			done, _, err := l.Apply([]*vsr.Entry{e}, false)
			check(t, err)
			if done == 1 {
				steps, longestWait = steps+waited, max(longestWait, waited)
				return
			}
			check(t, l.Compact())
		}
	}
	execute(l.log.next(vsr.KindCheckpoint, nil))
	for ops := make([]ledger.Op, 50); l.Thinning(); {
		for i := range ops {
			ops[i] = transfer(1, 0, 1)
			ops[i].ID = randomID(l.rng)
		}
		execute(l.log.operations(ops...))
	}
	if steps < 50 || longestWait > steps/5 {
		t.Errorf("one entry waited for %d of the thinning's %d steps", longestWait, steps)
	}
}
