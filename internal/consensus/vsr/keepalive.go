package vsr

import "time"

// Keepalives are out-of-band heartbeats. They tell a slow link from a dead one.
//
// Ordinary heartbeats travel in the stream of entries, and their replies travel among
// forwarded operations. On a slow link, a backlog can delay either for longer than an
// election timeout. An election would not help: the new primary would send the same
// backlog again, behind the first, and be replaced in its turn. So when a follower's
// replies are late, the primary also sends Keepalives, which the host carries apart from
// all data. A Keepalive resets the election timer, but its reply acknowledges no entry and
// confirms no read.

// keepaliveElections is for how many election timeouts keepalives may stand in for the
// stream. After that, the stream is treated as stuck rather than slow.
const keepaliveElections = 25

// backlogHeartbeat is the least time between two heartbeats behind a handover's backlog. It must leave
// most of stuckStreamAfter for sending lost entries again.
const backlogHeartbeat = stuckStreamAfter / 10

// Urgent reports whether a message should not wait behind data.
func Urgent(m Message) bool {
	switch m.(type) {
	case Keepalive, KeepaliveOK, Resign, Poll, Report, StartViewChange, DoViewChange, RollCall, RollAnswer, HeadRequest, HeadReply:
		return true
	}
	return false
}

// Congested reports whether this is a primary, and a slot's replies to its stream are more
// than two heartbeats late.
func (r *Replica) Congested(slot Slot) bool {
	return r.lead != nil && r.now-r.lead.followers[slot].streamed > 2*r.tuning.Heartbeat
}

func (r *Replica) sendKeepalive(slot Slot) {
	if r.Congested(slot) && r.now-r.lead.followers[slot].streamed < keepaliveElections*r.tuning.Election {
		r.send(slot, Keepalive{View: r.hardState.View, Sent: r.now})
	}
}

func (r *Replica) onKeepalive(from Sender, m Keepalive) {
	if r.acceptPrimary(from, m.View) {
		r.send(from.Slot, KeepaliveOK(m))
	}
}

func (r *Replica) onKeepaliveOK(from Sender, m KeepaliveOK) {
	if r.lead == nil || m.View != r.hardState.View || from.Incarnation != r.lead.followers[from.Slot].process {
		return
	}
	r.probe("keepalive stands in for a slow stream")
	f := &r.lead.followers[from.Slot]
	f.heard, f.aliveAt = max(f.heard, m.Sent), max(f.aliveAt, m.Sent)
	if from.Voter {
		f.ack.recordReply(from, m.Sent)
	}
}

// recordReply notes that an incarnation has answered a message that was sent at a given
// time. A new incarnation inherits nothing that its predecessor acknowledged.
func (a *acknowledgement) recordReply(from Sender, sent time.Duration) {
	if a.from.Incarnation != from.Incarnation {
		*a = acknowledgement{from: from}
	}
	a.from.Voter = a.from.Voter || from.Voter
	a.heard = max(a.heard, sent)
}

// skipsHeartbeat reports whether a heartbeat should be left out of a slow stream during a handover.
// Heartbeats pile up behind the entries, and delay this replica's acknowledgements to its successor.
// So keepalives stand in for most of them. Some must go, because only a heartbeat shows that the
// entries were lost with their connection.
func (r *Replica) skipsHeartbeat(slot Slot) bool {
	f := &r.lead.followers[slot]
	backlogged := !f.paused && f.received < f.sent && r.now-f.streamed > r.tuning.Election
	return r.lead.handover != nil && backlogged && r.now-f.beatAt < backlogHeartbeat
}
