package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// These are the points of the sweep that still fail, with some choices of gateway or with all.
var unsteadySpares = []slowSpares{
	{5, "disk", 10, flow.DefaultMaxFollowerLag},
	{7, "disk", 10, flow.DefaultMaxFollowerLag},
	{5, "processor", 10, flow.DefaultMaxFollowerLag},
	{7, "processor", 10, flow.DefaultMaxFollowerLag},
	{5, "processor", 25, flow.DefaultMaxFollowerLag},
	{7, "processor", 25, flow.DefaultMaxFollowerLag},
	{7, "link", 10, flow.DefaultMaxFollowerLag},
}

func TestVerySlowSparesSetASteadyPaceAndStaySpares(t *testing.T) {
	knownbug.Open(t, "known-slow-spares-swing-and-stop-counting")
	t.Parallel()
	for _, point := range unsteadySpares {
		t.Run(fmt.Sprint(point), func(t *testing.T) {
			t.Parallel()
			point.run(t, false)
		})
	}
}

// Five replicas with the default settings, at a quarter of their capacity. Every sync of two followers
// takes 1.6 s, so no rate of writes can keep them within the bound. The clients use the other three.
func TestSlowSparesAreNotWaitedForInVain(t *testing.T) {
	t.Parallel()
	c := newGreyCluster(t, 5, 0)
	c.gateways = only(c.follower(0).slot) | only(c.follower(1).slot) | only(c.follower(2).slot)
	c.follower(3).slowness[work.Log], c.follower(4).slowness[work.Log] = 1600*time.Millisecond, 1600*time.Millisecond
	var percents []int
	for range 15 {
		before := c.oracle.reference.position()
		c.serve(greyLoad, 2*time.Second)
		percents = append(percents, int(c.oracle.reference.position()-before)*100/(2*greyLoad))
	}
	if spare := c.askStatus().Spare; spare == 0 && slices.Min(percents[3:]) < 90 {
		t.Errorf("writes are slowed, and no spare is gained; commits in percent of the load, by two seconds: %v", percents)
	}
}

// loseTwoBesideSlowProcessors gives both spares slow processors, and once status allows it, cuts the power to
// the primary and to one other.
func loseTwoBesideSlowProcessors(t *testing.T, percent int) *overloadCluster {
	c := newCreditCluster(t, 5, flow.DefaultMaxFollowerLag)
	c.slowDown(c.follower(3), "processor", percent)
	c.slowDown(c.follower(4), "processor", percent)
	c.offer(linkCapacity/2, 2*time.Second)
	if said := c.askStatus(); said.Spare < 2 {
		t.Fatalf("the test needs two spares, and status advises %q", said.Advice)
	}
	for _, m := range []*machine{c.follower(0), c.follower(1)} {
		c.kill(m, powerLost)
	}
	return c
}

// failBesideSlowProcessors then raises the load to some multiple of the links' capacity.
func failBesideSlowProcessors(t *testing.T, percent, times int) (c *overloadCluster, stoppedFor time.Duration) {
	c = loseTwoBesideSlowProcessors(t, percent)
	return c, c.timeUntilAnswered(failoverLimit, func() { c.offer(times*linkCapacity, tick) })
}

// The slow followers must not spend their processors on forwarding a surge, and so answer the new primary too late.
func TestStatusKeepsItsWordBesideSlowProcessorsInASurge(t *testing.T) {
	t.Parallel()
	for _, percent := range []int{34, 36, 38, 40} {
		if c, stopped := failBesideSlowProcessors(t, percent, 6); stopped > failoverLimit {
			t.Fatalf("at %d%%, status said that two may fail, and no write was answered for %v\n  %s", percent, stopped, c.describeAll())
		}
	}
}

// The first answer is not enough: the new primary must also keep its quorum.
func TestANewPrimaryKeepsFollowersWithSlowProcessorsInASurge(t *testing.T) {
	t.Parallel()
	for _, point := range []struct{ percent, times int }{{40, 8}, {50, 6}, {50, 8}} {
		t.Run(fmt.Sprint(point), func(t *testing.T) {
			t.Parallel()
			c := loseTwoBesideSlowProcessors(t, point.percent)
			answeredAt, longest := c.now, time.Duration(0)
			views := map[vsr.View]bool{}
			for range 80 {
				if g := c.offer(point.times*linkCapacity, 100*time.Millisecond); g.timely+g.late > 0 {
					answeredAt = c.now
				}
				longest = max(longest, c.now-answeredAt)
				if p := c.primary(); p != nil {
					views[p.state.View] = true
				}
			}
			if longest >= failoverLimit || len(views) != 1 {
				t.Errorf("no write was answered for %v, and there were %d primaries", longest, len(views))
			}
		})
	}
}

