package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// These tests take status at its word, in clusters with the default timeouts.

// newThreeSiteCluster returns five replicas in the sites east, east, west, west and south.
func newThreeSiteCluster(t *testing.T) *greyCluster {
	c := newOverloadCluster(t, func(p *plan) {
		five := steadyPlan(5)
		five.auditing, five.settings = 0, p.settings
		five.replica = replica.Config{Cluster: "sim", Sites: strings.Fields("east east west west south")}
		*p = five
	})
	return &greyCluster{c, c.everyone()}
}

// failAndServe cuts the power to as many of some machines as status allows, and requires a brief failover.
func (c *greyCluster) failAndServe(t *testing.T, wantSpare int, victims ...*machine) {
	t.Helper()
	said := c.askStatus()
	for _, m := range victims[:said.Spare] {
		c.kill(m, powerLost)
	}
	if failed := c.serve(100, 2*failoverLimit); failed > failoverLimit || said.Spare != wantSpare {
		t.Errorf("status said that %d more may fail, with the advice %q, and writes then failed for %v", said.Spare, said.Advice, failed)
	}
}

func TestStatusReliesOnNoVotersWhoCannotTalk(t *testing.T) {
	t.Parallel()
	const west, south = slotSet(0b01100), slotSet(0b10000)
	for name, fault := range map[string]func(*greyCluster) (end func()){
		"cut":              func(c *greyCluster) func() { return c.cut(south, west) },
		"entries are lost": func(c *greyCluster) func() { return c.loseFrames(route{south, west, protocolClass}, 1) },
		"votes are lost":   func(c *greyCluster) func() { return c.loseFrames(route{west, south, urgentClass}, 1) },
		"too far for an election": func(c *greyCluster) func() {
			delay := func(d time.Duration) { c.net.links[4][2].delay, c.net.links[4][3].delay = d, d }
			delay(500 * time.Millisecond)
			return func() { delay(0) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newThreeSiteCluster(t)
			end := fault(c)
			c.serve(100, 2*time.Second)
			if advice := c.askStatus().Advice; !slices.ContainsFunc(advice, func(line string) bool {
				return strings.Contains(line, "Replica 4 could not form a quorum with replicas 2 and 3")
			}) {
				t.Errorf("the advice is %q", advice)
			}
			if said := c.askStatus(); said.Spare+said.UnprovenSpare != 1 {
				t.Errorf("beside links that are known to be bad, %d more may fail, and %d are unproven", said.Spare, said.UnprovenSpare)
			}
			end()
			c.serve(100, 2*time.Second)
			if said := c.askStatus(); said.Spare != 2 || len(said.Advice) > 0 {
				t.Errorf("after the fault, %d more may fail, and the advice is %q", said.Spare, said.Advice)
			}
			fault(c)
			c.serve(100, 2*time.Second)
			c.failAndServe(t, 1, c.machines[:2]...)
		})
	}
}

func TestTheOnlyReplicaThatReachesAllOthersIsNotSafeToStop(t *testing.T) {
	t.Parallel()
	const one, other = slotSet(0b10010), slotSet(0b01100)
	c := newThreeSiteCluster(t)
	c.cut(one, other)
	c.cut(other, one)
	c.serve(100, 2*time.Second)
	if said := c.askStatus(); !said.Available || said.Spare != 0 || said.Members[0].SafeToStop {
		t.Errorf("status says %+v", said.Members)
	}
}

// The follower receives and stores the whole log, and its beacons arrive.
func TestAVoterWhoseAcknowledgementsNeverArriveIsNoSpare(t *testing.T) {
	t.Parallel()
	for name, to := range map[string]func(*greyCluster) slotSet{
		"at the primary": func(c *greyCluster) slotSet { return only(c.primary().slot) },
		"anywhere":       (*greyCluster).everyone,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newGreyCluster(t, 5, 0)
			mute := c.follower(4)
			c.gateways &^= only(mute.slot)
			c.loseFrames(route{only(mute.slot), to(c), protocolClass}, 1)
			c.serve(greyLoad, 2*time.Second)
			c.failAndServe(t, 1, c.follower(1), c.follower(2))
		})
	}
}

