package statemachine

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/storage"
)

func TestALeaseCanKeepSegmentsThatHaveBeenThinned(t *testing.T) {
	l := newExpiringLog(t, tiny)
	l.pay(10, false)
	l.checkpointAfter(0)
	leased, segment := l.State().Checkpoint, written(l.Machine)[0].Ref
	l.store.Lend(leased, storage.AllSegments)
	l.thinAll()
	kept := l.store.Blobs().Has(segment)
	l.store.Lend(leased, 0)
	settle(t, l.Machine)
	if !kept || l.store.Blobs().Has(segment) {
		t.Errorf("the segment was held during the lease: %t, and afterwards: %t", kept, l.store.Blobs().Has(segment))
	}
}

func TestALeaseOutlastsARestart(t *testing.T) {
	l := newExpiringLog(t, tiny)
	l.pay(10, false)
	l.checkpointAfter(0)
	leased, segment := l.State().Checkpoint, written(l.Machine)[0].Ref
	l.store.Lend(leased, storage.AllSegments)
	l.thinAll()
	l.checkpointAfter(0)

	restarted := open(t, l.fs.Clone(), tiny)
	check(t, restarted.store.Collect())
	if !restarted.store.Blobs().Has(segment) || !restarted.store.Lend(leased, storage.AllSegments) {
		t.Fatal("the restart has ended the lease")
	}

	l.store.Lend(storage.Checkpoint{}, 0)
	settle(t, l.Machine)
	restarted = open(t, l.fs.Clone(), tiny)
	if restarted.store.Blobs().Has(segment) || restarted.store.Lend(leased, 0) {
		t.Error("a lease that had ended is back after a restart")
	}
}

func TestSegmentsThatAnAbandonedCopyReleasedAreNotTakenForDamage(t *testing.T) {
	own, peer := newExpiringLog(t, tiny), newExpiringLog(t, tiny)
	for _, l := range []*expiringLog{own, peer} {
		l.pay(300, false)
		l.checkpointAfter(0)
	}
	peer.thinAll()
	check(t, copyCheckpoint(t, peer.Machine, own.Machine))
	own.store.ReleaseBefore(peer.State().Oldest)
	settle(t, own.Machine)
	for when, m := range map[string]*Machine{"at once": own.Machine, "after a restart": open(t, own.fs.Clone(), tiny)} {
		m.store.AbortInstall()
		settle(t, m)
		if len(m.store.Damaged()) == 0 {
			t.Fatalf("%s: nothing is to be fetched again", when)
		}
		for _, ref := range m.store.Damaged() {
			if !m.store.Blobs().Marks().Released(ref) {
				t.Errorf("%s: %v counts as damage", when, ref)
			}
		}
		m.store.Blobs().MarkDamaged(m.State().Checkpoint.Manifest)
		if got := m.store.CorruptCount(); got != 1 {
			t.Errorf("%s: with one corrupt file, status would count %d", when, got)
		}
	}
}
