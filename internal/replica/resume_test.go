package replica

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

// The list that LoggedRevocations returns decides who may order a resume. The power fails
// once a later entry has recorded a revocation's commit, but before a checkpoint holds the revocation.
func TestAReplicaThatCannotExecuteOverlooksNoRevocationOnItsDisk(t *testing.T) {
	c := newRestartable(t)
	primary, recorded := c.primary(), false
	primary.after(0, func() {
		next := primary.replica.machineState.Settings.Successor(1)
		next.Revoked, _ = statemachine.NewRevocations(map[string]time.Time{"admin": time.Unix(1, 0)})
		primary.replica.Configure(next, func(err error) {
			primary.write(func(time.Duration) { recorded = err == nil })
		})
	})
	if !c.within(time.Second, func() bool { return recorded }) {
		t.Fatal("the revocation has not committed")
	}
	disks := c.images()
	disks[primary.slot].SetCapacity(disks[primary.slot].Bytes()) // another program has filled the disk
	c.restart(disks, vsr.FirstSlots(len(disks)))
	c.runFor(5 * time.Second)

	r := c.machines[primary.slot].replica
	if r.applied() >= r.state.Commit.Index {
		t.Fatal("the replica has executed its log after all")
	}
	var list statemachine.Revocations
	answered := c.within(time.Second, func() bool {
		var err error
		list, err = r.LoggedRevocations()
		return err == nil
	})
	if !answered {
		t.Error("a sound admin would be refused too")
	} else if len(list.Cutoffs()) == 0 {
		t.Errorf("the list is empty: the replica has executed %d entries of the %d that are committed", r.applied(), r.state.Commit.Index)
	}
}

// The settings in memory may be what was corrupt, so nothing that was derived from them may outlast a rollback.
func TestARollbackForgetsTheRevocationsThatWereLookedUpBeforeIt(t *testing.T) {
	c := newRestartable(t)
	c.restart(c.images(), vsr.FirstSlots(5))
	c.runFor(2 * time.Second)
	m := c.machines[0]
	m.after(0, func() {
		r := m.replica
		r.machineState.Settings.Revoked, _ = statemachine.NewRevocations(map[string]time.Time{"admin": time.Unix(1, 0)})
		if list, err := r.LoggedRevocations(); err != nil || len(list.Cutoffs()) == 0 {
			t.Errorf("the corrupt list was not read: %v", err)
		}
		r.divergence.BeginRepair("the settings are corrupt", false)
	})
	c.runFor(2 * time.Second)
	if list, err := m.replica.LoggedRevocations(); err != nil || len(list.Cutoffs()) > 0 {
		t.Errorf("after the rollback, the list is %v, with error %v", list.Cutoffs(), err)
	}
}
