package replica

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/status"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

func TestABusyProcessorIsNotTakenForDistance(t *testing.T) {
	const neighbour = 3 * time.Millisecond // its reach
	for _, test := range []struct {
		name     string
		trip     func(i time.Duration) time.Duration
		degraded bool
	}{
		{"far", func(i time.Duration) time.Duration { return 20*time.Millisecond + i*50*time.Microsecond }, true},
		{"busy", func(i time.Duration) time.Duration { return 20*time.Millisecond + i*4*time.Millisecond }, false},
	} {
		r := &Replica{config: Config{Sites: []string{"east", "east", "west"}}, tuning: vsr.Tuning{}.WithDefaults(), now: time.Minute}
		r.state.Voter, r.state.InTouch = true, true
		for i := range time.Duration(16) {
			for _, slot := range []vsr.Slot{1, 2} {
				r.onBeacon(slot, Beacon{Echo: r.now - test.trip(i), Role: status.Follower, Eligible: true, Reach: neighbour}, true)
			}
		}
		if r.degraded() != test.degraded || clearlyNearer(neighbour, r.certainReach()) != test.degraded {
			t.Errorf("%s: degraded is %v, with a certain reach of %v", test.name, r.degraded(), r.certainReach())
		}
	}
}
