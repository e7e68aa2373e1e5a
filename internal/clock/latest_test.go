package clock

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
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

// The peers' messages wait in their connections, so no reading is much later than the one before it.
func TestABacklogOfReadingsRevealsASuspension(t *testing.T) {
	c := newCluster(5)
	c.run(time.Second)
	m := c.machines[0]
	c.machines[3].up, c.machines[4].up = false, false
	m.up, m.wallRate, m.monotonicRate = false, 0, 0
	var backlog [][2]Reading
	for range 100 {
		c.run(MaxLead / 2)
		backlog = append(backlog, [2]Reading{c.machines[1].Reading(), c.machines[2].Reading()})
	}
	for _, readings := range backlog {
		m.Observe(1, 1, readings[0])
		m.Observe(2, 1, readings[1])
	}
	c.wantTimeBounded(t, 0)
}

func TestReadingsThatWaitedOutASuspensionDoNotBoundTheTime(t *testing.T) {
	knownbug.Open(t, "core-suspended-primary-posts-an-expired-hold")
	c := newCluster(5)
	c.run(time.Second)
	m, delayed := c.machines[0], map[int]Reading{}
	for _, slot := range []int{3, 4} {
		c.machines[slot].up, delayed[slot] = false, c.machines[slot].Reading()
	}
	m.up, m.wallRate, m.monotonicRate = false, 0, 0
	c.run(30 * time.Second)
	m.up, m.wallRate, m.monotonicRate = true, 1, 1
	c.run(10 * step)
	for slot, reading := range delayed {
		m.Observe(slot, 1, reading)
	}
	c.wantTimeBounded(t, 0)
}

func TestAFastMonotonicClockTellsASlowPeerNoFutureTime(t *testing.T) {
	c := newCluster(5)
	c.machines[0].wall -= int64(day)
	c.machines[1].monotonicRate = 5
	c.run(time.Second)
	for range 10 {
		c.run(step)
		if lead := time.Duration(c.machines[1].ReachedFor(0)-dawn) - c.now; lead > 0 || lead < -expiry {
			t.Errorf("the slow peer is told a time that is off by %v", lead)
		}
	}
}

// The machine's clocks run on through the pause. Afterwards it reads one connection after another.
func TestABriefPauseDoesNotLetOneFastClockOfFiveBoundTheTime(t *testing.T) {
	knownbug.Open(t, "core-paused-primary-with-one-fast-clock-refuses-posts")
	c := newCluster(5)
	c.machines[4].wall += int64(2 * time.Hour)
	c.run(time.Second)
	m := c.machines[0]
	m.up = false
	var backlogs [5][]Reading
	for range 4 {
		c.run(MaxLead / 2)
		for slot, sender := range c.machines {
			backlogs[slot] = append(backlogs[slot], sender.Reading())
		}
	}
	for slot := 1; slot < len(backlogs); slot++ {
		for _, reading := range backlogs[slot] {
			m.Observe(slot, 1, reading)
		}
	}
	if doubt := time.Duration(m.Latest() - m.Time()); doubt > time.Second {
		t.Errorf("the time is in doubt by %v", doubt)
	}
}
