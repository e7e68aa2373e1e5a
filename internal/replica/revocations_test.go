package replica

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/health"
	"github.com/ledgerlog/ledgerlog/internal/statemachine"
)

func TestACorruptSettingsVersionIsAwaitedOnlyAsFarAsItsSenderHadExecuted(t *testing.T) {
	var own statemachine.State
	own.Settings.Version, own.Applied.Index = 3, 90
	corrupt := health.RevocationDigest{SettingsVersion: 1 << 40, ListHash: own.Settings.Revoked.Hash() + 1}

	var lag revocationLag
	lag.observe(corrupt, 100, &own, time.Second)
	own.Applied.Index = 99
	if !lag.overdue(&own, time.Second) {
		t.Error("the replica serves, although entry 100 may be a revocation")
	}
	own.Applied.Index = 100
	if lag.overdue(&own, time.Second) {
		t.Error("the replica still waits, although it has executed all that the peer had")
	}

	lag.observe(health.RevocationDigest{SettingsVersion: 4, ListHash: corrupt.ListHash}, 110, &own, 3*time.Second)
	if lag.overdue(&own, 2*time.Second) || !lag.overdue(&own, 3*time.Second) {
		t.Error("a later revocation did not get a deadline of its own")
	}
}
