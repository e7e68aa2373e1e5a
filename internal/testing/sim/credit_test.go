package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// -credit-sweep runs every point of the sweeps of replication credit.
// Gain: it showed failures at nine of 56 points with a bound on lag.
// Off because it simulates a long overload at each point, which takes about 40 minutes of one core.
// Turn it on after a change to replication credit. .ci/run does for three groups of tests.
// Journal: journal/replication-credit.md and journal/bugs/known-slow-spares-swing-and-stop-counting.md.
var creditSweep = flag.Bool("credit-sweep", false, "the tests of replication credit try every point of their sweeps; use -v to see the figures")

const (
	linkBytes = linkCapacity * largeOpBytes // a second
	// These links carry a thirtieth of what a real cluster commits, so the flight window is a thirtieth too.
	smallFlight = 128 << 10
)

// newCreditCluster returns an overloadCluster of any size.
func newCreditCluster(t *testing.T, replicas int, maxFollowerLag time.Duration, changes ...func(*vsr.Tuning)) *overloadCluster {
	return newOverloadCluster(t, func(p *plan) {
		sized := steadyPlan(replicas)
		sized.auditing, sized.settings = 0, p.settings
		sized.replica = replica.Config{Cluster: "sim", Sites: sized.replica.Sites}
		sized.replica.Flow.MaxFollowerLag = maxFollowerLag
		sized.replica.Protocol = vsr.Tuning{FlightBytes: smallFlight, MessageBytes: 16 << 10}
		for _, change := range changes {
			change(&sized.replica.Protocol)
		}
		*p = sized
	})
}

// follower returns the machine k slots after the primary's.
func (c *overloadCluster) follower(k int) *machine {
	return c.machines[(int(c.primary().slot)+k)%len(c.machines)]
}

// slowDown gives a machine some percent of the links' capacity, in one of four ways.
func (c *overloadCluster) slowDown(m *machine, by string, percent int) {
	rate := int64(linkBytes * percent / 100)
	switch by {
	case "link":
		c.thinLink(c.into(m.slot), rate)
	case "disk":
		c.slowWrites(m, 2*rate) // each operation goes to the log, and then to a segment
	case "execution":
		m.executeRate = rate
	case "processor":
		c.slowProcessor(m, processorLimit{bytesPerSecond: rate})
	}
}

// commitsBySecond offers a load, and returns each second's commits in percent of the links' capacity.
func (c *overloadCluster) commitsBySecond(rate, seconds int) (percents []int) {
	for range seconds {
		before := c.oracle.reference.position()
		c.offer(rate, time.Second)
		percents = append(percents, int(c.oracle.reference.position()-before)*100/linkCapacity)
	}
	return percents
}

// failAsStatusAllows runs [world.requireSpares] under a load.
func (c *overloadCluster) failAsStatusAllows(t *testing.T, rate int, sparePrimary bool) (failed int, stoppedFor time.Duration) {
	violation := c.catchViolation(func() {
		failed, stoppedFor = c.requireSpares(sparePrimary, func(d time.Duration) { c.offer(rate, d) })
	})
	if violation != nil {
		t.Fatal(violation)
	}
	return failed, stoppedFor
}

// A slowSpares is one point of the sweep: every follower beyond the quorum is slow, under twice the capacity.
type slowSpares struct {
	replicas int
	by       string
	percent  int
	maxLag   time.Duration
}

func (s slowSpares) String() string {
	return fmt.Sprintf("%d replicas, %s at %d%%, bound %v", s.replicas, s.by, s.percent, max(s.maxLag, 0))
}

func slowSparesSweep() (points []slowSpares) {
	const bounded, unbounded = flow.DefaultMaxFollowerLag, flow.NoLagBound
	if !*creditSweep {
		return []slowSpares{
			{5, "disk", 35, bounded},
			{5, "link", 25, bounded},
			{5, "processor", 35, bounded},
			{7, "link", 25, bounded},
			{7, "disk", 35, bounded},
			{5, "execution", 25, bounded},
		}
	}
	for _, replicas := range []int{3, 5, 7} {
		for _, by := range []string{"link", "disk", "processor", "execution"} {
			for _, percent := range []int{100, 80, 66, 50, 35, 25, 10} {
				points = append(points, slowSpares{replicas, by, percent, bounded}, slowSpares{replicas, by, percent, unbounded})
			}
		}
	}
	return points
}

