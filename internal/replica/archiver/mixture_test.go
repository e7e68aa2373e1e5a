package archiver

import (
	"bytes"
	"errors"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/archive/history"
	oldreads "github.com/ledgerlog/ledgerlog/internal/archive/history/archived"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/testing/membucket"
)

// mixIn copies another bucket's objects over the archive's.
func (f *fixture) mixIn(other *membucket.Bucket) {
	for _, name := range other.Names() {
		data := other.Object(name)
		f.must(f.bucket.Replace(f.Context(), name, bytes.NewReader(data), int64(len(data))))
	}
}

// signAgain begins a view, and gives the log a signature of that view.
func (f *fixture) signAgain() {
	f.elections++
	f.execute(vsr.Entry{Kind: vsr.KindArchive}, statemachine.ArchiveNote{Mark: f.machine.State().Settings.Archive.Progress.Mark}.Encode())
}

func (f *fixture) forgetSignatures() {
	for range statemachine.MaxAnnounced {
		f.signAgain()
	}
}

func (f *fixture) expectID(p ledger.Position, want ledger.ID, cache *oldreads.Cache) {
	f.Helper()
	if id, err := f.idAt(p, cache); id != want || err != nil {
		f.Errorf("position %d has %v, with %v; want %v", p, id, err, want)
	}
}

// withLongerHistory returns a log that has archived far more than its test copy, and the id at its position 3.
func withLongerHistory(t *testing.T) (live, other *fixture, third ledger.ID) {
	live, other = withTestCopy(t, 5)
	live.pay(5)
	live.pay(20)
	third, err := live.idAt(3, oldreads.NewCache())
	live.must(err)
	live.backUp()
	return live, other, third
}

func TestNoOldReadIsServedFromAMixtureOfTwoBuckets(t *testing.T) {
	live, other, want := withLongerHistory(t)
	live.expireAll()
	own, cache := live.mirror(), oldreads.NewCache()
	live.mixIn(other.bucket)
	if id, err := live.idAt(3, cache); !errors.Is(err, archive.ErrForked) {
		t.Errorf("position 3 has %v for %v, with %v", id, want, err)
	}
	live.mixIn(own)
	live.expectID(3, want, cache)
}

func TestNoOldReadIsServedFromAMixtureThatNoSignatureCanJudge(t *testing.T) {
	for name, age := range map[string]func(*fixture) *fixture{
		"many elections later": func(f *fixture) *fixture {
			f.forgetSignatures()
			return f
		},
		"after a restore": func(f *fixture) *fixture { return f.restoresTo(f.machine.State().Position) },
	} {
		live, other, want := withLongerHistory(t)
		live.expireAll()
		live.backUp()
		live = age(live)
		live.backUp()
		live.mixIn(other.bucket)
		if id, err := live.idAt(3, oldreads.NewCache()); err == nil && id != want {
			t.Errorf("%s, position 3 has %v, want %v", name, id, want)
		}
	}
}

func TestASegmentIsStillReadOnceItsSignatureIsForgotten(t *testing.T) {
	live, _, want := withLongerHistory(t)
	live.expireAll()
	live.forgetSignatures()
	live.expectID(3, want, oldreads.NewCache())
}

func TestBothBranchesReadASegmentFromBeforeTheirFork(t *testing.T) {
	checkSharedSegment(newFixture(t, 1024), newFixture(t, 1024))
}

func TestBothBranchesReadASegmentFromBeforeOnlyOneWasUpgraded(t *testing.T) {
	live, other := newFixtureAt(t, beforeTimelines), newFixtureAt(t, beforeTimelines)
	live.pay(0)
	other.pay(0)
	other.upgrade()
	checkSharedSegment(live, other)
}

