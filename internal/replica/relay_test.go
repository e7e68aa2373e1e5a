package replica

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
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

// renewedCertificates stands for a replica to which every peer has connected with a certificate that no list names.
type renewedCertificates struct{ oldCertificates }

func (renewedCertificates) PresentedBy(vsr.Slot) []byte { return []byte{vsr.MaxSlots - 1} }

// Replica 1 has not seen replica 3's new certificate, as behind a broken link.
func TestARenewedReplicaIsHeardThroughAPeer(t *testing.T) {
	c := newClusterWithCertificates(t)
	if err := c.primary().revoke(3); err != nil {
		t.Fatal(err)
	}
	recipient, between, sender := c.machines[1].replica, c.machines[2], c.machines[3].replica.state.Sender
	for _, renewed := range []bool{false, true} {
		if renewed {
			between.replica.config.Certificates = renewedCertificates{}
		}
		claimed := renewedCertificates{}.PresentedBy(3) // the sender's own word must not count
		frame := encodeFrame(sender, Relayed{From: 3, To: 1, Certificate: string(claimed), Frame: encodeFrame(sender, vsr.Poll{Nonce: 77})})
		between.after(0, func() { between.replica.Receive(3, frame, nil) })
		answered := false
		for range 200 {
			c.runFor(ms)
			answered = answered || recipient.relays[3].answeredThrough.Has(2)
		}
		if answered != renewed {
			t.Errorf("renewed: %v, answered: %v", renewed, answered)
		}
	}
}
