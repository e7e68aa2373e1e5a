package clock

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// MaxStep is the largest step ahead of a wall clock that is believed without further evidence. Leap seconds and
// live migrations step a clock by far less, and a wrong zone or date by far more. Slewing moves the monotonic clock too, and is no step.
const MaxStep = time.Minute

// A stepGuard is a panic threshold, like ntpd's. One bad time server can step every wall clock at once, but no monotonic clock.
// So a wall clock that steps ahead by more than [MaxStep] counts as if it had not, until it goes back or the step is confirmed.
// A process believes every step until f+1 clocks have agreed with its own, since only then has it a time to keep to.
// Journal: journal/bugs/protocol-time-stands-still-after-clocks-were-ahead.md.
type stepGuard struct {
	// believed is the latest time that this process has believed, carried on by its monotonic clock, in Unix nanoseconds.
	// It does not follow a step back, so the correction of such a step needs no evidence.
	believed int64
	armed    bool // f+1 clocks have been within MaxStep of this replica's

	slept     func() time.Duration // see [Clock.SetSleepTimer]; may be nil
	lastSlept time.Duration
}

// SetSleepTimer gives the clock a way to learn for how long the machine has been suspended in all, while its monotonic clock stood still.
// The wall clock is right to step by that much.
func (c *Clock) SetSleepTimer(slept func() time.Duration) {
	if slept != nil {
		c.steps.slept, c.steps.lastSlept = slept, slept()
	}
}

// steady returns the wall clock, without any step that is not believed.
func (r *Reading) steady() int64 { return r.Wall - int64(r.Stepped) }

// judgeStep sets own.Stepped for a new reading of this replica's clocks.
func (c *Clock) judgeStep(elapsed time.Duration) {
	g := &c.steps
	g.believed += int64(elapsed)
	if !g.armed {
		g.believed = c.own.Wall
	}
	c.own.Stepped = 0
	if least := c.own.Wall - int64(MaxStep); least <= g.believed || c.confirms(least) {
		g.believed = max(g.believed, c.own.Wall)
	} else {
		c.own.Stepped = time.Duration(c.own.Wall - g.believed)
	}
}

// armGuard arms the guard if enough of the members' steady clocks agree with this replica's.
func (c *Clock) armGuard(walls []int64) {
	agreeing := 0
	for _, wall := range walls {
		if time.Duration(wall-c.own.steady()).Abs() <= MaxStep {
			agreeing++
		}
	}
	c.steps.armed = c.steps.armed || agreeing > c.faults
}

// confirms reports whether something other than a stepped clock shows that a time has come: the machine's
// sleep, the cluster time, or f other clocks. Those make f+1 with this replica's, so that one machine's correction or suspension costs nothing.
func (c *Clock) confirms(wall int64) bool {
	g := &c.steps
	if g.slept != nil {
		slept := g.slept()
		g.believed, g.lastSlept = g.believed+int64(slept-g.lastSlept), slept
	}
	witnesses := c.members.Where(func(slot vsr.Slot) bool {
		p := &c.peers[slot]
		return c.fresh(p.latest) && p.latest.steady()+c.since(p.latest) >= wall
	})
	return max(g.believed, c.own.Holdover) >= wall || witnesses.Len() >= max(c.peersNeeded(), 1)
}
