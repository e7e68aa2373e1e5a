package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
)

// Five equal replicas, whose inbound links are the bottleneck. One follower restarts, and is away for 3 s.
func TestARestartedReplicaRegainsItsVoteUnderOverload(t *testing.T) {
	t.Parallel()
	for _, percent := range []int{70, 150} {
		t.Run(fmt.Sprintf("load at %d%% of capacity", percent), func(t *testing.T) {
			t.Parallel()
			restartUnderLoad(t, percent)
		})
	}
}

// The same, with windows that take a third of a second of a link.
func TestARestartedReplicaRegainsItsVoteOnThinLinksWithLargeWindows(t *testing.T) {
	t.Parallel()
	restartUnderLoad(t, 150, func(t *vsr.Tuning) { t.FlightBytes, t.WindowBytes = 200<<10, 200<<10 })
}

// restartUnderLoad offers some percent of what links of 4 Mbit/s carry.
func restartUnderLoad(t *testing.T, percent int, changes ...func(*vsr.Tuning)) {
	c := newCreditCluster(t, 5, flow.DefaultMaxFollowerLag, changes...)
	for _, m := range c.machines {
		clear(c.net.links[m.slot][:])
		c.thinLink(c.into(m.slot), linkBytes/4)
	}
	rate, away := linkCapacity/4*percent/100, c.follower(4)
	c.offer(rate, 5*time.Second)
	spare := c.askStatus().Spare
	c.kill(away, killed)
	c.offer(rate, 3*time.Second)
	c.start(away, 0)
	var gaps []int
	began := c.now
	for !c.seated(away.slot) && c.now-began < 90*time.Second {
		c.offer(rate, 3*time.Second)
		gaps = append(gaps, max(int(c.oracle.committed.Index)-int(away.process.state.Durable), 0))
	}
	report := fmt.Sprintf("before the restart %d replicas could fail; entries behind, every 3 s: %v; status advises %q", spare, gaps, c.askStatus().Advice)
	if !c.seated(away.slot) {
		t.Error("it has no vote after 90 s; " + report)
	} else {
		t.Log(report)
	}
}

// Between distant sites, every write waits for longer than a queue may stand. That wait is no overload.
func TestADistantClusterWithTimeToSpareIsNotSlowedForAReturningReplica(t *testing.T) {
	t.Parallel()
	c := newGreyCluster(t, 5, 0)
	c.net.jitter = 10 * time.Millisecond
	c.separateSites(15 * time.Millisecond)
	c.serve(greyLoad, 2*time.Second)
	away := c.follower(4)
	c.gateways &^= only(away.slot)
	resume := away.process.pause()
	c.serve(greyLoad, 4*time.Second)
	away.executeRate = greyLoadBytes * 7 / 10
	resume()
	if s := c.measure(greyLoad, 3*progressBound); s.lateFailures > 0 {
		t.Errorf("%d late writes failed, the last after %v", s.lateFailures, s.lastFailure)
	}
}
