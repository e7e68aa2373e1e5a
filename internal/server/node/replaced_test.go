package node_test

import (
	"strings"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// The log and the peers' cluster files disagree on slot 2's address. Either may be the one that is out of date.
func TestAReplacedMachineThatBootsFirstDoesNotBlockAColdStart(t *testing.T) {
	for name, byFile := range map[string]bool{"moved in the log": false, "moved in the cluster files": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			oldAddress, oldDisk, newDisk := c.addresses[2], c.disks[2], memfs.New()
			newAddress, err := apitest.FreeAddress()
			check(t, err)
			logged, filed := newAddress, oldAddress
			if byFile {
				logged, filed = oldAddress, newAddress
			}
			c.logAddress(2, logged)
			check(t, c.nodes[2].Shutdown(t.Context()))
			c.addresses[2] = filed
			c.nodes[0].SetClusterFile(c.file())
			c.nodes[1].SetClusterFile(c.file())
			c.addresses[2] = newAddress
			c.nodes[2] = c.start(2, newDisk, c.listen(newAddress))
			c.awaitVotes()
			first := c.open(2, 1)
			for _, n := range c.nodes {
				c.eventually("the payment", func() bool { return n.Position() >= first.Position })
			}
			for _, n := range c.nodes {
				check(t, n.Shutdown(t.Context()))
			}

			c.addresses[2] = oldAddress
			c.start(2, oldDisk, c.listen(oldAddress))
			c.addresses[2] = filed
			for slot := range 2 {
				c.nodes[slot] = c.start(slot, c.disks[slot], c.listen(c.addresses[slot]))
			}
			for _, n := range c.nodes[:2] {
				c.eventually("the wait for the successor", func() bool { return strings.Contains(n.Status().Notice, "other disks have taken the place") })
			}
			c.addresses[2] = newAddress
			c.nodes[2] = c.start(2, newDisk, c.listen(newAddress))
			c.awaitVotes()
			if again := c.open(2, 1); !again.Duplicate || again.Position != first.Position {
				t.Errorf("an operation was first answered %+v, and now %+v", first, again)
			}
		})
	}
}

func (c *cluster) logAddress(slot vsr.Slot, address string) {
	c.eventually("the change of address", func() bool {
		settings, err := c.nodes[0].Settings(c.t.Context())
		if err != nil {
			return false
		}
		next := settings.Successor(1)
		next.Directory = next.Directory.With(slot, statemachine.Location{Site: c.file().Locations()[slot].Site, Peer: address})
		return c.nodes[0].Configure(c.t.Context(), next) == nil
	})
}
