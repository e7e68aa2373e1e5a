package archiver

import (
	"errors"
	"strings"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/archive/history"
	oldreads "github.com/ledgerlog/ledgerlog/internal/archive/history/archived"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

// idAt reads the id at a position as a replica does, from the archive if need be.
func (f *fixture) idAt(p ledger.Position, cache *oldreads.Cache) (id ledger.ID, _ error) {
	past := f.machine.Past()
	log := past.Archive()
	view := history.View{Retained: past, Archive: oldreads.Reader{
		Context: f.Context(), Archive: f.inventory().Archive, Mark: log.Progress.Mark, Through: log.Progress.Through, Log: log, Cache: cache,
	}}
	err := view.Read(func(v *history.View) error {
		records, _, err := v.Records(ledger.Selection{}, p, 1)
		if err == nil {
			id = records[0].Op.ID
		}
		return err
	})
	return id, err
}

// withTestCopy returns a log of two positions, and a copy that has archived some more entries to its own copy of the bucket.
func withTestCopy(t *testing.T, entries int) (live, other *fixture) {
	live, other = newFixture(t, 1024), newFixture(t, 1024)
	live.backUp()
	other.bucket = live.mirror()
	other.backUp()
	other.elections++
	other.pay(entries)
	other.backUp()
	return live, other
}

func TestNoOldReadIsServedFromATestCopysBucket(t *testing.T) {
	for _, entries := range []int{5, 20, 40} { // the copy ends before, with and after the log
		live, other := withTestCopy(t, entries)
		live.pay(20)
		cache, own := oldreads.NewCache(), live.bucket
		want, err := live.idAt(3, cache)
		live.must(err)
		live.backUp()
		live.expireAll()

		live.bucket = other.bucket
		for range 2 { // the first read must leave nothing in the cache
			if id, err := live.idAt(3, cache); !errors.Is(err, archive.ErrForked) {
				t.Errorf("a copy of %d entries gives %v for %v, with %v", entries, id, want, err)
			}
		}
		if err := live.catchUp(); !errors.Is(err, archive.ErrForked) {
			t.Errorf("with a copy of %d entries, archiving says %v", entries, err)
		}
		live.bucket = own
		if id, err := live.idAt(3, cache); id != want {
			t.Errorf("the log's own bucket then gives %v for %v, with %v", id, want, err)
		}
		live.backUp()
	}
}

func TestNoOldReadIsServedFromTheBucketOfACopyThatSignedNothing(t *testing.T) {
	live, other := withTestCopy(t, 5)
	for _, name := range other.bucket.Names() {
		if strings.Contains(name, "/signatures/") { // as before cluster version 6
			other.lose(name)
		}
	}
	live.pay(20)
	live.backUp()
	live.expireAll()
	live.bucket = other.bucket
	if id, err := live.idAt(3, oldreads.NewCache()); !errors.Is(err, archive.ErrForked) {
		t.Errorf("the copy gives %v, with %v", id, err)
	}
	if err := live.catchUp(); !errors.Is(err, archive.ErrForked) {
		t.Errorf("archiving says %v", err)
	}
}

func TestARepairDoesNotJudgeARestoredLogsPredecessorAgain(t *testing.T) {
	live := newFixture(t, 1024)
	live.backUp()
	live.pay(5)
	live.pay(20)
	live.must(live.catchUp())
	live.elections++
	live.pay(5)
	live.must(live.catchUp())
	restored := live.restoresTo(195)
	restored.backUp()
	restored.expireAll()
	for _, r := range live.inventory().Segments {
		restored.lose(live.inventory().SegmentName(r))
	}
	restored.configure(func(a *statemachine.Archive) { a.Restarts++ })
	restored.backUp()
}

func TestOldReadsGoOnAfterATestCopyHasWrittenToTheLogsOwnBucket(t *testing.T) {
	live, other := withTestCopy(t, 5)
	live.expireAll()
	live.bucket = other.bucket
	if id, err := live.idAt(2, oldreads.NewCache()); id != alice || live.machine.State().Oldest <= 2 {
		t.Errorf("with history from %d, position 2 has %v, with %v", live.machine.State().Oldest, id, err)
	}
}

func TestARestoredLogRefusesTheBucketOfACopyThatBeganAfterItsSnapshot(t *testing.T) {
	for _, entries := range []int{5, 40} {
		live, other := withTestCopy(t, entries)
		live.pay(20)
		live.must(live.catchUp())
		restored := live.restoresTo(195)
		restored.skipAll()
		restored.bucket = other.bucket
		if err := restored.catchUp(); !errors.Is(err, archive.ErrForked) {
			t.Errorf("with a copy of %d entries, archiving says %v", entries, err)
		}
		if id, err := restored.idAt(3, oldreads.NewCache()); err == nil {
			t.Errorf("a copy of %d entries gives %v", entries, id)
		}
		restored.bucket = live.bucket
		restored.backUp()
		_, err := restored.idAt(3, oldreads.NewCache())
		restored.must(err)
	}
}

func TestASalvagedLogRefusesACopysBucketThatHasNoSegmentAtItsAnchor(t *testing.T) {
	for name, fault := range map[string]func(other *fixture){
		"skipped": (*fixture).skipAll,
		"lost": func(other *fixture) {
			other.backUp()
			s, err := other.inventory().SegmentAt(t.Context(), 102)
			other.must(err)
			other.lose(other.inventory().SegmentName(s.Range))
			other.expireAll()
		},
	} {
		live, other := withTestCopy(t, 5)
		other.pay(20)
		fault(other)
		other.backUp()
		live.pay(10)
		live.backUp()
		live.expireAll()
		live.salvageAs(8)
		live.bucket = other.bucket
		if err := live.catchUp(); !errors.Is(err, archive.ErrForked) {
			t.Errorf("if the copy has %s that position, archiving says %v", name, err)
		}
	}
}
