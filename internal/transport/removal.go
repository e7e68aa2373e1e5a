package transport

import (
	"fmt"
	"strings"

	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// Removing a replica revokes its certificate, so it can exchange no frames, and cannot learn of its
// removal from the protocol. A listener therefore gives the removal as its reason for refusing the hello.
// The dialler parses that reason, so its wording must never change.
const removalFormat = "slot %d is not in epoch %d of log %x, because it has been removed"

// servingSuffix follows that reason if [vsr.Removal.Serving] is set.
const servingSuffix = ", and the cluster is serving"

// explainRevocation returns the reason to give a replica whose certificate is revoked.
func (t *Transport) explainRevocation(slot vsr.Slot, revoked error) error {
	if t.config.RemovalOf == nil {
		return revoked
	}
	removal, removed := t.config.RemovalOf(slot)
	if !removed {
		return revoked
	}
	suffix := ""
	if removal.Serving {
		suffix = servingSuffix
	}
	return fmt.Errorf(removalFormat+"%s", removal.Slot, removal.Epoch, removal.Log[:], suffix)
}

// reportRemoval calls [Config.Removed] if an authenticated peer's reason for refusing us is a removal.
func (t *Transport) reportRemoval(from vsr.Slot, reason string) {
	var removal vsr.Removal
	var log []byte
	_, err := fmt.Sscanf(reason, removalFormat, &removal.Slot, &removal.Epoch, &log)
	if err == nil && len(log) == len(removal.Log) && t.config.Removed != nil {
		removal.Log, removal.Serving = vsr.LogID(log), strings.HasSuffix(reason, servingSuffix)
		t.config.Removed(from, removal)
	}
}
