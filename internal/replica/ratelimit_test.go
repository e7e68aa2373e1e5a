package replica

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// An operator who could not lift a limit would have to wait for a copy that the limit may never let finish.
func TestALimitOnRebuildsIsSuspendedWhileNoOperatorCouldLiftIt(t *testing.T) {
	const low, configured, high = 100_000, 200_000, 300_000
	c := newCluster(t, evenDistances)
	orders := map[vsr.Slot]int64{0: low, 1: low, 2: high, 3: 0}
	for slot, rate := range orders {
		c.machines[slot].replica.config.Rebuild.MaxRate = configured
		c.machines[slot].replica.SetRebuildMaxRate(rate)
	}
	expect := func(when string, want [4]int64) {
		t.Helper()
		var got [4]int64
		for slot := range got {
			got[slot] = c.machines[slot].replica.agent.Progress().MaxRate
		}
		if got != want {
			t.Errorf("%s, the limits are %v, want %v", when, got, want)
		}
	}
	// Replicas that neither serve nor hear a serving peer cannot tell that their lists are current.
	var seats [5]vsr.Index
	for slot, m := range c.machines {
		seats[slot], m.replica.revocations.seatedAt = m.replica.revocations.seatedAt, 1<<40
	}
	c.runFor(10 * time.Second)
	expect("after a short outage", [4]int64{low, low, high, 0})
	c.runFor(time.Minute)
	expect("after a long outage", [4]int64{configured, configured, high, 0})
	for slot, m := range c.machines {
		m.replica.revocations.seatedAt = seats[slot]
	}
	c.runFor(time.Second)
	expect("once the replicas serve again", [4]int64{low, low, high, 0})
}
