package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

func shrinkAndExpire(copies *restartable) {
	shrink(copies)
	expireAllWithout(copies, 0)
}

// besideCopiesAfterPowerCut is besideCopies for a real cluster that loses power right after its write.
func besideCopiesAfterPowerCut(t *testing.T, goOn func(*restartable)) (secondCluster, vsr.Point) {
	original := newRestartable(t)
	return besideCopies(original, goOn, func() { original.restart(original.images(), shrunkSide) })
}

// forksThatOnlyAQuorumProves are the two meetings in which no replica's own log contradicts the copies.
var forksThatOnlyAQuorumProves = map[string]func(*testing.T) (secondCluster, vsr.Point){
	"retention": func(t *testing.T) (secondCluster, vsr.Point) {
		return besideCopies(newRestartable(t), shrinkAndExpire, func() {})
	},
	"power cut": func(t *testing.T) (secondCluster, vsr.Point) { return besideCopiesAfterPowerCut(t, shrink) },
}

// meet ends the partition.
func (c secondCluster) meet() {
	c.cutOff = 0
	c.runFor(10 * time.Second)
}

func TestAnOperatorEndsAForkThatOnlyAQuorumProves(t *testing.T) {
	t.Parallel()
	for name, fork := range forksThatOnlyAQuorumProves {
		for _, kept := range []vsr.SlotSet{resumedSide, shrunkSide} {
			t.Run(fmt.Sprint(name, " ", kept.Ints()), func(t *testing.T) {
				t.Parallel()
				c, acknowledged := fork(t)
				c.meet()
				c.requireResumedSideKeeps(acknowledged)
				c.requireTwoBranchesAreReported()
				if kept == shrunkSide {
					acknowledged = c.acknowledged
				}
				c.goOnWithout(vsr.FirstSlots(5) &^ kept)
				for _, m := range c.machines {
					if r := m.replica; r.Err() != nil || !r.state.Voter || kept.Has(m.slot) && !r.log.Has(acknowledged) {
						t.Errorf("replica %d has not joined the chosen branch: %v, %q", m.slot, r.Err(), r.Status().Notice)
					}
				}
			})
		}
	}
}

// The copies' entries arrive again before any report of theirs does.
func TestTheProofOfAQuorumOutlastsAnotherPartition(t *testing.T) {
	t.Parallel()
	for name, fork := range forksThatOnlyAQuorumProves {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, acknowledged := fork(t)
			c.meet()
			c.cutOff = shrunkSide
			c.runFor(10 * time.Second)
			c.cutOff = 0
			for _, lost := range []bool{true, false} {
				c.machines[0].losesReports, c.machines[1].losesReports = lost, lost
				c.runFor(time.Second)
			}
			c.meet()
			c.requireResumedSideKeeps(acknowledged)
		})
	}
}

// startRealSideBesideCopies starts the real cluster's machines one by one, after a power cut, in reach of the copies.
func startRealSideBesideCopies(t *testing.T, interval time.Duration) {
	c, acknowledged := besideCopiesAfterPowerCut(t, shrink)
	for slot := range resumedSide.All {
		c.cutOff |= vsr.SetOf(slot) // joins the copies' side of the partition
		c.start(slot, c.disks[slot].Clone())
		c.runFor(interval)
	}
	c.runFor(10 * time.Second)
	c.requireResumedSideKeeps(acknowledged)
}

func TestALongerCopyDoesNotReplaceTheOnlyWriteOfAClusterThatStartsBesideIt(t *testing.T) {
	t.Parallel()
	startRealSideBesideCopies(t, 300*ms)
}

// The first machine looks like a deposed primary whose former members have been removed.
func TestALongerCopyDoesNotReplaceTheOnlyWriteOfAClusterThatStartsSlowlyBesideIt(t *testing.T) {
	knownbug.Open(t, "storage-second-cluster-outranks-the-real-one")
	t.Parallel()
	startRealSideBesideCopies(t, 3*time.Second)
}

// The real machines look like two former members and an old image.
func TestALongerCopyDoesNotReplaceWritesThatItsRetentionHasPassedAfterAPowerCut(t *testing.T) {
	knownbug.Open(t, "storage-second-cluster-outranks-the-real-one")
	t.Parallel()
	c, acknowledged := besideCopiesAfterPowerCut(t, shrinkAndExpire)
	c.meet()
	c.requireResumedSideKeeps(acknowledged)
}

// shrunkWithoutItsPrimary returns a cluster that has made standbys of slots 3 and 4 while both were cut off, and has expired
// all that they hold if asked to. Slot 4 was the primary, and both may hold a write that never committed.
func shrunkWithoutItsPrimary(t *testing.T, uncommitted, expire bool) *restartable {
	c := newRestartable(t)
	first := c.primary()
	first.after(0, func() { first.replica.protocol.HandOver(4, "the test asks") })
	c.runFor(time.Second)
	c.pay(1)
	oldImage := c.disks[2].Clone()
	c.cutOff = vsr.SetOf(3) | vsr.SetOf(4)
	if uncommitted {
		c.primary().submit(ledger.Op{Kind: ledger.Transfer, ID: ledger.ID{7}, Debit: ledger.ID{2}, Credit: ledger.ID{3}, Amount: 1})
	}
	c.runFor(2 * time.Second)
	second := c.primary()
	second.after(0, func() {
		second.replica.ChangeMembership(vsr.Change{Demote: c.cutOff, AllowOldDisks: true}, func(err error) {
			if err != nil {
				t.Error(err)
			}
		})
	})
	c.pay(3)
	if expire {
		c.retainBytes(2000)
		c.pay(100)
		for slot := range vsr.Slot(3) { // the log leaves memory
			checkpoints(c)
			c.start(slot, c.disks[slot].Clone())
			c.runFor(2 * time.Second)
		}
	}
	c.disks[2] = oldImage // for the next start
	return c
}

// There is no fork, although a quorum of the former members may lack every commit since the change.
func TestFormerMembersRejoinAClusterThatHasGoneOnWithoutThem(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ restarted, silent vsr.SlotSet }{
		"as voters":                    {},
		"as voters, with an old image": {restarted: vsr.SetOf(2)},
		"restarted, with an old image": {restarted: resumedSide},
		"one voter, the others silent": {silent: vsr.SetOf(2) | vsr.SetOf(3)},
		"one restarted, others silent": {restarted: vsr.SetOf(4), silent: vsr.SetOf(2) | vsr.SetOf(3)},
	} {
		for variant := range 4 {
			uncommitted, expire := variant&1 != 0, variant&2 != 0
			t.Run(fmt.Sprintf("%s, uncommitted %v, expired %v", name, uncommitted, expire), func(t *testing.T) {
				t.Parallel()
				c := shrunkWithoutItsPrimary(t, uncommitted, expire)
				commit := c.primary().replica.state.Commit.Index
				for slot := range test.restarted.All {
					c.start(slot, c.disks[slot].Clone())
				}
				c.cutOff = test.silent
				lags := func(slot vsr.Slot) bool {
					s := c.machines[slot].replica.state
					if s.Contradicted || s.Disputing != 0 {
						t.Fatalf("replica %d sees a fork", slot)
					}
					return !s.Voter || s.Commit.Index < commit
				}
				if !c.within(5*time.Second, func() bool { return (vsr.FirstSlots(5) &^ test.silent).Where(lags) == 0 }) {
					t.Error("not every replica has rejoined")
				}
			})
		}
	}
}
