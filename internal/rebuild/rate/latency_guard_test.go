package rate

import (
	"testing"
	"time"
)

func TestTheGuardBlamesACopyOnlyWhileItRunsAtSpeed(t *testing.T) {
	var g LatencyGuard
	for _, period := range []struct {
		latency          time.Duration
		atSpeed, tripped bool
	}{
		{3 * time.Millisecond, false, false},
		{3500 * time.Microsecond, true, false},
		{6 * time.Millisecond, true, true},
		{0, true, false},                     // no commits
		{6 * time.Millisecond, false, false}, // it stays slow without the copy
		{6 * time.Millisecond, true, false},
	} {
		for range 10 * guardTicks {
			g.Observe(period.latency, period.atSpeed)
		}
		if g.Tripped() != period.tripped {
			t.Errorf("after %+v, tripped is %v", period, g.Tripped())
		}
	}
}

func TestTheGuardDoesNotBlameACopyForTheLossThatCausedIt(t *testing.T) {
	var g LatencyGuard
	spend := func(latency time.Duration, atSpeed bool) bool {
		for range quietPeriods * guardTicks {
			g.Observe(latency, atSpeed)
		}
		return g.Tripped()
	}
	spend(3*time.Millisecond, false)
	if spend(6*time.Millisecond, true) {
		t.Error("the copy was blamed for a latency that it found")
	}
	if !spend(9*time.Millisecond, true) {
		t.Error("the copy was not blamed for a latency that came later")
	}
}
