package archiver

import (
	"errors"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/archive/salvage"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

func (f *fixture) salvageAs(id byte) {
	f.must(f.machine.Close())
	options := smallStore
	options.LogMayChange = true
	machine, err := statemachine.Open(f.disk, options)
	f.must(err)
	old := machine.State()
	predecessor := statemachine.Predecessor{Log: old.Applied.Roster.Log, Position: old.Position}
	f.must(salvage.BeginLog(machine, vsr.LogID{id}, 1, predecessor, salvage.PresentOf(old.Applied.Roster, old.Settings)))
	f.must(machine.Close())
	f.open(f.disk)
}

func TestASalvagedLogInheritsNothingFromAnotherBranch(t *testing.T) {
	for _, c := range []struct {
		version  vsr.Version
		disputed bool
	}{{6, true}, {6, false}, {beforeTimelines, true}} {
		live, other := newFixtureAt(t, c.version), newFixtureAt(t, c.version)
		other.bucket = live.bucket
		live.backUp()
		other.backUp()
		other.pay(8)
		other.backUp()
		live.pay(50)
		if c.disputed && !errors.Is(live.catchUp(), archive.ErrForked) {
			t.Fatal("the other branch goes unnoticed")
		}
		live.skipAll()
		for id := range byte(2) {
			live.salvageAs(8 + id)
			live.backUp()
			for p := range ledger.Position(82) {
				if _, err := live.inventory().SegmentAt(t.Context(), p+1); (err == nil) != (p < 2) {
					t.Errorf("%+v: after salvage %d, position %d gives %v", c, id+1, p+1, err)
					break
				}
			}
		}
		other.salvageAs(20)
		other.backUp()
		if _, err := other.inventory().SegmentAt(t.Context(), 3); err != nil {
			t.Errorf("%+v: the heir of the branch that uploaded gets %v", c, err)
		}
	}
}

func TestASkipAdoptsNoDisputedBranchInANewArchive(t *testing.T) {
	for _, version := range []vsr.Version{beforeTimelines, 6} {
		live, other := newFixtureAt(t, version), newFixtureAt(t, version)
		other.bucket = live.bucket
		other.pay(4)
		other.backUp()
		live.pay(50)
		for range 2 {
			if err := live.catchUp(); !errors.Is(err, archive.ErrForked) {
				t.Errorf("at version %d, with history from position %d, archiving says %v", version, live.machine.State().Oldest, err)
			}
			live.skipAll()
		}
	}
}

func TestTheDisputeOfACopyThatIsFarAheadDoesNotBindTheOwner(t *testing.T) {
	owner, ahead := newFixture(t, 0), newFixture(t, 0)
	owner.backUp()
	ahead.bucket = owner.mirror()
	ahead.backUp()
	ahead.pay(100)
	ahead.backUp()
	owner.pay(4)
	owner.backUp()
	ahead.bucket = owner.bucket
	ahead.configure(func(a *statemachine.Archive) { a.URL = "other:" })
	if err := ahead.catchUp(); !errors.Is(err, archive.ErrForked) {
		t.Fatalf("the copy gets %v", err)
	}
	owner.expireAll()
	owner.backUp()
}
