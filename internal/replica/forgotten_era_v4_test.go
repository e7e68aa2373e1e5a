package replica

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

func TestASoundDiskFromVersion4ReportsNoLossIfOnePeerRemembersItsEra(t *testing.T) {
	t.Parallel()
	returnFromAnEarlierEra(t, vsr.SetOf(1, 2, 3))
}

func TestASoundDiskFromVersion4ReportsNoLossAfterEveryPeerWasRebuilt(t *testing.T) {
	t.Parallel()
	returnFromAnEarlierEra(t, vsr.SetOf(0, 1, 2, 3))
}

// returnFromAnEarlierEra puts an image of replica 4 back. The image has missed a cold start that began
// an era, the upgrade, the rebuilds of some peers, and a retention period. No write was lost.
func returnFromAnEarlierEra(t *testing.T, rebuilt vsr.SlotSet) {
	c := newRestartableOf(t, version4())
	disks := c.images()
	image := disks[4]
	disks[4] = memfs.New()
	c.restart(disks, 0)
	c.pay(3)
	c.upgrade()
	expireAllWithout(c, 0)
	for slot := range rebuilt.All {
		c.start(slot, memfs.New())
		if !c.within(10*time.Second, func() bool { return c.machines[slot].replica.state.Voter }) {
			t.Fatalf("replica %d is not rebuilt", slot)
		}
	}

	c.mayExit = true
	c.start(4, image)
	r := c.machines[4].replica
	c.within(10*time.Second, func() bool { return r.state.Voter || r.Err() != nil })
	if SetsDataAside(r.Err()) {
		t.Errorf("the replica stops: %v", r.Err())
	}
	(&forked{restartable: c}).supervise(3 * time.Second)
	if !c.machines[4].replica.state.Voter {
		t.Error("the replica has not regained its vote")
	}
}
