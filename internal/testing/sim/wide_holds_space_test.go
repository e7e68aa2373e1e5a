package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// fillWithWideHolds places holds on small disks until writes are refused, even with the least retention.
func fillWithWideHolds(t *testing.T) (_ *finiteCluster, holds int) {
	return fillDisksWithWideHolds(t, 16*mebibyte)
}

func fillDisksWithWideHolds(t *testing.T, capacityBytes int64) (_ *finiteCluster, holds int) {
	const maxHolds, legCount = 3000, 256
	c := newFiniteClusterOf(t, steadyPlan(3), 0)
	c.retain(512 << 10)
	leg := ledger.Leg{Debit: c.newID(), Credit: c.newID(), Amount: 1}
	for _, id := range []ledger.ID{leg.Debit, leg.Credit} {
		c.write(c.primary(), c.clients.operation(ledger.Op{Kind: ledger.OpenAccount, ID: id, Currency: ledger.Currency{'E', 'U', 'R'}, Overdraft: ledger.Unlimited}))
	}
	c.everFinite = true
	for _, m := range c.machines {
		m.disk.fs.SetCapacity(capacityBytes)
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
	c, holds := fillWithWideHolds(t)
	if disk := c.primary().replica.Status().Disk; c.outOfSpace() && disk.FreeBytes > disk.TotalBytes/2 {
		t.Errorf("%d holds stop writes, with the disk at %+v", holds, disk)
	}
}

// On a smaller disk the same holds reach the limit, at which three fifths of the disk are reserved.
func TestWideHoldsThatReachTheLimitHaveUsedHalfTheDisk(t *testing.T) {
	knownbug.Open(t, "storage-wide-holds-stop-writes-on-a-small-disk")
	c, holds := fillDisksWithWideHolds(t, 12*mebibyte)
	if disk := c.primary().replica.Status().Disk; c.outOfSpace() && disk.FreeBytes > disk.TotalBytes/2 {
		t.Errorf("%d holds stop writes, with the disk at %+v", holds, disk)
	}
}

func TestLessHistoryIsAdvisedOnlyIfItMakesRoomBesideWideHolds(t *testing.T) {
	c, holds := fillDisksWithWideHolds(t, 8*mebibyte)
	advice := strings.Join(c.overview().Advice, "\n")
	if misleads := strings.Contains(advice, "keep less history") || !strings.Contains(advice, "open holds"); !c.outOfSpace() || misleads {
		s := c.primary().replica.Status()
		t.Fatalf("%d holds stop writes, with %d bytes of history and the disk at %+v, yet the advice is:\n%s", holds, s.RetainedBytes, s.Disk, advice)
	}
}

// holdsBeyondTheMargin leaves so many holds open that one copy of them takes several margins, and then enlarges the disks.
func holdsBeyondTheMargin(t *testing.T) (_ *finiteCluster, copyBytes int64) {
	c, _ := fillDisksWithWideHolds(t, 10*mebibyte)
	if full := c.probes["disk is full"]; full > 0 {
		t.Errorf("the holds filled a disk %d times", full)
	}
	for _, m := range c.machines {
		m.disk.fs.SetCapacity(0)
	}
	c.runFor(time.Second)
	return c, c.primary().replica.Store().Footprint().SparseBytes
}

func (c *finiteCluster) cut() *request {
	return c.write(c.primary(), c.clients.operation(ledger.Op{Kind: ledger.Cut, ID: c.newID()}))
}

func TestACutThatDoesNotFitIsRefusedWhilePaymentsGoOn(t *testing.T) {
	t.Parallel()
	c, copyBytes := holdsBeyondTheMargin(t)
	for i, want := range []error{replica.ErrNoSpace, nil} {
		roomBytes := copyBytes/2 + int64(i)*copyBytes
		for _, m := range c.machines {
			c.resize(m, roomBytes)
		}
		c.runFor(time.Second)
		if err := c.answer(c.cut()); !errors.Is(err, want) {
			t.Errorf("with room for %d of its %d bytes, a cut got %v, want %v", roomBytes, copyBytes, err, want)
		}
		c.runFor(time.Second)
		if err := c.answer(c.write(c.primary(), c.next())); err != nil {
			t.Errorf("after cut %d, a payment got %v", i, err)
		}
	}
	if full := c.probes["disk is full"]; full > 0 {
		t.Errorf("the cuts filled a disk %d times", full)
	}
}

// The follower's disk has room for its floor, but not for both the cut and its checkpoint.
func TestAFollowerWaitsWithACutThatOnlyItsPeersHaveRoomFor(t *testing.T) {
	t.Parallel()
	c, copyBytes := holdsBeyondTheMargin(t)
	small := c.machines[(c.primary().slot+1)%3]
	baseBytes := small.process.replica.Status().Disk.HeadroomBytes - 3*copyBytes
	must(small.disk.fs.SetBallast(0))
	small.disk.fs.SetCapacity(small.disk.fs.Bytes() + copyBytes + baseBytes/2)
	c.runFor(time.Second)
	if !c.diskIs(small, status.DiskLow)() {
		t.Fatalf("the small disk is %+v", small.process.replica.Status().Disk)
	}
	pair := []ledger.Leg{{Debit: c.newID(), Credit: c.newID(), Amount: 1}}
	hold := func() *operation {
		op, err := ledger.NewTransaction(c.newID(), ledger.TransactionTerms{Legs: pair, Expires: epoch.Add(c.now + time.Hour).UnixNano()})
		must(err)
		return c.clients.operation(op)
	}
	for _, id := range []ledger.ID{pair[0].Debit, pair[0].Credit} {
		must(c.answer(c.write(c.primary(), c.clients.operation(ledger.Op{Kind: ledger.OpenAccount, ID: id, Currency: ledger.Currency{'E', 'U', 'R'}, Overdraft: 2}))))
	}
	// With a hold on each side, the cut shares no file with the last checkpoint, nor with its own.
	must(c.answer(c.write(c.primary(), hold(), c.clients.operation(ledger.Op{Kind: ledger.Cut, ID: c.newID()}), hold())))
	c.runFor(3 * time.Second)
	c.wantStops(0)
	if !c.diskIs(small, status.DiskFull)() {
		t.Errorf("the small disk is %+v", small.process.replica.Status().Disk)
	}
	small.disk.fs.SetCapacity(0)
	c.require("the replica serves again", serves(small))
}
