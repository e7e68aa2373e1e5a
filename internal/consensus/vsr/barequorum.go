package vsr

import "time"

// In a bare quorum, a primary with a thin link can be replaced only once its whole log has crossed that link.
// These rules keep that wait short, and keep the primary from giving it up. They decide only when entries are sent.

// watchedMessageBytes takes well under stuckStreamAfter on any link that has room for heartbeats and beacons.
const watchedMessageBytes = 8 << 10

// responds reports whether another slot has answered as a voter within an election timeout.
func (r *Replica) responds(slot Slot) bool {
	return slot != r.slot && r.now-r.ackOf(slot).heard < r.tuning.Election
}

// quorumIsBare reports whether no other member could be elected without this replica's vote.
func (r *Replica) quorumIsBare() bool {
	return !r.quorumOf(func(slot Slot) voterID {
		return r.ackOf(slot).from.voterID().when(r.responds(slot) || r.hints.ReachedByOthers.Has(slot))
	})
}

// withholdsEntries reports whether a follower's entries should wait in the log, and not on the link. In a bare quorum, a handover
// must get the whole log to the successor. Copies for other followers would share a thin link, and cannot be taken back once sent.
// So while every stream has a queue, each gets no more entries until its queue has arrived. During the handover only the successor gets any.
func (r *Replica) withholdsEntries(slot Slot) bool {
	if h := r.lead.handover; h != nil {
		return slot != h.successor && (r.successorNeedsLog(h) || r.now >= h.deadline) // past the deadline, Resign would overtake them
	}
	queues := func(slot Slot) bool {
		return r.now-r.lead.followers[slot].streamed > r.hints.RoundTrips[slot]+2*r.tuning.Heartbeat
	}
	if f := &r.lead.followers[slot]; !queues(slot) || max(f.received, f.durable) >= f.sent {
		return false
	}
	live := r.Membership().Members.Where(r.responds)
	return live.Len() > 1 && live.Where(queues) == live && r.quorumIsBare()
}

// streamPatience returns for how long a handover waits for a stream that delivers nothing. If this replica has been
// elected again, the quorum did need its log, and resigning would only put one more copy of the backlog on the link.
// The stream also waits behind the last view's copy. So it gets as long as keepalives allow any slow stream.
func (r *Replica) streamPatience() time.Duration {
	if r.lead.reelected {
		return max(keepaliveElections*r.tuning.Election, stuckStreamAfter)
	}
	return stuckStreamAfter
}

// messageLimit returns how many bytes of entries one Prepare may join. A stream shows progress only as whole
// messages arrive. So messages are small while a handover would have to wait for them, or a thin link would seem stuck.
func (r *Replica) messageLimit() int64 {
	if r.quorumIsBare() {
		return min(r.tuning.MessageBytes, watchedMessageBytes)
	}
	return r.tuning.MessageBytes
}
