package replica

import (
	"errors"
	"path"
	"reflect"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// inVersion4 reports whether a test's clusters are founded at cluster version 4, which its name decides.
func inVersion4(t *testing.T) bool { return strings.HasPrefix(t.Name(), "TestInVersion4") }

func releaseFor(t *testing.T) *statemachine.Release {
	if inVersion4(t) {
		return version4()
	}
	release := statemachine.ThisRelease()
	if strings.HasPrefix(t.Name(), "TestInVersion5") {
		release.Rules = release.Rules[:5-release.Oldest+1]
	}
	return release
}

func newRestartableOf(t *testing.T, release *statemachine.Release) *restartable {
	return (&restartable{cluster: cluster{t: t, now: time.Second}, release: release}).found()
}

// upgrade restarts one replica after another on this release, and finalises version 5.
func (c *restartable) upgrade() {
	c.t.Helper()
	c.release = statemachine.ThisRelease()
	for slot := range vsr.FirstSlots(5).All {
		c.start(slot, c.disks[slot].Clone())
		c.within(10*time.Second, func() bool { return c.machines[slot].replica.state.Voter })
	}
	c.pay(0)
	primary := c.primary()
	primary.after(0, func() { primary.replica.ChangeMembership(vsr.Change{Version: 5}, func(error) {}) })
	c.pay(1)
	if primary.replica.state.Version != 5 {
		c.t.Fatal("the upgrade is not finalised")
	}
}

// requireStopsForOperator is for a disk from before version 5 that returns from a lost branch. Its process exits, and a restart changes nothing.
func (f *forked) requireStopsForOperator(slot vsr.Slot) {
	f.t.Helper()
	f.supervise(5 * time.Second)
	r := f.machines[slot].replica
	stopped := f.within(5*time.Second, func() bool { return errors.Is(r.Err(), vsr.ErrReplaced) })
	if _, err := f.disks[slot].List("set-aside-1"); !stopped || err == nil {
		f.t.Fatalf("replica %d has the error %v, or has set its data aside", slot, r.Err())
	}
}

// These tests of forks hold for eras too, and so for a cluster whose upgrade is not finalised.
func TestInVersion4(t *testing.T) {
	t.Parallel()
	for _, test := range []func(*testing.T){
		TestNoCheckpointOfALostBranchReplacesAWriteSinceTheResume,
		TestALostBranchDoesNotDisplaceTheWritesSinceTheResume,
		TestAColdStartEndsAlthoughAReplicaReturnsFromALostBranch,
		TestABlankReplicaCopiesNoLostBranch,
		TestAReturningReplicaNoticesAForkWithinOneView,
		TestAColdStartWaitsIfTheLostBranchReturnsInPlaceOfItsStandIn,
		TestAColdStartEndsAlthoughTheLostBranchWasInAVacantSlot,
		TestTheLatestResumeOutranksThoseOfTheLostBranch,
		TestAResumeOutranksALostBranchWhateverTheClocksSay,
		TestTheLatestResumeOutranksThoseOfTheLostBranchWhateverTheClocksSay,
		TestAResumeThatHasNotCommittedGivesWayToTheWritesThatItLacks,
		TestALostBranchMakesNoSoundReplicaDoubtItsState,
		TestARemovalOnALostBranchStopsNoReplicaThatHasAPrimary,
		TestARemovalOnALostBranchStopsNoReplicaThatAwaitsAPrimary,
		TestAnEraOfAnotherLogKeepsNoReplicaFromCatchingUp,
		TestNoBranchReadsTheAccountsOfAnotherAsItsOwn,
		TestASecondClusterDoesNotDisplaceARunningOne,
		TestASecondClusterDoesNotDisplaceTheRealOneAfterAPowerCut,
		TestASecondClusterDoesNotDisplaceOneOfALaterEra,
		TestASecondClusterDoesNotDisplaceOneThatRestartsBesideIt,
		TestAnOperatorChoosesBetweenASecondClusterAndOneThatRestartsBesideIt,
		TestASecondClusterDoesNotDisplaceOneThatRestartsSlowlyBesideIt,
		TestASecondClusterDoesNotDisplaceARunningOneThatHasCommittedLess,
		TestASecondClusterDoesNotDisplaceItsRival,
		TestALongerCopyDoesNotDisplaceAResumedClusterThatIsElecting,
		TestALongerCopyDoesNotDisplaceAResumedClusterThatHasAPrimary,
		TestALongerCopyDoesNotDisplaceAResumedClusterThatHasRestartedSinceItsLastWrite,
		TestALongerCopyDoesNotDisplaceAClusterThatHasBeenIdleSinceItsResume,
		TestAnIdleSecondClusterDoesNotHaltOneThatHadAnEraBeforeTheImages,
		TestAnOperatorChoosesBetweenTwoRunningClusters,
		TestASecondClusterThatElectsAtOnceDoesNotDisplaceItsRival,
		TestASecondClusterDoesNotDisplaceARivalThatLearnsOfTheForkFromAPull,
		TestALongerCopyDoesNotDisplaceAClusterThatHasNeverRestarted,
		TestALongerCopyDoesNotDisplaceAClusterThatWasResumedBeforeTheCopies,
		TestAnOperatorChoosesBetweenAClusterAndItsCopiesThatBeganNoEra,
		TestALongerCopyDoesNotReplaceTheOnlyWriteOfAClusterThatHasLostPower,
		TestALongerCopyDoesNotReplaceWritesThatItsRetentionHasPassed,
		TestAnOperatorEndsAForkThatOnlyAQuorumProves,
		TestTheProofOfAQuorumOutlastsAnotherPartition,
		TestALongerCopyDoesNotReplaceTheOnlyWriteOfAClusterThatStartsBesideIt,
		TestFormerMembersRejoinAClusterThatHasGoneOnWithoutThem,
		TestACheckpointOfALongerCopyDoesNotReplaceTheOnlyWriteOfAClusterThatHasLostPower,
		TestTheProofOfAQuorumOutlastsRestarts,
		TestAFormerMemberInstallsACheckpointThatFollowsAWriteOfAQuorum,
		TestAReplacedVoterDoesNotCompleteTheProofOfAFork,
		TestAReplacedDiskDoesNotCompleteTheProofOfAFork,
		TestAReturningReplicaDoesNotTakeAFailedPrimaryForAHolderOfItsBranch,
		TestAnOperatorEndsTheLostBranchOfARestoredCluster,
		TestAReturningReplicaDoesNotWaitForARestoredClusterToGrow,
		TestABlankReplicaCopiesNoLostBranchFromAPeerWithoutAPrimary,
		TestARepairEndsAlthoughTheClusterHasTrimmedPastItsLog,
		TestAReturningReplicaKeepsALostBranchThatRetentionHasPassed,
		TestAnOldImageThatRetentionHasPassedSetsNothingAside,
		TestAQuorumOutlastsARivalBranch,
		TestARivalOfALaterEraKeepsItsDataAfterRetentionHasPassedIt,
		TestAQuorumOutlastsALostBranchThatEndsInAResume,
		TestAQuorumOutlastsARivalThatHasHadManyResumes,
		TestABlankReplicaGivesUpACheckpointOnceItsDonorProvesToBeARival,
		TestStatusNamesAWatermarkThatKeepsTheClusterFromRestarting,
		TestAReturningReplicaKeepsALostWriteThatLooksUncommitted,
		TestAReturningReplicaNoticesAForkThatRetentionHasPassed,
		TestAReturningReplicaNoticesAForkAfterAnyNumberOfResumes,
		TestAReplicaThatAResumeWentWithoutReturnsAfterRetentionHasPassedIt,
		TestAColdStartUsesTheDiskOfAReplicaThatHasMissedManyResumes,
		TestAColdStartEndsAlthoughAQuorumHasMissedManyResumes,
		TestAReplicaThatHasMissedManyResumesReturnsAfterRetentionHasPassedIt,
		TestARepairInstallsNoCheckpointOverALostBranch,
		TestARepairKeepsALostBranchThatTheClusterHasTrimmedPast,
		TestABlankReplicaCopiesNoLostBranchFromAPeerThatIsStillCopying,
		TestTwoReplicasDoNotPassALostBranchBackAndForth,
		TestNoWriteOutlivesTheBranchThatNamedItsAccounts,
	} {
		t.Run(strings.TrimPrefix(path.Ext(runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name()), ".Test"), test)
	}
}

// Two disks hold each branch, and the fifth is from before the fork.
func TestInVersion4RivalBranchesWithoutAQuorumAwaitAnOperator(t *testing.T) {
	t.Parallel()
	f := newRivals(t, vsr.SetOf(3)|vsr.SetOf(4))
	acknowledged := f.primary().replica.state.Commit
	disks := f.withLost(f.images())
	disks[2] = f.old[2].Clone()
	f.restart(disks, 0)
	f.machines[2].distance = 5 * ms // no call awaits the vacant seats of the other branch
	if f.within(20*time.Second, f.takesWrites) {
		t.Fatalf("replica %d has chosen a branch", f.primary().slot)
	}
	f.requireTwoBranchesAreReported()

	f.cutOff = f.absent
	f.runFor(10 * time.Second)
	f.resume(f.absent)
	if !f.primary().replica.log.Has(acknowledged) {
		t.Error("the cluster has resumed without the acknowledged write")
	}
}

// The lost branch has forgotten its early resumes, so nothing proves the fork.
func TestInVersion4ABranchThatMayBeARivalAwaitsAnOperator(t *testing.T) {
	t.Parallel()
	f := newDistantRivals(t)
	acknowledged := f.primary().replica.state.Commit
	f.restart(withoutOlderEras(t, f.withLost(f.images())), 0)
	f.runFor(10 * time.Second)
	if !f.within(10*time.Second, func() bool { return strings.Contains(f.machines[0].replica.Status().Notice, "two branches") }) {
		t.Error("status does not say what the operator must do")
	}

	f.cutOff = f.absent
	if !f.within(time.Minute, f.takesWrites) || !f.machines[0].replica.log.Has(acknowledged) {
		t.Errorf("no primary takes writes after the acknowledged write at %v", acknowledged)
	}
}

func TestInVersion4StatusClaimsNoForkIfTheStartsOfOlderErasAreMissing(t *testing.T) {
	t.Parallel()
	c := newRestartable(t)
	old := missManyResumes(c)
	disks := withoutOlderEras(t, c.images())
	disks[0], disks[1] = old[0], old[1]
	c.restart(disks, 0)
	stale := c.machines[4].replica
	if !c.within(10*time.Second, func() bool { return stale.state.Shunned != 0 }) {
		t.Fatal("the replica trusts its peers")
	}
	if notice := stale.Status().Notice; !strings.Contains(notice, "cannot tell") || !strings.Contains(notice, "do not resume") {
		t.Errorf("the replica has the notice %q", notice)
	}
	if _, err := stale.Resume(0, ""); err == nil || !strings.Contains(err.Error(), "may hold later writes") {
		t.Errorf("a plan to resume gives the error %v", err)
	}
}

func TestInVersion4AReplicaReturnsAfterManyResumesIfItsRecordsCanBeCompared(t *testing.T) {
	t.Parallel()
	c := newRestartable(t)
	for range len(vsr.EraStarts{}) + 1 {
		c.restart(c.images(), vsr.SetOf(4))
		c.resume(vsr.SetOf(4))
		checkpoints(c)
	}
	c.restart(withoutOlderEras(t, c.images()), vsr.SetOf(4))
	c.pay(0)
	returning := c.machines[4]
	returning.distance = ms
	if !c.within(time.Second, func() bool { return returning.replica.state.UnprovenFrom != 0 }) {
		t.Fatal("a peer remembers where the replica's era ended")
	}
	if !c.within(time.Minute, func() bool { return returning.replica.state.Voter }) {
		t.Error("the replica does not vote again, although nothing was lost")
	}
}

// Both branches have the same view, and the cluster's checkpoint is before the entries that the replica has in memory.
func TestInVersion4AReplicaThatReturnsToARestoredClusterStops(t *testing.T) {
	t.Parallel()
	f := newRestored(t, payments)
	f.pay(1)
	f.start(4, f.lost[4])
	if returning := f.machines[4].replica; !f.within(10*time.Second, func() bool { return errors.Is(returning.Err(), vsr.ErrReplaced) }) {
		t.Error("the replica has not given way")
	}
}

// If the replica installed the cluster's checkpoint, it would restart from that, and get a seat.
func TestInVersion4AReplicaThatReturnsToARestoredClusterReportsTheLostWrites(t *testing.T) {
	t.Parallel()
	f := newRestored(t, payments)
	f.pay(1)
	f.start(4, f.lost[4])
	f.supervise(10 * time.Second)
	f.requireKeptForOperator(4)
}

func TestInVersion4AReplicaGivesWayOnceItsBranchCanHaveNoQuorum(t *testing.T) {
	t.Parallel()
	c := newSecondCluster(t)
	c.restartReal()
	c.cutOff = vsr.SetOf(1)
	c.runFor(10 * time.Second)
	last := c.machines[0].replica
	if notice := last.Status().Notice; last.Err() != nil || !strings.Contains(notice, "two branches") {
		t.Fatalf("the replica has the error %v and the notice %q", last.Err(), notice)
	}
	c.cutOff = 0
	c.start(1, memfs.New())
	if !c.within(10*time.Second, func() bool { return last.Err() != nil }) {
		t.Error("the replica has not given way")
	}
}

func TestInVersion4AReplicaGivesWayOnceItsBranchCanHaveNoQuorumAlthoughNoEraBegan(t *testing.T) {
	t.Parallel()
	c, _ := besideLongerCopies(newRestartable(t), func() {})
	c.start(3, memfs.New())
	c.start(4, memfs.New())
	c.cutOff = 0
	if !c.within(10*time.Second, func() bool { return c.machines[2].replica.Err() != nil }) {
		t.Error("the replica has not given way")
	}
	c.pay(1)
}

func TestAnUpgradeToGenerationsCostsNoVoterItsSeat(t *testing.T) {
	t.Parallel()
	c := newRestartableOf(t, version4())
	c.restart(c.images(), vsr.SetOf(4))
	c.resume(vsr.SetOf(4)) // begins an era
	c.release = statemachine.ThisRelease()
	c.restart(c.images(), 0)
	c.pay(1)
	primary := c.primary()
	before := primary.replica.state
	c.cutOff = vsr.SetOf(4) // this voter learns of the upgrade late
	primary.after(0, func() { primary.replica.ChangeMembership(vsr.Change{Version: 5, AllowAbsent: true}, func(error) {}) })
	c.pay(1)
	c.cutOff = 0
	c.pay(1)
	for _, m := range c.machines {
		if s := m.replica.state; s.Version != 5 || !s.ErasEnded || !s.Voter || s.View != before.View || s.Roster.Seats != before.Roster.Seats {
			t.Errorf("replica %d is in version %d and view %d (voter: %v)", m.slot, s.Version, s.View, s.Voter)
		}
	}
}

// The copies begin an era, which would have outranked the real cluster in version 4.
func TestCopiesFromBeforeTheUpgradeDoNotHaltTheCluster(t *testing.T) {
	t.Parallel()
	c := newRestartableOf(t, version4())
	old := c.images()
	c.upgrade()
	second := shrinkAndStartSecond(c, old)
	second.payOnResumedSide()
	second.requireNoLoss()
	if c.serving() != shrunkSide {
		t.Errorf("replicas %v serve", c.serving())
	}
}

// The upgrade comes after the end of the lost branch, so generations alone do not show the fork.
func TestABranchThatWasLostBeforeTheUpgradeIsSetAside(t *testing.T) {
	t.Parallel()
	for name, goOn := range map[string]func(*restartable){"in the log": payments, "expired": func(c *restartable) { expireAllWithout(c, 0) }} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := &forked{restartable: newRestartableOf(t, version4())}
			f.old = f.images()
			f.pay(3)
			f.lost = f.images()
			f.restart(clones(f.old), vsr.SetOf(4))
			f.resume(vsr.SetOf(4))
			f.pay(10)
			f.upgrade()
			goOn(f.restartable)
			f.start(4, f.lost[4])
			f.requireStopsForOperator(4)
			f.setAside(4)
			f.requireSetAside(4)
		})
	}
}

