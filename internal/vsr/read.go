package vsr

import "time"

// A read is linearizable if it reflects everything that was committed when it
// began. The primary's commit number covers all that, provided that it is still
// the primary; so it notes the number and then asks a quorum whether it is. No
// clock is involved. Reads that wait at the same time share one question.

// A Ticket names the question that a read waits for. An answer to one ticket
// serves for all earlier ones.
type Ticket uint64

// reads is the asker's side, which every voter has, the primary included.
type reads struct {
	wanted, asked, answered Ticket
	askedAt                 time.Duration
	askedIn                 View
	index                   Index // what the answered ticket must reflect
}

// rounds is the primary's side.
type rounds struct {
	begun   uint64
	open    bool
	commit  Point // as of the open round's start
	serving [MaxSlots]readRequest
	waiting [MaxSlots]readRequest
}

type readRequest struct {
	asker  Incarnation
	ticket Ticket
}

// BeginRead returns a ticket whose question has not been asked yet.
func (r *Replica) BeginRead() Ticket {
	r.reads.wanted = r.reads.asked + 1
	return r.reads.wanted
}

// ReadIndex returns the latest ticket that was answered. Reads that hold it, or
// an earlier one, may be served from a state that has applied the index.
func (r *Replica) ReadIndex() (Ticket, Index) { return r.reads.answered, r.reads.index }

func (r *Replica) startRead() {
	s := &r.reads
	if s.wanted <= s.answered || !r.voter || !r.inTouch() {
		return
	}
	if s.asked > s.answered && s.askedIn == r.hardState.View && r.now-s.askedAt < r.tuning.Heartbeat {
		return
	}
	s.asked, s.askedAt, s.askedIn = s.asked+1, r.now, r.hardState.View
	if request := (ReadRequest{Ticket: s.asked}); r.lead != nil {
		r.onReadRequest(r.Self(), request)
	} else {
		r.send(r.primaryOf(r.hardState.View), request)
	}
}

func (r *Replica) onReadRequest(from Sender, m ReadRequest) {
	if r.lead != nil {
		r.lead.rounds.waiting[from.Slot] = readRequest{from.Incarnation, m.Ticket}
	}
}

// advanceRounds closes the open round if a quorum has confirmed it, and opens
// the next if anyone waits. The round's number rides on the next Prepare.
func (r *Replica) advanceRounds() {
	s := &r.lead.rounds
	if s.open && r.confirmed(s.begun) {
		s.open = false
		for slot, q := range s.serving {
			reply := ReadReply{Asker: q.asker, Ticket: q.ticket, Commit: s.commit}
			if Slot(slot) == r.slot {
				r.onReadReply(reply)
			} else if q.asker != 0 {
				r.send(Slot(slot), reply)
			}
		}
		r.startRead()
	}
	// Until its starting log commits, a primary's commit number may be too low.
	if !s.open && s.waiting != [MaxSlots]readRequest{} && r.established() {
		*s = rounds{begun: s.begun + 1, open: true, commit: r.log.committed.Point, serving: s.waiting}
	}
}

func (r *Replica) confirmed(round uint64) bool {
	return r.quorumOf(func(slot Slot) voterID {
		ack := r.ackOf(slot)
		return ack.from.voterID().when(ack.round >= round)
	})
}

func (r *Replica) onReadReply(m ReadReply) {
	if m.Asker == r.incarnation && m.Ticket > r.reads.answered && m.Ticket <= r.reads.asked {
		r.reads.answered, r.reads.index = m.Ticket, m.Commit.Index
		r.learnCommit(m.Commit)
	}
}
