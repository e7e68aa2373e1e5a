package sim

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/flow"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// The faults are those of the lab's promises/long-overload, with three replicas whose inbound links are full.
func TestWritesResumeSoonIfOneOfThreeFailsAfterAnotherHasPaused(t *testing.T) {
	knownbug.Open(t, "stall-follower-of-three-lags-after-a-pause")
	const rate, limit = 2 * linkCapacity / 4, 10 * time.Second
	c := newCreditCluster(3, flow.DefaultMaxFollowerLag)
	for _, m := range c.machines {
		clear(c.net.links[m.slot][:])
		c.thinLink(c.into(m.slot), linkBytes/4)
	}
	c.offer(rate, 5*time.Second)
	paused, failing := c.follower(1), c.follower(2)
	resume := paused.process.pause()
	c.offer(rate, 13*time.Second)
	resume()
	c.offer(rate, 14*time.Second)

	c.kill(failing, killed)
	began := c.now
	c.offer(rate, time.Second) // for the answers that were on their way
	for c.offer(rate, 100*time.Millisecond).timely == 0 && c.now-began < 3*limit {
	}
	if took := c.now - began; took > limit {
		t.Errorf("two replicas of three were running, and no write was answered for %v", took)
	}
}
