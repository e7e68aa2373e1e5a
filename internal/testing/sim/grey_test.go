package sim

import (
	"testing"
	"time"
)

// Each fault is put on every replica alike, so that no change of primary can avoid it.
func TestGreyFaultsLimitThroughputUntilTheyEnd(t *testing.T) {
	t.Parallel()
	const bytesPerSecond = 200 * largeOpBytes
	for name, test := range map[string]struct {
		begin       func(*world, *machine) (end func())
		least, most int // operations a second
	}{
		"thin link out": {func(w *world, m *machine) func() { return w.thinLink(w.outOf(m.slot), 2*bytesPerSecond) }, 100, 400},
		"thin link in":  {func(w *world, m *machine) func() { return w.thinLink(w.into(m.slot), bytesPerSecond) }, 100, 200},
		"large frames":  {func(w *world, m *machine) func() { return w.blockLargeFrames(w.outOf(m.slot), 1000) }, 0, 0},
		"slow disk":     {func(w *world, m *machine) func() { return w.slowWrites(m, bytesPerSecond) }, 25, 200},
		"slow processor": {func(w *world, m *machine) func() {
			return w.slowProcessor(m, processorLimit{time.Millisecond, 10 * bytesPerSecond})
		}, 0, 800},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newOverloadCluster(t, func(*plan) {})
			var ends []func()
			for _, m := range c.machines {
				ends = append(ends, test.begin(c.world, m))
			}
			c.offer(linkCapacity/2, time.Second)
			before := c.oracle.reference.position()
			c.offer(linkCapacity/2, 8*time.Second)
			if rate := int(c.oracle.reference.position()-before) / 8; rate < test.least || rate > test.most {
				t.Errorf("%d operations a second were committed", rate)
			}
			for _, end := range ends {
				end()
			}
			c.offer(linkCapacity/2, 5*time.Second)
			if g := c.offer(linkCapacity/2, time.Second); g.lost() > 0 {
				t.Errorf("afterwards: %+v", g)
			}
		})
	}
}
