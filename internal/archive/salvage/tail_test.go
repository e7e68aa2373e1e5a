package salvage

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
)

// The lost disks may have committed the swap, so the new log keeps the swap. But the old log may still need the members from before.
func TestASwapThatMayNotHaveCommittedIsKeptAndBothItsSidesCount(t *testing.T) {
	disk := survivor(t)
	stored, err := statemachine.Inspect(disk)
	must(t, err)
	log, found, err := wal.Open(disk, stored.Checkpoint.Base, wal.Options{FileBytes: 8 << 10})
	must(t, err)
	last, swapped := found.Tail[len(found.Tail)-1], vsr.Roster{Log: oldLog, Members: vsr.SetOf(0, 1, 3), Standbys: vsr.SetOf(2), Epoch: 1}
	swap := vsr.Entry{Point: vsr.Point{Index: last.Index + 1, View: 16}, Parent: last.Hash, Kind: vsr.KindMembership, Roster: &swapped, Commit: last.Commit, Time: last.Time + 1}
	must(t, errors.Join(log.Write(vsr.Write{HardState: found.HardState, Entries: []*vsr.Entry{swap.Seal(nil)}}), log.Close()))

	plan, err := Inspect(disk)
	must(t, err)
	if old := plan.Membership(); old.HasQuorum(vsr.SetOf(0, 3)) || old.HasQuorum(vsr.SetOf(0, 2)) || !old.HasQuorum(vsr.SetOf(0, 1)) {
		t.Errorf("the old log needs %+v", old)
	}
	result, err := Run(disk, newLog, options, News{})
	must(t, err)
	checkSalvaged(t, disk, result)
	if plan, err = Inspect(disk); err != nil || !plan.Membership().HasQuorum(vsr.SetOf(0, 3)) || plan.End.Roster.Standbys != swapped.Standbys {
		t.Errorf("the new log needs %+v, with %v", plan.Membership(), err)
	}
}

// A deposed primary's log may be longer and later than the archive, and yet lack what the next primary committed.
func TestEntriesThatMayNotHaveCommittedStandForNoOthers(t *testing.T) {
	plan := Plan{committed: vsr.Base{Point: vsr.Point{Index: 5}, Time: 50}, tail: []*vsr.Entry{{Point: vsr.Point{Index: 6, View: 1}, Time: 70}}}
	if plan.HasEntry(vsr.Point{Index: 6, View: 2}) || plan.HasEntryAt(60) {
		t.Error("the disk is said to hold another view's entry")
	}
	if !plan.HasEntry(vsr.Point{Index: 5}) || !plan.HasEntry(plan.tail[0].Point) || !plan.HasEntryAt(50) || !plan.HasEntryAt(70) {
		t.Error("the disk is said to lack its own entry")
	}
}

// Each change of settings begins a checkpoint, but a replica may die before that checkpoint is written.
func TestThePlanHasTheSettingsThatAreOnlyInTheLog(t *testing.T) {
	for _, isCommitted := range []bool{false, true} {
		disk := survivor(t)
		stored, err := statemachine.Inspect(disk)
		must(t, err)
		next := stored.Settings.Successor(1)
		next.Revoked, err = next.Revoked.WithCutoff("app", time.Unix(1, 0))
		must(t, err)
		next.Directory = next.Directory.With(1, statemachine.Location{Client: "moved:1", Peer: "moved:2"})
		next.Archive.URL = "test:"

		log, found, err := wal.Open(disk, stored.Checkpoint.Base, wal.Options{FileBytes: 8 << 10})
		must(t, err)
		last := found.Tail[len(found.Tail)-1]
		change := vsr.Entry{Point: vsr.Point{Index: last.Index + 1, View: 16}, Parent: last.Hash, Kind: vsr.KindSettings, Commit: last.Commit}.Seal(next.Encode())
		after := vsr.Entry{Point: vsr.Point{Index: change.Index + 1, View: 16}, Parent: change.Hash, Kind: vsr.KindNoop, Commit: last.Commit}
		if isCommitted {
			after.Commit = change.Index
		}
		must(t, errors.Join(log.Write(vsr.Write{HardState: found.HardState, Entries: []*vsr.Entry{change, after.Seal(nil)}}), log.Close()))

		plan, err := Inspect(disk)
		must(t, err)
		if plan.Revoked != next.Revoked || isCommitted && plan.Locations != next.Directory.Locations() || plan.ArchiveURL != next.Archive.URL {
			t.Errorf("committed: %v; the plan has revocations %q, addresses %v and archive %q", isCommitted, plan.Revoked, plan.Locations, plan.ArchiveURL)
		}
	}
}
