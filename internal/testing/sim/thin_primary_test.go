package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// Only the primary's links to two followers are thin, so any other member could carry the load.
func TestAPrimaryWithThinLinksToTwoFollowersIsReplaced(t *testing.T) {
	t.Parallel()
	c := newGreyCluster(t, 5, 0)
	c.serve(greyLoad, time.Second)
	primary := only(c.primary().slot)
	c.gateways &^= primary
	for _, follower := range []*machine{c.follower(3), c.follower(4)} {
		c.thinLink(route{primary, only(follower.slot), allClasses}, greyLoadBytes/5)
		c.thinLink(route{only(follower.slot), primary, allClasses}, greyLoadBytes/5)
	}
	if took := c.serve(greyLoad, 30*time.Second); took > progressBound {
		t.Errorf("four replicas have good links to each other, and a write that was sent %v after the fault began failed", took)
	}
}

// A follower sends far less than a primary, so the same three replicas can carry the load under another primary.
func TestAGreyPrimaryOfABareQuorumIsReplaced(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5, 7} {
		// The old primary must first send what it has proposed. That is over a second of the load, so over 10 s at 10%.
		for percent, bound := range map[int64]time.Duration{50: progressBound, 10: 4 * progressBound} {
			t.Run(fmt.Sprintf("%d replicas/link out at %d%%", replicas, percent), func(t *testing.T) {
				t.Parallel()
				c := newGreyCluster(t, replicas, 0)
				followers := replicas / 2
				for k := followers + 1; k < replicas; k++ {
					c.kill(c.follower(k), killed)
				}
				c.serve(greyLoad, 3*time.Second)
				c.thinLink(c.outOf(c.primary().slot), greyLoadBytes*int64(followers)*percent/100)
				if took := c.serve(greyLoad, bound+progressBound); took > bound {
					t.Errorf("a write that was sent %v after the fault began failed\n  %s", took, c.describeAll())
				}
			})
		}
	}
}

// These links could carry the primary's backlog to both followers in about 10 and 14 s.
func TestAPrimaryOfABareQuorumWithAVeryThinLinkIsReplaced(t *testing.T) {
	t.Parallel()
	const bound = 4 * progressBound
	for _, rate := range []int64{55_000, 40_000} {
		c := newGreyCluster(t, 5, 0)
		for _, m := range []*machine{c.follower(3), c.follower(4)} {
			c.kill(m, killed)
			c.isolate(only(m.slot)) // so that frames for it take none of the link
		}
		c.serve(greyLoad, 3*time.Second)
		c.thinLink(c.outOf(c.primary().slot), rate)
		if took := c.serve(greyLoad, 2*bound); took > bound {
			t.Errorf("at %d bytes a second, a write that was sent %v after the fault began failed\n  %s", rate, took, c.describeAll())
		}
	}
}

// The load ends soon after the fault begins. The link could then carry the backlog to both followers in about 40 s.
func TestABareQuorumRecoversFromABacklogThatOutlastsKeepalives(t *testing.T) {
	t.Parallel()
	c := newGreyCluster(t, 5, 0)
	for _, m := range []*machine{c.follower(3), c.follower(4)} {
		c.kill(m, killed)
		c.isolate(only(m.slot))
	}
	c.serve(greyLoad, 3*time.Second)
	gateway := c.follower(1)
	c.thinLink(c.outOf(c.primary().slot), 30_000)
	c.serve(greyLoad, 3*time.Second)
	c.runFor(2 * time.Minute)
	write := c.write(gateway.process, c.next())
	c.runFor(progressBound)
	if !write.ended || write.err != nil {
		t.Errorf("a single write still fails after two minutes: %v\n  %s", write.err, c.describeAll())
	}
}

// The followers reach a member that the primary does not hear, but that member has restarted, and so has no vote.
func TestABareQuorumRecoversBesideAnUnheardMemberWithoutAVote(t *testing.T) {
	t.Parallel()
	const bound = 6 * progressBound
	c := newGreyCluster(t, 5, 0)
	c.serve(greyLoad, time.Second)
	primary, unheard, dead := c.primary().slot, c.follower(3), c.follower(4)
	c.gateways &^= only(primary) | only(unheard.slot)
	c.kill(dead, killed)
	c.isolate(only(dead.slot))
	c.kill(unheard, killed)
	c.cut(only(unheard.slot), only(primary))
	c.start(unheard, 0)
	c.serve(greyLoad, 3*time.Second)
	c.thinLink(c.outOf(primary), 77_000)
	if took := c.serve(greyLoad, bound+2*progressBound); took > bound {
		t.Errorf("a write that was sent %v after the fault began failed\n  %s", took, c.describeAll())
	}
}

