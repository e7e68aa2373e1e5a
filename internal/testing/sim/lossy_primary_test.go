package sim

import (
	"testing"
	"time"
)

// Entries get through in time, since a gap is sent again at once. A lost answer is not, so its gateway must ask again.
func TestNoLateWriteFailsBesideAPrimaryThatLosesSomeFrames(t *testing.T) {
	t.Parallel()
	for _, members := range []int{3, 5, 7} {
		c := newGreyCluster(t, members, 0)
		c.serve(greyLoad, time.Second)
		primary := c.primary().slot
		c.gateways &^= only(primary)
		c.loseFrames(route{only(primary), c.everyone(), protocolClass}, 0.05)
		if took := c.serve(greyLoad, 3*progressBound); took > progressBound {
			t.Errorf("with %d members, a write that was sent %v after the fault began failed", members, took)
		}
		_ = c.abandon()
	}
}
