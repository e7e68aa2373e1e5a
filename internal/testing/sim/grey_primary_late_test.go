package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// These are points of TestAGreyPrimaryIsReplacedWithinFiveSeconds that run only with -grey-sweep,
// and that have failed: the primary's resignation is late or lost, or its queue grows slowly.
func TestAGreyPrimaryIsReplacedInTimeAtTheSweepsEdges(t *testing.T) {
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
			c := newGreyCluster(point.replicas, point.election)
			c.serve(greyLoad, time.Second)
			cases[slices.IndexFunc(cases, func(g greyCase) bool { return g.name == point.fault })].begin(c, c.primary().machine)
			if took := c.serve(greyLoad, 15*time.Second); took > progressBound {
				t.Errorf("the other replicas are sound, and a write that was sent %v after the fault began failed", took)
			}
		})
	}
}