// newBareQuorum returns a cluster under load, from which as many members are gone as may be.
func newBareQuorum(t *testing.T, replicas int) *greyCluster {
	c := newGreyCluster(t, replicas, 0)
	for k := replicas/2 + 1; k < replicas; k++ {
		m := c.follower(k)
		c.kill(m, killed)
		c.isolate(only(m.slot)) // so that frames for it take none of the link
	}
	c.serve(greyLoad, 2*time.Second)
	return c
}

// The link has little more room than the old primary's acknowledgements need.
func TestAnOldPrimarysTrialDoesNotDisturbItsSuccessor(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{170, 850, 1190} {
		c := newBareQuorum(t, 3)
		c.serve(greyLoad, delay*time.Millisecond)
		c.thinLink(c.outOf(c.primary().slot), 30_000)
		if took := c.serve(greyLoad, 6*progressBound); took > 4*progressBound {
			t.Errorf("after %d ms: a write that was sent %v after the fault began failed\n  %s", delay, took, c.describeAll())
		}
	}
}

// The handover takes under 30 s. Afterwards the link could carry the old primary's acknowledgements.
func TestTrialsEndAfterAHandoverOnAVeryThinLink(t *testing.T) {
	knownbug.Open(t, "stall-grey-primary-of-a-bare-quorum-stays")
	t.Parallel()
	for _, delay := range []time.Duration{0, 170, 510, 850, 1190} {
		c := newBareQuorum(t, 5)
		c.serve(greyLoad, delay*time.Millisecond)
		c.thinLink(c.outOf(c.primary().slot), 35_000)
		if took := c.serve(greyLoad, 10*progressBound); took > 8*progressBound {
			t.Errorf("after %d ms: a write that was sent %v after the fault began failed\n  %s", delay, took, c.describeAll())
		}
	}
}

// The link could carry the follower's acknowledgements, if its clients went to the other replicas.
func TestAThinFollowerOfABareQuorumSendsItsClientsAway(t *testing.T) {
	t.Parallel()
	c := newBareQuorum(t, 5)
	c.thinLink(c.outOf(c.follower(1).slot), greyLoadBytes/5)
	if took := c.serve(greyLoad, 3*progressBound); took > progressBound {
		t.Errorf("a write that was sent %v after the fault began failed\n  %s", took, c.describeAll())
	}
}

func TestAHandoverSoonNoticesThatItsBacklogWasLost(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		c := newBareQuorum(t, replicas)
		view := c.view()
		c.loseBacklogInHandover(greyLoadBytes * int64(replicas/2) * 30 / 100)
		if took := c.serve(greyLoad, 2*progressBound); took > progressBound || c.view() != view+1 {
			t.Errorf("%d replicas: writes failed for %v, and the view went from %d to %d", replicas, took, view, c.view())
		}
	}
}

// The backlog is sent again, and a full message would take several seconds on this link.
func TestABareQuorumRecoversFromABacklogLostOnAVeryThinLink(t *testing.T) {
	t.Parallel()
	c := newBareQuorum(t, 3)
	c.loseBacklogInHandover(greyLoadBytes / 10)
	if took := c.serve(greyLoad, 12*progressBound); took > 10*progressBound {
		t.Errorf("a write that was sent %v after the fault began failed\n  %s", took, c.describeAll())
	}
}

// loseBacklogInHandover makes the primary's link thin. Just after a handover has begun, the frames
// that wait in the primary's streams are lost, as when a connection is reset.
func (c *greyCluster) loseBacklogInHandover(bytesPerSecond int64) {
	const step = 50 * time.Millisecond
	primary := c.primary()
	c.thinLink(c.outOf(primary.slot), bytesPerSecond)
	link := c.net.bottlenecks[len(c.net.bottlenecks)-1]
	lose := func() {
		for _, q := range link.queues {
			if q.class == protocolClass {
				q.frames, q.bytes = q.frames[:1], len(q.frames[0].frame) // the first is already on its way
			}
		}
	}
	var await func()
	await = func() {
		if primary.replica.Protocol().Accepting() {
			c.after(step/5, await)
		} else {
			c.after(step, lose)
		}
	}
	await()
}

