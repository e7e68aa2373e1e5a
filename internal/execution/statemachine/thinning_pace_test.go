package statemachine

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

func TestAFastLogWaitsForAThinningALittleAtATime(t *testing.T) {
	l := newExpiringLog(t, Options{})
	settings := l.State().Settings.Successor(1)
	settings.CheckpointBytes = 1 << 20
	l.apply(l.log.next(vsr.KindSettings, settings.Encode()))
	l.pay(10_000, false)
	if steps, longestWait := l.outrunThinning(); steps < 50 || longestWait > steps/5 {
		t.Errorf("one entry waited for %d of the thinning's %d steps", longestWait, steps)
	}
}

// Most of this thinning's work is to merge the files of two earlier thinnings, and to write the result.
func TestAFastLogWaitsForAMergeOfKeptReceiptsALittleAtATime(t *testing.T) {
	l := newExpiringLog(t, Options{})
	configure := func(checkpointBytes int64) {
		settings := l.State().Settings.Successor(1)
		settings.SegmentBytes, settings.CheckpointBytes, settings.ChunkBytes = 64<<20, checkpointBytes, 64<<10
		l.apply(l.log.next(vsr.KindSettings, settings.Encode()))
	}
	configure(1 << 30)
	for range 2 {
		l.pay(100_000, false)
		l.thinAll()
	}
	configure(1 << 20)
	l.pay(100, false)
	if steps, longestWait := l.outrunThinning(); steps < 10 || longestWait > steps/3 {
		t.Errorf("one entry waited for %d of the thinning's %d steps", longestWait, steps)
	}
}

// outrunThinning expires all history, and executes transfers until that history is thinned. The thinning gets a
// step only when execution waits for one, as if the log were infinitely fast. longestWait is the most steps for one entry.
func (l *expiringLog) outrunThinning() (steps, longestWait int) {
	t := l.t
	l.log.wait(2 * time.Minute)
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
	return steps, longestWait
}
