package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// These are points of TestAGreyPrimaryIsReplacedWithinFiveSeconds that run only with -grey-sweep,
// and that have failed: the primary's resignation is late or lost, or its queue grows slowly.
func TestAGreyPrimaryIsReplacedInTimeAtTheSweepsEdges(t *testing.T) {
	t.Parallel()
	const long, usual = 1500 * time.Millisecond, 400 * time.Millisecond
	cases := greyCases([]int64{1, 75, 100}, nil)
	for _, point := range []struct {
		fault    string
		replicas int
		election time.Duration
	}{
		{"link out at 1%", 5, long},
		{"urgent black hole out", 5, long},
		{"link in at 75%", 3, usual},
		{"link in at 100%", 7, usual},
	} {
		t.Run(fmt.Sprint(point.fault, "/", point.replicas, " replicas/election ", point.election), func(t *testing.T) {
			c := newGreyCluster(t, point.replicas, point.election)
			c.serve(greyLoad, time.Second)
			cases[slices.IndexFunc(cases, func(g greyCase) bool { return g.name == point.fault })].begin(c, c.primary().machine)
			if took := c.serve(greyLoad, 15*time.Second); took > progressBound {
				t.Errorf("the other replicas are sound, and a write that was sent %v after the fault began failed", took)
			}
		})
	}
}

// The followers forward two thirds of the load, on average. Which of these rates fail is a matter of chance.
func TestALinkThatNearlyCarriesTheLoadFailsNoLateWrite(t *testing.T) {
	knownbug.Open(t, "stall-nearly-sufficient-link-is-noticed-late")
	t.Parallel()
	for percent := int64(72); percent <= 84; percent++ {
		c := newGreyCluster(t, 3, 0)
		c.serve(greyLoad, time.Second)
		c.thinLink(c.into(c.primary().slot), greyLoadBytes*percent/100)
		if took := c.serve(greyLoad, 30*time.Second); took > progressBound {
			t.Errorf("with the link in at %d%%, a write that was sent %v after the fault began failed", percent, took)
		}
	}
}

// Each frame is delayed by up to 50 ms on average, which is longer than a trial's early round may take.
func TestJitterDoesNotKeepAPrimaryWithHalfTheLinkItNeeds(t *testing.T) {
	t.Parallel()
	const rate = 300
	for _, jitter := range []time.Duration{25 * time.Millisecond, 50 * time.Millisecond} {
		c := newGreyCluster(t, 5, 0)
		c.net.jitter = jitter
		c.serve(rate, 4*time.Second)
		grey := c.primary()
		c.thinLink(c.outOf(grey.slot), 2*rate*largeOpBytes)
		c.serve(rate, progressBound)
		if c.primary() == grey {
			t.Errorf("with a jitter of %v, %v still leads", jitter, grey)
		}
	}
}

// The same, and no later write may fail. With this much jitter, even a sound cluster refuses one now and then,
// so the fault begins at several moments.
func TestAGreyPrimaryIsReplacedDespiteHeavyJitter(t *testing.T) {
	knownbug.Open(t, "stall-jitter-fails-every-pilot")
	t.Parallel()
	for delay := time.Duration(0); delay < 800*time.Millisecond; delay += 100 * time.Millisecond {
		requireNoLateFailureUnderJitter(t, 50*time.Millisecond, 50, delay)
	}
}

// Under this jitter the primary's links often seem late, and any follower would pass a trial that allowed for it.
func TestHeavyJitterAloneChangesNoPrimary(t *testing.T) {
	t.Parallel()
	c := newGreyCluster(t, 5, 0)
	c.net.jitter = 60 * time.Millisecond
	view := c.view()
	c.serve(300, 20*time.Second)
	if c.view() != view {
		t.Errorf("the view went from %d to %d", view, c.view())
	}
}

// The rate of commits falls too little to show the fault, so no trial allows for jitter.
func TestASlightlyThinPrimaryIsReplacedInTimeDespiteHeavyJitter(t *testing.T) {
	knownbug.Open(t, "stall-jitter-fails-every-pilot")
	t.Parallel()
	requireNoLateFailureUnderJitter(t, 45*time.Millisecond, 85, 0)
}

// requireNoLateFailureUnderJitter cuts the primary's outbound link to a percentage of what its four followers need.
// The fault begins after 4 s and the delay.
func requireNoLateFailureUnderJitter(t *testing.T, jitter time.Duration, percent int64, delay time.Duration) {
	t.Helper()
	const rate = 300
	c := newGreyCluster(t, 5, 0)
	c.net.jitter = jitter
	c.serve(rate, 4*time.Second+delay)
	c.thinLink(c.outOf(c.primary().slot), 4*rate*largeOpBytes*percent/100)
	if took := c.serve(rate, 3*progressBound); took > progressBound {
		t.Errorf("the other replicas are sound, and a write that was sent %v after the fault began failed", took)
	}
}
