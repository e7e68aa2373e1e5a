package api

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// A connection's return costs as much as ten seconds of its calls. So a front that is short of a quarter of
// its time must not lose over half of its clients in a second, least of all if their other fronts do the same.
func TestASaturatedFrontShedsItsConnectionsGradually(t *testing.T) {
	knownbug.Open(t, "saturated-fronts-shed-faster-than-they-take-back")
	const connections, refusedInAPeriod, periodsInASecond = 8000, 300, 20
	s := saturation{connections: connections}
	for range shedPeriods - 1 {
		s.follow(2 * lagTarget)
	}
	var shed int64
	for range periodsInASecond {
		s.follow(2 * lagTarget)
		shed += min(s.toShed.Load(), refusedInAPeriod)
	}
	if shed == 0 || shed > connections/2 {
		t.Errorf("the front sheds %d of its %d connections in a second", shed, connections)
	}
}
