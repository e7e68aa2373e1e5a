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
		for range 320 {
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

func TestTheGuardTripsSoonerForAGreaterRise(t *testing.T) {
	for latency, want := range map[time.Duration]time.Duration{6 * time.Millisecond: time.Second, 12 * time.Millisecond: time.Second / 4} {
		var g LatencyGuard
		for i := range 100 * guardTicks {
			g.Observe(3*time.Millisecond, i > 50*guardTicks)
		}
		var took time.Duration
		for ; !g.Tripped() && took < time.Minute; took += tick {
			g.Observe(latency, true)
		}
		if took > want || took < want*3/4 {
			t.Errorf("a rise to %v tripped the guard after %v, want about %v", latency, took, want)
		}
	}
}

func TestAStallBeforeACopyDoesNotExcuseIt(t *testing.T) {
	var g LatencyGuard
	spend := func(periods int, latency time.Duration, atSpeed bool) {
		for range periods * guardTicks {
			g.Observe(latency, atSpeed)
		}
	}
	spend(100, 3*time.Millisecond, false)
	spend(2, 50*time.Millisecond, false)
	spend(12, 3*time.Millisecond, false)
	spend(2, 3*time.Millisecond, true)
	spend(slowPeriods, 5*time.Millisecond, true)
	if !g.Tripped() {
		t.Errorf("a rise from 3 to 5 ms is within the limit of %v", g.baseline+g.allowance())
	}
}
