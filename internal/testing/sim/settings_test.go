package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/replica"
)

func TestAReplicaThatCannotExecuteARevocationStopsServing(t *testing.T) {
	t.Parallel()
	c := newOverloadCluster(t, func(*plan) {})
	primary := c.primary()
	stuck := c.machines[(int(primary.slot)+1)%len(c.machines)].process
	resume := stuck.hang(work.Apply)
	write := func() error {
		r := c.write(stuck, c.next())
		c.runFor(time.Second)
		if !r.ended {
			t.Fatal("a write had no answer")
		}
		return r.err
	}

	c.sendSettingsChange(primary, c.newSettingsChange(func(next *statemachine.Settings) { next.MaxAccounts = 1000 }))
	c.runFor(time.Second)
	if err := write(); err != nil {
		t.Fatalf("after a change that revokes nothing, a write got %v", err)
	}

	c.sendSettingsChange(primary, c.newSettingsChange(func(next *statemachine.Settings) { revoke(next, "shop") }))
	c.runFor(time.Second)
	if err := write(); !errors.Is(err, replica.ErrNotReady) {
		t.Errorf("a replica that does not know of a revocation answered a write with %v", err)
	}

	resume()
	c.runFor(time.Second)
	if err := write(); err != nil {
		t.Errorf("after it had caught up, a write got %v", err)
	}
}

func TestALimitOnAgeNeedsConfirmationOnAnIdleCluster(t *testing.T) {
	t.Parallel()
	c := newOverloadCluster(t, func(p *plan) { p.settings.RetainAge, p.settings.RetainBytes = 0, 0 })
	primary := c.primary()
	c.write(primary, c.next())
	c.runFor(20 * time.Second)
	for limit, shortens := range map[time.Duration]bool{10 * time.Second: true, time.Hour: false} {
		next := primary.replica.Store().State().Settings
		next.RetainAge = limit
		if impact := primary.replica.History().RetentionImpact(next); impact.Shortens != shortens {
			t.Errorf("a limit of %v on history that is 20 s old has the impact %+v", limit, impact)
		}
	}
}
