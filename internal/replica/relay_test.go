package replica

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// Replica 2 may not know of the revocation, and so may still take replica 3's connections.
func TestARevokedReplicaIsNotHeardThroughAPeer(t *testing.T) {
	c := newClusterWithCertificates(t)
	if err := c.primary().revoke(3); err != nil {
		t.Fatal(err)
	}
	r := c.machines[1].replica
	for slot, want := range map[vsr.Slot]bool{3: false, 4: true} {
		poll := encodeFrame(c.machines[slot].replica.state.Sender, vsr.Poll{Nonce: 77})
		r.Receive(2, encodeFrame(c.machines[2].replica.state.Sender, Relayed{From: slot, To: 1, Frame: poll}), nil)
		sends, _ := r.protocol.Drain()
		answered := false
		for _, send := range sends {
			report, _ := send.Message.(vsr.Report)
			answered = answered || send.To == slot && report.Nonce == 77
		}
		if answered != want {
			t.Errorf("replica %d is answered: %v", slot, answered)
		}
	}
}
