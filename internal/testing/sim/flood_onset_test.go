package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// Unlike in TestCertificatesShareCapacityFairly, the flood begins in a cluster that already carries a load.
func TestAModestCertificateIsServedFromTheStartOfAFlood(t *testing.T) {
	t.Parallel()
	c := newOverloadCluster(t, func(*plan) {})
	bulk := &application{tenant: 1, slots: everySlot, rate: 10 * linkCapacity, callOps: 8, sessions: 500, timeout: callDeadline}
	modest := &application{tenant: 2, slots: []vsr.Slot{0}, rate: linkCapacity / 3, callOps: 4, sessions: 300, timeout: callDeadline}
	c.serve(time.Second, modest)
	var seconds []string
	lost := 0
	for range 6 {
		c.serve(time.Second, bulk, modest)
		lost += modest.refused + modest.timedOut
		seconds = append(seconds, fmt.Sprintf("%d/%d/%d", modest.served, modest.refused, modest.timedOut))
	}
	if lost > 0 {
		t.Errorf("a certificate that asks for a third of the capacity had these served/refused/timed out, by second of the flood: %v", seconds)
	}
}
