package archiver

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

func (f *fixture) set(edit func(*statemachine.Settings)) {
	next := f.machine.State().Settings.Successor(1)
	edit(&next)
	f.execute(vsr.Entry{Kind: vsr.KindSettings}, next.Encode())
}

// now returns a time between the last entry and the next.
func (f *fixture) now() archive.Target {
	return archive.Target{Time: time.Unix(0, f.machine.State().Applied.Time+1)}
}

// quietAfter returns a log, and a time after which it took no operation until a short retention had expired all its history.
func quietAfter(t *testing.T) (*fixture, archive.Target) {
	f := newFixture(t, 0)
	f.backUp()
	f.pay(2)
	f.backUp()
	target := f.now()
	f.set(func(s *statemachine.Settings) { s.RetainAge = time.Minute })
	for range 3 {
		f.idle = time.Hour
		f.backUp()
	}
	return f, target
}

func (f *fixture) pruneBefore(target archive.Target) {
	found := f.inventory()
	keep, err := found.Resolve(f.Context(), target)
	f.must(err)
	plan, err := found.PlanPruning(f.Context(), keep)
	f.must(err)
	f.must(plan.Run(f.Context()))
}

func TestARestoreToATimeUsesNoLaterSnapshot(t *testing.T) {
	f, target := quietAfter(t)
	plan, disk, err := f.restore(target)
	f.must(err)
	if got := f.endsAt(disk, 22).machine.State(); got.Settings.RetainAge != 0 || got.Oldest != 1 || plan.Time > target.Time.UnixNano() {
		t.Errorf("the restored log retains %v from position %d, as of %v after the target",
			got.Settings.RetainAge, got.Oldest, time.Unix(0, plan.Time).Sub(target.Time))
	}
}

func TestPruningBeforeATimeKeepsTheRestoreToThatTime(t *testing.T) {
	f, retained := quietAfter(t)
	expired := f.now()
	f.pay(1)
	f.backUp()
	for _, target := range []archive.Target{retained, expired} {
		f.pruneBefore(target)
		_, disk, err := f.restore(target)
		f.must(err)
		if oldest := f.endsAt(disk, 22).machine.State().Oldest; (oldest == 1) != (target == retained) {
			t.Errorf("a restore to %v retains history from position %d", target.Time, oldest)
		}
	}
}
