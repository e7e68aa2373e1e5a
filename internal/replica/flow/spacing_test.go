package flow

import (
	"testing"
	"time"
)

func TestSpacingGrowsWithBatchesInFlightUpToACap(t *testing.T) {
	for inFlight, gap := range map[int]time.Duration{0: 0, 1: ms, 5: 5 * ms, 1000: maxSpacingSteps * ms} {
		if Spacing(inFlight, ms) != gap {
			t.Errorf("with %d in flight, the gap is not %v", inFlight, gap)
		}
	}
}