// One follower falls behind during a peak. The load then falls, and so does the size of the entries.
func TestAFollowerThatIsStillBehindAfterAPeakIsNoSpare(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates a long backlog")
	}
	t.Parallel()
	c := newGreyCluster(t, 5, 0)
	for from := range c.net.links {
		clear(c.net.links[from][:])
	}
	slow := c.follower(4)
	c.thinLink(c.into(slow.slot), 1_250_000) // 10 Mbit/s
	c.gateways = c.everyone() &^ only(slow.slot)
	c.serve(100, 3*time.Second)
	c.serve(10_000, 5*time.Second)
	c.next = func() *operation { return c.transfer(0) }
	c.serve(100, 24*time.Second)
	if lag := c.primary().replica.Status().Peers[slow.slot].Lag; lag.CatchUp < 10*time.Second {
		t.Errorf("the follower needs about 17 s, and the primary says %+v", lag)
	}
	c.failAndServe(t, 1, c.follower(1), c.follower(2))
}

// A thinSpares is one point of a sweep in which both followers beyond the quorum have thin links.
type thinSpares struct {
	way         string
	kibibytes   int64 // a second
	load        int   // in percent of what such a link carries
	primaryDies bool
}

func thinSparesSweep() (points []thinSpares) {
	if !*creditSweep {
		return []thinSpares{
			{"in", 8, 150, false},
			{"in", 32, 20, true},
			{"in", 64, 150, false},
			{"in", 128, 150, false},
			{"in", 256, 150, false},
			{"out", 16, 20, true},
			{"out", 64, 150, true},
			{"out", 64, 500, false},
			{"out", 256, 150, true},
		}
	}
	for _, way := range []string{"in", "out"} {
		for kibibytes := int64(8); kibibytes <= 512; kibibytes *= 2 {
			for _, load := range []int{20, 60, 90, 150, 500} {
				points = append(points, thinSpares{way, kibibytes, load, false}, thinSpares{way, kibibytes, load, true})
			}
		}
	}
	return points
}

func TestStatusKeepsItsWordBesideThinLinks(t *testing.T) {
	t.Parallel()
	for _, point := range thinSparesSweep() {
		t.Run(fmt.Sprint(point), func(t *testing.T) {
			t.Parallel()
			c := newGreyCluster(t, 5, 0)
			for _, m := range []*machine{c.follower(3), c.follower(4)} {
				c.thinLink(map[string]route{"in": c.into(m.slot), "out": c.outOf(m.slot)}[point.way], point.kibibytes<<10)
			}
			victims := []*machine{c.follower(1), c.follower(2)}
			if point.primaryDies {
				victims = []*machine{c.follower(0), c.follower(1)}
			}
			rate, owed := int(point.kibibytes<<10)*point.load/100/largeOpBytes, 0
			offerForATick := func() {
				for owed += rate; owed >= int(time.Second/tick); owed -= int(time.Second / tick) {
					if p := c.preferredGateway(c.everyone()); p != nil {
						c.write(p, c.next())
					}
				}
				c.runFor(tick)
			}
			for range 15 * time.Second / tick {
				offerForATick()
			}
			spare := c.askStatus().Spare
			for _, m := range victims[:spare] {
				c.kill(m, powerLost)
			}
			stopped := c.timeUntilAnswered(time.Minute, offerForATick)
			t.Logf("%v: %d may fail, which stops writes for %v", point, spare, stopped)
			if stopped >= failoverLimit {
				t.Errorf("status said that %d more may fail, and no write was answered for %v\n  %s", spare, stopped, c.describeAll())
			}
		})
	}
}

// The thin link carries the load of four writes a second, but not a poll from each peer at every tick.
func TestThreeVotersElectAPrimaryOverAThinLink(t *testing.T) {
	t.Parallel()
	requireElectionOverThinLink(t, 16<<10)
}

