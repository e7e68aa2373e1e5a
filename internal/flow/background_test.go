package flow

import (
	"testing"
	"time"
)

func TestDutyCyclePausesOnlyUnderOverload(t *testing.T) {
	for _, test := range []struct {
		took, pause time.Duration
		overloaded  bool
	}{
		{10 * ms, 0, false},
		{10 * ms, 70 * ms, true},
		{time.Minute, tuning.MaxBackgroundPause, true},
	} {
		d := NewDutyCycle(tuning)
		d.Finished(0, test.took, test.overloaded)
		resume := test.took + test.pause
		if d.Paused(resume) || test.pause > 0 && !d.Paused(resume-1) {
			t.Errorf("%+v: it is paused until %v", test, d.pausedUntil)
		}
	}
}

func TestReplicasTakeTurnsUnlessTheLogIsIdleOrFarAhead(t *testing.T) {
	running := func(now time.Duration, backlogBytes int64) (count int) {
		for slot := range 5 {
			turns := NewTurns(tuning, slot, 5)
			turns.Tick(time.Second, 1)
			if turns.MayRun(now, time.Unix(0, int64(now)), backlogBytes) {
				count++
			}
		}
		return count
	}
	for now := time.Second; now < time.Second+10*tick; now += ms {
		if n := running(now, 0); n != 1 {
			t.Errorf("at %v it is the turn of %d replicas", now, n)
		}
	}
	if idle, behind := running(time.Minute, 0), running(time.Second, maxTurnBacklogBytes+1); idle != 5 || behind != 5 {
		t.Errorf("%d may run while the log is idle, and %d when it is far ahead", idle, behind)
	}
}
