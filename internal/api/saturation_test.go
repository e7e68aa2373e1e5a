package api

import (
	"testing"
	"time"
)

// A front has time for 1,000 answers in a period, and a refusal costs half as much. What it has no time for waits.
func TestASaturatedFrontRefusesItsBusiestTenantsUntilItKeepsUp(t *testing.T) {
	for name, test := range map[string]struct{ tenants, each int }{"one noisy tenant": {1, 1400}, "a crowd of tenants": {1400, 1}} {
		var s saturation
		noisy, modest := make([]callCount, test.tenants), new(callCount)
		backlog, answered, modestRefusals := 0.0, 0, 0
		run := func(periods, each int) (worstLag time.Duration) {
			answered = 0
			for range periods {
				for i := range each * test.tenants {
					backlog += 0.5
					if s.admit(&noisy[i%test.tenants]) == nil {
						backlog += 0.5
						answered++
					}
				}
				if s.admit(modest) != nil {
					modestRefusals++
				}
				backlog = max(backlog-1000, 0)
				lag := time.Duration(backlog / 1000 * float64(saturationPeriod))
				worstLag = max(worstLag, lag)
				s.follow(lag)
			}
			return worstLag
		}
		run(latePeriods, test.each)
		if s.refusals.Load() > 0 {
			t.Errorf("%s: a short lag has caused refusals", name)
		}
		run(60, test.each)
		if lag := run(100, test.each); lag > 3*lagTarget || answered < 100*500 {
			t.Errorf("%s: the lag is %v, with %d answers in a period", name, lag, answered/100)
		}
		if test.tenants == 1 && modestRefusals > 0 {
			t.Errorf("%s: the modest tenant was refused %d times", name, modestRefusals)
		}
		run(3*calmPeriods, 0)
		if s.allowance.Load() != 0 {
			t.Errorf("%s: the limit outlasts the overload", name)
		}
	}
}
