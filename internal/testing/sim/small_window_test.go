package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
)

// These are points of TestADistantReplicaRegainsItsVote at which a pull takes
// longer than a second to come near the head.
func TestADistantReplicaRegainsItsVoteWithASmallWindow(t *testing.T) {
	t.Parallel()
	for _, point := range []struct {
		milliseconds      int
		load, utilisation int // in percent: of the quorum's capacity, and of the distant replica's link
	}{{2, 10, 80}, {200, 40, 50}, {300, 40, 16}} {
		t.Run(fmt.Sprintf("%d ms, load %d%%, link %d%% full", point.milliseconds, point.load, point.utilisation), func(t *testing.T) {
			roundTrip, logRate := time.Duration(point.milliseconds)*time.Millisecond, int64(linkBytes*point.load/100)
			flight := max(int64(1.5*float64(logRate)*roundTrip.Seconds()), smallFlight)
			c := newCreditCluster(t, 3, flow.DefaultMaxFollowerLag, func(t *vsr.Tuning) { t.FlightBytes, t.WindowBytes = flight, flight })
			far := c.follower(2)
			for slot := range c.machines {
				c.net.links[slot][far.slot] = link{delay: roundTrip / 2}
				c.net.links[far.slot][slot] = link{delay: roundTrip / 2}
			}
			c.thinLink(c.into(far.slot), logRate*100/int64(point.utilisation))
			rate := linkCapacity * point.load / 100
			c.offer(rate, 2*time.Second)
			behind := c.oracle.committed.Index - far.process.state.Durable
			c.kill(far, killed)
			c.offer(rate, 2*time.Second)
			c.start(far, 0)

			var gaps []vsr.Index
			for began := c.now; !c.seated(far.slot) && c.now-began < 90*time.Second; {
				c.offer(rate, 3*time.Second)
				gaps = append(gaps, c.oracle.committed.Index-far.process.state.Durable)
			}
			if !c.seated(far.slot) {
				t.Errorf("as a voter it was %d entries behind. It was away for 2 s, and has no vote after 90 s. Entries behind, every 3 s: %v", behind, gaps)
			}
		})
	}
}
