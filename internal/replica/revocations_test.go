package replica

import (
	"errors"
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

// A replica that is being rebuilt does not serve, and may have its list from any old checkpoint.
func TestAReplicaThatIsNotServingTrustsItsListOnlyWhileAServingPeerHasTheSame(t *testing.T) {
	r := newCluster(t, evenDistances).machines[1].replica
	r.seatedAt = r.applied() + 1 // so it does not serve
	own := r.machineState.Settings.Revoked.Hash()
	expect := func(when string, want error) {
		t.Helper()
		if _, err := r.CurrentRevocations(); !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", when, err, want)
		}
	}
	expect("with the same list as its peers", nil)
	r.onBeacon(0, health.Beacon{Eligible: true, Revocations: health.RevocationDigest{ListHash: own + 1}}, true)
	expect("after a serving peer has shown another list", ErrNotReady)
	r.onBeacon(2, health.Beacon{Revocations: health.RevocationDigest{ListHash: own}}, true)
	expect("after a peer that is not serving has shown the same list", ErrNotReady)
	r.onBeacon(0, health.Beacon{Eligible: true, Revocations: health.RevocationDigest{ListHash: own}}, true)
	expect("after a serving peer has shown the same list", nil)
	r.now += r.tuning.Election
	expect("after its peers have fallen silent", ErrNotReady)
}
