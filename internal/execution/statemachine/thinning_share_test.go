package statemachine

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// One record must be thinned for each that is written. Where thinning is the bottleneck, a log that must
// wait for more than five in four falls below 80% of its capacity.
func TestAFastLogNeedNotWaitForABacklogOfThinning(t *testing.T) {
	knownbug.Open(t, "stall-overload-commits-under-four-fifths")
	const written = 10_000
	l := newExpiringLog(t, Options{})
	settings := l.State().Settings.Successor(1)
	settings.CheckpointBytes = 64 << 10
	l.apply(l.log.next(vsr.KindSettings, settings.Encode()))
	l.pay(4*written, true)
	l.checkpointAfter(2 * time.Minute)

	l.pay(written, true)
	if thinned := l.snapshot.Load().history.FirstRecord() - 1; thinned > written*5/4 {
		t.Errorf("the log could not take %d transfers until %d records were thinned", written, thinned)
	}
}