func TestSlowSparesSetASteadyPaceOrAreShownAsLagging(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("simulates long overloads")
	}
	for i, point := range slowSparesSweep() {
		t.Run(fmt.Sprint(point), func(t *testing.T) {
			if slices.Contains(unsteadySpares, point) {
				t.Skip("expected to fail: see TestVerySlowSparesSetASteadyPaceAndStaySpares")
			}
			t.Parallel()
			point.run(t, i/2%2 == 0)
		})
	}
}

// run requires a steady rate and a spare, and then takes status at its word.
func (s slowSpares) run(t *testing.T, sparePrimary bool) {
	c := newCreditCluster(t, s.replicas, s.maxLag)
	for k := s.replicas/2 + 1; k < s.replicas; k++ {
		c.slowDown(c.follower(k), s.by, s.percent)
	}
	// The overload's first moments leave a backlog, which takes long to work off at a tenth of the pace.
	bounded := s.maxLag != flow.NoLagBound && s.replicas > 3
	seconds := 22
	if bounded && s.percent < 25 {
		seconds = 90
	}
	commits := c.commitsBySecond(2*linkCapacity, seconds)
	settled := commits[seconds-8:]
	low, high := slices.Min(settled), slices.Max(settled)
	want := 100
	if bounded {
		want = s.percent
		c.requireLastingSpare(t)
	}
	if low < want*6/10 || high-low > max(want/4, 5) {
		t.Errorf("commits by second: %v", commits)
	}

	failed, stoppedFor := c.failAsStatusAllows(t, 2*linkCapacity, sparePrimary)
	t.Logf("%v: commits %d to %d%%; %d may fail, which stops writes for %v; %v", s, low, high, failed, stoppedFor, commits[:22])
}

// requireLastingSpare asks status ten times a second, for five seconds of overload.
func (c *overloadCluster) requireLastingSpare(t *testing.T) {
	none, last := 0, status.Overview{}
	for range 50 {
		if said := c.askStatus(); said.Spare == 0 {
			none, last = none+1, said
		}
		c.offer(2*linkCapacity, 100*time.Millisecond)
	}
	if none > 0 {
		t.Errorf("writes are slowed, and %d times of 50 status said that no replica may fail: %q", none, last.Advice)
	}
}

func TestOneSlowFollowerSetsNoPaceAndIsShownAsDegraded(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		replicas int
		by       string
		want     status.Bottleneck
	}{{3, "link", status.LinkBottleneck}, {5, "disk", status.DiskBottleneck}, {5, "execution", status.ExecutionBottleneck}} {
		t.Run(test.by, func(t *testing.T) {
			c := newCreditCluster(t, test.replicas, flow.DefaultMaxFollowerLag)
			slow := c.machines[0] // the lowest slot is the first to stand for election
			if slow.process == c.primary() {
				slow = c.machines[1]
			}
			c.slowDown(slow, test.by, 10)
			if commits := c.commitsBySecond(linkCapacity/2, 6); slices.Min(commits) < 45 {
				t.Errorf("commits by second: %v", commits)
			}
			for _, m := range c.machines {
				report := m.process.replica.Status()
				overview := status.Assess(status.Report{Replica: &report})
				if lags := m == slow; report.Lagging != lags || report.Degraded != lags || overview.Spare != test.replicas/2-1 {
					t.Errorf("replica %d: lagging %t, degraded %t, %d spare", m.slot, report.Lagging, report.Degraded, overview.Spare)
				}
				if got := report.Peers[slow.slot].Lag.Bottleneck; got != test.want {
					t.Errorf("replica %d blames %q", m.slot, got)
				}
			}
			c.failAsStatusAllows(t, linkCapacity/2, false)
		})
	}
}