// Every machine was restored, so no era began, and no peer remembers the cold start. Only the disk's own precaution is left.
func TestADiskFromBeforeTheUpgradeKeepsALogThatNothingCanCompare(t *testing.T) {
	t.Parallel()
	f := &forked{restartable: newRestartableOf(t, version4())}
	f.old = f.images()
	f.restart(f.images(), 0)
	f.pay(3)
	acknowledged, lost := f.primary().replica.state.Commit, f.disks[4].Clone()
	f.restart(clones(f.old), 0)
	f.pay(10)
	f.upgrade()
	expireAllWithout(f.restartable, 0)
	f.restart(forgetColdStarts(t, f.images()), 0)
	f.pay(0)

	f.mayExit = true
	f.start(4, lost)
	before := f.machines[4].replica.state
	if !f.within(5*time.Second, func() bool { return errors.Is(f.machines[4].replica.Err(), ErrMakingRoom) }) {
		t.Fatalf("the replica has gone on to %v", f.machines[4].replica.state.Head)
	}
	f.start(4, lost.Clone())
	if s := f.machines[4].replica.state; !s.EverSeated || s.Disk != before.Disk || s.Head != before.Head {
		t.Errorf("the disk has forgotten its history, its id or the end of its log: %+v", s)
	}
	f.requireSetAside(4)

	kept := memfs.New()
	copyTree(t, f.disks[4], "set-aside-1", kept, ".")
	f.cutOff = vsr.SetOf(4)
	f.start(4, kept)
	f.runFor(time.Second)
	if r := f.machines[4].replica; !r.log.Has(acknowledged) || r.Position() < 5 {
		t.Errorf("the subdirectory's log ends at %v, and gives position %d", r.state.Head, r.Position())
	}
}

