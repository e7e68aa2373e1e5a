package replica

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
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

// After a power cut, a replica executes only the entries that its own log shows to be committed.
func TestAChangeOfPeersIsAnsweredOnlyOnceAQuorumOfDisksShowsItsCommit(t *testing.T) {
	revoked, err := statemachine.NewRevocations(map[string]time.Time{"3": time.Unix(1, 0)})
	if err != nil {
		t.Fatal(err)
	}
	for name, edit := range map[string]func(*statemachine.Settings){
		"unrevoke": func(s *statemachine.Settings) { s.Revoked = statemachine.Revocations{} },
		"remove": func(s *statemachine.Settings) {
			s.Directory = s.Directory.With(5, statemachine.Location{Removed: true})
		},
	} {
		c := newRestartable(t)
		gateway := c.machines[1]
		gateway.replica.config.Certificates = oldCertificates{}
		// change returns the index of the change's entry, and the disks as they were at its answer.
		change := func(edit func(*statemachine.Settings)) (index vsr.Index, images []*memfs.FS) {
			next := gateway.replica.machineState.Settings.Successor(1)
			edit(&next)
			index = gateway.replica.state.Head.Index + 1
			gateway.after(0, func() {
				gateway.replica.Configure(next, func(err error) {
					if err == nil {
						images = c.images()
					}
				})
			})
			c.runFor(time.Second)
			return index, images
		}
		change(func(s *statemachine.Settings) { s.Revoked = revoked })
		index, images := change(edit)
		showing := 0
		for _, image := range images {
			if log, err := wal.Inspect(image, vsr.Base{}); err == nil && log.Disk.Base.Index >= index {
				showing++
			}
		}
		if showing < 3 {
			t.Errorf("%s: %d of %d disks show that entry %d has committed", name, showing, len(images), index)
		}
	}
}

// The power fails once the entry that unrevokes replica 3 is on four disks, and before the command is answered.
func TestAPowerCutDuringAnUnrevocationDoesNotStallTheRestart(t *testing.T) {
	c := newRestartable(t)
	primary := c.primary()
	if err := primary.revoke(3); err != nil {
		t.Fatal(err)
	}
	c.cutOff = vsr.SetOf(3)
	next, index := primary.replica.machineState.Settings.Successor(1), primary.replica.state.Head.Index+1
	next.Revoked = statemachine.Revocations{}
	primary.after(0, func() { primary.replica.Configure(next, func(error) {}) })
	c.within(time.Second, func() bool { return c.machines[1].replica.log.Last() >= index })
	c.restart(c.images(), 0)
	restarted := c.within(30*time.Second, func() bool {
		if c.machines[0].replica.machineState.Settings.Version >= next.Version {
			c.cutOff = 0
		}
		return c.takesWrites()
	})
	if !restarted {
		t.Error("every replica is back, and the cluster takes no writes")
	}
}

func TestAPowerCutJustAfterARevocationDoesNotStallTheRestart(t *testing.T) {
	c := newRestartable(t)
	primary := c.primary()
	next := primary.replica.machineState.Settings.Successor(1)
	next.Revoked, _ = statemachine.NewRevocations(map[string]time.Time{"3": time.Unix(1, 0)})
	succeeded := false
	primary.after(0, func() { primary.replica.Configure(next, func(err error) { succeeded = err == nil }) })
	if !c.within(time.Second, func() bool { return succeeded }) {
		t.Fatal("the revocation failed")
	}
	c.cutOff = vsr.SetOf(3)
	c.restart(c.images(), 0)
	if !c.within(30*time.Second, c.takesWrites) {
		t.Error("four replicas are back, and await the one that they refuse")
	}
}

// The power fails once a follower's disk holds the revocation, and before the command is answered.
func TestAPowerCutDuringARevocationDoesNotStallTheRestart(t *testing.T) {
	for _, revoked := range []vsr.Slot{0, 3} { // the primary, and a follower
		c := newRestartable(t)
		gateway := c.machines[1]
		next := gateway.replica.machineState.Settings.Successor(1)
		next.Revoked, _ = statemachine.NewRevocations(map[string]time.Time{strconv.Itoa(int(revoked)): time.Unix(1, 0)})
		gateway.after(0, func() { gateway.replica.Configure(next, func(error) {}) })
		follower := c.machines[2].replica
		if !c.within(time.Second, func() bool {
			return follower.loggedSettings().Revoked == next.Revoked && follower.log.Last() == follower.state.Head.Index
		}) {
			t.Fatalf("the revocation of %d was never logged", revoked)
		}
		c.cutOff = vsr.SetOf(revoked)
		c.restart(c.images(), 0)
		if !c.within(30*time.Second, c.takesWrites) {
			t.Errorf("four replicas are back, and await replica %d, which they refuse", revoked)
		}
	}
}
