package sim

import (
	"testing"
	"time"
)

func TestAFollowerThatIsBehindInExecutionIsNotElected(t *testing.T) {
	t.Parallel()
	const rate = linkCapacity * 9 / 10
	c := newOverloadCluster(t, func(*plan) {})
	c.offer(rate, 2*time.Second)
	behind := c.machines[0] // the lowest slot is the first to stand for election
	if behind.process == c.primary() {
		behind = c.machines[1]
	}
	c.slowDown(behind, "execution", 10)
	c.offer(rate, 750*time.Millisecond) // too short for the progress monitor to find a fault
	c.runFor(50 * time.Millisecond)     // so that the followers' logs are equally good
	c.kill(c.follower(0), killed)
	c.runFor(700 * time.Millisecond)
	if primary := c.primary(); primary == nil || primary == behind.process {
		t.Errorf("the new primary must be the follower that has executed the log, and not replica %d", behind.slot)
	}
}
