package archiver

import (
	"errors"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/archive/restore"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// withCopysSnapshot returns a log, and a copy whose last snapshot is at position 52. The log has archived a segment for each count of entries, and no snapshot.
func withCopysSnapshot(t *testing.T, entries ...int) (live, other *fixture) {
	live, other = withTestCopy(t, 5)
	other.snapshotNow()
	for _, count := range entries {
		live.pay(count)
		live.must(live.catchUp())
	}
	return live, other
}

func (f *fixture) snapshotNow() {
	f.set(func(*statemachine.Settings) {})
	f.backUp()
}

// addMissing copies those of another branch's objects whose names the archive lacks.
func (f *fixture) addMissing(other *fixture) {
	own := f.mirror()
	f.mixIn(other.bucket)
	f.mixIn(own)
}

func (f *fixture) expectMixtureRefused(to archive.Target) {
	f.Helper()
	if _, _, err := f.restore(to); !errors.Is(err, restore.ErrMixed) {
		f.Errorf("a restore to position %d says %v", to.Position, err)
	}
}

func TestARestoreRefusesACopysSnapshotBesideTheLogsSegments(t *testing.T) {
	for _, entries := range [][]int{{5, 1}, {2, 3, 1}} {
		live, other := withCopysSnapshot(t, entries...)
		live.addMissing(other)
		live.expectMixtureRefused(archive.Target{Position: 52})
		live.expectMixtureRefused(archive.Target{Position: 62})
		_, disk, err := live.restore(archive.Target{Position: 2}) // which the branches share
		live.must(err)
		live.endsAt(disk, 2)
	}
}

func TestARestoreRefusesACopysSegmentThatALaterSnapshotContradicts(t *testing.T) {
	live, other := withCopysSnapshot(t, 5, 1, 1)
	live.snapshotNow()
	live.mixIn(other.bucket)
	live.expectMixtureRefused(archive.Target{Position: 30})
	live.expectMixtureRefused(archive.Target{Position: 62})
}

func TestARestoreRefusesACopysSegmentThatOnlySignaturesContradict(t *testing.T) {
	live, other := withCopysSnapshot(t, 5, 1)
	live.mixIn(other.bucket)
	live.expectMixtureRefused(archive.Target{Position: 62})
}

func TestARestoreTellsACopysLastSegmentsFromVersion6On(t *testing.T) {
	checkMixtureIsRefusedAt(t, beforeTimelines+1)
	checkMixtureIsRefusedAt(t, beforeTimelines+2)
}

// Version 5 has stored nothing that ties a segment to the one before it.
func TestARestoreTellsACopysLastSegmentsOfVersion5(t *testing.T) {
	knownbug.Open(t, "archive-restore-splices-a-copys-snapshot")
	checkMixtureIsRefusedAt(t, beforeTimelines)
}

func checkMixtureIsRefusedAt(t *testing.T, version vsr.Version) {
	if _, _, err := mixedAt(t, version).restore(archive.Target{Position: 62}); !errors.Is(err, restore.ErrMixed) {
		t.Errorf("at version %d, a restore says %v", version, err)
	}
}

// mixedAt returns a log whose archive has a copy's snapshot and segments through position 52, and then the log's own last segment.
func mixedAt(t *testing.T, version vsr.Version) *fixture {
	live, other := newFixtureAt(t, version), newFixtureAt(t, version)
	live.backUp()
	other.bucket = live.mirror()
	other.backUp()
	other.elections++
	other.pay(5)
	other.backUp()
	other.snapshotNow()
	for _, count := range []int{5, 1} {
		live.pay(count)
		live.must(live.catchUp())
	}
	live.mixIn(other.bucket)
	return live
}

func TestARestoreRefusesTheLogsSegmentAfterACopys(t *testing.T) {
	live, other := withCopysSnapshot(t, 5, 1)
	live.mixIn(other.bucket)
	// The shared snapshot is the base, so the copy's segments are redone too.
	if _, err := restore.NewPlan(t.Context(), live.inventory(), archive.Target{Position: 62}, 2); !errors.Is(err, restore.ErrMixed) {
		t.Errorf("the plan says %v", err)
	}
}

func TestARestoreAcceptsTheSnapshotOfACopyThatHasPaidNothing(t *testing.T) {
	live, other := withTestCopy(t, 0)
	other.snapshotNow()
	live.pay(1)
	live.must(live.catchUp())
	live.mixIn(other.bucket)
	_, disk, err := live.restore(archive.Target{Position: 12})
	live.must(err)
	live.endsAt(disk, 12)
}

func TestVerifyReportsACopysObjectsBesideTheLogs(t *testing.T) {
	for _, entries := range [][]int{{5, 1}, {2, 3, 1}} {
		live, other := withCopysSnapshot(t, entries...)
		live.addMissing(other)
		if len(live.problems()) == 0 {
			t.Errorf("with segments of %v entries, the archive has no problem", entries)
		}
	}
}

func TestVerifyReportsTheLogsSegmentAfterACopys(t *testing.T) {
	live, other := withCopysSnapshot(t, 5, 1)
	live.mixIn(other.bucket)
	if len(live.problems()) == 0 {
		t.Error("the archive has no problem")
	}
}

// Both branches have archived the last shared segment, each under its own signature, and the copy's descriptor has overwritten the log's.
func TestARestoreAcceptsACopysDescriptorOfASharedSegment(t *testing.T) {
	live, other := newFixture(t, 1024), newFixture(t, 1024)
	live.backUp()
	other.bucket = live.mirror()
	other.backUp()
	payment := ledger.Op{ID: ledger.ID{15: 99}, Kind: ledger.Transfer, Debit: bank, Credit: alice, Amount: 1}
	for _, f := range []*fixture{live, other} {
		f.execute(vsr.Entry{Kind: vsr.KindOperations}, payment.Append(nil))
		f.pay(0)
	}
	other.signAgain()
	other.backUp()
	other.snapshotNow()
	live.must(live.catchUp())
	live.pay(1)
	live.must(live.catchUp())
	live.mixIn(other.bucket)
	_, disk, err := live.restore(archive.Target{Position: 13})
	live.must(err)
	live.endsAt(disk, 13)
}

func TestARestoreRefusesACopysSegmentAfterALaterElection(t *testing.T) {
	live, other := withCopysSnapshot(t, 5)
	for range 20 {
		live.signAgain()
	}
	live.pay(1)
	live.must(live.catchUp())
	live.mixIn(other.bucket)
	live.expectMixtureRefused(archive.Target{Position: 62})
}
