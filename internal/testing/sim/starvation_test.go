package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/replica/background"
	"github.com/ledgerlog/ledgerlog/internal/storage/postings"
)

// Every processor is full, and writes are refused throughout.
func TestNoBackgroundWorkStarvesOnAFullMachine(t *testing.T) {
	t.Parallel()
	const rate, period = linkCapacity, 8 * time.Second // which holds a few checkpoints
	c := newOverloadCluster(t, func(p *plan) {
		p.settings.SegmentBytes, p.settings.CheckpointBytes, p.settings.RetainBytes = 64<<10, 256<<10, 1<<20
		p.replica.Log.FileBytes = 64 << 10
		p.replica.Store.Thresholds.Lists = postings.Geometry{LeafWidth: 64, FanOut: 4}
		p.replica.ScrubBytesPerSecond = 4 << 20
	})
	for _, m := range c.machines {
		clear(c.net.links[m.slot][:])
		c.slowDown(m, "processor", 25)
	}
	c.offer(rate, period)
	for range 3 {
		p := c.primary()
		before := p.replica.Status().BackgroundIO
		if g := c.offer(rate, period); g.refused == 0 || g.timely+g.late == 0 {
			t.Fatalf("want an overload in which writes go on, and got %+v", g)
		}
		after := p.replica.Status().BackgroundIO
		for class := range background.Classes {
			hasNoWork := slices.Contains([]background.Class{background.Precheck, background.Lookup, background.Donor, background.Archive}, class)
			if !hasNoWork && after[class].Busy == before[class].Busy {
				t.Errorf("the class %v ran no job in %v", class, period)
			}
		}
	}

	victim := c.machines[(c.primary().slot+1)%3]
	c.kill(victim, killed)
	c.wipe(victim)
	c.start(victim, 0)
	c.offer(rate, 2*period)
	if !c.seated(victim.slot) || c.probes["rebuild: installed a checkpoint"] == 0 {
		t.Errorf("a wiped replica has not copied a checkpoint and voted\n  %s", c.describeAll())
	}
}
