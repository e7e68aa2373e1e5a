package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// Only replicas 0 to 2 hold a write when the power fails. Every combination of fates for their disks is tried.
// The write is lost in exactly the cases that docs/guarantees.md names, and even then its holder keeps it.
func TestTheLimitOfAColdStartFromBothSides(t *testing.T) {
	t.Parallel()
	c := newRestartable(t)
	earlier := c.images()
	for slot := range vsr.Slot(3) {
		c.start(slot, memfs.New())
		c.within(10*time.Second, func() bool { return c.machines[slot].replica.state.Voter })
	}
	c.pay(1)
	snapshots := c.images()
	c.cutOff = vsr.SetOf(3) | vsr.SetOf(4)
	c.runFor(2 * time.Second)
	c.pay(1)
	acknowledged, intact := c.machines[0].replica.state.Commit, c.images()
	blank := []*memfs.FS{memfs.New(), memfs.New(), memfs.New()}
	disksOf := map[string][]*memfs.FS{"intact": intact, "snapshot": snapshots, "blank": blank, "replaced": earlier, "silent": intact}

	fates := []string{"intact", "snapshot", "blank", "replaced", "silent"}
	for i := range 5 * 5 * 5 {
		if i%5 < i/5%5 || i/5%5 < i/25 {
			continue // another order of the same fates
		}
		chosen := []string{fates[i%5], fates[i/5%5], fates[i/25]}
		disks, with := clones(intact), map[string]vsr.SlotSet{}
		for slot, fate := range chosen {
			disks[slot] = disksOf[fate][slot].Clone()
			with[fate] |= vsr.SetOf(vsr.Slot(slot))
		}
		holder := intact[0].Clone()
		t.Run(fmt.Sprint(chosen), func(t *testing.T) {
			t.Parallel()
			f := &forked{restartable: &restartable{cluster: cluster{t: t, now: c.now}}}
			f.restart(disks, with["silent"])
			awaited, enoughHistory := with["silent"]|with["replaced"], with["intact"]|with["snapshot"] != 0
			if restarted := f.within(6*time.Second, f.takesWrites); restarted != (awaited == 0 && enoughHistory) {
				t.Fatalf("the cluster has restarted by itself: %v", restarted)
			}
			if awaited != 0 {
				f.beginResume(awaited)
			}
			if restarted := f.within(3*time.Second, f.takesWrites); restarted != enoughHistory {
				t.Fatalf("the cluster takes writes: %v", restarted)
			} else if !restarted {
				return
			}
			lost := !f.primary().replica.log.Has(acknowledged)
			if beyondLimit := with["snapshot"] != 0 && with["intact"] == 0; lost != beyondLimit {
				t.Fatalf("the write is lost: %v", lost)
			}
			if lost && with["silent"] == 0 {
				f.pay(1)
				f.runFor(3 * time.Second)
				f.start(0, holder)
				f.requireKeptForOperator(0)
			}
		})
	}
}
