package upkeep

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

func TestALargeLedgerKeepsMoreOfItsLogWhileItHasSpace(t *testing.T) {
	for accounts, want := range map[int64]vsr.Index{10_000_000: 90, 100_000_000: 70} {
		m, stored := Maintenance{space: new(Space)}, statemachine.State{Accounts: accounts}
		m.space.report.State = status.DiskOK
		for range 10 {
			stored.Checkpoint.Base.Index += 10
			m.advanceTrimTarget(&stored)
		}
		roomy := m.trimTarget
		m.space.report.State = status.DiskFull
		m.advanceTrimTarget(&stored)
		if roomy != want || m.trimTarget != 90 {
			t.Errorf("%d accounts keep the log from %d, and on a full disk from %d", accounts, roomy, m.trimTarget)
		}
	}
}
