package replica

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// The strays' service manager restarts them whenever they stop.
func TestInVersion4ACopyTakesNoMemberThatReachesOnlyTheCopy(t *testing.T) {
	t.Parallel()
	for name, goOn := range map[string]func(*restartable){"at version 4": payments, "that has been upgraded": (*restartable).upgrade} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCopiedCluster(t, func(c *restartable) {
				c.release = statemachine.ThisRelease()
				c.restart(c.images(), 0)
				c.pay(1)
			})
			goOn(c.copy)
			c.runFor(time.Second)
			acknowledged := c.real.primary().replica.state.Commit
			supervise := func(span time.Duration) {
				for end := c.real.now + span; c.real.now < end; c.runFor(0) {
					(&forked{restartable: c.real}).supervise(10 * ms)
				}
			}

			c.strays, c.real.cutOff = leftOut, leftOut
			supervise(30 * time.Second)
			if serving := c.real.serving(); serving != vsr.FirstSlots(3) {
				t.Fatalf("the real replicas %v serve", serving)
			}
			c.strays, c.real.cutOff = 0, 0
			supervise(10 * time.Second)
			for _, m := range c.real.machines {
				if !m.replica.Ready() || !m.replica.log.Has(acknowledged) {
					t.Errorf("the links are mended, and replica %d does not serve the real log", m.slot)
				}
			}
		})
	}
}

// The limit from both sides. The upgraded side dials the other. In the first two histories, the side at version 4
// then has every disk rebuilt in turn, after which none of its files says whether it has had a cold start.
func TestAnUpgradedCopyHaltsTheRealClusterOnlyIfItBeganAtVersion4(t *testing.T) {
	t.Parallel()
	for name, history := range map[string]struct{ upgradeFirst, copyDials, realServes bool }{
		"a rehearsal on a copy":              {copyDials: true},
		"its mirror, beside a copy":          {realServes: true},
		"a copy from just after the upgrade": {upgradeFirst: true, copyDials: true, realServes: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			original := &restartable{cluster: cluster{t: t, now: time.Second}, release: version4()}
			copied := &restartable{cluster: cluster{t: t}, release: statemachine.ThisRelease()}
			dialler, dialled := original, copied
			if history.copyDials {
				dialler, dialled = copied, original
			}
			dialler.env = func(m *machine) Env { return dialsOut{m, dialled} }
			original.found().release = copied.release
			original.restart(original.images(), 0)
			original.pay(1)
			if history.upgradeFirst {
				original.finalize()
			}
			copied.now = original.now
			copied.restart(original.images(), 0)
			copied.pay(1)
			original.pay(1)
			if !history.upgradeFirst {
				dialler.finalize()
				dialled.forgetColdStarts()
			}

			both := copiedCluster{real: original, copy: copied}
			both.runFor(0)
			primaries := []*Replica{original.primary().replica, copied.primary().replica}
			commits := []vsr.Point{primaries[0].state.Commit, primaries[1].state.Commit}
			dialled.bridges = vsr.FirstSlots(5)
			both.runFor(2 * time.Second)
			for range 300 {
				both.runFor(10 * ms)
				if (original.serving() != 0) != history.realServes || (copied.serving() != 0) == history.realServes {
					t.Fatalf("the real replicas %v serve, and the copies %v", original.serving(), copied.serving())
				}
			}
			dialled.bridges = 0
			both.runFor(2 * time.Second)
			if original.serving() != vsr.FirstSlots(5) || !primaries[0].log.Has(commits[0]) || !primaries[1].log.Has(commits[1]) {
				t.Errorf("the two have parted, and one has lost a commit, or only the real replicas %v serve", original.serving())
			}
		})
	}
}

// finalize raises the cluster version to 5, with no restart.
func (c *restartable) finalize() {
	primary := c.primary()
	primary.after(0, func() { primary.replica.ChangeMembership(vsr.Change{Version: 5}, func(error) {}) })
	c.pay(1)
}

// forgetColdStarts rebuilds one replica at a time, from a checkpoint.
func (c *restartable) forgetColdStarts() {
	restartInTurn := func(disks func(vsr.Slot) *memfs.FS) {
		for slot := range vsr.FirstSlots(5).All {
			c.start(slot, disks(slot))
			if !c.within(10*time.Second, c.machines[slot].replica.Ready) {
				c.t.Fatalf("replica %d has not returned", slot)
			}
		}
	}
	own := func(slot vsr.Slot) *memfs.FS { return c.disks[slot].Clone() }
	restartInTurn(own) // the log goes on in a new file
	checkpoints(c)
	restartInTurn(own) // the log leaves memory
	restartInTurn(func(vsr.Slot) *memfs.FS { return memfs.New() })
	c.pay(1)
	for _, m := range c.machines {
		if r := m.replica; len(r.coldStarts) > 0 || r.state.View.Era() > 0 {
			c.t.Fatalf("replica %d is in era %d, and lists the cold starts %v", m.slot, r.state.View.Era(), r.coldStarts)
		}
	}
}
