package replica

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

// serving returns the slots that would take a write.
func (c *restartable) serving() vsr.SlotSet {
	return vsr.FirstSlots(5).Where(func(slot vsr.Slot) bool { return c.machines[slot].replica.Ready() })
}

func (c *restartable) overview() status.Overview {
	var reports []status.Report
	for _, m := range c.machines {
		reports = append(reports, status.Report{Replica: new(m.replica.Status())})
	}
	return status.Assess(reports...)
}

// readsAreConfirmed reports whether a replica gets the go-ahead for a current read.
func (m *machine) readsAreConfirmed() bool {
	ticket := m.replica.protocol.BeginRead()
	m.c.runFor(time.Second)
	answered, _ := m.replica.protocol.ReadIndex()
	return answered >= ticket
}

// The copies have taken more writes than the real cluster, and have had more elections.
func TestACopyStopsAndTheRealClusterServesWithoutABreak(t *testing.T) {
	t.Parallel()
	for name, afterWrite := range map[string]func(*restartable){
		"that has run since the snapshots": func(*restartable) {},
		"that has lost power since":        func(c *restartable) { c.restart(c.images(), 0); c.pay(1) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			original := newRestartable(t)
			c, acknowledged := besideLongerCopies(original, func() { afterWrite(original) })
			c.runFor(2 * time.Second)
			view := c.machines[2].replica.state.View
			c.cutOff = 0
			if c.within(10*time.Second, func() bool { return resumedSide&^c.serving() != 0 }) || c.machines[2].replica.state.View != view {
				t.Error("the copies have disturbed the real cluster")
			}
			if c.serving() != resumedSide || c.machines[0].readsAreConfirmed() || !c.machines[2].readsAreConfirmed() {
				t.Errorf("replicas %v serve, or the wrong side confirms reads", c.serving())
			}
			c.requireRealSideHolds(acknowledged)
			if o := c.overview(); !o.Available || o.Voters != 3 || !strings.Contains(o.Advice[0], "two branches") {
				t.Errorf("available: %v; %d voters; the advice is %q", o.Available, o.Voters, o.Advice)
			}

			for slot := range shrunkSide.All { // the operator takes that advice
				c.setAside(slot)
			}
			c.runFor(5 * time.Second)
			c.requireAllHold(acknowledged)
		})
	}
}

// Only one follower of the copies reaches the real cluster, and only its own primary hears of that.
func TestACopyStopsIfOnlyItsFollowerHearsTheRealCluster(t *testing.T) {
	t.Parallel()
	c, _ := besideLongerCopies(newRestartable(t), func() {})
	c.runFor(2 * time.Second)
	c.bridges = shrunkSide &^ vsr.SetOf(c.machines[0].replica.state.Primary)
	c.runFor(2 * time.Second)
	if c.serving() != resumedSide {
		t.Errorf("replicas %v serve", c.serving())
	}
}

// The real cluster has committed nothing since the snapshots, so the copies' log contains its own.
func TestAnIdleClusterKeepsItsVotersBesideItsCopies(t *testing.T) {
	t.Parallel()
	c := newRestartable(t)
	copies := &restartable{cluster: cluster{t: t, now: c.now}}
	copies.restart(c.images(), 0)
	copies.pay(3)
	shrink(copies)
	c.runFor(copies.now - c.now)
	view := c.primary().replica.state.View
	stranger := copies.primary()
	if stranger.slot == 0 { // the slot of the real primary
		stranger.after(0, func() { stranger.replica.protocol.HandOver(1, "the test asks") })
		copies.runFor(time.Second)
		c.runFor(time.Second)
		stranger = copies.primary()
	}
	stranger.c, c.machines[stranger.slot], c.mayStop = &c.cluster, stranger, true
	stranger.tick()
	c.runFor(time.Second)
	if real := vsr.FirstSlots(5) &^ vsr.SetOf(stranger.slot); c.serving()&real != real || c.machines[0].replica.state.View != view {
		t.Errorf("replicas %v serve, and replica 0 has gone from view %d to %d", c.serving(), view, c.machines[0].replica.state.View)
	}
}

// The real cluster has lost power, and its machines start one at a time beside a drill that is serving.
func TestCopiesOfEveryMachineTakeNoRealDisk(t *testing.T) {
	t.Parallel()
	f := newRestored(t, payments)
	f.pay(1)
	for slot := range vsr.FirstSlots(5).All {
		copied := f.disks[slot].Clone()
		f.start(slot, f.lost[slot])
		r := f.machines[slot].replica
		head := r.state.Head
		f.runFor(5 * time.Second)
		if r.Err() != nil || r.state.Head != head || r.state.View != head.View {
			t.Errorf("replica %d has gone from %v to %v in view %d, with the error %v", slot, head, r.state.Head, r.state.View, r.Err())
		}
		f.start(slot, copied)
		f.pay(1)
	}
}

