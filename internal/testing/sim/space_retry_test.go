package sim

import (
	"errors"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/replica"
)

// The primary refuses writes for a moment before its gateways know that it does.
func TestNoRetryIsRefusedForSpaceAsTheDisksFill(t *testing.T) {
	t.Parallel()
	c := newFiniteCluster(t, 0)
	c.offer(fillRate, 10*election)
	for _, m := range c.machines {
		c.resize(m, 0)
	}
	primary := c.primary()
	c.intercept(func(p *packet) bool { // the news is late
		return p.from == primary && kindOf(p.message) == "Beacon" && c.probes["primary refuses a batch for want of space"] < 20 && c.outOfSpace()
	})
	var retries []*request
	for deadline := c.now + livenessTimeout; c.probes["retry is answered while writes are refused for space"] < 100 && c.now < deadline; {
		for p := range c.running {
			retries = append(retries, c.write(p, c.lastCommitted())) // a gateway looks older retries up in any case
		}
		c.offer(fillRate, tick)
	}
	for _, r := range retries {
		if errors.Is(r.err, replica.ErrNoSpace) {
			t.Fatalf("%v refused a retry for space", r.at)
		}
	}
	if !c.outOfSpace() {
		t.Error("the disks never filled")
	}
}
