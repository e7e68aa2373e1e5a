package transport

import (
	"encoding/binary"
	"fmt"
	"io"
	"strings"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// Removing a replica revokes its certificate, so it can exchange no frames, and cannot learn of its
// removal from the protocol. A listener therefore gives the removal as its reason for refusing the hello.
// The dialler parses that reason, so its wording must never change.
const removalFormat = "slot %d is not in epoch %d of log %x, because it has been removed"

// servingSuffix follows that reason if [vsr.Removal.Serving] is set.
const servingSuffix = ", and the cluster is serving"

// explainRevocation returns the reason to give a replica whose certificate is revoked. A removal's generations
// are too long for a reason, so they go in a trailer: their length in two bytes, and then the list.
func (t *Transport) explainRevocation(slot vsr.Slot, revoked error) (trailer []byte, reason error) {
	if t.config.RemovalOf == nil {
		return nil, revoked
	}
	removal, removed := t.config.RemovalOf(slot)
	if !removed {
		return nil, revoked
	}
	suffix := ""
	if removal.Serving {
		suffix = servingSuffix
	}
	trailer = append(binary.LittleEndian.AppendUint16(nil, uint16(len(removal.Generations))), removal.Generations...)
	return trailer, fmt.Errorf(removalFormat+"%s", removal.Slot, removal.Epoch, removal.Log[:], suffix)
}

// reportRemoval calls [Config.Removed] if an authenticated peer's reason for refusing us is a removal.
func (t *Transport) reportRemoval(from vsr.Slot, reason string, trailer io.Reader) {
	var removal vsr.Removal
	var log []byte
	_, err := fmt.Sscanf(reason, removalFormat, &removal.Slot, &removal.Epoch, &log)
	if err == nil && len(log) == len(removal.Log) && t.config.Removed != nil {
		removal.Log, removal.Serving = vsr.LogID(log), strings.HasSuffix(reason, servingSuffix)
		t.config.Removed(from, removal.WithGenerations(readTrailer(trailer)))
	}
}

// readTrailer returns a trailer's list, or nil if there is no whole trailer.
func readTrailer(r io.Reader) []byte {
	var length uint16
	if binary.Read(r, binary.LittleEndian, &length) != nil {
		return nil
	}
	list := make([]byte, length)
	if _, err := io.ReadFull(r, list); err != nil {
		return nil
	}
	return list
}
