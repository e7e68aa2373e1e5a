package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/replica/rebuild"
)

// requirePinOutlastsLateBalances lets no blob arrive for 45 s after an early pin, as if the balances were large. The log still arrives.
func requirePinOutlastsLateBalances(t *testing.T, donorsRestart bool) {
	c := newHoldsRace(t, 1.35, 0)
	pinned := func() bool { return c.copyReport().Phase == status.Checkpoint }
	blobs := c.intercept(func(p *packet) bool {
		m, ok := p.message.(replica.Rebuild)
		return ok && p.to == c.wiped.slot && strings.HasSuffix(rebuild.Describe(m), "held true") && pinned()
	})
	if !c.payUntil(60*time.Second, pinned) {
		t.Fatalf("the copy has pinned no target: %+v", c.copyReport())
	}
	if c.payUntil(30*time.Second, func() bool { return !pinned() }) { // until only the lease keeps the target
		t.Fatalf("the pin has ended before any restart: %+v", c.copyReport())
	}
	for _, donor := range c.machines[:3] {
		if donor != c.wiped && donorsRestart {
			c.kill(donor, killed)
			c.start(donor, 0)
		}
		c.runFor(5 * time.Second)
	}
	c.removeRule(blobs)
	c.payUntil(150*time.Second, func() bool { return !pinned() })
	if report := c.copyReport(); report.Phase == status.Segments {
		t.Fatalf("the copy has lost its pinned target: %+v", report)
	}
	c.requireVote(t, 60*time.Second)
}

func TestAnEarlyPinOutlastsBalancesThatArriveLate(t *testing.T) {
	t.Parallel()
	requirePinOutlastsLateBalances(t, false)
}

func TestAnEarlyPinOutlastsDonorsThatRestartBeforeTheBalancesArrive(t *testing.T) {
	t.Parallel()
	requirePinOutlastsLateBalances(t, true)
}
