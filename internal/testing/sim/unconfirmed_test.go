package sim

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
)

// refuseAllAsLate makes one confirmation slow, and then hangs the followers' execution. The primary then refuses
// each write at once, so no write is left waiting.
func refuseAllAsLate(t *testing.T) *greyCluster {
	c := newGreyCluster(t, 3, 0)
	c.follower(1).process.hang(work.Apply)
	c.follower(2).slowness[work.Apply] = 3 * time.Second
	c.offer(50, 4*time.Second)
	c.follower(2).slowness[work.Apply] = 0
	c.follower(2).process.hang(work.Apply)
	c.offer(50, 2*progressBound)
	return c
}

func TestStatusShowsAStallWhileEveryWriteIsRefusedAsLate(t *testing.T) {
	t.Parallel()
	c := refuseAllAsLate(t)
	load := steadyLoad{gateways: c.everyone()}
	for end := c.now + 3*time.Second; c.now < end; {
		load.step(c.world)
	}
	if !c.primary().replica.Status().Progress.Stalled {
		t.Error("no follower executes, and the primary reports no stall")
	}
}