// The primary's entries reach one of its two followers, which can then be elected. The other never gets the whole log.
func TestAHandoverInABareQuorumEndsOnceAnyFollowerHasTheLog(t *testing.T) {
	t.Parallel()
	for name, begin := range map[string]func(*world, route, int) func(){
		"lost":    (*world).loseLargeFrames,
		"blocked": (*world).blockLargeFrames,
	} {
		for _, cut := range []int{1, 2} {
			t.Run(fmt.Sprintf("large frames to follower %d are %s", cut, name), func(t *testing.T) {
				const rate = 200
				c := newGreyCluster(t, 5, 0)
				c.kill(c.follower(3), powerLost)
				c.kill(c.follower(4), powerLost)
				c.serve(rate, time.Second)
				begin(c.world, route{only(c.primary().slot), only(c.follower(cut).slot), allClasses}, 1500)
				if took := c.serve(rate, 3*progressBound); took > progressBound {
					t.Errorf("a write that was sent %v after the fault began failed\n  %s", took, c.describeAll())
				}
			})
		}
	}
}

// The two followers are a quorum, but the primary hears only one, and its entries reach neither.
// That one still answers keepalives, which jitter makes last longer.
func TestAHandoverEndsWhenEntriesStopReachingTheSuccessor(t *testing.T) {
	t.Parallel()
	for name, begin := range map[string]func(*world, route, int) func(){
		"lost":    (*world).loseLargeFrames,
		"blocked": (*world).blockLargeFrames,
	} {
		t.Run("large frames are "+name, func(t *testing.T) {
			c := newGreyCluster(t, 3, 0)
			c.net.jitter = 5 * time.Millisecond
			c.serve(greyLoad, time.Second)
			primary, successor, unheard := c.primary(), c.follower(1), c.follower(2)
			c.gateways &^= only(primary.slot)
			c.loseFrames(route{only(unheard.slot), only(primary.slot), allClasses}, 1)
			begin(c.world, c.outOf(primary.slot), 400)
			if took := c.serve(greyLoad, 3*progressBound); took > progressBound {
				t.Errorf("%d and %d are sound, and a write that was sent %v after the fault began failed\n  %s",
					successor.slot, unheard.slot, took, c.describeAll())
			}
		})
	}
}

// The two followers are a quorum, but the primary hears only one, and its entries trickle to both.
func TestAHandoverAwaitsNoTrickleIfTheFollowersAreAQuorum(t *testing.T) {
	t.Parallel()
	for _, deafAfter := range []time.Duration{0, 800 * time.Millisecond} {
		for _, percent := range []int64{7, 4, 3} {
			t.Run(fmt.Sprintf("deaf after %v/link out at %d%%", deafAfter, percent), func(t *testing.T) {
				c := newGreyCluster(t, 3, 0)
				c.serve(greyLoad, time.Second)
				c.thinLink(c.outOf(c.primary().slot), 2*greyLoadBytes*percent/100)
				requireProgressBesideADeafPrimary(t, c, deafAfter)
			})
		}
	}
}

// The one follower that the primary hears has fallen behind, on a link that is thin only from the primary.
func TestAPrimaryThatHearsOnlyALaggingFollowerIsReplaced(t *testing.T) {
	t.Parallel()
	const deafAfter = 1400 * time.Millisecond
	c := newGreyCluster(t, 3, 0)
	c.serve(greyLoad, time.Second)
	c.thinLink(route{only(c.primary().slot), only(c.follower(1).slot), allClasses}, greyLoadBytes/10)
	requireProgressBesideADeafPrimary(t, c, deafAfter)
}

// requireProgressBesideADeafPrimary lets the primary of three hear nothing from its second follower, after a delay.
func requireProgressBesideADeafPrimary(t *testing.T, c *greyCluster, delay time.Duration) {
	primary, unheard := only(c.primary().slot), only(c.follower(2).slot)
	c.gateways &^= primary
	c.after(delay, func() { c.loseFrames(route{unheard, primary, allClasses}, 1) })
	if took := c.serve(greyLoad, delay+progressBound+callDeadline+time.Second) - delay; took > progressBound {
		t.Errorf("both followers are sound, and a write that was sent %v after the last fault began failed\n  %s", took, c.describeAll())
	}
}

func TestAFormerPrimaryWithAThinLinkFailsNoWritesOnceItHasCaughtUp(t *testing.T) {
	t.Parallel()
	c := newGreyCluster(t, 5, 0)
	c.serve(greyLoad, time.Second)
	c.thinLink(c.outOf(c.primary().slot), greyLoadBytes/10)
	if took := c.serve(greyLoad, time.Minute); took > progressBound {
		t.Errorf("four replicas are sound, and a write that was sent %v after the fault began failed", took)
	}
}

// The three sound replicas are a quorum, and the other two are the only possible spares.
func TestANewPrimaryDoesNotWaitForSparesThatReceiveNothing(t *testing.T) {
	t.Parallel()
	for i := range 5 {
		c := newGreyCluster(t, 5, 0)
		c.serve(greyLoad, time.Second+time.Duration(i)*370*ms)
		for _, slot := range []vsr.Slot{c.primary().slot, c.follower(1 + i%4).slot} {
			c.gateways &^= only(slot)
			c.blockLargeFrames(c.into(slot), 1400)
		}
		if took := c.serve(greyLoad, 2*progressBound); took > progressBound {
			t.Errorf("timing %d: three replicas are sound, and a write that was sent %v after the fault began failed", i, took)
		}
	}
}

