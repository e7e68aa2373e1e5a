package vsr

// Until cluster version 5, reads work like Raft's ReadIndex. Only the primary counts quorums, so its commit
// number covers every acknowledged write, unless a newer primary exists. The primary notes its commit
// number, and then asks a quorum to confirm that it is still the primary.

// quorumReadsFrom is the cluster version from which voters answer a [HeadRequest].
const quorumReadsFrom Version = 5

// readsFromQuorum goes by the latest roster, because the upgrade may have committed without this replica's knowing.
func (r *Replica) readsFromQuorum() bool { return r.log.latestRoster().Version >= quorumReadsFrom }

// rounds is the primary's state for confirming reads. One round is open at a time. A request
// that arrives during a round waits for the next round, because the open round's
// confirmations may have been sent before that request's read began.
type rounds struct {
	begun   uint64                // the number of the latest round
	open    bool                  // the latest round still lacks a quorum
	commit  Point                 // the commit point when the latest round began
	serving [MaxSlots]readRequest // the requests that the latest round answers, by slot
	waiting [MaxSlots]readRequest // the requests for the next round, by slot
}

// advanceRounds closes the open round if a quorum has confirmed it, and opens the next round
// if any request waits. The round's number is piggybacked on the next Prepare.
func (r *Replica) advanceRounds() {
	s := &r.lead.rounds
	if s.open && r.confirmed(s.begun) {
		s.open = false
		for slot, q := range s.serving {
			reply := ReadReply{Asker: q.asker, Ticket: q.ticket, Commit: s.commit}
			if Slot(slot) == r.slot {
				r.onReadReply(r.Self(), reply)
			} else if q.asker != 0 {
				r.send(Slot(slot), reply)
			}
		}
		r.advanceReads()
	}
	// Until its view's first entry commits, a new primary's commit number may be below that of
	// the previous primary, which has already acknowledged writes to clients.
	if !s.open && s.waiting != [MaxSlots]readRequest{} && r.established() && !r.halted() {
		*s = rounds{begun: s.begun + 1, open: true, commit: r.log.committed.Point, serving: s.waiting}
	}
}

// confirmed reports whether a quorum was still in this view after a round began.
func (r *Replica) confirmed(round uint64) bool {
	return r.quorumOf(func(slot Slot) voterID {
		ack := r.ackOf(slot)
		return ack.from.voterID().when(ack.round >= round)
	})
}
