package flow

import (
	"testing"
	"time"
)

// runWithSpare runs a primary that can execute 100 operations a tick for two minutes, beside a spare
// that can execute spareRate. It returns the primary's position and the spare's lag in time.
func runWithSpare(spareRate uint64, overloaded bool) (primary uint64, lag time.Duration) {
	b := NewFollowerLagBound(tuning)
	spare := uint64(0)
	for now := tick; now <= 2*time.Minute; now += tick {
		b.Tick()
		if !b.Paused() {
			b.Spend(100)
			primary += 100
		}
		spare = min(spare+spareRate, primary)
		if b.ReviewDue(now) {
			b.Review(now, primary, spare, overloaded)
		}
	}
	return primary, time.Duration((primary-spare)/spareRate) * tick
}

func TestFollowerLagIsBoundedUnderOverload(t *testing.T) {
	for _, spareRate := range []uint64{50, 65, 80} {
		primary, lag := runWithSpare(spareRate, true)
		if lag > 2*tuning.FollowerLag || primary < spareRate*12000 {
			t.Errorf("a spare with %d%% of the rate lags by %v, and the primary reached %d", spareRate, lag, primary)
		}
	}
}

func TestFollowerLagBoundCostsNothingWhereItIsNeedlessOrTooDear(t *testing.T) {
	for name, test := range map[string]struct {
		spareRate  uint64
		overloaded bool
	}{
		"no overload":    {50, false},
		"spare keeps up": {100, true},
		"spare too slow": {20, true},
	} {
		if primary, _ := runWithSpare(test.spareRate, test.overloaded); primary != 100*12000 {
			t.Errorf("%s: the primary reached only %d", name, primary)
		}
	}
}
