package sim

import (
	"fmt"
	"testing"
	"time"
)

// Every replica's outbound link carries half of what a primary needs, so all candidates fail their
// trials. Then the links of four replicas of the seven are mended, which makes a sound quorum.
// The delay depends on which candidate is tried next, so each run of four neighbours is mended in turn.
func TestAQuorumThatHasRecoveredIsFoundInTime(t *testing.T) {
	t.Parallel()
	const replicas, quorum = 7, 4
	for first := range replicas {
		t.Run(fmt.Sprint("from ", first, " slots after the primary"), func(t *testing.T) {
			t.Parallel()
			c := newGreyCluster(t, replicas, 0)
			c.serve(greyLoad, time.Second)
			var mend []func()
			for _, m := range c.machines {
				mend = append(mend, c.thinLink(c.outOf(m.slot), greyLoadBytes*(replicas-1)/2))
			}
			c.serve(greyLoad, 10*time.Second)
			for k := first; k < first+quorum; k++ {
				mend[c.follower(k).slot]()
			}
			if took := c.serve(greyLoad, 15*time.Second); took > progressBound {
				t.Errorf("a write that was sent %v after a quorum became sound failed", took)
			}
		})
	}
}
