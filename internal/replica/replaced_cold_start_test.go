package replica

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// The dialling itself is tested in package node.
func TestPeersSeekAnotherAddressOnlyWhileAReplacedDiskAnswers(t *testing.T) {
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

	for _, slot := range []vsr.Slot{0, 1, 2, 4} {
		protocol := c.machines[slot].replica.protocol
		if !c.within(time.Second, func() bool { return protocol.AnsweredByReplaced() == vsr.SetOf(3) }) {
			t.Errorf("replica %d seeks another address for %v", slot, protocol.AnsweredByReplaced())
		}
	}
	if c.takesWrites() {
		t.Error("the replaced disk has answered for its successor")
	}

	c.start(3, newDisk)
	c.runFor(time.Second)
	c.within(10*time.Second, func() bool {
		for _, m := range c.machines {
			if slots := m.replica.protocol.AnsweredByReplaced(); slots != 0 {
				t.Fatalf("replica %d reaches the successor, and seeks another address for %v", m.slot, slots)
			}
		}
		return false
	})
	c.pay(1)
}
