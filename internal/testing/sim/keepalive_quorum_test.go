package sim

import "testing"

// The primary's stream is lost on the way out, and beacons on the way in. Only keepalives pass both ways,
// and they keep the primary in office although it can commit nothing.
func TestAPrimaryWhoseQuorumAnswersOnlyKeepalivesIsReplaced(t *testing.T) {
	t.Parallel()
	for _, members := range []int{3, 5, 7} {
		c := newGreyCluster(t, members, 0)
		c.serve(greyLoad, progressBound/5)
		primary := c.primary().slot
		c.gateways &^= only(primary)
		c.loseFrames(route{only(primary), c.everyone(), protocolClass}, 1)
		c.loseLargeFrames(c.into(primary), 200)
		took := c.serve(greyLoad, 3*progressBound)
		t.Logf("with %d members, writes failed for %v", members, took)
		if took > progressBound {
			t.Errorf("with %d members, a write that was sent %v after the fault began failed", members, took)
		}
		_ = c.abandon()
	}
}
