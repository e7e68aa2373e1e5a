package health

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// Traffic that arrives at flow.MinSparePace proves what a short canary would, and a canary would only wait
// behind it. The receiver measures that traffic, and tells the sender in its beacons.

// trafficSpan is the time over which traffic is averaged. A shaper's burst counts for no longer.
const trafficSpan = time.Second

// meterTraffic samples the totals, at each of the peer's beacons.
func (p *Peer) meterTraffic(now time.Duration) {
	p.received.add(now, trafficSpan, p.receivedBytes)
	p.done.add(now, trafficSpan, p.Replication.DoneBytes)
}

// LoadedBy reports whether a peer's frames have lately arrived at flow.MinSparePace or more.
func (m *Monitor) LoadedBy(now time.Duration, from vsr.Slot) bool {
	return m.Reachable(now, from) && m.peers[from].received.leastPerSecond(trafficSpan) >= minSparePace
}

// loaded reports whether a peer has lately said the same of this replica's frames.
func (m *Monitor) loaded(now time.Duration, to vsr.Slot) bool {
	return m.Reachable(now, to) && m.peers[to].Loaded
}
