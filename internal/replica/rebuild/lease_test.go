package rebuild

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage"
)

// pollFor sends a donor the same poll from slot 3, again and again.
func (n *node) pollFor(span time.Duration, m inventoryRequest) {
	const interval = 100 * time.Millisecond
	for range span / interval {
		n.must(n.agent.Receive(n.now, n.local(), vsr.Sender{Slot: 3}, encode(m)))
		n.runFor(interval)
	}
}

func TestALeaseKeepsTheSegmentsThatAreLackedUntilTheDiskIsTight(t *testing.T) {
	w := newWorld(t, 1, shape{entryBytes: 400, segmentEntries: 50, retained: 4, stateParts: 2, linkRate: usual.linkRate}, 5)
	donor := w.nodes[1]
	poll := inventoryRequest{Lease: donor.checkpoint, LackedSegments: 3}
	held := func() (segments []bool) {
		for _, ref := range w.plans[poll.Lease.Manifest].Segments {
			segments = append(segments, donor.blobs.Has(ref))
		}
		return segments
	}
	donor.pollFor(15*time.Second, poll)
	if got := held(); !slices.Equal(got, []bool{true, true, true, false}) {
		t.Errorf("from the newest, the expired segments are held: %v", got)
	}
	donor.diskTight = true
	donor.pollFor(time.Second, poll)
	if got := held(); slices.Contains(got, true) || !donor.agent.donor.lease.lacksRoom || donor.pinned != poll.Lease {
		t.Errorf("on a tight disk the segments are held: %v, and the lease is %+v", got, donor.agent.donor.lease)
	}
}

func TestARestartedDonorOffersItsOldLeaseOnlyToAReceiverThatNamesIt(t *testing.T) {
	for _, named := range []bool{false, true} {
		w := newWorld(t, 1, usual, 5)
		donor := w.nodes[1]
		inherited := donor.checkpoint
		donor.restart()
		donor.behind = false
		donor.Lend(inherited, storage.AllSegments) // as the real store does when it opens
		donor.pollFor(5*time.Second, inventoryRequest{})
		if donor.pinned != inherited || donor.agent.donor.lease.checkpoint != noCheckpoint {
			t.Fatalf("the store keeps %v, and the donor offers %+v", donor.pinned.Base.Point, donor.agent.donor.lease)
		}
		var poll inventoryRequest
		if named {
			poll.Lease = inherited
		}
		donor.pollFor(10*time.Second, poll)
		if donor.pinned != poll.Lease {
			t.Errorf("the poll names %v, and the store keeps %v", poll.Lease.Base.Point, donor.pinned.Base.Point)
		}
	}
}

func TestADonorKeepsALackedEntryOnlyForAWhileAndOnlyOnADiskWithRoom(t *testing.T) {
	for _, tight := range []bool{false, true} {
		w := newWorld(t, 1, usual, 5)
		donor := w.nodes[1]
		donor.diskTight = tight
		poll := inventoryRequest{LackedEntry: donor.commit}
		donor.pollFor(8*time.Second, poll)
		if kept := donor.first <= poll.LackedEntry; kept == tight {
			t.Errorf("the disk is tight: %t, and the entry is kept: %t", tight, kept)
		}
		donor.pollFor(15*time.Second, poll)
		if donor.first <= poll.LackedEntry {
			t.Error("a receiver that gains nothing holds the log back")
		}
	}
}

func TestARestartedDonorGivesUpItsOldLeaseOnceTheDiskIsTight(t *testing.T) {
	w := newWorld(t, 1, usual, 5)
	donor := w.nodes[1]
	inherited := donor.checkpoint
	donor.restart()
	donor.behind, donor.diskTight = false, true
	donor.Lend(inherited, storage.AllSegments)
	donor.runFor(time.Second)
	if donor.pinned != noCheckpoint {
		t.Errorf("the store keeps %v", donor.pinned.Base.Point)
	}
}
