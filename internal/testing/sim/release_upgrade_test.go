package sim

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

// The other seeds begin at this release's newest version. These send every kind of payment at the last release's, and upgrade amid faults.
func TestRandomRunsThatUpgradeFromTheLastRelease(t *testing.T) {
	t.Parallel()
	runs, upgrades := 40, 0
	if testing.Short() {
		runs = 6
	}
	for i := range uint64(runs) {
		r := runAdjusted(FirstPaymentSeed+i, func(p *plan) {
			p.upgradeTo, p.upgradedAtFirst = statemachine.OldestLiveVersion+1, 0
			p.faults = append(p.faults, &fault{"rolling upgrade", (*world).rollingUpgrade})
		}, nil, 0)
		if r.Violation != nil {
			t.Errorf("seed %d: %v", r.Seed, r.Violation)
		}
		upgrades += min(r.Probes["sim: upgrade commits"], 1)
	}
	if upgrades == 0 {
		t.Error("no run was upgraded")
	}
	t.Log(upgrades)
}
