package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
)

// The faults are those of the lab's promises/calm-after-overload, with five replicas whose processors are the bottleneck.
func TestWritesGoOnIfThePrimaryRestartsAndAFollowerPausesUnderOverload(t *testing.T) {
	t.Parallel()
	restartAndPauseUnderOverload(t, 100, 6*linkCapacity)
}

// On these processors, sending a whole window to four followers takes longer than an election timeout.
func TestWritesGoOnUnderOverloadIfEveryProcessorIsVerySlow(t *testing.T) {
	t.Parallel()
	restartAndPauseUnderOverload(t, 50, linkCapacity)
	restartAndPauseUnderOverload(t, 25, linkCapacity)
}

func TestAnOverloadOfEveryProcessorChangesNoPrimary(t *testing.T) {
	t.Parallel()
	for percent, rate := range map[int]int{50: linkCapacity, 100: 6 * linkCapacity} {
		c := newCreditCluster(t, 5, flow.DefaultMaxFollowerLag)
		for _, m := range c.machines {
			clear(c.net.links[m.slot][:])
			c.slowDown(m, "processor", percent)
		}
		view := c.oracle.committed.View
		if g := c.offer(rate, 10*time.Second); c.oracle.committed.View != view {
			t.Errorf("with processors at %d%%, the view went from %d to %d: %+v", percent, view, c.oracle.committed.View, g)
		}
	}
}

func restartAndPauseUnderOverload(t *testing.T, percent, rate int) {
	for paused := 1; paused <= 4; paused++ {
		killAfter := 4*time.Second + time.Duration(paused)*130*time.Millisecond
		t.Run(fmt.Sprintf("kill after %v, pause follower %d", killAfter, paused), func(t *testing.T) {
			t.Parallel()
			c := newCreditCluster(t, 5, flow.DefaultMaxFollowerLag)
			for _, m := range c.machines {
				clear(c.net.links[m.slot][:])
				c.slowDown(m, "processor", percent)
			}
			answeredAt := c.now
			overload := func(span time.Duration) { // and on, until there is a primary
				for end := c.now + span; c.now < end || c.primary() == nil; {
					if g := c.offer(rate, 50*time.Millisecond); g.timely+g.late > 0 {
						answeredAt = c.now
					}
					if c.now-answeredAt >= failoverLimit {
						t.Fatalf("no write was answered for %v\n  %s", failoverLimit, c.describeAll())
					}
				}
			}
			overload(killAfter)
			primary := c.follower(0)
			c.kill(primary, killed)
			overload(2 * time.Second)
			c.start(primary, 0)
			overload(4 * time.Second)
			c.after(2*time.Second, c.follower(paused).process.pause())
			overload(9 * time.Second)
		})
	}
}
