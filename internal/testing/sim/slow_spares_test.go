package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/flow"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
	"github.com/ledgerlog/ledgerlog/internal/work"
)

// These are points of TestSlowSparesSetASteadyPaceOrAreShownAsLagging that run only with
// -credit-sweep. The first was one of that test's usual points until 1cc8334.
func TestSlowSparesSetASteadyPaceAndStaySpares(t *testing.T) {
	knownbug.Open(t, "known-slow-spares-swing-and-stop-counting")
	const bounded = flow.DefaultMaxFollowerLag
	for _, point := range []slowSpares{{7, "disk", 35, bounded}, {5, "disk", 25, bounded}, {5, "execution", 25, bounded}, {7, "processor", 10, bounded}} {
		t.Run(fmt.Sprint(point), func(t *testing.T) {
			c := newCreditCluster(point.replicas, point.maxLag)
			for k := point.replicas/2 + 1; k < point.replicas; k++ {
				c.slowDown(c.follower(k), point.by, point.percent)
			}
			seconds := 22
			if point.percent < 25 {
				seconds = 90
			}
			commits := c.commitsBySecond(2*linkCapacity, seconds)
			low, high := slices.Min(commits[seconds-8:]), slices.Max(commits[seconds-8:])
			if low < point.percent*6/10 || high-low > max(point.percent/4, 5) {
				t.Errorf("the pace is not steady; commits in percent of capacity, by second: %v", commits)
			}
			// Writes are being slowed so that a spare is kept. Status is asked 50 times in 5 s.
			none := 0
			for range 50 {
				if c.askStatus().Spare == 0 {
					none++
				}
				c.offer(2*linkCapacity, 100*time.Millisecond)
			}
			if none > 0 {
				t.Errorf("writes are held to %d-%d%% of capacity, and %d times of 50 status said that no replica may fail", low, high, none)
			}
		})
	}
}

// Five replicas with the default settings, at a quarter of their capacity. Every sync of two followers
// takes 1.6 s, so no rate of writes can keep them within the bound. The clients use the other three.
func TestSlowSparesAreNotWaitedForInVain(t *testing.T) {
	knownbug.Open(t, "known-slow-spares-swing-and-stop-counting")
	c := newGreyCluster(5, 0)
	c.gateways = only(c.follower(0).slot) | only(c.follower(1).slot) | only(c.follower(2).slot)
	c.follower(3).slowness[work.Log], c.follower(4).slowness[work.Log] = 1600*time.Millisecond, 1600*time.Millisecond
	var percents []int
	for range 15 {
		before := c.oracle.reference.position()
		c.serve(greyLoad, 2*time.Second)
		percents = append(percents, int(c.oracle.reference.position()-before)*100/(2*greyLoad))
	}
	if spare := c.askStatus().Spare; spare == 0 && slices.Min(percents[3:]) < 90 {
		t.Errorf("writes are slowed, and no spare is gained; commits in percent of the load, by two seconds: %v", percents)
	}
}

// failBesideSlowProcessors gives both spares slow processors, and once status allows it, cuts the power to
// the primary and to one other. The load then rises to some multiple of the links' capacity.
func failBesideSlowProcessors(t *testing.T, percent, times int) (c *overloadCluster, stoppedFor time.Duration) {
	c = newCreditCluster(5, flow.DefaultMaxFollowerLag)
	c.slowDown(c.follower(3), "processor", percent)
	c.slowDown(c.follower(4), "processor", percent)
	c.offer(linkCapacity/2, 2*time.Second)
	if c.askStatus().Spare < 2 {
		return c, 0
	}
	for _, m := range []*machine{c.follower(0), c.follower(1)} {
		c.kill(m, powerLost)
	}
	return c, c.timeUntilAnswered(failoverLimit, func() { c.offer(times*linkCapacity, tick) })
}

// The slow followers spend their processors on forwarding a surge, and answer the new primary too late.
func TestStatusKeepsItsWordBesideSlowProcessorsInASurge(t *testing.T) {
	knownbug.Open(t, "status-overstates-spares-with-slow-processors")
	for _, percent := range []int{34, 36, 38, 40} {
		if c, stopped := failBesideSlowProcessors(t, percent, 6); stopped > failoverLimit {
			t.Fatalf("at %d%%, status said that two may fail, and no write was answered for %v\n  %s", percent, stopped, c.describeAll())
		}
	}
}