func copyTree(t *testing.T, from vfs.FS, name string, to vfs.FS, toName string) {
	contents, err := vfs.ReadFile(from, name)
	if err == nil {
		err = vfs.WriteFileAtomic(to, toName, contents)
	} else {
		names, listErr := from.List(name)
		err = errors.Join(listErr, to.MkdirAll(toName))
		for _, child := range names {
			copyTree(t, from, path.Join(name, child), to, path.Join(toName, child))
		}
	}
	if err != nil {
		t.Fatal(err)
	}
}

// upgradedAndExpired returns the disks of a cluster at version 4, and those that it has after an upgrade and a retention period.
func upgradedAndExpired(t *testing.T) (f *forked, upgraded []*memfs.FS) {
	f = &forked{restartable: newRestartableOf(t, version4())}
	f.old = f.images()
	f.upgrade()
	expireAllWithout(f.restartable, 0)
	return f, f.images()
}

func TestAColdStartUsesADiskFromBeforeTheUpgradeAndKeepsItsStateOnce(t *testing.T) {
	t.Parallel()
	f, disks := upgradedAndExpired(t)
	disks[0], disks[1], disks[2] = f.old[0], memfs.New(), memfs.New()
	f.restart(disks, 0)
	f.supervise(10 * time.Second)
	f.requireSetAside(0)
	if _, err := f.disks[0].List("set-aside-2"); err == nil {
		t.Error("the replica has set its state aside twice")
	}
}

