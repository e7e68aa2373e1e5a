package replica

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// newRestored puts all five machines of a cluster back from images. No slot is silent or blank, so no era begins.
func newRestored(t *testing.T, lose func(*restartable)) *forked {
	f := newLostBranch(t, 0, 1, lose)
	f.restart(clones(f.old), 0)
	f.mayStop = true
	return f
}

// The lost branch had three members, so the returning replica and one more would be its quorum.
func TestAReturningReplicaDoesNotTakeAFailedPrimaryForAHolderOfItsBranch(t *testing.T) {
	t.Parallel()
	f := newRestored(t, shrink)
	f.pay(40)
	f.start(2, f.lost[2])
	f.runFor(500 * ms)
	f.cutOff = vsr.SetOf(0)
	if f.primary().slot != 0 || !f.within(2*time.Second, func() bool { return f.machines[1].replica.protocol.Accepting() }) {
		t.Fatal("replica 1 has not taken over from replica 0")
	}
	if f.within(6*time.Second, func() bool { return !f.takesWrites() }) {
		t.Errorf("the primary has resigned because %s", f.machines[1].replica.state.Resigned)
	}
}

// Both branches have the same view, and the cluster's checkpoint is before the entries that the replica has in memory.
func TestAReplicaThatReturnsToARestoredClusterSetsItsDataAside(t *testing.T) {
	knownbug.Open(t, "stall-lost-branch-without-an-era-lingers")
	t.Parallel()
	f := newRestored(t, payments)
	f.pay(1)
	f.start(4, f.lost[4])
	if returning := f.machines[4].replica; !f.within(10*time.Second, func() bool { return errors.Is(returning.Err(), vsr.ErrReplaced) }) {
		t.Error("the replica has not given way")
	}
}

func TestTwoReplicasDoNotPassALostBranchBackAndForth(t *testing.T) {
	knownbug.Open(t, "stall-lost-branch-without-an-era-lingers")
	t.Parallel()
	f := newRestored(t, payments)
	checkpoints(f.restartable)
	f.start(3, f.lost[3])
	f.runFor(500 * ms)
	f.start(2, memfs.New())
	setAside := 0
	seated := f.within(30*time.Second, func() bool {
		for _, m := range f.machines {
			if m.replica.Err() != nil {
				setAside++
				f.start(m.slot, memfs.New())
			}
		}
		return f.machines[2].replica.state.Voter && f.machines[3].replica.state.Voter
	})
	if !seated {
		t.Errorf("the replicas have no seats, and have set their data aside %d times", setAside)
	}
}

// supervise restarts each replica that stops, on the same disk, as its service manager would.
func (f *forked) supervise(span time.Duration) {
	f.mayExit = true
	for end := f.now + span; f.now < end; f.runFor(10 * ms) {
		for _, m := range f.machines {
			if m.replica.Err() != nil {
				m.replica.Close()
				f.start(m.slot, f.disks[m.slot].Clone())
			}
		}
	}
}

// The replica has installed the cluster's checkpoint by the time that it exits. It restarts from that, and gets a seat.
func TestAReplicaThatReturnsToARestoredClusterReportsTheLostWrites(t *testing.T) {
	knownbug.Open(t, "stall-lost-branch-without-an-era-lingers")
	t.Parallel()
	f := newRestored(t, payments)
	f.pay(1)
	f.start(4, f.lost[4])
	f.supervise(10 * time.Second)
	if !strings.Contains(f.logs.String(), "the cluster has lost acknowledged writes") {
		t.Errorf("the replica has set no data aside (voter: %v)", f.machines[4].replica.state.Voter)
	}
}

// The operator follows the runbook.
func TestAnOperatorEndsTheLostBranchOfARestoredCluster(t *testing.T) {
	t.Parallel()
	f := newRestored(t, payments)
	checkpoints(f.restartable)
	acknowledged := f.primary().replica.state.Commit
	f.start(3, f.lost[3])
	f.runFor(500 * ms)
	f.start(2, memfs.New())
	f.supervise(5 * time.Second)
	if !f.takesWrites() {
		t.Fatal("the cluster takes no writes")
	}
	for _, m := range f.machines {
		if !m.replica.state.Voter {
			f.start(m.slot, memfs.New())
		}
	}
	f.mayStop, f.mayExit = false, false
	f.runFor(5 * time.Second)
	for _, m := range f.machines {
		if r := m.replica; !r.state.Voter || !r.log.Has(acknowledged) {
			t.Errorf("replica %d has committed through %v (voter: %v)", m.slot, r.state.Commit, r.state.Voter)
		}
	}
}
