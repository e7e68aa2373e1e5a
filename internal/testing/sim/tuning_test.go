package sim

import (
	"testing"
	"time"
)

// If admission control took its time scale from the election timeout, a long timeout would make every commit late.
func TestOverloadDoesNotDependOnTheElectionTimeout(t *testing.T) {
	t.Parallel()
	for _, timeout := range []time.Duration{800 * time.Millisecond, 1500 * time.Millisecond, 2 * time.Second, 10 * time.Second} {
		c := newOverloadCluster(t, func(p *plan) { p.replica.Protocol.Election = timeout })
		c.offer(3*linkCapacity, 2*time.Second)
		if g := c.offer(3*linkCapacity, time.Second); g.timely < linkCapacity*9/10 || g.slowest > callDeadline*2/3 {
			t.Errorf("with an election timeout of %v: %+v", timeout, g)
		}
	}
}