// Followers that do nothing are as good as failed, and the quorum must not wait for them.
func TestStalledSparesSlowNothing(t *testing.T) {
	t.Parallel()
	for name, stall := range map[string]func(*process){
		"paused":    func(p *process) { p.pause() },
		"execution": func(p *process) { p.hang(work.Apply) },
	} {
		c := newCreditCluster(t, 5, flow.DefaultMaxFollowerLag)
		c.offer(linkCapacity/4, time.Second)
		stall(c.follower(3).process)
		stall(c.follower(4).process)
		if commits := c.commitsBySecond(linkCapacity/4, 5); slices.Min(commits) < 14 { // two of five gateways are lost
			t.Errorf("%s: commits by second: %v", name, commits)
		}
		if spare := c.askStatus().Spare; spare != 0 {
			t.Errorf("%s: status says that %d more may fail", name, spare)
		}
	}
}

// returnSparesFarBehind cuts two followers of five off in an overload, and runs for 20 s after their return.
func returnSparesFarBehind(t *testing.T) (c *overloadCluster, commits []int) {
	if testing.Short() {
		t.Skip("simulates a long overload")
	}
	c = newCreditCluster(t, 5, flow.DefaultMaxFollowerLag)
	pair := only(c.follower(3).slot) | only(c.follower(4).slot)
	reconnect := c.isolate(pair)
	for slot := range pair.each {
		c.slowDown(c.machines[slot], "link", 100)
	}
	c.offer(2*linkCapacity, 5*time.Second)
	reconnect()
	return c, c.commitsBySecond(2*linkCapacity, 20)
}

func TestSparesThatReturnFarBehindCountWithinTwentySeconds(t *testing.T) {
	knownbug.Open(t, "known-returning-spares-count-late")
	t.Parallel()
	c, commits := returnSparesFarBehind(t)
	if spare := c.askStatus().Spare; slices.Min(commits) < 65 || spare != 2 {
		t.Errorf("%d may fail; commits by second: %v", spare, commits)
	}
}

func TestSparesThatReturnFarBehindCauseNoCliff(t *testing.T) {
	t.Parallel()
	c, commits := returnSparesFarBehind(t)
	if o := c.askStatus(); slices.Min(commits) < 65 || o.Spare+o.UnprovenSpare != 2 {
		t.Errorf("%d spares have caught up; commits by second: %v", o.Spare+o.UnprovenSpare, commits)
	}
	// A spare counts only once its backlog has shrunk to what a canary's share of the full link can prove.
	commits = c.commitsBySecond(2*linkCapacity, 3)
	if spare := c.askStatus().Spare; slices.Min(commits) < 65 || spare != 2 {
		t.Errorf("%d may fail; commits by second after catching up: %v", spare, commits)
	}
}

// A distant non-voter must keep up with any load that it could carry as a voter. So it needs a voter's
// window, and its distance from the commit point must be measured in time, not in bytes.
func TestADistantReplicaRegainsItsVote(t *testing.T) {
	t.Parallel()
	type point struct {
		roundTrip         time.Duration
		load, utilisation int // in percent: of the quorum's capacity, and of the distant replica's link
	}
	points := []point{{100 * time.Millisecond, 40, 16}, {20 * time.Millisecond, 200, 70}}
	if *creditSweep {
		points = nil
		for _, ms := range []time.Duration{2, 20, 50, 100, 200, 300} {
			for _, load := range []int{10, 40, 90, 200} {
				points = append(points, point{ms * time.Millisecond, load, 16}, point{ms * time.Millisecond, load, 50}, point{ms * time.Millisecond, load, 80})
			}
		}
	}
	for _, point := range points {
		t.Run(fmt.Sprint(point), func(t *testing.T) {
			t.Parallel()
			// Both windows are half as large again as a voter needs at this round trip and load.
			logRate := int64(linkBytes * min(point.load, 100) / 100)
			flight := max(int64(1.5*float64(logRate)*point.roundTrip.Seconds()), smallFlight)
			c := newCreditCluster(t, 3, flow.DefaultMaxFollowerLag, func(t *vsr.Tuning) { t.FlightBytes, t.WindowBytes = flight, flight })
			far := c.follower(2)
			for slot := range c.machines {
				c.net.links[slot][far.slot] = link{delay: point.roundTrip / 2}
				c.net.links[far.slot][slot] = link{delay: point.roundTrip / 2}
			}
			c.thinLink(c.into(far.slot), logRate*100/int64(point.utilisation))
			rate := linkCapacity * point.load / 100
			c.offer(rate, 2*time.Second)
			c.kill(far, killed)
			c.offer(rate, 2*time.Second)
			c.start(far, 0)

			began := c.now
			for !c.seated(far.slot) && c.now-began < 30*time.Second {
				c.offer(rate, 100*time.Millisecond)
			}
			t.Logf("%v: votes after %v", point, c.now-began)
			if !c.seated(far.slot) {
				t.Fatal("it has no vote")
			}
			c.offer(rate, 2*time.Second)
			// If the distant replica has the faster link, an overload now commits more than the third replica's link carries.
			said := c.askStatus()
			outpaced := point.load > 100 && point.utilisation <= 50 && slices.ContainsFunc(said.Members, func(m status.Member) bool { return m.Lagging })
			if own := said.Members[far.slot]; !own.Counts || own.Lagging || said.Spare != 1 && !outpaced {
				t.Errorf("status says that %d more may fail, and advises %q", said.Spare, said.Advice)
			}
		})
	}
}

