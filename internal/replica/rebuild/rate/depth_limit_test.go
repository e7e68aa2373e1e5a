package rate

import (
	"testing"
	"time"
)

func TestADelayThatReadsDoNotCauseLeavesTheirDepthFree(t *testing.T) {
	var d DepthLimit
	for _, latency := range []time.Duration{time.Millisecond, 10 * time.Millisecond} {
		for range 40 * windowReads {
			if d.Depth() < 6 || latency > d.base {
				d.Observe(latency, sampleBytes)
			}
		}
		if d.Depth() != 6 {
			t.Errorf("with reads of %v at any depth, the depth is %d", latency, d.Depth())
		}
	}
}
