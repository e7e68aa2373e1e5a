package replica

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// This test demands what a replica cannot do while it cannot tell a running copy from a cluster that has resumed without it.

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