// checkSharedSegment lets the other branch be the first to archive the two positions that the branches share.
func checkSharedSegment(live, other *fixture) {
	other.bucket = live.bucket
	other.elections++
	other.backUp()
	other.lose("/snapshots/")
	other.lose("/batches/") // or a restore would miss that snapshot
	live.backUp()
	for _, f := range []*fixture{live, other} {
		f.expireAll()
		f.expectID(2, alice, oldreads.NewCache())
	}
}

func TestACopysDescriptorOfSharedHistoryIsSignedBeforeThatHistoryExpires(t *testing.T) {
	live, other := newFixture(t, 1024), newFixture(t, 1024)
	other.elections++
	other.backUp()
	live.backUp()
	other.lose("logs/")
	other.lose("/signatures/")
	live.mixIn(other.bucket)
	for range 3 {
		live.pay(20)
		live.backUp()
	}
	if oldest := live.machine.State().Oldest; oldest <= 2 {
		t.Fatalf("history is retained from position %d", oldest)
	}
	live.expectID(2, alice, oldreads.NewCache())
}

// addSegments adds another bucket's segments from a position on to the archive, and replaces nothing.
func (f *fixture) addSegments(other *fixture, from ledger.Position) {
	found := other.inventory()
	for _, r := range found.Segments {
		if name := found.SegmentName(r); r.First >= from && f.bucket.Object(name) == nil {
			data := other.bucket.Object(name)
			f.must(f.bucket.Create(f.Context(), name, bytes.NewReader(data), int64(len(data))))
		}
	}
}

// outwait makes all further records later than another branch's.
func (f *fixture) outwait(other *fixture) {
	for f.machine.State().Applied.Time < other.machine.State().Applied.Time {
		f.pay(0)
	}
}

// expectEachFoundByTime searches for the last record of each of some segments, as an old read does.
func (f *fixture) expectEachFoundByTime(segments []archive.Range) {
	f.Helper()
	log, bucket := f.machine.Past().Archive(), f.inventory().Archive
	reader := oldreads.Reader{
		Context: f.Context(), Archive: bucket, Mark: log.Progress.Mark, Through: log.Progress.Through, Log: log, Cache: oldreads.NewCache(),
	}
	for _, want := range segments {
		s, err := bucket.Segment(f.Context(), want)
		f.must(err)
		f.must((&history.View{Retained: f.machine.Past(), Archive: reader}).Read(func(v *history.View) error {
			if got, _, err := v.Archive.SegmentAfter(s.LastTime - 1); archive.Range(got) != want || err != nil {
				f.Errorf("the time of position %d leads to %v, with %v", want.Last, got, err)
			}
			return nil
		}))
	}
}

func TestASearchByTimeBelievesNoCopysSegmentBeyondTheProgress(t *testing.T) {
	live, other := withTestCopy(t, 5)
	other.pay(20)
	other.pay(20)
	other.backUp()
	live.outwait(other)
	for range 25 {
		live.pay(1)
	}
	live.backUp()
	own := live.inventory()
	live.addSegments(other, own.End()+1)
	live.expectEachFoundByTime(own.Segments)
}

func TestASearchByTimeBelievesNoCopysSegmentInASkippedRange(t *testing.T) {
	live, other := withTestCopy(t, 5)
	other.pay(20)
	other.backUp()
	live.outwait(other)
	for range 5 {
		live.pay(1)
	}
	live.backUp()
	skipped := live.inventory().End() + 1
	live.pay(20)
	live.skipAll()
	live.pay(1)
	live.backUp()
	own := live.inventory()
	live.addSegments(other, skipped)
	live.expectEachFoundByTime(own.Segments)
}

func TestACopysSegmentThatOutlastsASkippedRangeHidesNothingAfterIt(t *testing.T) {
	live, other := withTestCopy(t, 5)
	live.pay(1)
	live.skipAll()
	first := live.machine.State().Position + 1
	live.pay(5)
	want, err := live.idAt(first, oldreads.NewCache())
	live.must(err)
	live.backUp()
	live.expireAll()
	live.addSegments(other, 3)
	live.expectID(first, want, oldreads.NewCache())
}
