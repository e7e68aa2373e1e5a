package health

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// thinFor tests the link to slot 2 for ten seconds, and returns the verdict. Every train takes the same time.
func thinFor(load LinkLoad, roundTrip, train time.Duration) bool {
	const primary, peer = 1, 2
	m := newMonitor()
	for now := start; now < start+10*time.Second; now += 100 * ms {
		m.Receive(now, peer, Beacon{Echo: now - roundTrip})
		m.FrameHeard(now, peer, largeFrameBytes)
		took := time.Duration(0)
		for _, send := range m.DueCapacityProbes(now, primary, vsr.FirstSlots(3), false, func(vsr.Slot) LinkLoad { return load }) {
			if send.Bytes == pieceBytes {
				took += train / trainPieces
			}
			m.CapacityProbeAnswered(now+roundTrip+took, peer, send.Probe)
		}
	}
	return m.Peer(peer).capacity.thin()
}

func TestALinkMustProveTheRateThatABacklogNeeds(t *testing.T) {
	for name, test := range map[string]struct {
		load             LinkLoad
		roundTrip, train time.Duration
		thin             bool
	}{
		"no backlog":                 {LinkLoad{}, ms, 50 * ms, false},
		"fast and distant":           {LinkLoad{Busy: true, GapBytes: 15e6}, 40 * ms, ms / 10, false},
		"slow and distant":           {LinkLoad{Busy: true, GapBytes: 3e6}, 40 * ms, 40 * ms, true},
		"20 Mbit/s":                  {LinkLoad{Busy: true, GapBytes: 15e6}, ms, 5 * ms, true},
		"a brief but large backlog":  {LinkLoad{GapBytes: 3e6}, ms, 50 * ms, true},
		"more than a train can show": {LinkLoad{Busy: true, GapBytes: 100e6}, ms, 0, true},
	} {
		if thin := thinFor(test.load, test.roundTrip, test.train); thin != test.thin {
			t.Errorf("%s: the link is thin: %t", name, thin)
		}
	}
}

// The link serves frames in order, so each train passes at the full rate, which would do for one backlog.
func TestTrainsThatGoTogetherShowALinkThatBacklogsShare(t *testing.T) {
	const primary, train = 1, 10 * ms
	load := LinkLoad{Busy: true, Trails: true, GapBytes: 3e6}
	for _, shared := range []bool{false, true} {
		m := NewMonitor(Config{Slot: 4, Sites: make([]string, 5), Tick: 10 * ms, Heartbeat: 50 * ms, Election: 400 * ms})
		for now := start; now < start+10*time.Second; now += 100 * ms {
			for _, peer := range []vsr.Slot{2, 3} {
				m.Receive(now, peer, Beacon{Echo: now - ms})
				m.FrameHeard(now, peer, largeFrameBytes)
			}
			took := time.Duration(0)
			for _, send := range m.DueCapacityProbes(now, primary, vsr.FirstSlots(5), false, func(vsr.Slot) LinkLoad { return load }) {
				switch {
				case send.Bytes == pieceBytes:
					took += train / trainPieces
				case !shared:
					took = 0
				}
				m.CapacityProbeAnswered(now+ms+took, send.To, send.Probe)
			}
		}
		if thin := m.Peer(3).capacity.thin(); thin != shared {
			t.Errorf("the link is shared: %t, and thin: %t", shared, thin)
		}
	}
}
