package replica

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// These tests demand what a replica cannot do while it cannot tell a running copy from a cluster that has resumed without it.

func TestOnlyOneSideServesOnceACopyMeetsMembersThatHearNoPrimary(t *testing.T) {
	knownbug.Open(t, "protocol-copy-serves-beside-absent-members")
	c := newCopiedCluster(t, func(c *restartable) { c.cutOff = leftOut })
	c.runFor(time.Second)
	c.strays = leftOut
	c.runFor(5 * time.Second)
	if original, copied := c.real.serving(), c.copy.serving(); original != 0 && copied != 0 {
		t.Errorf("the real replicas %v serve, and so do the copies of %v", original, copied)
	}
}

func TestReplicasOfALostBranchReturnUnaided(t *testing.T) {
	knownbug.Open(t, "stall-lost-branch-awaits-an-operator")
	f := newForked(t, vsr.SetOf(3)|vsr.SetOf(4), 1, payments)
	f.pay(1)
	for slot := range f.absent.All {
		f.start(slot, f.lost[slot])
	}
	f.supervise(25 * time.Second)
	for slot := range f.absent.All {
		f.requireSetAside(slot)
	}
}
