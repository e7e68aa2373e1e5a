package archiver

import (
	"errors"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	oldreads "github.com/ledgerlog/ledgerlog/internal/archive/history/archived"
	"github.com/ledgerlog/ledgerlog/internal/archive/restore"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

const beforeHashes = checkpoint.HashesVersion - 1

// withThinnedHistory returns a log at a version, which has archived and thinned positions 1 to 302, and the ids there.
// It also returns a copy that has archived its own positions 3 to 52, in segments with the same ranges.
func withThinnedHistory(t *testing.T, version vsr.Version) (live, other *fixture, ids []ledger.ID) {
	live, other = newFixtureAt(t, version), newFixtureAt(t, version)
	live.backUp()
	other.bucket = live.mirror()
	other.backUp()
	other.elections++
	other.pay(5)
	other.backUp()
	for _, entries := range []int{5, 20, 5} {
		live.pay(entries)
	}
	for p := range live.machine.Last() {
		id, err := live.idAt(p+1, oldreads.NewCache())
		live.must(err)
		ids = append(ids, id)
	}
	live.backUp()
	live.thinAll()
	return live, other, ids
}

func (f *fixture) thinAll() {
	f.expireAll()
	f.backUp()
	if m := f.manifest(); m.FirstRecord() != m.End() {
		f.Fatalf("records remain from position %d", m.FirstRecord())
	}
}

func (f *fixture) manifest() *checkpoint.Manifest {
	m, err := checkpoint.Read(f.machine.Storage().Blobs(), f.machine.State().Checkpoint.Manifest)
	f.must(err)
	return m
}

// finalise raises the log to the newest version, and audits until no backfill is left. It returns the last audit's error.
func (f *fixture) finalise() (err error) {
	for f.machine.State().Applied.Roster.Version < checkpoint.HashesVersion {
		f.upgrade()
	}
	for before := ledger.Position(0); before != f.manifest().FirstHashed(); {
		before, err = f.manifest().FirstHashed(), f.catchUp()
	}
	return err
}

func (f *fixture) expectIDs(first ledger.Position, ids []ledger.ID) {
	f.Helper()
	cache := oldreads.NewCache()
	for i, id := range ids {
		f.expectID(first+ledger.Position(i), id, cache)
	}
}

// overwriteSegments copies another branch's segments over the archive's, and nothing that would expose the whole bucket.
func (f *fixture) overwriteSegments(other *fixture) {
	for _, kind := range []string{"/snapshots/", "/signatures/", "/batches/"} {
		other.lose(kind)
	}
	f.mixIn(other.bucket)
}

func TestFinalisingTakesInTheHashesOfExpiredHistory(t *testing.T) {
	for _, version := range []vsr.Version{beforeTimelines, beforeHashes} {
		live, other, ids := withThinnedHistory(t, version)
		if version == beforeTimelines {
			live.upgrade()
		}
		live.forgetSignatures()
		live.pay(1)
		live.backUp()
		live.expectIDs(1, ids)
		own := live.mirror()
		live.upgrade()
		live.overwriteSegments(other)
		if id, err := live.idAt(3, oldreads.NewCache()); !errors.Is(err, archive.ErrNoHashYet) {
			t.Errorf("after version %d and before the backfill, position 3 has %v, with %v", version, id, err)
		}
		live.mixIn(own)

		live.must(live.finalise())
		live.expectIDs(1, ids)
		if !live.machine.Past().Hashes().IsComplete() {
			t.Errorf("the hashes begin at position %d", live.manifest().FirstHashed())
		}
		live.overwriteSegments(other)
		if id, err := live.idAt(3, oldreads.NewCache()); !errors.Is(err, archive.ErrForked) {
			t.Errorf("after version %d, position 3 has %v, with %v", version, id, err)
		}
	}
}

func TestABackfillTakesInNoCopysSegment(t *testing.T) {
	for name, mix := range map[string]func(live, other *fixture){
		"in place of the log's": (*fixture).overwriteSegments,
		"overlapping the log's": func(live, other *fixture) {
			other.pay(1)
			other.backUp()
			live.addSegments(other, 53)
		},
	} {
		live, other, ids := withThinnedHistory(t, beforeHashes)
		live.forgetSignatures()
		live.pay(1)
		live.backUp()
		own := live.mirror()
		mix(live, other)
		if err := live.finalise(); !errors.Is(err, archive.ErrForked) || live.manifest().FirstHashed() < 53 {
			t.Errorf("with a segment %s, the hashes begin at position %d, with %v", name, live.manifest().FirstHashed(), err)
		}
		live.pay(1)
		_ = live.catchUp()
		if state := live.machine.State(); state.Settings.Archive.Progress.Through != state.Position {
			t.Errorf("with a segment %s, new history is not archived", name)
		}
		live.bucket = own
		live.must(live.finalise())
		live.expectIDs(1, ids)
		if first := live.manifest().FirstHashed(); first != 1 {
			t.Errorf("without the segment %s, the hashes begin at position %d", name, first)
		}
	}
}

func TestASegmentThatABackfillHasMissedIsReadOnceItIsPutBack(t *testing.T) {
	live, _, ids := withThinnedHistory(t, beforeHashes)
	own, found := live.mirror(), live.inventory()
	live.lose(found.SegmentName(found.Segments[4]))
	live.must(live.finalise())
	live.mixIn(own)
	live.expectIDs(1, ids)
	if m := live.manifest(); m.FirstHashed() != 1 || !m.Hashes.HasBlanks {
		t.Errorf("the table is %+v", m.Hashes)
	}
}

func TestABackfillTakesInAnEarlierLogsHistory(t *testing.T) {
	old, other, ids := withThinnedHistory(t, beforeHashes)
	live := old.restoresTo(old.machine.Last())
	live.backUp()
	live.must(live.finalise())
	live.expectIDs(1, ids)
	live.overwriteSegments(other)
	if id, err := live.idAt(3, oldreads.NewCache()); !errors.Is(err, archive.ErrForked) {
		t.Errorf("position 3 has %v, with %v", id, err)
	}
}

func TestTheHashesOutlastARestoreAndASalvage(t *testing.T) {
	for name, continued := range map[string]func(*fixture) *fixture{
		"restore":             func(f *fixture) *fixture { return f.restoresTo(f.machine.Last()) },
		"restore to the past": func(f *fixture) *fixture { return f.restoresTo(195) },
		"salvage": func(f *fixture) *fixture {
			f.salvageAs(8)
			return f
		},
	} {
		old, _, ids := withThinnedHistory(t, checkpoint.HashesVersion)
		sealed := old.inventory()
		live := continued(old)
		live.backUp()
		live.thinAll()
		live.expectIDs(1, ids[:live.machine.Last()])
		hashes := live.machine.Past().Hashes()
		for _, r := range sealed.Segments {
			s, err := sealed.Segment(t.Context(), r)
			live.must(err)
			if got, err := hashes.At(r.First); r.Last <= live.machine.Last() && got != s.Sealed() {
				t.Errorf("after a %s, the log lists %v for %v, with %v", name, got, s.Sealed(), err)
			}
		}
	}
}

func TestACopysGapExplainsNoLoss(t *testing.T) {
	for name, giveUp := range map[string]func(*fixture){
		"skip": (*fixture).skipAll,
		"pruning": func(f *fixture) {
			f.backUp()
			f.thinAll()
			f.pruneBefore(archive.Target{})
		},
	} {
		live, other, _ := withThinnedHistory(t, checkpoint.HashesVersion)
		other.pay(20)
		giveUp(other)
		other.backUp()
		for _, object := range other.bucket.Names() {
			if !strings.Contains(object, "/gaps/") {
				other.lose(object)
			}
		}
		found := live.inventory()
		lost, err := found.SegmentAt(t.Context(), 100)
		live.must(err)
		live.lose(found.SegmentName(lost.Range))
		live.mixIn(other.bucket)
		_, err = live.idAt(100, oldreads.NewCache())
		if _, expired := errors.AsType[*storage.ExpiredError](err); expired || !archive.IsLost(err) || len(live.problems()) == 0 || len(live.inventory().Gaps) == 0 {
			t.Errorf("after a copy's %s, a read says %v, and the archive has the problems %v", name, err, live.problems())
		}
	}
}

func TestOldReadsPassOverACopysSegmentsBesideTheLogs(t *testing.T) {
	live, other, ids := withThinnedHistory(t, checkpoint.HashesVersion)
	own := live.inventory()
	for range 5 {
		other.pay(1)
	}
	other.backUp()
	live.addSegments(other, 53)
	if len(live.inventory().Segments) == len(own.Segments) {
		t.Fatal("the copy has added no segment")
	}
	live.expectIDs(1, ids)
	live.expectEachFoundByTime(own.Segments)
}

func TestARestoreRefusesACopysSnapshotThatRetainsNoSegment(t *testing.T) {
	live, other := withTestCopy(t, 5)
	other.thinAll()
	for _, entries := range []int{5, 1} {
		live.pay(entries)
		live.must(live.catchUp())
	}
	other.lose("/segments/")
	live.mixIn(other.bucket)
	live.lose(live.inventory().SegmentName(live.inventory().Overlapping(archive.Range{First: 52, Last: 52})[0]))
	live.expectMixtureRefused(archive.Target{Position: 62})
}

func TestARestoreRefusesACopysSegmentsThatALaterSnapshotHasThinned(t *testing.T) {
	live, other := withTestCopy(t, 5)
	live.pay(5)
	live.pay(1)
	live.must(live.catchUp())
	live.expireAll()
	live.backUp()
	live.overwriteSegments(other)
	live.expectMixtureRefused(archive.Target{Position: 30})
	if len(live.problems()) == 0 {
		t.Error("the archive has no problem")
	}
}

func TestARestoreRefusesACopyOfAnEarlierLog(t *testing.T) {
	live, other := withTestCopy(t, 5)
	live.pay(5)
	live.must(live.catchUp())
	live.expireAll()
	live.salvageAs(8)
	live.pay(1)
	live.backUp()
	_, _, err := live.restore(archive.Target{Position: 52})
	live.must(err)
	live.overwriteSegments(other)
	live.expectMixtureRefused(archive.Target{Position: 52})
}

func TestVerifyReportsACopysHistoryThatHasNoChainToTheLogs(t *testing.T) {
	live, other := withTestCopy(t, 5)
	live.pay(5)
	live.must(live.catchUp())
	live.pay(5)
	live.skipAll()
	live.backUp()
	if problems := live.problems(); len(problems) > 0 {
		t.Fatal(problems)
	}
	live.overwriteSegments(other)
	if len(live.problems()) == 0 {
		t.Error("the archive has no problem")
	}
}

func TestADescriptorThatIsUploadedAgainNamesItsPredecessor(t *testing.T) {
	f := newFixture(t, 0)
	f.pay(20)
	f.backUp()
	found := f.inventory()
	f.lose(found.SegmentName(found.Segments[3]))
	f.backUp()
	segments, errs := found.Describe(t.Context(), found.Segments)
	f.must(errors.Join(errs...))
	if segments[3].Previous != segments[2].Anchor() {
		t.Errorf("the segment follows %v, want %v", segments[3].Previous, segments[2].Anchor())
	}
}

func TestAPlanCountsNoPaymentOfACopyAsUndone(t *testing.T) {
	for name, snapshotted := range map[string]bool{"before the newest snapshot": true, "after the newest snapshot": false} {
		live, other := withTestCopy(t, 1)
		other.pay(4)
		other.must(other.catchUp())
		live.pay(7)
		live.must(live.catchUp())
		want := int64(0)
		if snapshotted {
			live.snapshotNow()
			live.pay(3)
			live.must(live.catchUp())
			want = 100
		}
		live.addSegments(other, 3)
		plan, err := restore.NewPlan(t.Context(), live.inventory(), archive.Target{Position: 2}, math.MaxInt64)
		live.must(err)
		if u := plan.Undone; u.Payments != want || errors.Is(errors.Join(u.Uncounted...), restore.ErrMixed) == snapshotted {
			t.Errorf("with a fork %s, %d payments are undone, want %d; uncounted: %v", name, u.Payments, want, u.Uncounted)
		}
	}
}

func TestAfterASkipTheHashesJudgeWhatVersion5HadBegun(t *testing.T) {
	for name, own := range map[string]bool{"its own batch": true, "a copy's batch": false} {
		live, other := newFixtureAt(t, beforeTimelines), newFixtureAt(t, beforeTimelines)
		other.bucket = live.bucket
		live.backUp()
		other.backUp()
		for seed, f := range []*fixture{live, other} {
			f.payDated(rand.New(rand.NewPCG(uint64(seed), 1)))
			f.pay(0)
		}
		writer := map[bool]*fixture{true: live, false: other}[own]
		uploaded, err := writer.task(live.bucket, uploading, Batch{})
		live.must(err)
		_, err = writer.task(live.bucket, verifying, uploaded.Batch)
		live.must(err)
		live.upgrade()
		live.upgrade()
		live.skipAll()
		if err := live.catchUp(); own && err != nil || !own && !errors.Is(err, archive.ErrForked) {
			t.Errorf("after %s, archiving says %v", name, err)
		}
	}
}

func TestARestoreToATimeBelievesNoCopysTimes(t *testing.T) {
	for name, entries := range map[string]int{"in place of": 1, "beside": 2} {
		live, other := withTestCopy(t, 0)
		live.pay(1)
		target := archive.Target{Time: time.Unix(0, live.clock())}
		live.snapshotNow()
		other.outwait(live)
		other.pay(entries)
		other.must(other.catchUp())
		live.overwriteSegments(other)
		plan, err := restore.NewPlan(t.Context(), live.inventory(), target, math.MaxInt64)
		if !errors.Is(err, restore.ErrMixed) {
			live.must(err)
			t.Errorf("with a copy's later segment %s the log's, the restore ends at position %d", name, plan.Target)
		}
	}
}

func TestARestoreToTheForkTakesNoCopysSettings(t *testing.T) {
	live, other := withTestCopy(t, 0)
	other.set(func(s *statemachine.Settings) { s.MaxAccounts = 7 })
	for _, f := range []*fixture{live, other} {
		f.pay(1)
		f.snapshotNow()
	}
	live.overwriteSegments(other)
	plan, _, err := live.restore(archive.Target{Position: 2})
	live.must(err)
	if plan.Settings.MaxAccounts != 0 {
		t.Errorf("the restored log allows %d accounts", plan.Settings.MaxAccounts)
	}
}

// The cluster shortens retention, refuses an id as expired, and is lost before another snapshot is archived.
func TestARestoreBeforeVersion6RunsNoIDThatAnUnrecordedChangeHadExpired(t *testing.T) {
	f := newFixtureAt(t, beforeTimelines)
	f.set(func(s *statemachine.Settings) { s.RetainBytes = 0 })
	_, unused := f.payDated(rand.New(rand.NewPCG(1, 1)))
	f.backUp()
	f.expireAll()
	f.pay(1)
	f.problem = "an upload has failed, so segments go alone"
	uploaded, err := f.task(f.bucket, uploading, Batch{})
	f.must(err)
	_, err = f.task(f.bucket, verifying, uploaded.Batch)
	f.must(err)
	restored, plan := f.restoredAs(8, archive.Target{}, f.clock())
	if !f.isExpired(unused) || !restored.isExpired(unused) || plan.Settings.RetainAge != 0 {
		t.Errorf("the id's expiry is %v, and after a restore with %+v it is %v", f.isExpired(unused), plan.Settings, restored.isExpired(unused))
	}
}

func TestAPruningKeepsNoCopysSnapshotInPlaceOfTheLogs(t *testing.T) {
	live, other := withCopysSnapshot(t, 5, 1)
	live.snapshotNow()
	live.addMissing(other)
	if plan, err := live.inventory().PlanPruning(t.Context(), archive.Point{Position: 60}); err == nil {
		t.Errorf("the plan deletes %d snapshots, and keeps the one at position %d", plan.Snapshots, plan.Restorable)
	}
	live.pruneBefore(archive.Target{})
}

// No backfill can give hashes to history that is gone, and a restored log knows no signature of its predecessor.
func TestNoCopysSegmentIsServedForHistoryThatWasPrunedBeforeTheUpgrade(t *testing.T) {
	for _, restored := range []bool{false, true} {
		live, other, ids := withThinnedHistory(t, beforeHashes)
		live.pay(1)
		live.backUp()
		own := live.mirror()
		live.pruneBefore(archive.Target{})
		live.forgetSignatures()
		live.pay(1)
		live.backUp()
		if restored {
			live = live.restoresTo(live.machine.Last())
			live.backUp()
		}
		live.must(live.finalise())
		live.snapshotNow()
		live.overwriteSegments(other)
		want := archive.ErrInGap
		if restored {
			want = archive.ErrNoHashYet // the gap is the predecessor's, and no backfill looks within such a gap
		}
		if id, err := live.idAt(3, oldreads.NewCache()); !errors.Is(err, want) {
			t.Errorf("restored %v: position 3 has %v, with %v, and the log's was %v", restored, id, err, ids[2])
		}
		if !restored {
			if _, _, err := live.restore(archive.Target{Position: 30}); !errors.Is(err, archive.ErrInGap) {
				t.Errorf("a restore to a pruned position says %v", err)
			}
		}

		// An operator undoes the pruning, from the bucket's versions.
		live.mixIn(own)
		live.lose(vsr.LogID{7}.String() + "/gaps/")
		live.must(live.finalise())
		live.expectIDs(1, ids)
	}
}

// withCopysGapOfVersion6 returns a log whose archive has a copy's gap, which has no hash, and the ids from position 1 on.
func withCopysGapOfVersion6(t *testing.T) (*fixture, []ledger.ID) {
	live, other, ids := withThinnedHistory(t, beforeHashes)
	live.must(live.finalise())
	other.pay(20)
	other.backUp()
	other.thinAll()
	other.pruneBefore(archive.Target{})
	for _, name := range other.bucket.Names() {
		if strings.Contains(name, "/gaps/") {
			live.overwrite(name, other.bucket.Object(name))
		}
	}
	return live, ids
}

func TestACopysGapOfVersion6HidesNoSegment(t *testing.T) {
	live, ids := withCopysGapOfVersion6(t)
	live.expectIDs(1, ids)
}

func TestACopysGapOfVersion6ExplainsNoLoss(t *testing.T) {
	knownbug.Open(t, "archive-test-copys-bucket-at-the-same-url-is-served")
	live, _ := withCopysGapOfVersion6(t)
	found := live.inventory()
	lost, err := found.SegmentAt(t.Context(), 100)
	live.must(err)
	live.lose(found.SegmentName(lost.Range))
	_, err = live.idAt(100, oldreads.NewCache())
	if _, expired := errors.AsType[*storage.ExpiredError](err); expired || err == nil {
		t.Errorf("a read of the lost segment says %v", err)
	}
}

// Version 6 would run the ids that the log has forgotten.
func TestARestoreToBeforeAnUpgradeKeepsTheVersion(t *testing.T) {
	live, _, ids := withThinnedHistory(t, beforeHashes)
	live.must(live.finalise())
	live.pay(1)
	live.backUp()
	restored, plan := live.restoredAs(8, archive.Target{Position: 200}, live.clock())
	if version := restored.machine.State().Applied.Roster.Version; plan.TargetVersion != beforeHashes || version != checkpoint.HashesVersion {
		t.Fatalf("history of version %d is restored at version %d", plan.TargetVersion, version)
	}
	restored.pay(1)
	restored.backUp()
	restored.thinAll()
	restored.must(restored.finalise())
	restored.expectIDs(1, ids[:200])
}