// Neither side can be told from a copy, and each has taken writes.
func TestNeitherOfTwoEqualSidesServes(t *testing.T) {
	t.Parallel()
	c := newSecondCluster(t)
	c.payOnResumedSide()
	c.meet()
	if c.within(10*time.Second, func() bool { return c.serving() != 0 }) || c.overview().Available {
		t.Errorf("replicas %v serve, or status says that some do", c.serving())
	}
}

// The power fails just as a write is acknowledged, so no disk shows its commit. The copies are from just before it.
func TestEveryHolderKeepsTheLastWriteThatACopyReplaces(t *testing.T) {
	t.Parallel()
	for name, goOn := range map[string]func(*restartable){"by entries": shrink, "by a checkpoint": shrinkAndExpire} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newRestartable(t)
			copies := c.images()
			_, real := c.payAndCutPower()
			c.restart(copies, 0)
			goOn(c)
			for slot := range resumedSide.All {
				c.start(slot, real[slot])
			}
			c.runFor(5 * time.Second)
			for slot := range resumedSide.All {
				if kept := droppedOperations(t, c.disks[slot]); strings.Count(kept, "\n") != 1 || !strings.Contains(kept, "id=01000400-") {
					t.Errorf("replica %d has kept %q", slot, kept)
				}
			}
		})
	}
}

// The last write is on no disk as committed, and a replica that was away takes it again with a checkpoint.
func TestNoWriteIsListedAsDroppedIfTheColdStartKeptIt(t *testing.T) {
	t.Parallel()
	c := newRestartable(t)
	_, disks := c.payAndCutPower()
	c.restart(disks, vsr.SetOf(4))
	c.resume(vsr.SetOf(4))
	expireAll(c)
	c.machines[4].distance = ms
	if !c.within(5*time.Second, func() bool { return c.machines[4].replica.state.Voter }) || droppedOperations(t, c.disks[4]) != "" {
		t.Errorf("the replica has no vote, or lists %q", droppedOperations(t, c.disks[4]))
	}
}

// Two disks hold each branch, and the fifth is from before the fork. Only one branch has all its seated members.
func TestOnlyTheBranchWhoseSeatedMembersAnswerRestarts(t *testing.T) {
	t.Parallel()
	f := newRivals(t, vsr.SetOf(3)|vsr.SetOf(4))
	acknowledged := f.primary().replica.state.Commit
	disks := f.withLost(f.images())
	disks[2] = f.old[2].Clone()
	f.restart(disks, 0)
	f.requireKeptForOperator(3, 4)
	if !f.primary().replica.log.Has(acknowledged) {
		t.Error("the cluster has restarted without the acknowledged write")
	}
}

// A seated member returns on another branch, and the operator goes on without it while it still runs.
func TestAColdStartAwaitsASeatedMemberOfAnotherBranch(t *testing.T) {
	t.Parallel()
	f := newRestored(t, payments)
	f.pay(1)
	acknowledged, disks := f.primary().replica.state.Commit, f.images()
	disks[4] = f.lost[4]
	f.restart(disks, 0)
	if f.within(10*time.Second, f.takesWrites) {
		t.Fatal("the cluster has restarted without the disk that was last in slot 4")
	}
	f.requireTwoBranchesAreReported()
	f.resume(vsr.SetOf(4))
	f.requireKeptForOperator(4)
	if !f.primary().replica.log.Has(acknowledged) {
		t.Error("the cluster has restarted without the acknowledged write")
	}
}

func TestALostChangeOfSettingsIsListedToo(t *testing.T) {
	t.Parallel()
	c := newRestartable(t)
	old, before := c.images(), c.machines[4].replica.state.Durable
	c.retainBytes(123_456)
	c.within(time.Second, func() bool { return c.machines[4].replica.state.Durable > before })
	lost := c.disks[4].Clone()
	c.restart(old, 0)
	c.pay(1)
	c.start(4, lost)
	c.runFor(2 * time.Second)
	if !strings.Contains(droppedOperations(t, lost), `kind="settings" version=2 retain_bytes=123456`) {
		t.Errorf("the replica has kept %q", droppedOperations(t, lost))
	}
}

