package health

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

const (
	ms       = time.Millisecond
	tick     = 10 * ms
	election = 400 * ms
	start    = time.Minute
)

// newMonitor returns the monitor of slot 0 in a cluster of three. Slot 1 is at the same site.
func newMonitor() *Monitor {
	return NewMonitor(Config{Sites: []string{"east", "east", "west"}, Tick: tick, Heartbeat: 50 * ms, Election: election})
}

// follower returns the beacon of an eligible follower, which shows a given round trip if it is received now.
func follower(now, rtt, quorumRTT time.Duration) Beacon {
	return Beacon{Echo: now - rtt, Role: status.Follower, Eligible: true, QuorumRTT: quorumRTT}
}

// fillSamples gives the monitor a full set of round trips to both peers.
func fillSamples(m *Monitor, now, quorumRTT time.Duration, rtt func(i time.Duration) time.Duration) {
	for i := range time.Duration(16) {
		for _, slot := range []vsr.Slot{1, 2} {
			m.Receive(now, slot, follower(now, rtt(i), quorumRTT))
		}
	}
}

func TestABusyProcessorIsNotTakenForDistance(t *testing.T) {
	const neighbour = 3 * ms // its round trip to a quorum
	for _, test := range []struct {
		name     string
		trip     func(i time.Duration) time.Duration
		degraded bool
	}{
		{"far", func(i time.Duration) time.Duration { return 20*ms + i*50*time.Microsecond }, true},
		{"busy", func(i time.Duration) time.Duration { return 20*ms + i*4*ms }, false},
	} {
		m := newMonitor()
		fillSamples(m, start, neighbour, test.trip)
		if m.Distant(start) != test.degraded || clearlyNearer(neighbour, m.quorumDistance(start)) != test.degraded {
			t.Errorf("%s: degraded is %v, with a quorum %v away", test.name, m.Distant(start), m.quorumDistance(start))
		}
	}
}

func TestAJitteryLinkIsNotTakenForAShortageOfProcessors(t *testing.T) {
	for late, want := range map[time.Duration]bool{ms / 2: false, 8 * ms: true} {
		m := newMonitor()
		for i := range time.Duration(500) {
			m.Tick(i*tick + i%2*late)
		}
		now := 500 * tick
		fillSamples(m, now, ms, func(i time.Duration) time.Duration { return ms + i*20*ms/8 }) // a jitter of 20 ms
		if m.CPUStarved(now) != want {
			t.Errorf("with ticks up to %v late, starved is %v", late, !want)
		}
	}
}

func TestAnEchoExcludesTheTimeThatThePeerHeldIt(t *testing.T) {
	here, there := newMonitor(), newMonitor()
	const theirClock = time.Hour
	there.Receive(theirClock, 1, Beacon{Sent: start})
	reply := Beacon{Echo: there.Echo(theirClock+70*ms, 1)}
	here.Receive(start+3*ms+70*ms+3*ms, 1, reply)
	if rtt := here.Peer(1).RTT(); rtt != 6*ms {
		t.Errorf("the round trip is %v, want 6ms", rtt)
	}
}

func TestTheQuorumIsTheNearestVotersThatAreReachable(t *testing.T) {
	m := newMonitor()
	m.Receive(start, 1, follower(start, 2*ms, 0))
	m.Receive(start+election, 2, follower(start+election, 30*ms, 0))
	for elapsed, want := range map[time.Duration]time.Duration{election: 2 * ms, 2 * election: 30 * ms, 3 * election: Unreachable} {
		if got := m.QuorumRTT(start + elapsed); got != want {
			t.Errorf("after %v the quorum is %v away, want %v", elapsed, got, want)
		}
	}
}

func TestTheElectionTimeoutGrowsWithJitterUpToThreeTimes(t *testing.T) {
	for jitter, want := range map[time.Duration]time.Duration{0: election, 2 * ms: election, 12 * ms: 2 * election, time.Second: 3 * election} {
		m := newMonitor()
		fillSamples(m, start, ms, func(i time.Duration) time.Duration { return 50*ms + i*jitter/8 })
		if got := m.ElectionTimeout(start, &vsr.State{}); got != want {
			t.Errorf("with a jitter of %v the timeout is %v, want %v", jitter, got, want)
		}
	}
}

func TestANewPrimaryHasTheLongestTimeoutUntilItsFirstEntryCommits(t *testing.T) {
	for committedIn, want := range map[vsr.View]time.Duration{16: 3 * election, 18: election} {
		state := vsr.State{Leading: true}
		state.View, state.Commit.View = 18, committedIn
		if got := newMonitor().ElectionTimeout(start, &state); got != want {
			t.Errorf("after a commit in view %d the timeout is %v, want %v", committedIn, got, want)
		}
	}
}

func TestNearerReplicasAndThenLowerSlotsStandForElectionFirst(t *testing.T) {
	for peersRTT, want := range map[time.Duration]int{ms: 2, 10 * ms: 1, 40 * ms: 0} {
		m := newMonitor()
		m.config.Slot = 1
		m.Receive(start, 0, follower(start, 10*ms, peersRTT))
		m.Receive(start, 2, follower(start, 10*ms, peersRTT))
		if got := m.ElectionRank(start); got != want {
			t.Errorf("10ms from a quorum, with peers at %v: the rank is %d, want %d", peersRTT, got, want)
		}
	}
}
