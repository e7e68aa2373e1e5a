package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/replica"
)

// The primary fails, and the new quorum needs a follower with a thin link. Reads wait at every replica meanwhile.
// They can end only once entries have crossed that link, so their requests must leave room for the entries.
func TestWaitingReadsDoNotFillAThinLink(t *testing.T) {
	t.Parallel()
	for _, bytesPerSecond := range []int64{17 << 10, 18 << 10, 20 << 10} {
		t.Run(fmt.Sprint(bytesPerSecond, " bytes a second"), func(t *testing.T) {
			t.Parallel()
			c := newGreyCluster(t, 5, 0)
			primary := c.follower(0)
			for _, m := range []*machine{c.follower(3), c.follower(4)} {
				c.thinLink(c.into(m.slot), bytesPerSecond)
			}
			for range 20 {
				c.write(c.primary(), c.next())
				c.runFor(250 * time.Millisecond)
			}
			c.kill(primary, powerLost)
			reads := make([]*request, len(c.machines))
			stopped := c.timeUntilAnswered(30*time.Second, func() {
				for slot, m := range c.machines {
					if m.process != nil && (reads[slot] == nil || reads[slot].ended) {
						reads[slot] = c.read(m.process, replica.Query{Accounts: c.clients.accounts})
					}
				}
				c.runFor(tick)
			})
			t.Logf("writes stopped for %v", stopped)
			if stopped >= failoverLimit {
				t.Errorf("no write was answered for %v\n  %s", stopped, c.describeAll())
			}
		})
	}
}
