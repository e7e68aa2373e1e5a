package sim

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// The faults are those of the lab's promises/long-overload, with three replicas whose inbound links are full.
func TestWritesResumeSoonIfOneOfThreeFailsAfterAnotherHasPaused(t *testing.T) {
	t.Parallel()
	failAfterAPause(t, 3, 14*time.Second)
}

func TestWritesResumeSoonIfOneOfFiveFailsAfterTwoHavePaused(t *testing.T) {
	t.Parallel()
	failAfterAPause(t, 5, 14*time.Second)
}

// The follower has had no time to work off any of its backlog.
func TestWritesResumeSoonIfOneOfThreeFailsJustAfterAnotherHasPaused(t *testing.T) {
	knownbug.Open(t, "stall-follower-of-three-lags-after-a-pause")
	t.Parallel()
	failAfterAPause(t, 3, time.Second)
}

// failAfterAPause pauses all the followers that a quorum can spare for 13 s. Some time after they wake, it kills another.
func failAfterAPause(t *testing.T, replicas int, awake time.Duration) {
	const rate, limit = 2 * linkCapacity / 4, 10 * time.Second
	c := newCreditCluster(t, replicas, flow.DefaultMaxFollowerLag)
	for _, m := range c.machines {
		clear(c.net.links[m.slot][:])
		c.thinLink(c.into(m.slot), linkBytes/4)
	}
	c.offer(rate, 5*time.Second)
	failing := c.follower(replicas - 1)
	var resumes []func()
	for k := range replicas / 2 {
		resumes = append(resumes, c.follower(k+1).process.pause())
	}
	c.offer(rate, 13*time.Second)
	for _, resume := range resumes {
		resume()
	}
	c.offer(rate, awake)

	c.kill(failing, killed)
	began := c.now
	c.offer(rate, time.Second) // for the answers that were on their way
	for c.offer(rate, 100*time.Millisecond).timely == 0 && c.now-began < 3*limit {
	}
	if took := c.now - began; took > limit {
		t.Errorf("a quorum was running, and no write was answered for %v", took)
	}
}