func requireElectionOverThinLink(t *testing.T, bytesPerSecond int64) {
	c := newGreyCluster(t, 5, 0)
	victims := []*machine{c.follower(0), c.follower(1)}
	c.thinLink(c.into(c.follower(4).slot), bytesPerSecond)
	for range 60 {
		c.write(c.primary(), c.next())
		c.runFor(250 * time.Millisecond)
	}
	for _, m := range victims {
		c.kill(m, powerLost)
	}
	stopped := c.timeUntilAnswered(failoverLimit, func() { c.runFor(tick) })
	t.Logf("writes stopped for %v", stopped)
	if stopped >= failoverLimit {
		t.Errorf("three voters reach each other, and no write was answered for %v\n  %s", stopped, c.describeAll())
	}
}

// One member is away, and the load is more than another's link carries.
func TestTheLastSpareIsKeptWhileAMemberIsAway(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates a long overload")
	}
	t.Parallel()
	c := newCreditCluster(t, 5, flow.DefaultMaxFollowerLag)
	away, slow, quick := c.follower(4), c.follower(3), c.follower(2)
	c.kill(away, powerLost)
	c.slowDown(slow, "link", 35)
	c.offer(2*linkCapacity, 35*time.Second)

	spare := c.askStatus().Spare
	quick.process.pause()
	c.offer(2*linkCapacity, 500*time.Millisecond)
	before, began := c.oracle.reference.position(), c.now
	for c.oracle.reference.position() == before && c.now-began < failoverLimit {
		c.offer(linkCapacity/10, 100*time.Millisecond)
	}
	if stopped := c.now - began; spare != 1 || stopped >= failoverLimit {
		t.Errorf("status said that %d more may fail, and nothing committed for %v", spare, stopped)
	}
}

// Beacons and empty probes pass, and followers send each other nothing larger until the primary fails.
func TestStatusReliesOnNoLinkThatDropsLargeFrames(t *testing.T) {
	t.Parallel()
	const followers = slotSet(0b11100)
	c := newThreeSiteCluster(t)
	c.blockLargeFrames(route{followers, followers, allClasses}, 1000)
	c.serve(100, 13*time.Second)
	c.failAndServe(t, 0, c.machines[:2]...)
}

func TestStatusReliesOnNoLinkThatDropsFramesWhichItHasNotTested(t *testing.T) {
	t.Parallel()
	const followers = slotSet(0b11100)
	for name, test := range map[string]struct {
		maxBytes int
		since    time.Duration
	}{
		"larger than any probe":      {8500, 30 * time.Second},
		"since the last large probe": {1000, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c := newThreeSiteCluster(t)
			c.serve(100, time.Second)
			c.blockLargeFrames(route{followers, followers, allClasses}, test.maxBytes)
			c.serve(100, test.since)
			spare := c.askStatus().Spare
			for _, m := range c.machines[:spare] {
				c.kill(m, powerLost)
			}
			if failed := c.serve(greyLoad, 2*failoverLimit); failed > failoverLimit {
				t.Errorf("status said that %d more may fail, and writes then failed for %v", spare, failed)
			}
		})
	}
}

// Members must go on testing their links while only a quorum runs, or they would take those links for broken.
func TestStatusBlamesNoLinkWhileOnlyAQuorumRuns(t *testing.T) {
	t.Parallel()
	c := newGreyCluster(t, 3, 0)
	dead := c.follower(2)
	c.kill(dead, powerLost)
	c.runFor(15 * time.Second)
	said := c.askStatus()
	if advice := strings.Join(said.Advice, " "); strings.Contains(advice, "network") || !said.Members[dead.slot].SafeToStop {
		t.Errorf("the advice is %q, and of the dead replica status says %q", advice, said.Members[dead.slot].WhyNotStop)
	}
}

