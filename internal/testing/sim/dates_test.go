package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/clock"
	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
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

// Jitter stretches the election timeout, so the primary keeps its place for longer than its peers' last readings count.
// A paused follower may also have read its clock just before the pause, and send that reading only afterwards.
func TestAPrimaryThatOutlastsItsQuorumsReadingsDatesEntriesCorrectly(t *testing.T) {
	t.Parallel()
	for _, oldReading := range []bool{false, true} {
		c := newCreditCluster(t, 5, flow.DefaultMaxFollowerLag)
		c.net.jitter = 20 * time.Millisecond
		c.offer(100, 3*time.Second)
		primary, view := c.primary(), c.oracle.committed.View
		unsent := c.intercept(func(p *packet) bool { return oldReading && p.from.machine == c.follower(2) && p.to == primary.slot })
		c.runFor(60 * time.Millisecond)
		c.removeRule(unsent)
		for k := 2; k < 5; k++ {
			c.after(1050*time.Millisecond, c.follower(k).process.pause())
		}
		c.runFor(time.Second)
		write := c.write(primary, c.next())
		c.release(unsent, nil)
		c.runFor(time.Second)
		if c.oracle.committed.View != view || !write.ended || write.err != nil {
			t.Fatalf("the view went from %d to %d, and the write ended with %v", view, c.oracle.committed.View, write.err)
		}
		c.requireCurrentDates(t)
	}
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
