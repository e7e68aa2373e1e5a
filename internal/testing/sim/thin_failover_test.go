package sim

import (
	"fmt"
	"testing"
	"time"
)

// After the failover, the quorum needs a follower whose backlog takes about two seconds to cross its link.
// That link is as thin from every replica, so a further change of primary only starts the transfer again.
func TestANewPrimaryStaysWhileAThinFollowerCatchesUp(t *testing.T) {
	t.Parallel()
	for _, load := range []int{400, 600} {
		t.Run(fmt.Sprint(load, " writes a second"), func(t *testing.T) {
			t.Parallel()
			c := newGreyCluster(t, 5, 0)
			c.serve(load, time.Second)
			for _, m := range []*machine{c.follower(3), c.follower(4)} {
				for from := range (c.everyone() &^ only(m.slot)).each {
					c.thinLink(route{only(from), only(m.slot), allClasses}, 250_000)
				}
			}
			c.serve(load, 5*time.Second)
			spare := c.askStatus().Spare
			c.kill(c.follower(0), killed)
			stopped := c.timeUntilAnswered(30*time.Second, func() { c.offer(load, 20*time.Millisecond) })
			if stopped >= failoverLimit {
				t.Errorf("status said that %d more may fail, and after one did, no write was answered for %v\n  %s", spare, stopped, c.describeAll())
			}
		})
	}
}