// The link between the east and the west has long been down. The south is the last to be able to take over.
func TestThePrimaryMovesToTheSiteThatReachesAllOthersHoweverLate(t *testing.T) {
	t.Parallel()
	const east, west, south = slotSet(0b00011), slotSet(0b01100), 4
	c := newThreeSiteCluster(t)
	c.cut(east, west)
	c.cut(west, east)
	c.runFor(20 * time.Second)
	resume := c.machines[south].process.pause()
	c.runFor(time.Second)
	resume()
	c.runFor(15 * time.Second)
	if said := c.askStatus(); said.Voters != 5 || strings.Contains(strings.Join(said.Advice, " "), "4") {
		t.Errorf("%d replicas vote, and the advice is %q\n  %s", said.Voters, said.Advice, c.describeAll())
	}
}

// Whichever replica is the primary fills its own link to one follower, so that even beacons queue there.
func TestAFullLinkToOneFollowerChangesNoPrimary(t *testing.T) {
	t.Parallel()
	c := newGreyCluster(t, 5, 0)
	view, far := c.view(), c.follower(4).slot
	for range 200 {
		for from := range c.everyone().each {
			link := &c.net.links[from][far]
			link.delay = max(link.delay-50*time.Millisecond, 0)
			if p := c.primary(); p != nil && p.slot == from {
				link.delay = min(link.delay+100*time.Millisecond, 1500*time.Millisecond)
			}
		}
		c.runFor(100 * time.Millisecond)
	}
	if c.view() != view {
		t.Errorf("the view went from %d to %d", view, c.view())
	}
}

// The links between these followers carry their beacons, and a fifth of the load.
func TestStatusReliesOnNoThinLinkBetweenFollowers(t *testing.T) {
	t.Parallel()
	const followers = slotSet(0b11100)
	c := newThreeSiteCluster(t)
	for slot := range followers.each {
		c.thinLink(route{only(slot), followers, allClasses}, 40<<10)
	}
	c.serve(100, 13*time.Second)
	c.failAndServe(t, 0, c.machines[:2]...)
}

// A follower sends so little that only a test of its link shows the fault, and shows that the fault has ended.
func TestStatusCountsOutAFollowerWhileItsOutboundLinkIsThin(t *testing.T) {
	t.Parallel()
	for kibibytes, want := range map[int64]int{16: 1, 48: 1, 128: 1, 1024: 2} {
		t.Run(fmt.Sprint(kibibytes), func(t *testing.T) {
			t.Parallel()
			c := newGreyCluster(t, 5, 0)
			view := c.view()
			end := c.thinLink(c.outOf(c.follower(4).slot), kibibytes<<10)
			c.runFor(4 * time.Second)
			for range 100 {
				if said := c.askStatus(); said.Spare != want {
					t.Fatalf("at %v, %d more may fail, and the advice is %q", c.now, said.Spare, said.Advice)
				}
				c.runFor(100 * time.Millisecond)
			}
			end()
			c.runFor(5 * time.Second)
			if said := c.askStatus(); said.Spare != 2 || c.view() != view {
				t.Errorf("afterwards %d more may fail, in view %d, and the advice is %q", said.Spare, c.view(), said.Advice)
			}
		})
	}
}

// Two followers are over a second behind, and their links from the other followers carry a sixth of what their links from the primary do.
func TestStatusReliesOnNoLinkThatIsTooThinForAFollowersBacklog(t *testing.T) {
	t.Parallel()
	failBesideThinFollowerLinks(t, 0)
}

func failBesideThinFollowerLinks(t *testing.T, delay time.Duration) {
	c := newCreditCluster(t, 5, flow.DefaultMaxFollowerLag)
	primary, slow := only(c.primary().slot), only(c.follower(3).slot)|only(c.follower(4).slot)
	for slot := range slow.each {
		c.thinLink(route{primary, only(slot), allClasses}, linkBytes*8/10)
		c.thinLink(route{c.everyone() &^ primary, only(slot), allClasses}, linkBytes/8)
		for other := range (c.everyone() &^ primary).each {
			c.net.links[other][slot].delay, c.net.links[slot][other].delay = delay, delay
		}
	}
	c.offer(2*linkCapacity, 20*time.Second)
	c.failAsStatusAllows(t, 2*linkCapacity, false)
}

