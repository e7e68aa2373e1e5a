package sim

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/flow"
	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

func TestAReplicaServesWithinFiveSecondsOfASurgeThatFilledItsLink(t *testing.T) {
	knownbug.Open(t, "stall-replica-refuses-clients-for-seconds-after-a-surge")
	for _, surge := range []time.Duration{2 * time.Second, 3 * time.Second, 4 * time.Second} {
		c := newGreyCluster(t, 5, 0)
		for from := range c.net.links {
			clear(c.net.links[from][:])
		}
		far := c.follower(4).process
		c.thinLink(c.outOf(far.slot), 1_250_000)
		c.serve(100, 3*time.Second)
		c.gateways = only(far.slot)
		c.serve(3000, surge)
		c.gateways = c.everyone()
		c.serve(100, 5*time.Second)
		if s := far.replica.Status(); !s.Ready {
			t.Errorf("5 s after a surge of %v, %v serves no clients: %s", surge, far, s.Progress.Fault.Explain())
		}
	}
}

func TestAReplicaThatSaysReadyAnswersReads(t *testing.T) {
	knownbug.Open(t, "client-lagging-replica-says-ready-and-fails-reads")
	c := newCreditCluster(t, 5, flow.DefaultMaxFollowerLag)
	slow := c.follower(4)
	slow.executeRate = 50 * largeOpBytes
	c.offer(100, 10*time.Second)
	ready := slow.process.replica.Ready()
	read := c.read(slow.process, replica.Query{Accounts: []ledger.ID{c.newID()}})
	for end := c.now + 2*time.Second; c.now < end; {
		c.offer(100, 100*time.Millisecond)
		ready = ready && slow.process.replica.Ready()
	}
	if ready && read.err != nil {
		t.Errorf("the replica was ready throughout a read that failed: %v", read.err)
	}
}
