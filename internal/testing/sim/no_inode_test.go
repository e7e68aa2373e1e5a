package sim

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

func TestStatusSaysThatSpaceIsShortWhenNoInodeIsLeft(t *testing.T) {
	knownbug.Open(t, "operator-status-says-stalled-with-no-inode-left")
	c := newFiniteClusterOf(t, steadyPlan(3), 0)
	c.everFinite = true
	for _, m := range c.machines {
		m.disk.fs.LeaveInodes(0)
	}
	c.runFor(5 * time.Second)
	c.offer(fillRate, 2*time.Second)
	if o := c.overview(); !o.NoSpace {
		t.Errorf("the verdict is not a lack of space; available: %t, stalled: %t, voters: %d, advice: %q", o.Available, o.Stalled, o.Voters, o.Advice)
	}
}