// The same, with round trips of 40 ms between the followers.
func TestStatusReliesOnNoDistantLinkThatIsTooThinForABacklog(t *testing.T) {
	t.Parallel()
	failBesideThinFollowerLinks(t, 20*time.Millisecond)
}

// Each sound follower's link could carry one backlog in time, but it must carry two.
func TestStatusReliesOnNoLinkThatTwoBacklogsMustShare(t *testing.T) {
	t.Parallel()
	failBesideASharedLink(t, 3, 4)
}

// The same, where the followers that are behind have the lower slots, which usually send the trains.
func TestStatusReliesOnNoLinkThatTheBacklogsOfLowerSlotsMustShare(t *testing.T) {
	t.Parallel()
	failBesideASharedLink(t, 1, 2)
}

func failBesideASharedLink(t *testing.T, one, other int) {
	c := newCreditCluster(t, 5, flow.DefaultMaxFollowerLag)
	primary, slow := only(c.primary().slot), only(c.follower(one).slot)|only(c.follower(other).slot)
	for slot := range slow.each {
		c.thinLink(route{primary, only(slot), allClasses}, linkBytes*8/10)
	}
	for slot := range (c.everyone() &^ primary &^ slow).each {
		c.thinLink(route{only(slot), slow, allClasses}, linkBytes*45/100)
	}
	c.offer(2*linkCapacity, 20*time.Second)
	c.failAsStatusAllows(t, 2*linkCapacity, false)
}

// These links carry an eighth of the load, but their shapers pass a burst of 32 KiB at full speed.
func TestStatusReliesOnNoThinLinkThatPassesBursts(t *testing.T) {
	t.Parallel()
	c := newCreditCluster(t, 5, flow.DefaultMaxFollowerLag)
	primary, slow := only(c.primary().slot), only(c.follower(3).slot)|only(c.follower(4).slot)
	for slot := range slow.each {
		c.thinLink(route{primary, only(slot), allClasses}, linkBytes*8/10)
		c.shapeLink(route{c.everyone() &^ primary, only(slot), allClasses}, linkBytes/8, 32<<10)
	}
	c.offer(2*linkCapacity, 20*time.Second)
	c.failAsStatusAllows(t, 2*linkCapacity, false)
}

// Heartbeats and beacons alone fill this link.
func TestThreeVotersKeepAPrimaryOverAVeryThinLink(t *testing.T) {
	knownbug.Open(t, "known-election-polls-flood-a-thin-link")
	t.Parallel()
	requireElectionOverThinLink(t, 8<<10)
}

// Two followers return far behind, and fetch the log from all the others over links that are limited one by one.
// So only a part of their pace outlasts a failover. Status is taken at its word as soon as it allows two failures.
func TestStatusKeepsItsWordBesideFollowersThatAreFetching(t *testing.T) {
	t.Parallel()
	for _, percent := range []int64{35, 50, 70} {
		t.Run(fmt.Sprint(percent), func(t *testing.T) {
			t.Parallel()
			c := newCreditCluster(t, 5, flow.DefaultMaxFollowerLag)
			pair := only(c.follower(3).slot) | only(c.follower(4).slot)
			reconnect := c.isolate(pair)
			for to := range pair.each {
				for from := range (c.everyone() &^ pair).each {
					c.thinLink(route{only(from), only(to), allClasses}, linkBytes*percent/100)
				}
			}
			c.offer(2*linkCapacity, 5*time.Second)
			reconnect()
			for began := c.now; c.askStatus().Spare < 2; c.offer(2*linkCapacity, 100*time.Millisecond) {
				if c.now-began > time.Minute {
					t.Fatalf("status never allows two failures: %q", c.askStatus().Advice)
				}
			}
			_, stoppedFor := c.failAsStatusAllows(t, 2*linkCapacity, false)
			t.Logf("writes stopped for %v", stoppedFor)
		})
	}
}
