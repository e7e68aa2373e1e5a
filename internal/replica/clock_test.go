package replica

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/clock"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica/health"
)

// Three beacons arrive that were sent five seconds ago, to this replica's predecessor. Their echoes
// are of the predecessor's monotonic clock, and so may be any time at all.
func TestLateBeaconsForADeadProcessDoNotSetTheTimeBack(t *testing.T) {
	const delay, dead = 5 * time.Second, vsr.Incarnation(1)
	for name, late := range map[string]struct {
		sendersDied bool
		echoLead    time.Duration
		echoOf      health.Fingerprint
	}{
		"the senders have restarted too": {sendersDied: true, echoLead: time.Hour, echoOf: health.FingerprintOf(dead)},
		"the echo is in the future":      {echoLead: time.Hour, echoOf: health.FingerprintOf(dead)},
		"the echo looks recent":          {echoLead: -ms, echoOf: health.FingerprintOf(dead)},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, evenDistances)
			c.runFor(delay)
			m := c.primary()
			then := m.Wall().Add(-delay).UnixNano()
			reading := clock.Reading{Monotonic: c.now - delay, Wall: then, Holdover: then}
			for _, peer := range c.machines[1:4] {
				from := peer.replica.state.Sender
				if late.sendersDied {
					from.Incarnation = dead
				}
				frame := timedFrame(beaconChannel, from, reading)
				beacon := health.Beacon{Echo: c.now + late.echoLead, EchoOf: late.echoOf}
				beacon.Walk(frame)
				m.after(0, func() { m.replica.Receive(peer.slot, frame.Encoded(), nil) })
			}
			for range 100 {
				c.runFor(TickInterval)
				if lag := m.Wall().Sub(time.Unix(0, m.replica.clock.Time())); lag > clock.MaxLead {
					t.Fatalf("the cluster time is %v behind", lag)
				}
			}
			if _, known := m.replica.clock.Skew(); !known {
				t.Error("the echoes of the replica's own clock are not used")
			}
		})
	}
}
