package archiver

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/archive/restore"
	"github.com/ledgerlog/ledgerlog/internal/archive/salvage"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/delegation"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

// These tests are of what a restore takes from the present, and not from its target.

// keepOnlyFirstSnapshot leaves the archive as an earlier release would have left it, which took no snapshot for an upgrade.
func (f *fixture) keepOnlyFirstSnapshot() {
	for _, at := range f.inventory().Snapshots[1:] {
		f.lose(fmt.Sprintf("%020d-%020d", at.Position, at.Entry))
	}
}

func TestARestoreKeepsAnUpgradeThatNoBackupHasFollowed(t *testing.T) {
	for name, afterwards := range map[string]func(*fixture){
		"on a quiet log": func(f *fixture) { f.must(f.catchUp()) },
		"if only a segment shows it, as in an earlier release's archive": func(f *fixture) {
			f.pay(1)
			f.must(f.catchUp())
			f.keepOnlyFirstSnapshot()
		},
	} {
		f := newFixtureAt(t, vsr.Version8-1)
		f.pay(2)
		f.backUp()
		f.upgrade()
		afterwards(f)
		restored, _ := f.restoredAs(8, archive.Target{Position: 12}, f.clock())
		if version := restored.machine.State().Applied.Roster.Version; version != vsr.Version8 {
			t.Errorf("%s, the restored log has version %d", name, version)
		}
	}
}

func TestARestoreIntoImportedHistoryHasTheClustersCheckpointInterval(t *testing.T) {
	const importers = 1 << 40
	f := newFixture(t, 0)
	own := f.machine.State().Settings.CheckpointBytes
	f.set(func(s *statemachine.Settings) { s.CheckpointBytes = importers })
	f.pay(2)
	f.set(func(s *statemachine.Settings) { s.CheckpointBytes = own })
	f.backUp()
	first, _ := f.restoredAs(8, archive.Target{Position: 12}, f.clock())
	if got := first.machine.State().Settings.CheckpointBytes; got != own {
		t.Errorf("the interval is %d", got)
	}

	// An earlier release gave such a log the importer's interval. Restoring that log mends it.
	first.set(func(s *statemachine.Settings) { s.CheckpointBytes = importers })
	first.backUp()
	second, _ := first.restoredAs(9, archive.Target{}, first.clock())
	if got := second.machine.State().Settings.CheckpointBytes; got != own {
		t.Errorf("after a second restore the interval is %d", got)
	}
}

func TestChangesOfFrontsNeverStopTheArchive(t *testing.T) {
	var writers []string
	for i := range 200 {
		writers = append(writers, fmt.Sprint(i, strings.Repeat("w", 240)))
	}
	for _, version := range []vsr.Version{statemachine.OldestLiveVersion, vsr.Version8} {
		f := newFixtureAt(t, version)
		f.backUp()
		for i := range 20 {
			table, err := delegation.Table{}.With(delegation.Grant{Front: fmt.Sprint("front-", i), Writers: writers})
			f.must(err)
			f.set(func(s *statemachine.Settings) { s.Fronts = table })
		}
		f.pay(1)
		f.backUp()
		f.restoresTo(7)
		if size := len(f.manifest().Encode()); version == vsr.Version8 && size > 2*delegation.MaxTableBytes {
			t.Errorf("a manifest has %d bytes", size)
		}
	}
}

// asCluster begins a restored log's archive under a cluster's name.
func (f *fixture) asCluster(name string, plan *restore.Plan) {
	origin := archive.Origin{Mark: 1, Cluster: name, Predecessor: plan.Log.String(), Shared: plan.Target}
	_, err := archive.Archive{Bucket: f.bucket, Log: f.id()}.Begin(f.Context(), origin)
	f.must(err)
}

func TestADrillInTheRealBucketIsNoLaterLog(t *testing.T) {
	live := archived(t)
	drill, plan := live.restoredAs(8, archive.Target{Position: 500}, live.clock())
	drill.asCluster("test-drill", plan)
	drill.pay(1)
	drill.resize(5)
	drill.revoke("payroll", "aaaaaaaaaa")
	drill.backUp()
	namesake, plan := drill.restoredAs(9, archive.Target{}, drill.clock()) // a drill of the drill, under the real name
	namesake.asCluster("test", plan)
	namesake.pay(1)
	namesake.backUp()

	for _, f := range []*fixture{live, drill} {
		plan, err := restore.NewPlan(t.Context(), f.inventory(), archive.Target{}, math.MaxInt64)
		f.must(err)
		if own := f.machine.State(); len(plan.Later) > 0 || plan.Members != own.Applied.Roster.Members || plan.Revoked != own.Settings.Revoked {
			t.Errorf("cluster %s is restored with %d later logs, the members %v and the revocations %v", plan.Cluster, len(plan.Later), plan.Members.Ints(), plan.Revoked)
		}
	}
}

func TestANewLogKnowsWhatItSharesWithEveryLogBeforeIt(t *testing.T) {
	fork := func(f *fixture, shared ledger.Position) statemachine.Predecessor {
		return statemachine.Predecessor{Log: f.id(), Position: shared}
	}
	restoreTo := func(f *fixture, log byte, p ledger.Position) *fixture {
		restored, _ := f.restoredAs(log, archive.Target{Position: p}, f.clock())
		restored.pay(1)
		restored.backUp()
		return restored
	}
	first := newFixture(t, 0)
	first.pay(5)
	first.backUp()
	tooEarly := restoreTo(first, 8, 12)
	better := restoreTo(first, 9, 42)
	last := restoreTo(better, 10, 7)
	for f, want := range map[*fixture][]statemachine.Predecessor{
		better: {fork(first, 42), fork(tooEarly, 12)},
		last:   {fork(better, 7), fork(first, 7), fork(tooEarly, 7)},
	} {
		if got := f.machine.State().Settings.Forks(); !slices.Equal(got, want) {
			t.Errorf("log %v has the forks %v, want %v", f.id(), got, want)
		}
	}
}

func TestASalvageTakesTheVersionAndTheLaterLogsFromTheArchive(t *testing.T) {
	f := newFixtureAt(t, vsr.Version8-1)
	f.pay(2)
	disk := f.disk.Clone()
	f.upgrade()
	f.backUp()
	later, _ := f.restoredAs(8, archive.Target{Position: 12}, f.clock())
	later.backUp()

	plan, err := salvage.Inspect(disk)
	f.must(err)
	surplus, err := restore.FindSurplus(t.Context(), f.inventory(), &plan)
	f.must(err)
	_, err = salvage.Run(disk, vsr.LogID{9}, smallStore, surplus.News)
	f.must(err)
	state := f.endsAt(disk, 22).machine.State()
	if forks := state.Settings.Forks(); state.Applied.Roster.Version != vsr.Version8 || !slices.Contains(forks, statemachine.Predecessor{Log: later.id(), Position: 12}) {
		t.Errorf("the new log has version %d, and the forks %v", state.Applied.Roster.Version, forks)
	}
}
