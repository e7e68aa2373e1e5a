package replica

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/storage/datadir"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// newDrilled returns a cluster in which some disks have the real log, but list the cold start of a restore drill.
// It also returns a sound disk of replica 4, which stopped before the drill and now needs a checkpoint.
func newDrilled(t *testing.T, stale vsr.SlotSet) (*restartable, *memfs.FS) {
	c := newRestartableOf(t, version4())
	c.pay(1)
	copies := c.images()
	c.pay(20)
	if !inVersion4(t) {
		c.upgrade()
	}
	disks, stopped := c.images(), c.disks[4].Clone()
	c.restart(copies, 0)
	c.pay(0)
	for slot := range stale.All {
		list, err := vfs.ReadFile(c.disks[slot], datadir.ColdStartsName)
		if err == nil {
			err = vfs.WriteFileAtomic(disks[slot], datadir.ColdStartsName, list)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	c.restart(disks, 0)
	expireAllWithout(c, 0)
	return c, stopped
}

func requireReturnAfterDrill(t *testing.T, stale vsr.SlotSet) {
	c, stopped := newDrilled(t, stale)
	c.mayStop = true
	c.start(4, stopped)
	if r := c.machines[4].replica; !c.within(3*time.Second, func() bool { return r.state.Voter }) {
		t.Errorf("with the drill's record on disks %v, the sound replica has no vote, and has the error: %v", stale, r.Err())
	}
}

func TestInVersion4AMinoritysRecordOfADrillSetsNothingAside(t *testing.T) {
	t.Parallel()
	for _, stale := range []vsr.SlotSet{vsr.SetOf(0), vsr.SetOf(1), vsr.FirstSlots(2)} {
		requireReturnAfterDrill(t, stale)
	}
}

func TestInVersion4AMinoritysRecordOfADrillStallsNoColdStart(t *testing.T) {
	t.Parallel()
	for _, stale := range []vsr.SlotSet{vsr.SetOf(2), vsr.SetOf(2) | vsr.SetOf(3)} {
		c, stopped := newDrilled(t, stale)
		c.disks[4] = stopped
		c.requireColdStartWith(memfs.New(), memfs.New())
	}
}

// Three disks have been replaced, one at a time, by their copies from the same drill. The cluster has since been upgraded.
func TestAMajoritysRecordOfADrillSetsNothingAside(t *testing.T) {
	t.Parallel()
	requireReturnAfterDrill(t, vsr.FirstSlots(3))
}
