package clock

import (
	"testing"
	"time"
)

// ask stands for the arrival of a post.
func (c *cluster) ask() { c.asked.Ticket++ }

func (c *cluster) wantTimeBounded(t *testing.T, slot int) {
	t.Helper()
	if short := c.now - time.Duration(c.machines[slot].Latest(c.asked)-dawn); short > time.Second {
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
	c.ask()
	for _, readings := range backlog {
		m.Observe(1, 1, readings[0])
		m.Observe(2, 1, readings[1])
		c.wantTimeBounded(t, 0)
	}
	m.ObserveAnswer(1, 1, c.asked)
	m.ObserveAnswer(2, 1, c.asked)
	c.wantTimeBounded(t, 0)
}

func TestReadingsThatWaitedOutASuspensionDoNotBoundTheTime(t *testing.T) {
	c := newCluster(5)
	c.run(time.Second)
	m, delayed := c.machines[0], map[int]Reading{}
	for _, slot := range []int{3, 4} {
		c.machines[slot].up, delayed[slot] = false, c.machines[slot].Reading()
	}
	m.up, m.wallRate, m.monotonicRate = false, 0, 0
	c.run(30 * time.Second)
	m.up, m.wallRate, m.monotonicRate = true, 1, 1
	earlier := c.asked
	c.ask()
	c.run(10 * step)
	for slot, reading := range delayed {
		m.Observe(slot, 1, reading)
		m.ObserveAnswer(slot, 1, earlier)
	}
	c.wantTimeBounded(t, 0)
	if m.Latest(c.asked) == Unbounded {
		t.Error("a quorum's answers do not bound the time")
	}
}

func TestOnlyWhatWasSentAfterAQuestionAnswersIt(t *testing.T) {
	q := Question{Ticket: 5, At: time.Minute}
	for echo, want := range map[Question]bool{{Ticket: 4}: false, {Ticket: 5}: true, {At: q.At}: false, {At: q.At + 1}: true} {
		c := newCluster(3)
		c.machines[2].up = false
		c.run(time.Second)
		m := c.machines[0]
		m.ObserveAnswer(1, 1, echo)
		if answered := m.Latest(q) != Unbounded; answered != want || m.AwaitsAnswers(q) == want {
			t.Errorf("the echo %+v counts as an answer: %t", echo, answered)
		}
		m.Observe(1, 2, c.machines[1].Reading())
		m.ObserveAnswer(1, 1, echo)
		if m.Latest(q) != Unbounded {
			t.Errorf("the echo %+v vouches for another process's reading", echo)
		}
	}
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
	c := newCluster(5)
	c.machines[4].wall += int64(2 * time.Hour)
	c.run(time.Second)
	m := c.machines[0]
	m.up = false
	c.ask()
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
			m.ObserveAnswer(slot, 1, c.asked)
		}
	}
	if doubt := time.Duration(m.Latest(c.asked) - m.Time()); doubt > time.Second {
		t.Errorf("the time is in doubt by %v", doubt)
	}
}
