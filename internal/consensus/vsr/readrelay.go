package vsr

import "time"

// A follower may reach its primary and yet no quorum. Its writes commit, so its reads must work too. It then
// has the primary make a quorum read on its behalf, which takes one more round trip.

// maxRelayedReads bounds the requests that wait at a primary. A follower sends at most one in a heartbeat interval unanswered.
const maxRelayedReads = 256

// A relayRequest is the latest [ReadRequest] that a follower has sent.
type relayRequest struct {
	ticket Ticket
	sentAt time.Duration
	sentIn View
	needed bool // the last answer came from the primary, so the next read need not wait to find that out
}

// A readRequest is a [ReadRequest] and its sender. The zero value means no request.
type readRequest struct {
	slot   Slot
	asker  Incarnation
	ticket Ticket
}

// A relayedRead is a request that waits for one of the primary's own tickets.
type relayedRead struct {
	readRequest
	awaits Ticket
}

// askPrimary sends a [ReadRequest]. One request is in flight at a time. It is
// replaced, under a new ticket, after a heartbeat interval or a change of view.
func (r *Replica) askPrimary() {
	s, last := &r.reads, &r.reads.relay
	inFlight := last.ticket > s.answered && last.sentIn == r.hardState.View && r.now-last.sentAt < r.tuning.Heartbeat
	if inFlight || !r.inTouch() {
		return
	}
	s.asked++
	last.ticket, last.sentAt, last.sentIn = s.asked, r.now, r.hardState.View
	r.send(r.primaryOf(r.hardState.View), ReadRequest{Ticket: s.asked})
}

func (r *Replica) onReadRequest(from Sender, m ReadRequest) {
	request := readRequest{from.Slot, from.Incarnation, m.Ticket}
	if r.lead != nil && len(r.lead.relayed) < maxRelayedReads {
		r.lead.relayed = append(r.lead.relayed, relayedRead{request, r.BeginRead()})
	}
}

// answerRelayed replies to the requests whose ticket has been answered.
func (r *Replica) answerRelayed() {
	for r.lead != nil && len(r.lead.relayed) > 0 && r.lead.relayed[0].awaits <= r.reads.answered {
		q := r.lead.relayed[0]
		r.lead.relayed = r.lead.relayed[1:]
		r.probe("primary relays a read")
		r.send(q.slot, ReadReply{Asker: q.asker, Ticket: q.ticket, Commit: r.log.committed.Point})
	}
}

// onReadReply accepts a reply to this incarnation's own request.
func (r *Replica) onReadReply(from Sender, m ReadReply) {
	if s := &r.reads; m.Asker == r.incarnation && m.Ticket > s.answered && m.Ticket <= s.asked {
		s.answered, s.index, s.movedAt = m.Ticket, m.Commit.Index, r.now
		s.spares, s.relay.needed = ^SetOf(r.slot), true
		r.LearnCommit(from, m.Commit)
	}
}
