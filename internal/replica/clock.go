package replica

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/clock"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// observeBeaconClock takes in the reading that came with a beacon. The beacon's echo,
// if it has one, says how long the reading can have been on its way.
func (r *Replica) observeBeaconClock(from vsr.Sender, reading clock.Reading, echo time.Duration) {
	if echo == 0 {
		r.clock.Observe(int(from.Slot), uint64(from.Incarnation), reading)
		return
	}
	r.clock.ObserveTimed(int(from.Slot), uint64(from.Incarnation), reading, max(r.now-echo, 0))
}