// removeLast shrinks a cluster, and removes slot 4.
func removeLast(copies *restartable) {
	shrink(copies)
	primary := copies.primary()
	next := primary.replica.machineState.Settings.Successor(1)
	next.Directory = next.Directory.With(4, statemachine.Location{Removed: true})
	removal := vsr.Change{Epoch: primary.replica.state.Roster.Epoch, Remove: vsr.SetOf(4)}
	copies.mayExit = true
	primary.after(0, func() { primary.replica.ChangeMembership(removal, func(error) {}) })
	primary.after(time.Second, func() { primary.replica.Configure(next, func(error) {}) })
	copies.runFor(2 * time.Second)
}

func TestACopyThatHasStoppedServingVouchesForNoRemoval(t *testing.T) {
	t.Parallel()
	c, _ := besideCopies(newRestartable(t), removeLast, func() {})
	copied := c.machines[0].replica
	c.runFor(2 * time.Second)
	if removals := copied.Removals(); len(removals) != 1 || !removals[0].Serving {
		t.Fatalf("the copy has the evidence %+v", removals)
	}
	c.meet()
	if copied.Removals()[0].Serving {
		t.Error("the copy's word would stop the real replica 4 in any election")
	}
}

// A dialsOut is a machine of a copy whose frames also reach the real cluster. Only replies come back.
type dialsOut struct {
	*machine
	real *restartable
}

func (m dialsOut) Now() time.Duration { return m.machine.Now() + time.Hour } // its process began at another time

func (m dialsOut) SendUrgent(to vsr.Slot, parts ...[]byte) { m.Send(to, parts...) }

func (m dialsOut) Send(to vsr.Slot, parts ...[]byte) {
	m.machine.Send(to, parts...)
	if m.real.bridges == 0 {
		return
	}
	frame, peer := bytes.Join(parts, nil), m.real.machines[to]
	back := func(parts ...[]byte) {
		reply := bytes.Join(parts, nil)
		m.after(ms, func() { m.replica.Receive(to, reply, nil) })
	}
	peer.after(ms, func() { peer.replica.Receive(m.slot, frame, back) })
}

// Every real replica hears two machines in every other slot.
func TestACopyThatDialsTheRealAddressesDisturbsNothing(t *testing.T) {
	t.Parallel()
	c := newRestartable(t)
	copies := &restartable{cluster: cluster{t: t, now: c.now}, env: func(m *machine) Env { return dialsOut{m, c} }}
	copies.restart(c.images(), 0)
	copies.pay(3)
	c.pay(3)
	c.runFor(time.Second)
	copies.runFor(c.now - copies.now)
	view := c.primary().replica.state.View

	c.bridges = vsr.FirstSlots(5)
	for range 5000 {
		c.runFor(ms)
		copies.runFor(ms)
		if s := c.machines[4].replica.state; c.serving() != vsr.FirstSlots(5) || s.View != view || !s.InTouch {
			t.Fatalf("replicas %v serve, and replica 4 is in view %d, with a primary: %v", c.serving(), s.View, s.InTouch)
		}
	}
	if copies.serving() != 0 {
		t.Errorf("the copies %v serve", copies.serving())
	}
	if o := c.overview(); o.Voters != 5 || !strings.Contains(o.Advice[0], "did not answer at these addresses") || !strings.Contains(o.Members[0].Remark, "second machines") {
		t.Errorf("%d voters; the advice is %q, and %q", o.Voters, o.Advice, o.Members[0].Remark)
	}

	c.machines[4].distance = away
	for range 2000 {
		c.runFor(ms)
		copies.runFor(ms)
	}
	if c.machines[0].replica.Status().Peers[4].Reachable {
		t.Error("the copy of replica 4 passes for the real one, which is away")
	}
}

// The replicas of the lost branch are standbys now, and more than the one member that may be silent.
func TestReplicasThatReturnFromALostBranchDoNotBlockARestart(t *testing.T) {
	t.Parallel()
	f := newForked(t, vsr.SetOf(3)|vsr.SetOf(4), 1, payments)
	primary := f.primary()
	primary.after(0, func() {
		primary.replica.ChangeMembership(vsr.Change{Demote: f.absent, AllowOldDisks: true}, func(error) {})
	})
	f.pay(1)
	f.restart(f.withLost(f.images()), 0)
	f.supervise(3 * time.Second)
	f.requireKeptForOperator(3, 4)
}

// The replica has taken the standing of a later cold start, and has yet to copy that cold start's entry.
func TestAReplicaThatHasYetToReachItsGenerationVouchesForNoRemoval(t *testing.T) {
	t.Parallel()
	c := newRestartable(t)
	removeLast(c)
	r := c.machines[0].replica
	before := r.Removals()
	r.state.Sender.Standing.Generation++
	if after := r.Removals(); len(before) != 1 || len(after) != 0 {
		t.Errorf("the evidence was %+v, and is %+v", before, after)
	}
}
