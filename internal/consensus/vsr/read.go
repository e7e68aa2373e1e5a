package vsr

import "time"

// Linearizable reads are quorum reads, as in "Paxos Quorum Reads" (Charapko and others, 2019). A read
// must reflect everything that was committed when it began. A quorum had stored all of that, whoever
// counted them. So the replica that has the read asks the voters where their stored logs end. The read may
// be served at any committed index that is at or after the heads of a quorum, by the roster at that index.
//
// That takes one round trip, and needs no primary, view, clock or lease. A head that never commits only
// delays the read, since the voters are asked again.

const (
	// A new round waits readSpacing for each round that is open, so that rounds are shared under load. At a
	// round trip of 2 ms that gives 2,000 rounds a second, and adds less to a read than batching adds to a write.
	readSpacing = 100 * time.Microsecond
	// maxOpenRounds bounds the rounds that are begun while none ends.
	maxOpenRounds = 32
	// spareInterval is how often a voter is asked if the last read did not need it. That halves
	// the messages, and is the most that a read loses when a quicker voter fails.
	spareInterval = 4 * time.Millisecond
)

// A Ticket numbers a replica's rounds of asking. A read waits for the answer to its ticket, or
// to any later ticket.
type Ticket uint64

// reads is the state of a replica that serves reads. Every voter does, the primary included.
type reads struct {
	wanted   Ticket // the highest ticket that a read waits for
	asked    Ticket // the ticket of the latest round
	answered Ticket // the highest ticket whose reads may be served
	index    Index  // what those reads must reflect

	askedAt time.Duration // when the latest round began
	askedIn View          // the view in which it began
	movedAt time.Duration // when a ticket was last answered, or the wait for one began

	spares SlotSet // the voters whose heads the last quorum did not need
	heads  [MaxSlots]voterHeads
	relay  relayRequest
}

// voterHeads is what one voter has said of its head. The voter may be this replica.
type voterHeads struct {
	voter   voterID
	asked   Ticket        // in the latest request
	askedAt time.Duration // when that was sent
	askedIn View          // in which view
	passed  head          // the latest reply that this replica's commit number has reached
	ahead   []head        // the later replies, in rising order of both fields
}

// A head is the end of a voter's stored log, at some moment after a round began.
type head struct {
	ticket Ticket
	index  Index
}

// ServesReads reports whether a message is a request or a reply of a quorum read.
func ServesReads(m Message) bool {
	switch m.(type) {
	case HeadRequest, HeadReply:
		return true
	}
	return false
}

// BeginRead returns the ticket that a new read must wait for. That ticket's round has not begun,
// because a reply in an open round may predate a write that this read must see.
func (r *Replica) BeginRead() Ticket {
	r.reads.wanted = r.NextTicket()
	return r.reads.wanted
}

// NextTicket returns the ticket of the next round, without asking for that round.
func (r *Replica) NextTicket() Ticket { return r.reads.asked + 1 }

// ReadIndex returns the latest ticket that was answered, and an index. Reads that hold that
// ticket or an earlier one may be served from any state that has executed through the index.
func (r *Replica) ReadIndex() (Ticket, Index) { return r.reads.answered, r.reads.index }

// advanceReads answers the tickets that it can, and asks for those that still wait.
func (r *Replica) advanceReads() {
	s := &r.reads
	switch {
	case s.wanted <= s.answered || !r.voter:
		s.movedAt = r.now
	case !r.halted():
		r.countHeads()
		if s.wanted > s.answered {
			r.askForHeads()
		}
		r.answerRelayed()
	}
}

