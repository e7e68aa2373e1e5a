package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/clock"
	"github.com/ledgerlog/ledgerlog/internal/flow"
)

// Every clock is right, and the network is fast. But the readings of its peers' clocks wait while the primary is paused.
func TestAPrimaryThatWasPausedDatesEntriesCorrectly(t *testing.T) {
	t.Parallel()
	c := newCreditCluster(t, 5, flow.DefaultMaxFollowerLag)
	c.offer(500, time.Second)
	c.after(300*time.Millisecond, c.primary().pause())
	c.offer(500, time.Second)
	c.requireCurrentDates(t)
}

// Every clock is right, but every reading is late for longer than any earlier one stays in use. This is the
// cause that a slow processor brings about only now and then. The delay begins at each phase of a heartbeat.
func TestAPrimaryWhoseReadingsAllWaitDatesEntriesCorrectly(t *testing.T) {
	t.Parallel()
	for after := time.Duration(0); after < 100*time.Millisecond; after += 10 * time.Millisecond {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			t.Parallel()
			c := newCreditCluster(t, 5, flow.DefaultMaxFollowerLag)
			c.offer(50, time.Second+after)
			primary := c.primary()
			for range 5 {
				for _, from := range c.machines {
					c.net.links[from.slot][primary.slot].delay += 50 * time.Millisecond
				}
				c.offer(50, 400*time.Millisecond)
			}
			c.offer(50, time.Second)
			c.requireCurrentDates(t)
		})
	}
}

// Some turns of these primaries' loops last until every reading has expired. The result
// depends on the moment at which the processors slow down, and -credit-sweep tries every millisecond.
func TestPrimariesWithVerySlowProcessorsDateEntriesCorrectly(t *testing.T) {
	t.Parallel()
	step := 44 * time.Millisecond
	if *creditSweep {
		step = time.Millisecond
	}
	for _, percent := range []int{42, 25} {
		for after := time.Duration(0); after <= 480*time.Millisecond; after += step {
			t.Run(fmt.Sprintf("%d%% after %v", percent, after), func(t *testing.T) {
				t.Parallel()
				c := newCreditCluster(t, 5, flow.DefaultMaxFollowerLag)
				c.offer(5, after)
				for _, m := range c.machines {
					clear(c.net.links[m.slot][:])
					c.slowDown(m, "processor", percent)
				}
				if violation := c.catchViolation(func() { c.offer(linkCapacity, 12*time.Second) }); violation != nil {
					t.Fatal(violation)
				}
				c.requireCurrentDates(t)
			})
		}
	}
}

// requireCurrentDates is stricter than the oracle, which makes allowances for slow messages and for pauses.
func (w *world) requireCurrentDates(t *testing.T) {
	t.Helper()
	if late := w.oracle.times.mostBehind; late > clock.MaxLead {
		t.Errorf("an entry is dated %v behind the true time", late)
	}
}