// A follower that the quorum waits for takes no writes, and when it has caught up it takes only a few at a time.
func TestAFollowerThatTheQuorumAwaitsTakesFewWrites(t *testing.T) {
	t.Parallel()
	c := newCreditCluster(t, 3, flow.DefaultMaxFollowerLag)
	standIn := c.follower(1)
	c.slowDown(standIn, "link", 25)
	for range 2000 { // only the primary has clients, so the follower's own admission control sees no overload
		c.write(c.primary(), c.next())
		c.runFor(time.Millisecond)
	}
	if !standIn.process.replica.Ready() {
		t.Fatal("a follower that the quorum does not need is not ready")
	}
	c.kill(c.follower(2), powerLost)
	for _, ready := range []bool{false, true} {
		for began := c.now; standIn.process.replica.Ready() != ready; c.runFor(tick) {
			if c.now-began > failoverLimit {
				t.Fatalf("its readiness never became %t", ready)
			}
		}
	}

	const burst, allowed = 100, 64 << 10 / 1024
	accepted := func() (n int) {
		var calls []*request
		for range burst {
			calls = append(calls, c.write(standIn.process, c.next()))
		}
		c.runFor(callDeadline)
		for _, call := range calls {
			if call.ended && call.err == nil {
				n++
			}
		}
		return n
	}
	if n := accepted(); n == 0 || n > allowed {
		t.Errorf("just after catching up, it took %d writes of %d", n, burst)
	}
	c.runFor(failoverLimit)
	if n := accepted(); n < burst {
		t.Errorf("later it took %d writes of %d", n, burst)
	}
}

// An answer waits until a second replica has executed its entry. The only follower that is left executes half of the load.
func TestWritesAreAnsweredAtThePaceOfTheOnlyFollowersExecution(t *testing.T) {
	t.Parallel()
	const rate = linkCapacity / 2
	c := newCreditCluster(t, 3, flow.DefaultMaxFollowerLag)
	c.slowDown(c.follower(1), "execution", 25)
	c.offer(rate, time.Second)
	if said := c.askStatus(); said.Spare != 1 {
		t.Fatalf("the test needs a spare, and status advises %q", said.Advice)
	}
	c.kill(c.follower(2), powerLost)
	c.offer(rate, failoverLimit)
	for range 4 {
		if g := c.offer(rate, 3*time.Second); g.timely+g.late < rate/2 {
			t.Errorf("at %v: %+v", c.now, g)
		}
	}
}

// requireAnswersBesideSlowExecution leaves one follower, whose execution is slow, and offers over three times what it executes.
func requireAnswersBesideSlowExecution(t *testing.T, opsPerSecond int) {
	c := newCreditCluster(t, 3, flow.DefaultMaxFollowerLag)
	c.kill(c.follower(2), powerLost)
	c.follower(1).executeRate = int64(opsPerSecond * largeOpBytes)
	for range 5 {
		if g := c.offer(opsPerSecond*10/3, failoverLimit); g.timely+g.late < opsPerSecond {
			t.Errorf("at %v: %+v", c.now, g)
		}
	}
}

// At this pace, the little that the gateways admit in any overload is more than the follower executes.
func TestTheLogWaitsForTheOnlyFollowersExecution(t *testing.T) {
	t.Parallel()
	requireAnswersBesideSlowExecution(t, 60)
}

// At this pace, a window that the primary has earned by its own execution takes the follower longer than an answer is held.
func TestWritesAreAnsweredBesideAFollowerThatBarelyExecutes(t *testing.T) {
	t.Parallel()
	requireAnswersBesideSlowExecution(t, 15)
}

// Each job of the only follower takes 0.75 s, whatever its size. A small window would leave almost nothing answered.
func TestNoSmallWindowLastsBesideAFollowerWhoseEveryJobIsSlow(t *testing.T) {
	t.Parallel()
	c := newCreditCluster(t, 3, flow.DefaultMaxFollowerLag)
	c.kill(c.follower(2), powerLost)
	c.follower(1).slowness[work.Apply] = 750 * time.Millisecond
	if g := c.offer(150, 20*time.Second); g.timely+g.late < 300 {
		t.Errorf("%+v", g)
	}
}

func newDistantCluster(t *testing.T, roundTrip time.Duration) *greyCluster {
	c := newGreyCluster(t, 3, 0)
	for from := range c.machines {
		for to := range c.machines {
			c.net.links[from][to].delay = roundTrip / 2
		}
	}
	return c
}

// At this distance a whole window is confirmed at once, however long its execution took.
func TestWritesAreAnsweredBesideDistantFollowersThatExecuteSlowly(t *testing.T) {
	t.Parallel()
	const opsPerSecond, seconds = 60, 20
	c := newDistantCluster(t, 100*time.Millisecond)
	c.offer(5*opsPerSecond, 3*time.Second)
	c.follower(1).executeRate, c.follower(2).executeRate = opsPerSecond*largeOpBytes, opsPerSecond*largeOpBytes
	c.offer(5*opsPerSecond, failoverLimit)
	if g := c.offer(5*opsPerSecond, seconds*time.Second); g.unknown > (g.timely+g.late)/4 {
		t.Errorf("%+v", g)
	}
}