// askForHeads begins a round if one is due, and sends the latest round's ticket to the voters that are due to be asked.
func (r *Replica) askForHeads() {
	s := &r.reads
	open, elapsed := s.asked-s.answered, r.now-s.askedAt
	spaced := open < maxOpenRounds && elapsed >= time.Duration(open)*readSpacing
	// A message may have been lost, and a new view may have dropped the entries that the heads named.
	repeat := elapsed >= r.tuning.Heartbeat || s.askedIn != r.hardState.View
	if s.wanted > s.asked && spaced || repeat {
		s.asked++
		s.askedAt, s.askedIn = r.now, r.hardState.View
	}
	roster := &r.log.committed.Roster
	for slot := range (roster.Members & roster.Seated()).All {
		h := &s.heads[slot]
		if h.asked == s.asked || r.now-h.askedAt < r.askingInterval(slot) {
			continue
		}
		h.asked, h.askedAt, h.askedIn = s.asked, r.now, r.hardState.View
		if slot == r.slot {
			r.onHeadReply(r.Self(), HeadReply{r.incarnation, s.asked, r.log.durable})
		} else {
			r.send(slot, HeadRequest{s.asked})
		}
	}
	if r.lead == nil && (s.relay.needed || r.now-s.movedAt >= r.tuning.Heartbeat) {
		r.askPrimary()
	}
}

// askingInterval returns the least time between two requests to a voter.
//
// A request is repeated only once the last has had time to be answered, and the same holds for new reads while all reads are stuck.
// Otherwise requests and replies could fill a thin link, and keep out the entries that the reads are waiting for.
func (r *Replica) askingInterval(slot Slot) (interval time.Duration) {
	s, h := &r.reads, &r.reads.heads[slot]
	if s.spares.Has(slot) {
		interval = spareInterval
	}
	repeats, stuck := h.asked >= s.wanted, r.now-s.movedAt >= r.tuning.Election/2
	if (repeats || stuck) && h.askedIn == r.hardState.View {
		interval = max(interval, min(r.hints.RoundTrips[slot], r.tuning.Election))
	}
	return interval
}

// onHeadRequest replies with what is on disk, since a voter acknowledges no more than that.
func (r *Replica) onHeadRequest(from Sender, m HeadRequest) {
	if r.voter && !r.halted() {
		r.send(from.Slot, HeadReply{from.Incarnation, m.Ticket, r.log.durable})
	}
}

// onHeadReply records a reply to this incarnation's own request. A delayed reply to an
// earlier process in this slot may carry the same ticket and an old head.
func (r *Replica) onHeadReply(from Sender, m HeadReply) {
	if m.Asker != r.incarnation || m.Ticket > r.reads.asked || !r.log.committed.Roster.counts(from.voterID()) {
		return
	}
	h := &r.reads.heads[from.Slot]
	if h.voter != from.voterID() {
		h.voter, h.passed, h.ahead = from.voterID(), head{}, nil
	}
	if n := len(h.ahead); m.Ticket <= h.passed.ticket || n > 0 && m.Ticket <= h.ahead[n-1].ticket {
		return
	}
	// A later reply serves the earlier rounds too, so it may replace any of them.
	for n := len(h.ahead); n > 0 && (h.ahead[n-1].index >= m.Head || n >= maxOpenRounds); n-- {
		h.ahead = h.ahead[:n-1]
	}
	h.ahead = append(h.ahead, head{m.Ticket, m.Head})
}

// countHeads answers the highest ticket for which the commit number has reached the heads of a quorum.
func (r *Replica) countHeads() {
	s, committed := &r.reads, &r.log.committed
	members := committed.Roster.Members
	for slot := range members.All {
		for h := &s.heads[slot]; len(h.ahead) > 0 && h.ahead[0].index <= committed.Index; {
			h.passed, h.ahead = h.ahead[0], h.ahead[1:]
		}
	}
	for slot := range members.All {
		ticket := s.heads[slot].passed.ticket
		if ticket <= s.answered {
			continue
		}
		passed := members.Where(func(slot Slot) bool {
			return s.heads[slot].passed.ticket >= ticket && committed.Roster.counts(s.heads[slot].voter)
		})
		if !majority(passed, members) {
			continue
		}
		index := committed.RosterAt.Index
		for slot := range passed.All {
			index = max(index, s.heads[slot].passed.index)
		}
		s.answered, s.index, s.movedAt = ticket, index, r.now
		s.spares, s.relay.needed = members&^passed&^SetOf(r.slot), false
	}
}
