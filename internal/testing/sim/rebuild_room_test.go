package sim

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// requireVoteWithSlowedWrites demands that the rebuild slows the writes, that it ends, and that no donor's disk runs short meanwhile.
func (c receiptsRace) requireVoteWithSlowedWrites(t *testing.T, limit time.Duration) {
	t.Helper()
	slowed, began := false, c.now
	voted := c.payUntil(limit, func() bool {
		for _, m := range c.machines[:3] {
			s := m.process.replica.Status()
			if m != c.wiped && s.Disk.Short() {
				t.Fatalf("the copy has left donor %d short of space: %+v", m.slot, s.Disk)
			}
			slowed = slowed || s.Credit.Returning && s.Credit.Slot == int(c.wiped.slot)
		}
		return c.seated(c.wiped.slot)
	})
	if !voted || !slowed {
		t.Fatalf("the replica votes: %t, and writes were slowed: %t; %+v", voted, slowed, c.copyReport())
	}
	t.Logf("it voted after %v", c.now-began)
	c.payUntil(5*time.Second, func() bool { return false })
	if credit := c.primary().replica.Status().Credit; credit.BytesPerSecond != 0 {
		t.Errorf("writes are still slowed: %+v", credit)
	}
}

// leaveDonorsNoRoom shrinks the donors' disks until they can keep no expired segment.
func (c receiptsRace) leaveDonorsNoRoom() {
	c.everFinite = true
	for _, donor := range c.machines[:3] {
		if donor != c.wiped {
			disk := donor.process.replica.Status().Disk
			donor.disk.fs.SetCapacity(disk.TotalBytes - disk.FreeBytes + disk.HeadroomBytes*3/2)
		}
	}
}

func TestARebuildEndsAlthoughDonorsHaveNoRoomForExpiredSegments(t *testing.T) {
	t.Parallel()
	c := newHoldsRace(t, 1.25, 15*time.Second)
	c.leaveDonorsNoRoom()
	c.requireVoteWithSlowedWrites(t, 300*time.Second)
}

func TestARebuildEndsAlthoughDonorsHaveNoRoomAndWritesCannotBeSlowed(t *testing.T) {
	knownbug.Open(t, "storage-rebuild-without-room-never-ends")
	c := newHoldsRace(t, 1.25, 15*time.Second, func(p *plan) { p.replica.Flow.MaxFollowerLag = flow.NoLagBound })
	c.leaveDonorsNoRoom()
	if !c.payUntil(600*time.Second, func() bool { return c.seated(c.wiped.slot) }) {
		t.Errorf("the replica has no vote: %+v", c.copyReport())
	}
}

func TestARebuildEndsAlthoughItsDiskHasNoRoomForTheLogAtItsFullRate(t *testing.T) {
	t.Parallel()
	newRaceOnAFiniteDisk(t, 1.1, 11*mebibyte).requireVoteWithSlowedWrites(t, 300*time.Second)
}
