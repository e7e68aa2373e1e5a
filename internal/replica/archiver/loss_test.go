package archiver

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/archive/bucket"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/testing/membucket"
)

// mirror returns a copy of the bucket as it is now.
func (f *fixture) mirror() *membucket.Bucket {
	mirror := new(membucket.Bucket)
	for _, name := range f.bucket.Names() {
		data := f.bucket.Object(name)
		f.must(mirror.Create(f.Context(), name, bytes.NewReader(data), int64(len(data))))
	}
	return mirror
}

// lose deletes every object whose name has some text.
func (f *fixture) lose(text string) {
	for _, name := range f.bucket.Names() {
		if strings.Contains(name, text) {
			f.must(f.bucket.Delete(f.Context(), name))
		}
	}
}

// releaseAll stands for an uploader that finds all archived history intact.
func (f *fixture) releaseAll() {
	if p := f.machine.State().Settings.Archive.Progress; f.machine.RemembersArchives() {
		f.execute(vsr.Entry{Kind: vsr.KindArchive}, statemachine.ArchiveNote{Released: p.Through, Serial: p.Serial}.Encode())
	}
}

// expireAll lets all history expire by age.
func (f *fixture) expireAll() {
	next := f.machine.State().Settings.Successor(1)
	next.RetainAge = time.Hour
	f.execute(vsr.Entry{Kind: vsr.KindSettings}, next.Encode())
	for range 3 {
		f.releaseAll()
		f.idle = 2 * time.Hour
		f.pay(0)
	}
	if state := f.machine.State(); state.Oldest <= state.Position {
		f.Fatalf("positions %d to %d are still retained", state.Oldest, state.Position)
	}
}

func TestABucketThatWentBackGetsWhatItLacksAgain(t *testing.T) {
	f := newFixture(t, 0)
	f.pay(5)
	f.backUp()
	mirror := f.mirror()
	f.pay(5)
	f.backUp()
	f.bucket = mirror
	f.pay(5)
	f.backUp()
	if problems := f.problems(); len(problems) > 0 {
		t.Errorf("after a backup, the archive has %v", problems)
	}
	f.restoresTo(f.machine.State().Position)
}

func TestABackupCanBeRestoredWhicheverObjectWasLostBeforeIt(t *testing.T) {
	for i, count := 0, 1; i < count; i++ {
		f := archivedEvery(t, 0)
		names := f.bucket.Names()
		count = len(names)
		if strings.HasPrefix(names[i], "logs/") {
			continue // then no backup succeeds
		}
		f.lose(names[i])
		f.backUp()
		if _, _, err := f.restore(archive.Target{}); err != nil {
			t.Errorf("a backup after the loss of %s cannot be restored: %v", names[i], err)
		}
	}
}

func TestNothingExpiresThatABucketIsFoundToLack(t *testing.T) {
	f := newFixture(t, 4096)
	f.backUp()
	mirror := f.mirror()
	f.pay(5)
	f.must(f.catchUp())
	f.bucket = mirror
	f.bucket.Fail = func(name string) error {
		if strings.Contains(name, "/blobs/") {
			return fmt.Errorf("no room for %s", name)
		}
		return nil
	}
	if f.catchUp() == nil {
		t.Error("an idle cluster does not notice the loss")
	}
	f.pay(50)
	f.pay(0)
	if oldest := f.machine.State().Oldest; oldest > 3 {
		t.Errorf("history begins at %d, and the bucket ends at 2", oldest)
	}
}

func TestABucketThatWentBackBeyondRetentionStopsBackupsAndStaysALoss(t *testing.T) {
	f := newFixture(t, 1024)
	f.backUp()
	mirror := f.mirror()
	f.pay(30)
	f.backUp()
	f.pay(0)
	f.bucket = mirror
	if err := f.catchUp(); !strings.Contains(fmt.Sprint(err), "archive repair") {
		t.Errorf("archiving says %v", err)
	}
	f.configure(func(a *statemachine.Archive) { a.Restarts++ })
	f.must(f.catchUp())
	if problems := f.problems(); !strings.Contains(fmt.Sprint(problems), "positions 3 to") {
		t.Errorf("after a repair, the problems are %v", problems)
	}
	f.restoresTo(f.machine.State().Position)
}

