package status

import "slices"

// place copies from the witness what each slot is to the cluster, and counts the members and the standbys.
func (o *Overview) place(witness *Replica) {
	o.Epoch, o.Slots = witness.Epoch, 0
	for slot, peer := range witness.Peers {
		m := &o.Members[slot]
		m.Standby, m.absent, m.PeerAddress, m.ClientAddress = peer.Standby, peer.Absent, peer.PeerAddress, peer.ClientAddress
		switch {
		case !m.Standby && !m.absent:
			o.Slots++
			continue
		case m.Role.Votes() && m.Role != Primary:
			m.Role = Standby // it has yet to hear that it was demoted
		}
		if m.Standby {
			o.Standbys++
		}
		if m.Standby && m.Role == Standby && m.Disk.State != DiskFull && peer.Reachable {
			o.ReadyStandbys++
		}
	}
}

// dropAbsent leaves out the slots that the cluster does not use. It is the last step of [Assess],
// because until then the members are indexed by slot.
func (o *Overview) dropAbsent() {
	for _, m := range o.Members {
		if m.absent && m.Role != Unreachable {
			o.advise("Replica %d is running, but is not part of the cluster: add it with `ledgerlog member add`, or stop it.", m.Slot)
		}
	}
	o.Members = slices.DeleteFunc(o.Members, func(m Member) bool { return m.absent })
}
