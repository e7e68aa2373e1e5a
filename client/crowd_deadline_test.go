package client_test

import (
	"sync"
	"testing"
	"time"
)

// The four other replicas can make one handshake with each client, and answer its call, within the deadline.
// With the higher cost, a handshake takes longer than its usual timeout.
func TestACrowdThatMovesToBusyReplicasWastesNoHandshakes(t *testing.T) {
	const crowd = 800
	for _, packetCost := range []time.Duration{3 * time.Millisecond, 5 * time.Millisecond} {
		inWorld(t, threeSites, func(w *world) {
			clients, dead := w.manyClients(crowd), w.machines[0]
			for _, m := range w.machines[1:] {
				m.slowTo(packetCost)
			}
			before := w.attempts() - dead.attempts()
			dead.kill()
			var ends tally
			var calls sync.WaitGroup
			ctx := w.within(10 * time.Second)
			for _, c := range clients {
				calls.Go(func() { ends.count(c.Submit(ctx, payments(1))) })
			}
			calls.Wait()
			answered, dials := ends.answered.Load(), w.attempts()-dead.attempts()-before
			if answered < crowd || dials > crowd*3/2 {
				w.Errorf("at %v a packet, %d of %d calls were answered, after %d dials", packetCost, answered, crowd, dials)
			}
		})
	}
}