func TestARepairGivesUpNoLostHistory(t *testing.T) {
	for _, quiet := range []bool{false, true} {
		f := archived(t)
		if quiet {
			f.expireAll()
		}
		f.backUp()
		found, last := f.inventory(), f.machine.State().Oldest-1
		name := found.SegmentName(found.Overlapping(archive.Range{First: last, Last: last})[0])
		f.lose(name)
		f.configure(func(a *statemachine.Archive) { a.Restarts++ })
		for range 2 {
			f.must(f.catchUp())
			if problems := f.problems(); !strings.Contains(fmt.Sprint(problems), name) {
				t.Errorf("after a repair, the problems are %v, and %s is lost", problems, name)
			}
			f.pay(1)
		}
	}
}

func TestANewArchiveOfALogThatRetainsNothingIsSound(t *testing.T) {
	f := archived(t)
	f.expireAll()
	f.bucket = new(membucket.Bucket)
	f.configure(func(a *statemachine.Archive) { a.URL = "other:" })
	f.must(f.catchUp())
	if problems := f.problems(); len(problems) > 0 {
		t.Errorf("the new archive has %v", problems)
	}

	// Earlier builds wrote no gap here, and left the progress at position zero.
	f.lose("/gaps/")
	old := f.machine.State().Settings.Archive.Progress
	old.Serial, old.From, old.Through = old.Serial+1, 0, 0
	f.execute(vsr.Entry{Kind: vsr.KindArchive}, old.Encode())
	f.backUp()
	if problems := f.problems(); len(problems) > 0 {
		t.Errorf("after an upgrade and a backup, the archive has %v", problems)
	}
}

func TestAPredecessorThatIsGoneWithoutATraceIsALoss(t *testing.T) {
	for _, begun := range []bool{true, false} {
		restored := archived(t).restoresTo(655)
		if begun {
			restored.backUp()
		}
		old := vsr.LogID{7}.String()
		restored.lose(old)
		restored.backUp()
		if problems := restored.problems(); !strings.Contains(fmt.Sprint(problems), old) {
			t.Errorf("without the first log, the problems are %v; the second had begun: %t", problems, begun)
		}
	}
}

func TestARestoredLogInANewBucketInheritsNothing(t *testing.T) {
	restored := archived(t).restoresTo(655)
	restored.bucket = new(membucket.Bucket)
	restored.configure(func(a *statemachine.Archive) { a.URL = "other:" })
	restored.must(restored.catchUp())
	if problems := restored.problems(); len(problems) > 0 {
		t.Errorf("the new archive has %v", problems)
	}
}

func TestAPruningGivesUpWhatIsLostBeforeItsPoint(t *testing.T) {
	own, inherited := archived(t), archived(t).restoresTo(655)
	own.backUp()
	found := own.inventory()
	for _, r := range found.Overlapping(archive.Range{First: 1, Last: own.pruning().Through}) {
		own.lose(found.SegmentName(r))
	}
	inherited.backUp()
	inherited.pay(30)
	inherited.backUp()
	inherited.backUp()
	inherited.lose(vsr.LogID{7}.String())
	for _, f := range []*fixture{own, inherited} {
		before := f.problems()
		f.must(f.pruning().Run(t.Context()))
		if after := f.problems(); len(before) == 0 || len(after) > 0 {
			t.Errorf("the problems were %v before a pruning, and are %v after it", before, after)
		}
	}
}

func (f *fixture) pruning() archive.Pruning {
	found := f.inventory()
	plan, err := found.PlanPruning(f.Context(), archive.Point{Position: found.End()})
	f.must(err)
	return plan
}

// A fullBucket has room for a fixed number of objects.
type fullBucket struct {
	*membucket.Bucket
	capacity int
}

func (b fullBucket) Create(ctx context.Context, name string, body bucket.Body, size int64) error {
	if len(b.Names()) >= b.capacity {
		return syscall.ENOSPC
	}
	return b.Bucket.Create(ctx, name, body, size)
}

func TestAFullBucketCanBePruned(t *testing.T) {
	f := archivedEvery(t, 0)
	found := f.inventory()
	found.Bucket = fullBucket{f.bucket, len(f.bucket.Names())}
	plan, err := found.PlanPruning(t.Context(), archive.Point{Position: 650})
	f.must(err)
	f.must(plan.Run(t.Context()))
	if first := f.inventory().Segments[0].First; first == 1 || len(f.problems()) > 0 {
		t.Errorf("history begins at %d, and the problems are %v", first, f.problems())
	}
}
