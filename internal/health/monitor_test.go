package health

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/status"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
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
		if m.Degraded(start) != test.degraded || clearlyNearer(neighbour, m.quorumDistance(start)) != test.degraded {
			t.Errorf("%s: degraded is %v, with a quorum %v away", test.name, m.Degraded(start), m.quorumDistance(start))
		}
	}
}

func TestAJitteryLinkIsNotTakenForAShortageOfProcessors(t *testing.T) {
	for late, want := range map[time.Duration]bool{ms / 2: false, 8 * ms: true} {
		m := newMonitor()
		for i := range time.Duration(500) {
			m.Tick(i*tick+i%2*late, &vsr.State{}, false)
		}
		now := 500 * tick
		fillSamples(m, now, ms, func(i time.Duration) time.Duration { return ms + i*20*ms/8 }) // a jitter of 20 ms
		if m.CPUStarved(now) != want {
			t.Errorf("with ticks up to %v late, starved is %v", late, !want)
		}
	}
}