// The upgraded disks may be those of a rehearsal on copies.
func TestAQuorumOfDisksFromBeforeTheUpgradeKeepsItsLog(t *testing.T) {
	t.Parallel()
	f, disks := upgradedAndExpired(t)
	copy(disks, f.old[:3])
	f.restart(disks, 0)
	f.supervise(10 * time.Second)
	for _, m := range f.machines[:3] {
		if _, err := f.disks[m.slot].List("set-aside-1"); err == nil || m.replica.state.Version != 4 {
			t.Errorf("replica %d has given up its log", m.slot)
		}
	}
	if o := f.overview(); o.Available || !strings.Contains(o.Members[0].Remark, "two branches") {
		t.Errorf("available: %v; replica 0 says %q", o.Available, o.Members[0].Remark)
	}
}

func TestInVersion4ABlankMemberStopsServingACopyOnceTheRealClusterDialsIt(t *testing.T) {
	t.Parallel()
	c := newCopiedCluster(t, func(c *restartable) {
		c.release = statemachine.ThisRelease()
		c.restart(c.images(), 0)
		c.pay(1)
	})
	c.runFor(time.Second)
	c.strays = leftOut
	for slot := range leftOut.All {
		c.real.start(slot, memfs.New())
	}
	c.runFor(12 * time.Second)
	if serving := c.real.serving(); serving != vsr.FirstSlots(3) {
		t.Errorf("the real replicas %v serve", serving)
	}
}