// A proposal and its confirmation take two round trips, which here is nearly all the time that a window may take.
func TestADistantClusterIsNotThrottledOnceItsFollowersExecuteAgain(t *testing.T) {
	t.Parallel()
	const rate = linkCapacity * 3 / 4
	c := newDistantCluster(t, 240*time.Millisecond)
	c.offer(rate, failoverLimit)
	one, other := c.follower(1), c.follower(2)
	one.executeRate, other.executeRate = 60*largeOpBytes, 60*largeOpBytes
	c.offer(rate, 8*time.Second)
	one.executeRate, other.executeRate = 0, 0
	c.offer(rate, failoverLimit)
	if g := c.offer(rate, failoverLimit); g.refused+g.unknown > 0 {
		t.Errorf("%+v", g)
	}
}

// The followers carry this load, though each job takes them long enough to make the primary wait now and then.
func TestShortWaitsForExecutionKeepNoSmallWindowInForce(t *testing.T) {
	t.Parallel()
	const rate, seconds = 500, 10
	c := newGreyCluster(t, 3, 0)
	one, other := c.follower(1), c.follower(2)
	one.slowness[work.Apply], other.slowness[work.Apply] = 200*time.Millisecond, 200*time.Millisecond
	c.offer(rate, 6*time.Second)
	one.executeRate, other.executeRate = 60*largeOpBytes, 60*largeOpBytes
	c.offer(rate, 6*time.Second)
	one.executeRate, other.executeRate = 0, 0
	c.offer(rate, failoverLimit)
	if g := c.offer(rate, seconds*time.Second); g.timely+g.late < rate*seconds*9/10 {
		t.Errorf("%+v", g)
	}
}

// The follower keeps up with a trickle, so it counts as a spare. It must then execute all that the
// primary proposes before any answer has nearly expired.
func TestStatusKeepsItsWordBesideASpareThatBarelyExecutes(t *testing.T) {
	t.Parallel()
	c := newCreditCluster(t, 3, flow.DefaultMaxFollowerLag)
	c.follower(1).executeRate = 15 * largeOpBytes
	c.offer(5, 2*time.Second)
	if c.askStatus().Spare == 0 {
		return
	}
	c.kill(c.follower(2), powerLost)
	for answeredAt, end := c.now, c.now+3*failoverLimit; c.now < end; {
		if g := c.offer(500, 100*time.Millisecond); g.timely+g.late > 0 {
			answeredAt = c.now
		} else if c.now-answeredAt > failoverLimit {
			t.Fatalf("status said that one may fail, and no write was answered for %v", c.now-answeredAt)
		}
	}
}

// In an overload's first moments, a result enters a spare's stream and waits there for a second. Later results overtake it.
func TestOneResultThatWaitsBehindEntriesGetsNoSpareBlamed(t *testing.T) {
	t.Parallel()
	c := newCreditCluster(t, 5, flow.DefaultMaxFollowerLag)
	c.slowDown(c.follower(3), "link", 10)
	c.slowDown(c.follower(4), "link", 10)
	c.offer(2*linkCapacity, 3*time.Second)
	for p := range c.running {
		if fault := p.replica.Status().Progress.Fault; fault != status.NoFault {
			t.Errorf("%v has the fault %q", p, fault)
		}
	}
}

// The spare's way to the primary is thin for a while, so it is rightly blamed. Entries keep its inbound link full throughout.
func TestASparesBlameEndsWhileAnOverloadLasts(t *testing.T) {
	t.Parallel()
	for _, percent := range []int{25, 100} {
		t.Run(fmt.Sprint(percent), func(t *testing.T) {
			t.Parallel()
			c := newCreditCluster(t, 5, flow.DefaultMaxFollowerLag)
			spare := c.follower(3)
			c.slowDown(spare, "link", percent)
			c.slowDown(c.follower(4), "link", percent)
			c.offer(2*linkCapacity, 10*time.Second)
			end := c.thinLink(route{only(spare.slot), only(c.primary().slot), protocolClass}, 4<<10)
			c.offer(2*linkCapacity, 8*time.Second)
			if fault := spare.process.replica.Status().Progress.Fault; fault != status.SlowGateway {
				t.Fatalf("while its link is thin, its fault is %q", fault)
			}
			end()
			c.offer(2*linkCapacity, failoverLimit)
			if fault := spare.process.replica.Status().Progress.Fault; fault != status.NoFault {
				t.Fatalf("its link is sound again, and its fault is %q", fault)
			}
		})
	}
}

// Each second at the full rate leaves these spares 45 s more to work off.
func TestSparesOnBarelySufficientLinksSetThePaceWithinASecond(t *testing.T) {
	t.Parallel()
	for moment := range time.Duration(4) {
		c := newCreditCluster(t, 5, flow.DefaultMaxFollowerLag)
		c.offer(1, moment*214*time.Millisecond)
		c.slowDown(c.follower(3), "link", 10)
		c.slowDown(c.follower(4), "link", 10)
		if commits := c.commitsBySecond(2*linkCapacity, 4); slices.Max(commits[1:]) > 10 {
			t.Errorf("from moment %d, commits by second: %v", moment, commits)
		}
	}
}
