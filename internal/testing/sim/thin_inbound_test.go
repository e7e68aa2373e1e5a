package sim

import (
	"fmt"
	"testing"
	"time"
)

// Five replicas with the default settings. The link into one becomes too thin for its peers'
// messages. Clients choose among the replicas that call themselves ready, as the Go client does.
func TestAReplicaThatHearsOnlyOldNewsTakesNoClients(t *testing.T) {
	t.Parallel()
	for _, point := range []struct {
		primary        bool
		bytesPerSecond int64
		rate           int
	}{{false, greyLoadBytes / 100, greyLoad}, {true, greyLoadBytes * 3 / 100, greyLoad}, {true, 4 << 10, 100}, {false, 4 << 10, 100}} {
		t.Run(fmt.Sprintf("%+v", point), func(t *testing.T) {
			t.Parallel()
			c := newGreyCluster(t, 5, 0)
			if point.rate < greyLoad {
				c.next = func() *operation { return c.transfer(300) }
			}
			c.serve(point.rate, time.Second)
			slot := c.follower(1).slot
			if point.primary {
				slot = c.primary().slot
			}
			c.thinLink(c.into(slot), point.bytesPerSecond)
			if took := c.serve(point.rate, 30*time.Second); took > progressBound {
				t.Errorf("four replicas are sound, and a write that was sent %v after the fault began failed", took)
			}
		})
	}
}

// A trial's early round is allowed only a few tens of milliseconds, which jitter alone can exceed.
func TestAMendedGatewayServesAgainDespiteJitter(t *testing.T) {
	t.Parallel()
	const rate, ms = 300, time.Millisecond
	for _, jitter := range []time.Duration{18 * ms, 30 * ms} {
		t.Run(jitter.String(), func(t *testing.T) {
			c := newGreyCluster(t, 5, 0)
			c.net.jitter = jitter
			c.serve(rate, 4*time.Second)
			gateway := c.follower(1)
			mend := c.thinLink(c.outOf(gateway.slot), 20<<10)
			c.serve(rate, 8*time.Second)
			if gateway.process.replica.Ready() {
				t.Fatal("the thin link was not noticed")
			}
			mend()
			c.serve(rate, 2*progressBound)
			if !gateway.process.replica.Ready() {
				t.Errorf("the gateway still refuses clients: %+v", gateway.process.replica.Status().Progress)
			}
		})
	}
}
