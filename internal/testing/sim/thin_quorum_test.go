package sim

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica/health"
)

// The quorum needs a follower whose own clients have filled its outbound link.
func TestAcknowledgementsOvertakeAFollowersForwardedWrites(t *testing.T) {
	t.Parallel()
	c := newGreyCluster(t, 3, 0)
	primary, thin := c.primary(), c.follower(1)
	c.kill(c.follower(2), powerLost)
	c.thinLink(c.outOf(thin.slot), 64<<10)
	for range 250 { // four seconds of that link
		c.write(thin.process, c.next())
	}
	c.runFor(500 * time.Millisecond)
	call := c.write(primary, c.next())
	c.runFor(callDeadline)
	if !call.ended || call.err != nil {
		t.Errorf("a write at the primary has ended: %t, with the error %v", call.ended, call.err)
	}
}

// A candidate's trial needs a quorum without the primary, so it cannot pass while only a quorum runs.
func TestABareQuorumSendsNoTrialThatCannotPass(t *testing.T) {
	t.Parallel()
	c := newGreyCluster(t, 5, 0)
	primary := c.primary().slot
	c.thinLink(c.into(c.follower(3).slot), 64<<10)
	c.thinLink(c.into(c.follower(4).slot), 64<<10)
	c.kill(c.follower(1), powerLost)
	c.kill(c.follower(2), powerLost)
	c.runFor(2 * time.Second)

	var senders vsr.SlotSet
	c.intercept(func(p *packet) bool {
		if probe, ok := p.message.(health.Probe); ok && probe.Bytes > health.LargePing.Bytes && p.from.slot != primary {
			senders |= vsr.SetOf(p.from.slot)
		}
		return false
	})
	c.serve(100, 10*time.Second)
	if senders != 0 {
		t.Errorf("replicas %v loaded the quorum's links with probes", senders)
	}
}
