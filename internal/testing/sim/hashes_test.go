package sim

import (
	"math/rand/v2"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// The other seeds begin at a version that has a table of hashes. These thin archived history at the version before, and upgrade amid faults.
func TestRandomRunsThatUpgradeToATableOfHashes(t *testing.T) {
	t.Parallel()
	runs, backfills := 40, 0
	// Few runs fill in any hashes, so a short test goes on past its six runs until one has.
	enough := func() bool { return testing.Short() && runs <= 40-6 && backfills > 0 }
	for seed := uint64(1); runs > 0 && !enough(); seed++ {
		if drawWholePlan(seed, rand.New(rand.NewPCG(seed, 0))).bucket == nil {
			continue
		}
		runs--
		r := runAdjusted(seed, func(p *plan) {
			p.upgradeTo, p.upgradedAtFirst = checkpoint.HashesVersion, 0
			p.settings.RetainAge = 3 * election
			p.faults = append(p.faults, &fault{"late upgrade", (*world).upgradeOnceThinned})
		}, nil, 0)
		if r.Violation != nil {
			t.Errorf("seed %d: %v", r.Seed, r.Violation)
		}
		backfills += r.Probes["archive: old hashes are filled in"]
	}
	if backfills == 0 {
		t.Error("no hashes were filled in")
	}
	t.Log(backfills)
}

func (w *world) upgradeOnceThinned(t *task, m *machine) {
	if state := w.oracle.reference.machine.State(); state.Oldest > 1 && state.Settings.Archive.Progress.Through > 0 {
		w.rollingUpgrade(t, m)
	}
}
