package health_test

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/replica/health"
)

func TestAWatchdogCountsPausesAgainstReadinessAlone(t *testing.T) {
	const running, stutter = health.WatchdogInterval, 400 * time.Millisecond
	var (
		watchdog health.Watchdog
		now      time.Duration
	)
	for _, step := range []struct {
		name   string
		turns  uint64
		checks int
		apart  time.Duration
		want   health.LoopState // at each check
	}{
		{"a turn", 1, 1, running, health.LoopTurns},
		{"one long pause", 1, 1, time.Hour, health.LoopTurns},
		{"the backlog of that pause", 1, 14, running, health.LoopTurns},
		{"the next turn", 2, 1, running, health.LoopTurns},
		{"2.8 s of stutter", 2, 7, stutter, health.LoopTurns},
		{"more stutter", 2, 22, stutter, health.LoopStarved},
		{"the thirtieth check", 2, 1, stutter, health.LoopStuck},
		{"a late turn", 3, 1, stutter, health.LoopTurns},
		{"2.9 s of running", 3, 29, running, health.LoopTurns},
		{"more running", 3, 5, running, health.LoopStuck},
	} {
		for check := range step.checks {
			now += step.apart
			if got := watchdog.Check(now, step.turns); got != step.want {
				t.Fatalf("%s, check %d: the state is %d, want %d", step.name, check, got, step.want)
			}
		}
	}
}