// The primary's stream begins near the oldest entry in its memory, so the first acknowledgements name entries that have left.
func TestAStreamThatBeginsAtTheEdgeOfMemoryGainsOnTheLog(t *testing.T) {
	t.Parallel()
	const rate, windowBytes = linkCapacity * 9 / 10, 870 << 10
	for away := 200 * time.Millisecond; away <= 2*time.Second; away += 200 * time.Millisecond {
		t.Run(fmt.Sprint(away), func(t *testing.T) {
			t.Parallel()
			c := newCreditCluster(t, 3, flow.DefaultMaxFollowerLag, func(t *vsr.Tuning) { t.FlightBytes, t.WindowBytes = windowBytes, windowBytes })
			far := c.follower(2)
			for slot := range c.machines {
				c.net.links[slot][far.slot] = link{delay: 150 * time.Millisecond}
				c.net.links[far.slot][slot] = link{delay: 150 * time.Millisecond}
			}
			c.kill(far, killed)
			c.offer(rate, away)
			c.start(far, 0)
			for began := c.now; !c.seated(far.slot); c.offer(rate, 100*time.Millisecond) {
				if c.now-began > 10*time.Second {
					t.Fatalf("it has no vote\n  %s", c.describeAll())
				}
			}
		})
	}
}

// A replica may wait long for its seat, for example while it executes a backlog.
func TestADistantNonVoterKeepsUpWithTheStream(t *testing.T) {
	t.Parallel()
	const rate = linkCapacity * 4 / 10 // over a quarter of a voter's window in each round trip
	c := newCreditCluster(t, 3, flow.DefaultMaxFollowerLag)
	far := c.follower(2)
	for slot := range c.machines {
		c.net.links[slot][far.slot] = link{delay: 50 * time.Millisecond}
		c.net.links[far.slot][slot] = link{delay: 50 * time.Millisecond}
	}
	c.kill(far, killed)
	c.offer(rate, 2*time.Second)
	c.start(far, 0)
	far.process.hang(work.Apply)
	c.offer(rate, 5*time.Second)
	committed := c.oracle.committed.Index
	c.offer(rate, 500*time.Millisecond)
	if state := far.process.state; state.Voter || state.Durable < committed {
		t.Errorf("it votes: %t; it holds entry %d, and %d was committed half a second ago", state.Voter, state.Durable, committed)
	}
}

// All machines are alike, and execution is saturated. So a replica that has been away gains nothing
// unless the primary leaves it time.
func TestAReplicaRegainsItsVoteWhileExecutionIsSaturated(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("simulates a long overload")
	}
	c := newCreditCluster(t, 3, flow.NoLagBound)
	for _, m := range c.machines {
		clear(c.net.links[m.slot][:])
		c.slowDown(m, "execution", 100)
	}
	away := c.follower(2)
	c.offer(2*linkCapacity, 2*time.Second)
	c.kill(away, killed)
	c.offer(2*linkCapacity, 3*time.Second)
	c.start(away, 0)
	var commits []int
	for (!c.seated(away.slot) || c.askStatus().Spare == 0) && len(commits) < 30 {
		commits = append(commits, c.commitsBySecond(2*linkCapacity, 1)...)
	}
	if len(commits) == 30 || slices.Min(commits) < 50 {
		t.Errorf("it votes: %t; commits by second: %v", c.seated(away.slot), commits)
	}
}
