package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// fillWithWideHolds places holds on small disks until writes are refused, even with the least retention.
func fillWithWideHolds(t *testing.T) (_ *finiteCluster, holds int) {
	const maxHolds, legCount = 3000, 256
	c := newFiniteClusterOf(t, steadyPlan(3), 0)
	c.retain(512 << 10)
	leg := ledger.Leg{Debit: c.newID(), Credit: c.newID(), Amount: 1}
	for _, id := range []ledger.ID{leg.Debit, leg.Credit} {
		c.write(c.primary(), c.clients.operation(ledger.Op{Kind: ledger.OpenAccount, ID: id, Currency: ledger.Currency{'E', 'U', 'R'}, Overdraft: ledger.Unlimited}))
	}
	c.everFinite = true
	for _, m := range c.machines {
		m.disk.fs.SetCapacity(16 * mebibyte)
	}
	fill := func() {
		for ; holds < maxHolds && !c.outOfSpace(); holds++ {
			hold, err := ledger.NewTransaction(c.newID(), ledger.TransactionTerms{
				Legs: slices.Repeat([]ledger.Leg{leg}, legCount), Expires: epoch.Add(c.now + time.Hour).UnixNano(),
			})
			if err != nil {
				t.Fatal(err)
			}
			c.require("a replica leads", func() bool { return c.primary() != nil }) // a primary whose disk is full hands over
			c.write(c.primary(), c.clients.operation(hold))
			c.runFor(10 * time.Millisecond)
			c.runUntil(20*time.Second, func() bool { return !c.outOfSpace() })
		}
	}
	fill()
	c.retain(128 << 10) // one segment
	fill()
	return c, holds
}

func TestWideHoldsStopNoWritesOnADiskThatIsMostlyFree(t *testing.T) {
	knownbug.Open(t, "storage-wide-holds-stop-writes-on-a-small-disk")
	c, holds := fillWithWideHolds(t)
	if disk := c.primary().replica.Status().Disk; c.outOfSpace() && disk.FreeBytes > disk.TotalBytes/2 {
		t.Errorf("%d holds stop writes, with the disk at %+v", holds, disk)
	}
}

func TestLessHistoryIsAdvisedOnlyIfItMakesRoomBesideWideHolds(t *testing.T) {
	c, holds := fillWithWideHolds(t)
	advice := strings.Join(c.overview().Advice, "\n")
	if misleads := strings.Contains(advice, "keep less history") || !strings.Contains(advice, "open holds"); c.outOfSpace() && misleads {
		s := c.primary().replica.Status()
		t.Fatalf("%d holds stop writes, with %d bytes of history and the disk at %+v, yet the advice is:\n%s", holds, s.RetainedBytes, s.Disk, advice)
	}
}
