package archiver

import (
	"errors"
	"strings"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

var errRefused = errors.New("the bucket refuses this object")

// refuse makes each request fail whose object's name has some text.
func (f *fixture) refuse(text string) {
	f.bucket.Fail = func(name string) error {
		if strings.Contains(name, text) {
			return errRefused
		}
		return nil
	}
}

func TestASkipEndsOnceTheArchiveHasCaughtUp(t *testing.T) {
	f := newFixture(t, 4096)
	f.pay(5)
	f.configure(func(a *statemachine.Archive) { a.SkipThrough = f.machine.State().Position })
	f.must(f.catchUp())
	oldest, err := f.inventory().SegmentAt(t.Context(), 1)
	f.must(err)
	f.lose(f.inventory().BlobName(oldest.Blob))
	f.pay(50)
	f.pay(0)
	f.must(f.catchUp())
	if problems := f.problems(); len(problems) > 0 {
		t.Errorf("the archive has %v", problems)
	}
}

func TestAnUnreadableOldObjectHoldsBackOnlyItsOwnExpiry(t *testing.T) {
	f := newFixture(t, 4096)
	f.pay(2)
	f.pay(2)
	f.backUp()
	second := f.inventory().Segments[1]
	f.refuse(f.inventory().SegmentName(second))
	f.pay(50)
	err := f.catchUp()
	f.pay(0)
	state := f.machine.State()
	if through := state.Settings.Archive.Progress.Through; !errors.Is(err, errRefused) || through != state.Position || state.Oldest != second.First {
		t.Errorf("history is %d to %d, the archive reaches %d, and archiving says %v", state.Oldest, state.Position, through, err)
	}
	f.configure(func(a *statemachine.Archive) { a.SkipThrough = state.Position })
	if oldest := f.machine.State().Oldest; oldest <= second.Last {
		t.Errorf("after a skip, history still begins at %d", oldest)
	}
}

func TestABatchThatWasInterruptedAtVersion5IsNotTakenForAnotherBranch(t *testing.T) {
	f := newFixtureAt(t, beforeTimelines)
	f.backUp()
	f.pay(4)
	f.refuse("/batches/")
	if err := f.catchUp(); !errors.Is(err, errRefused) {
		t.Fatalf("the batch was not interrupted: %v", err)
	}
	f.bucket.Fail = nil
	f.skipAll()
	f.upgrade()
	f.backUp()
	if problems := f.problems(); len(problems) > 0 {
		t.Errorf("the archive has %v", problems)
	}
}

func TestAnInterruptedRepairOfALostOriginGoesOn(t *testing.T) {
	f := archived(t)
	f.expireAll()
	f.lose("logs/")
	f.configure(func(a *statemachine.Archive) { a.Restarts++ })
	f.refuse("/batches/")
	if err := f.catchUp(); !errors.Is(err, errRefused) {
		t.Fatalf("the repair was not interrupted: %v", err)
	}
	f.bucket.Fail = nil
	f.must(f.catchUp())
	if problems := f.problems(); len(problems) > 0 {
		t.Errorf("the archive has %v", problems)
	}
}

func TestASalvagedLogRefusesACopyOfTheBucketOnlyIfAnotherBranchWentOnThere(t *testing.T) {
	for _, want := range []error{archive.ErrForked, nil} {
		live, other := newFixture(t, 1024), newFixture(t, 1024)
		live.backUp()
		other.bucket = live.mirror()
		if want != nil {
			other.backUp()
			other.elections++
			other.pay(5)
			other.backUp()
		}
		live.pay(5)
		live.backUp()
		live.expireAll()
		live.salvageAs(8)
		live.bucket = other.bucket
		live.configure(func(a *statemachine.Archive) { a.URL = "other:" })
		if err := live.catchUp(); !errors.Is(err, want) {
			t.Errorf("archiving says %v, want %v", err, want)
		}
	}
}

func TestAnotherBranchsCopyOfTheBucketIsRefusedAtTheSameURL(t *testing.T) {
	live, other := newFixture(t, 1024), newFixture(t, 1024)
	live.backUp()
	other.bucket = live.mirror()
	other.backUp()
	other.elections++
	for _, f := range []*fixture{other, live} {
		f.pay(5)
		f.backUp()
	}
	live.expireAll()
	live.bucket = other.bucket
	if err := live.catchUp(); !errors.Is(err, archive.ErrForked) {
		t.Errorf("archiving says %v", err)
	}
}

func TestOneDamagedOldObjectDoesNotSendTheArchiveBackOverSoundHistory(t *testing.T) {
	for name, fault := range segmentFaults {
		f := newFixture(t, 4096)
		f.pay(2)
		f.pay(2)
		f.backUp()
		found := f.inventory()
		oldest, err := found.SegmentAt(t.Context(), 1)
		f.must(err)
		fault(f, found.SegmentName(oldest.Range), found.BlobName(oldest.Blob))
		f.pay(50)
		f.configure(func(*statemachine.Archive) {})
		result, err := f.task(f.bucket, uploading, Batch{})
		f.must(err)
		if b := result.Batch; result.Progress.Serial != 0 || b.First != 1 || b.End != oldest.Last+1 {
			t.Errorf("after a %s for %v, the batch is %+v, and the progress goes back to %+v", name, oldest.Range, b, result.Progress)
		}
		f.must(f.catchUp())
		if problems, end := f.problems(), f.inventory().End(); len(problems) > 0 || end != f.machine.State().Position {
			t.Errorf("after a %s, the archive ends at %d, and has %v", name, end, problems)
		}
	}
}
