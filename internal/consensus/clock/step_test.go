package clock

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

func (c *cluster) requireLead(t *testing.T, what string, want time.Duration) {
	t.Helper()
	c.run(time.Second)
	for slot, m := range c.machines {
		if lead := c.lead(slot); m.up && (lead-want).Abs() > 2*MaxLead {
			t.Errorf("%s, replica %d's cluster time is off by %v, want %v", what, slot, lead, want)
		}
	}
}

func (c *cluster) restart(slot int) {
	c.machines[slot].Clock = New(vsr.Slot(slot), vsr.Membership{Members: vsr.FirstSlots(len(c.machines))}, expiry)
}

func TestAStepOfMostClocksIsBelievedOnlyAfterTwoRestarts(t *testing.T) {
	for stepped := 3; stepped <= 5; stepped++ {
		c := newCluster(5)
		c.run(time.Second)
		for _, m := range c.machines[:stepped] {
			m.wall += int64(day)
		}
		c.requireLead(t, "after the step", 0)
		if latest := time.Duration(c.machines[0].Latest(Question{})-dawn) - c.now; latest < day-time.Second {
			t.Errorf("the time is said to be at most %v ahead", latest)
		}
		c.restart(0)
		c.requireLead(t, "after one restart", 0)
		c.restart(1)
		c.requireLead(t, "after two restarts", day)
		for _, m := range c.machines[:stepped] {
			m.wall -= int64(day)
		}
		c.requireLead(t, "after the correction", 0)
		if running := c.machines[2].Running(); running > c.now || running < c.now-2*expiry {
			t.Errorf("%v were counted in %v", running, c.now)
		}
	}
}

func TestABareQuorumBelievesTheStepOfAMachineThatWasPaused(t *testing.T) {
	c := newCluster(5)
	c.machines[3].up, c.machines[4].up = false, false
	c.run(time.Second)
	paused := c.machines[0]
	paused.wallRate, paused.monotonicRate = 0, 0
	c.run(2 * MaxStep)
	paused.wallRate, paused.monotonicRate, paused.wall = 1, 1, dawn+int64(c.now)
	c.requireLead(t, "after the step", 0)
	if stepped := paused.Reading().Stepped; stepped != 0 {
		t.Errorf("a step of %v is not believed", stepped)
	}
}

func TestClocksMayStepByTheTimeThatTheirMachinesSlept(t *testing.T) {
	c, slept := newCluster(5), time.Hour
	for _, m := range c.machines {
		m.SetSleepTimer(func() time.Duration { return slept })
	}
	c.run(time.Second)
	slept += day
	for _, m := range c.machines {
		m.wall += int64(day)
	}
	c.requireLead(t, "after the sleep", day)
	for _, m := range c.machines {
		m.wall += int64(time.Hour)
	}
	c.requireLead(t, "after a further step", day)
}