// Here the two followers are as slow from every replica, so no other primary would do better.
func TestThinLinksIntoTwoFollowersChangeNoPrimary(t *testing.T) {
	t.Parallel()
	c := newGreyCluster(t, 5, 0)
	c.serve(greyLoad, time.Second)
	view := c.view()
	for _, follower := range []*machine{c.follower(3), c.follower(4)} {
		c.thinLink(c.into(follower.slot), greyLoadBytes/2)
	}
	c.serve(greyLoad, 20*time.Second)
	if c.view() != view {
		t.Errorf("the view went from %d to %d", view, c.view())
	}
}

func TestOverloadChangesNoPrimaryOfABareQuorum(t *testing.T) {
	t.Parallel()
	const capacity = greyLoadBytes / 2
	for _, replicas := range []int{3, 5} {
		followers := replicas / 2
		for name, limit := range map[string]func(*greyCluster, vsr.Slot){
			"links out": func(c *greyCluster, slot vsr.Slot) { c.thinLink(c.outOf(slot), capacity*int64(followers)) },
			"links in":  func(c *greyCluster, slot vsr.Slot) { c.thinLink(c.into(slot), capacity) },
		} {
			t.Run(fmt.Sprintf("%s/%d replicas", name, replicas), func(t *testing.T) {
				t.Parallel()
				c := newGreyCluster(t, replicas, 0)
				view := c.view()
				for k := followers + 1; k < replicas; k++ {
					c.kill(c.follower(k), killed)
				}
				for _, m := range c.machines {
					limit(c, m.slot)
				}
				c.serve(5*greyLoad, 20*time.Second)
				if c.view() != view {
					t.Errorf("the view went from %d to %d", view, c.view())
				}
			})
		}
	}
}

// Replica 0 is nearest to a quorum, and its thin links leave it a quorum but no spare.
func TestANearReplicaWithoutASpareDoesNotLeadAgain(t *testing.T) {
	t.Parallel()
	c := newGreyCluster(t, 5, 0)
	hub := c.primary()
	for a := range (c.everyone() &^ only(hub.slot)).each {
		for b := range (c.everyone() &^ only(hub.slot)).each {
			c.net.links[a][b].delay = 20 * time.Millisecond
		}
	}
	for _, follower := range []*machine{c.follower(3), c.follower(4)} {
		c.thinLink(route{only(hub.slot), only(follower.slot), allClasses}, greyLoadBytes/2)
	}
	c.serve(greyLoad, 2*progressBound)
	view := c.view()
	if took := c.serve(greyLoad, 20*time.Second); took > 0 || c.view() != view || c.primary() == hub {
		t.Errorf("writes failed for %v, and the view went from %d to %d", took, view, c.view())
	}
}

// The primary's large frames reach nobody, while its heartbeats pass. In these plans its ticks
// often fall between a follower's report of the gap and the entries' being sent again.
func TestAPrimaryThatLosesLargeFramesAndHearsFewFollowersIsReplaced(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{289, 329, 446} {
		random := rand.New(rand.NewPCG(seed, 7))
		w := newWorld(drawWholePlan(seed, random), random, nil)
		if violation := w.catchViolation(w.loseLargeFramesOfAHalfDeafPrimary); violation != nil {
			t.Errorf("plan %d: %v", seed, violation)
		}
		_ = w.abandon()
	}
}

func (w *world) loseLargeFramesOfAHalfDeafPrimary() {
	w.startSupervised()
	w.heal()
	w.spawn(w.founder)
	w.runUntil(livenessTimeout, w.founded)
	w.runFor(3 * time.Second)

	primary, minority := w.primary().slot, w.members().size()/2
	core := w.some(minority+1, w.members()&^only(primary))
	load := steadyLoad{gateways: core, memoBytes: 500}
	for range 20 + w.rand.IntN(20) {
		load.step(w)
	}
	w.loseFrames(route{w.some(minority, core), only(primary), allClasses}, 1)
	pick(w.rand, w.loseLargeFrames, w.blockLargeFrames)(w.outOf(primary), 400)
	for range 5 {
		load.step(w)
	}
	w.requireProgressDespite(core, func() bool {
		for slot := range core.each {
			if w.seated(slot) && !w.quorumByOwnLog(slot, core) {
				return true
			}
		}
		return false
	})
}
