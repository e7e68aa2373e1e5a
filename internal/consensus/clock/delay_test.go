package clock

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// leadWithDelays returns how far the cluster time is ahead of the true time on a replica whose wall clock is off by
// skew. Its peers' clocks are right. Its messages take outbound to reach them, and theirs take inbound to be read.
func leadWithDelays(peers int, skew, outbound, inbound time.Duration) time.Duration {
	c := New(0, vsr.Membership{Members: vsr.FirstSlots(5)}, expiry)
	now := time.Hour
	for end := now + 3*expiry; now < end; now += step {
		c.Advance(now, dawn+int64(now+skew))
		sent := now - inbound
		for slot := 1; slot <= peers; slot++ {
			c.ObserveTimed(slot, 1, Reading{Monotonic: sent, Wall: dawn + int64(sent), Holdover: dawn + int64(sent)}, outbound+inbound)
		}
	}
	c.Advance(now, dawn+int64(now+skew))
	return time.Duration(c.Time()-dawn) - now
}

func TestDelayIsNotSkew(t *testing.T) {
	for _, peers := range []int{2, 3, 4} {
		for roundTrip := time.Duration(0); roundTrip <= expiry; roundTrip += 2 * step {
			for outbound := time.Duration(0); outbound <= roundTrip; outbound += 2 * step {
				inbound := roundTrip - outbound
				for skew, want := range map[time.Duration]struct{ least, most time.Duration }{
					0:                        {0, 0},
					MaxLead:                  {0, MaxLead},
					outbound + MaxLead:       {0, max(outbound, MaxLead)},
					outbound + MaxLead + 1e6: {-inbound, MaxLead}, // the round trips show that this clock is fast
					day:                      {-inbound, MaxLead},
					-day:                     {-inbound, 0},
				} {
					if skew < 0 && peers == 2 {
						continue // a slow clock in a bare quorum may hold the time back
					}
					if lead := leadWithDelays(peers, skew, outbound, inbound); lead < want.least || lead > want.most {
						t.Fatalf("with %d peers, delays of %v out and %v in, and a clock off by %v, the time is off by %v", peers, outbound, inbound, skew, lead)
					}
				}
			}
		}
	}
}
