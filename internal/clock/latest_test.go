package clock

import (
	"testing"
	"time"
)

func (c *cluster) wantTimeBounded(t *testing.T, slot int) {
	t.Helper()
	if short := c.now - time.Duration(c.machines[slot].Latest()-dawn); short > time.Second {
		t.Errorf("the latest that the time can be is %v before the true time", short)
	}
}

func TestFewerClocksThanAQuorumDoNotBoundTheTime(t *testing.T) {
	c := newCluster(5)
	c.machines[3].up, c.machines[4].up = false, false
	c.machines[0].wall -= int64(time.Hour)
	c.machines[1].wall -= int64(time.Hour)
	c.run(time.Second)
	c.wantTimeBounded(t, 1)
	c.machines[2].up = false
	c.run(3 * time.Second)
	c.wantTimeBounded(t, 1)
}

func TestASuspendedMachineDoesNotUnderestimateTheTime(t *testing.T) {
	c := newCluster(5)
	c.run(time.Second)
	c.machines[3].up, c.machines[4].up = false, false
	m := c.machines[2]
	m.up, m.wallRate, m.monotonicRate = false, 0, 0
	c.run(30 * time.Second)
	m.up, m.wallRate, m.monotonicRate = true, 1, 1
	c.run(time.Second)
	c.wantTimeBounded(t, 2)
}