func TestInVersion4ACopyThatDialsEveryRealAddressDoesNotHaltTheCluster(t *testing.T) {
	t.Parallel()
	c := newRestartable(t)
	copies := &restartable{cluster: cluster{t: t, now: c.now}, release: version4(), env: func(m *machine) Env { return dialsOut{m, c} }}
	copies.restart(c.images(), 0)
	copies.pay(1)
	for range 3 { // with a later view, the real replicas take the copy's primary for a deposed one
		c.restart(c.images(), 0)
		c.pay(1)
	}
	copies.runFor(c.now - copies.now)
	c.bridges = vsr.FirstSlots(5)
	for range 5000 {
		c.runFor(ms)
		copies.runFor(ms)
	}
	if !c.primary().replica.Ready() {
		t.Error("the real primary does not serve")
	}
	c.bridges = 0
	c.runFor(2 * time.Second)
	if serving := c.serving(); serving != vsr.FirstSlots(5) {
		t.Errorf("the copy has gone, and only the replicas %v serve", serving)
	}
}

// The member that reaches only the copy is blank. If the real cluster dials it from the start, it never serves.
func TestInVersion4AMemberThatHearsTwoWorkingPrimariesServesNeither(t *testing.T) {
	t.Parallel()
	for _, undialled := range []time.Duration{0, 3 * time.Second} {
		t.Run("after "+undialled.String(), func(t *testing.T) {
			t.Parallel()
			c := newCopiedCluster(t, func(*restartable) {})
			c.runFor(time.Second)
			c.strays = vsr.SetOf(4)
			c.real.start(4, memfs.New())
			c.real.cutOff = c.strays
			c.runFor(undialled)
			c.real.cutOff = 0
			if undialled > 0 {
				if !c.real.machines[4].replica.Ready() {
					t.Fatal("the member has not joined the copy")
				}
				c.runFor(2 * time.Second)
			}
			for i := range 10_000 {
				if i == 5000 {
					c.real.start(4, c.real.disks[4].Clone())
				}
				c.runFor(ms)
				// Neither side knows that it is the copy, so neither may halt.
				if real, copies := c.real.serving(), c.copy.serving(); real != vsr.FirstSlots(4) || copies&real != real {
					t.Fatalf("after %d ms the real replicas %v serve, and the copies %v", i, real, copies)
				}
			}
			member := c.real.machines[4].replica
			if notice := member.Status().Notice; !strings.Contains(notice, "two branches") || member.state.Voter != (undialled > 0) {
				t.Errorf("the member votes: %v, and has the notice %q", member.state.Voter, notice)
			}
		})
	}
}
