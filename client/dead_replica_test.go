package client_test

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// This is the second half of TestManyClientsDialOnceEach, which 8b9e340 deleted, with its limit.
func TestManyClientsSeldomDialADeadReplica(t *testing.T) {
	knownbug.Open(t, "known-clients-hammer-a-dead-replica")
	inWorld(t, []float64{1, 1, 1}, func(w *world) {
		for _, m := range w.machines {
			m.slowTo(time.Millisecond)
		}
		clients := w.manyClients(500)
		time.Sleep(10 * time.Second)
		dead := w.machines[0]
		dead.kill()
		var dials []int
		for range 12 {
			before := dead.attempts()
			time.Sleep(5 * time.Second)
			dials = append(dials, dead.attempts()-before)
		}
		w.Logf("dials of the dead replica in each 5 s of the first minute: %v", dials)
		w.Logf("dials of the live replicas: %d and %d", w.machines[1].attempts(), w.machines[2].attempts())
		if dials[0] > len(clients)/2 {
			w.Errorf("%d idle clients dialled a dead replica %d times in 5 s", len(clients), dials[0])
		}
	})
}
