package sim

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
)

// rideOutStall stalls every log under a light load, whose callers have no deadline.
func rideOutStall(t *testing.T, stall time.Duration) {
	t.Helper()
	c := newOverloadCluster(t, func(*plan) {})
	c.offer(greyLoad, 3*time.Second)
	for _, m := range c.machines {
		c.after(stall, m.process.hang(work.Log))
	}
	if g := c.offer(greyLoad, 4*time.Second); g.refused+g.unknown > 0 || g.slowest < stall*9/10 {
		t.Errorf("%+v", g)
	}
}

func TestABatchThatIsOverdueInTheLogDoesNotCloseAdmission(t *testing.T) {
	t.Parallel()
	rideOutStall(t, time.Second)
}

// The stall ends well before a gateway must give up on a write.
func TestALongerStallOfEveryDiskRefusesNoWrite(t *testing.T) {
	t.Parallel()
	rideOutStall(t, 1500*time.Millisecond)
}
