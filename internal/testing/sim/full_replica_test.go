package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/salvage"
	"github.com/ledgerlog/ledgerlog/internal/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/status"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
)

// smallDiskRetainBytes is the retention with which a blank replica fits on a smallDisk.
const smallDiskRetainBytes = mebibyte / 2

// A smallDisk holds the headroom, and a share of what its replica used at smallDiskRetainBytes.
type smallDisk struct {
	memoBytes, rate int // of the load
	percentOfUse    int64
}

// overfill has a blank replica rebuild onto the disk, fill it without retention, and fall far behind.
func (d smallDisk) overfill(c *finiteCluster) *machine {
	c.next = func() *operation { return c.transfer(d.memoBytes) }
	small := c.machines[(c.primary().slot+1)%5]
	stored := func(p *process) statemachine.State { return p.replica.Store().State() }
	last := c.primary().replica.Position()
	c.retain(smallDiskRetainBytes)
	c.loadUntil("all earlier history has expired", d.rate, func() bool { return stored(c.primary()).Oldest > last })

	capacity := small.process.replica.Status().Disk.HeadroomBytes + small.disk.fs.Bytes()*d.percentOfUse/100
	c.wipe(small)
	small.disk.fs.SetCapacity(capacity)
	c.start(small, 0)
	c.loadUntil("a blank replica has rebuilt", 0, serves(small))

	c.retain(0)
	c.loadUntil("the disk is full", d.rate, c.diskIs(small, status.DiskFull))
	c.loadUntil("the replica has missed all that will be retained", d.rate, func() bool {
		return stored(c.primary()).RetainedBytes > stored(small.process).RetainedBytes+2*smallDiskRetainBytes
	})
	return small
}

func serves(m *machine) func() bool {
	return func() bool { return m.process != nil && m.process.replica.Ready() }
}

func TestAFullReplicaCatchesUpWhenRetentionFitsItsDiskAgain(t *testing.T) {
	var disks []smallDisk
	for _, percentOfUse := range []int64{0, 20, 30, 33, 67, 100} {
		disks = append(disks, smallDisk{1024, fillRate, percentOfUse})
	}
	for _, percentOfUse := range []int64{0, 15} {
		disks = append(disks, smallDisk{32, 5 * fillRate, percentOfUse})
	}
	for _, disk := range disks {
		t.Run(fmt.Sprintf("%+v", disk), func(t *testing.T) {
			c := newFiniteCluster(t, 0)
			small := disk.overfill(c)
			c.retain(smallDiskRetainBytes)
			if !c.runUntil(10*time.Second, serves(small)) {
				t.Errorf("the replica has not caught up: %+v", small.process.replica.Status().Disk)
			}
		})
	}
}

// The power fails at one disk call after another, while a replica discards its old state. The replica must
// go on reporting the same log, or it would be a forgetful disk that no operator knows of.
func TestAFullReplicaForgetsNothingWhenItMakesRoom(t *testing.T) {
	c := newFiniteCluster(t, 0)
	small := smallDisk{1024, fillRate, 0}.overfill(c)
	c.retain(smallDiskRetainBytes)
	space, err := small.disk.fs.Space()
	must(err)
	begun := func() bool {
		// Another program takes whatever expiry frees, so that the replica surely needs more.
		small.disk.fs.SetCapacity(small.disk.fs.Bytes() + 256<<10)
		base, err := wal.StoredBase(small.disk.contents())
		return err == nil && base.Index > 0
	}
	if !c.runUntil(10*time.Second, begun) {
		t.Fatal("the replica has not begun to discard its old state")
	}
	before := small.process.replica.Protocol().State()
	c.kill(small, killed)
	image := small.disk.fs
	image.SetCapacity(space.TotalBytes)
	for calls, crashed := 1, true; crashed; calls++ {
		c.kill(small, killed)
		small.disk.fs = image.Clone()
		c.start(small, calls)
		crashed = small.process == nil
		c.kill(small, powerLost)
		c.start(small, 0)
		if after := small.process.replica.Protocol().State(); after.Head != before.Head || after.Roster != before.Roster || !after.EverSeated {
			t.Fatalf("after a crash at call %d, the log ends at %v and not %v, and history is %t", calls, after.Head, before.Head, after.EverSeated)
		}
	}
	if _, err := salvage.Inspect(small.disk.contents()); !errors.Is(err, salvage.ErrNoLog) {
		t.Errorf("a salvage of the disk gives %v", err)
	}

	// A restart of all needs three disks with history, and this one is the third.
	for _, m := range c.machines {
		c.kill(m, powerLost)
	}
	c.wipe(c.machines[(small.slot+1)%5])
	c.wipe(c.machines[(small.slot+2)%5])
	for _, m := range c.machines {
		c.start(m, 0)
	}
	c.require("all five vote", c.every(func(p *process) bool { return p.state.Voter }))
}
