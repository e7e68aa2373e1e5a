package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/replica"
)

func TestOnlyADiskThatKeepsFallingBehindSendsClientsAway(t *testing.T) {
	t.Parallel()
	const slow = 300 * time.Millisecond
	for name, test := range map[string]struct {
		strike   func(c *overloadCluster, follower *machine)
		degraded bool
	}{
		"slow disk":   {func(_ *overloadCluster, m *machine) { m.slowness[work.Log] = slow }, true},
		"less slow":   {func(_ *overloadCluster, m *machine) { m.slowness[work.Log] = slow / 5 }, true},
		"a bit slow":  {func(_ *overloadCluster, m *machine) { m.slowness[work.Log] = slow / 30 }, false},
		"all as slow": {func(c *overloadCluster, _ *machine) { c.plan.jobTime[work.Log] = slow / 2 }, false},
		"one hiccup":  {func(c *overloadCluster, m *machine) { c.after(2*slow, m.process.hang(work.Log)) }, false},
		"late stream": {func(c *overloadCluster, m *machine) {
			for _, from := range c.machines { // or another primary would take over
				c.net.links[from.slot][m.slot].rate /= 20
			}
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newOverloadCluster(t, func(*plan) {})
			follower := c.machines[(c.primary().slot+1)%3]
			// A late stream makes the follower lag. Status must then blame its link, and not its disk.
			degraded := func(m *machine) bool {
				s := m.process.replica.Status()
				excused := name == "late stream" && m == follower && s.Peers[m.slot].Lag.Bottleneck == status.LinkBottleneck
				return s.Degraded && !excused
			}
			test.strike(c, follower)
			c.offer(linkCapacity/10, 3*time.Second)
			for _, m := range c.machines {
				if got := degraded(m); got != (test.degraded && m == follower) {
					t.Errorf("replica %d: degraded is %v", m.slot, got)
				}
			}
			follower.slowness[work.Log] = 0
			c.offer(linkCapacity/10, 9*time.Second)
			if degraded(follower) {
				t.Error("it stays degraded")
			}
		})
	}
}

func TestAReplicaThatWasLongFrozenServesOnlyOnceItHasCaughtUp(t *testing.T) {
	t.Parallel()
	c := newOverloadCluster(t, func(*plan) {})
	primary, sleeper := c.primary(), c.machines[(c.primary().slot+1)%3].process
	sleeper.pause()
	missed := c.write(primary, c.next())
	c.runFor(2 * time.Second)
	free := sleeper.hang(work.Apply)
	sleeper.resume()
	c.runFor(100 * time.Millisecond)
	if stale := c.write(sleeper, c.next()); !c.runUntil(tick, func() bool { return stale.ended }) || !errors.Is(stale.err, replica.ErrNotReady) {
		t.Errorf("before it had caught up, a write got %v", stale.err)
	}
	free()
	if !c.runUntil(100*time.Millisecond, sleeper.replica.Ready) || sleeper.replica.Position() < missed.receipts[0].Position {
		t.Errorf("ready is %v at position %d", sleeper.replica.Ready(), sleeper.replica.Position())
	}
}
