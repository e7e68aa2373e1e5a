package replica

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

func TestAReplacedMachineThatBootsFirstDoesNotBlockAColdStart(t *testing.T) {
	knownbug.Open(t, "core-replaced-machine-blocks-a-cold-start")
	t.Parallel()
	c, _ := newDiallingCluster(t)
	oldDisk, primary := c.disks[3].Clone(), c.primary()
	next := primary.replica.machineState.Settings.Successor(1)
	next.Directory = next.Directory.With(3, statemachine.Location{Site: "d", Peer: "logged:1"})
	primary.after(0, func() { primary.replica.Configure(next, func(error) {}) })
	c.pay(1)
	c.start(3, memfs.New())
	c.runFor(10 * time.Second)
	c.pay(1)

	newDisk := c.disks[3].Clone()
	c.restart([]*memfs.FS{c.disks[0].Clone(), c.disks[1].Clone(), c.disks[2].Clone(), oldDisk, c.disks[4].Clone()}, 0)
	old := c.machines[3]
	var file statemachine.Directory
	for slot, site := range old.replica.config.Sites {
		file = file.With(vsr.Slot(slot), statemachine.Location{Site: site, Peer: "old:1"})
	}
	old.replica.SetClusterFile(file)
	c.runFor(8 * time.Second)

	c.start(3, newDisk)
	successor := c.machines[3]
	successor.undialled, c.machines[3] = true, old // the peers stay with the old machine while it runs
	if !c.within(90*time.Second, func() bool { return c.takesWrites() || old.replica.Err() != nil }) {
		t.Error("every member runs on its latest disk, yet no write is taken, and the old machine runs on")
	}
	c.machines[3] = successor
	c.pay(1)
}
