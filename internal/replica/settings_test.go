package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/statemachine"
)

// A stopping replica serves no reads, so it could not tell the operator whether a change took effect.
func TestAStoppingReplicaRefusesAChangeOfSettings(t *testing.T) {
	c := newCluster(t, evenDistances)
	follower := c.machines[1]
	before := follower.replica.machineState.Settings
	var answer error
	follower.after(0, func() {
		follower.replica.Stop()
		follower.replica.Configure(before.Successor(statemachine.ChangeID(1)), func(err error) { answer = err })
	})
	c.runFor(time.Second)
	if !errors.Is(answer, ErrNotReady) {
		t.Errorf("got %v, want %v", answer, ErrNotReady)
	}
	if after := c.primary().replica.machineState.Settings; after.Version != before.Version {
		t.Errorf("the settings went from version %d to %d", before.Version, after.Version)
	}
}
