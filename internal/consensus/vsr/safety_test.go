package vsr

import (
	"slices"
	"testing"
)

// safety checks the protocol's invariants after every input to every replica. A
// violation stops the test, even with -rewrite, so new expected output cannot hide it.
type safety struct {
	t *testing.T

	entries   map[Hash]*Entry // every entry that any replica has held
	committed []*Entry        // the one committed log, from index 1
	commitIn  []View          // commitIn[i] is the view in which committed[i] was first seen to commit

	primaries map[View]Incarnation
	votes     map[View][]Sender // the DoViewChange messages that were delivered
	forgotten [MaxSlots]bool    // the disk was wiped or restored, and its replica has not voted since
	reads     []read            // not yet answered
}

// A read must reflect everything that was committed when it began.
type read struct {
	reader    Incarnation
	ticket    Ticket
	committed Index
}

func newSafety(t *testing.T) *safety {
	return &safety{
		t:       t,
		entries: map[Hash]*Entry{}, primaries: map[View]Incarnation{}, votes: map[View][]Sender{},
	}
}

func (s *safety) require(ok bool, n *node, invariant string) {
	if !ok {
		s.t.Fatalf("%s breaks a safety invariant: %s", slotName(n.slot), invariant)
	}
}

func (s *safety) check(n *node, nodes []*node) {
	state := n.replica.State()
	for _, e := range n.replica.log.entries {
		if s.entries[e.Hash] == nil {
			s.entries[e.Hash] = e
			s.checkNewEntry(n, e, nodes)
		}
	}
	s.checkCommit(n, state, nodes)
	if state.Leading {
		s.checkPrimary(n, state)
	}
	if state.Voter {
		s.checkVoter(n, state)
	}
	s.checkReads(n)
}

// checkNewEntry checks an entry that its primary has just appended.
func (s *safety) checkNewEntry(n *node, e *Entry, nodes []*node) {
	if e.Kind != KindSeat {
		return
	}
	before, changed := s.rosterAt(e.Parent), 0
	for slot, peer := range nodes {
		seat := e.Roster.Seats[slot]
		if seat == before.Seats[slot] {
			continue
		}
		changed++
		s.require(seat == 0 || before.Seats[slot] == 0, n, "a seat is vacated before it is filled")
		stillVotes := peer.replica != nil && peer.replica.incarnation == seat && peer.replica.voter
		s.require(!stillVotes, n, "an uncommitted roster adds no voter")
	}
	s.require(changed == 1, n, "the roster changes one slot at a time")
	s.require(before == s.rosterAt(s.committed[len(s.committed)-1].Hash), n, "a roster change waits for the last to commit")
}

// rosterAt returns the latest roster in the log that ends in a given entry.
func (s *safety) rosterAt(hash Hash) Roster {
	for e := s.entries[hash]; e != nil; e = s.entries[e.Parent] {
		if e.Kind.SetsRoster() {
			return *e.Roster
		}
	}
	return Roster{}
}

// logThrough returns the whole log that ends at a point.
func (s *safety) logThrough(p Point) disk {
	log := make([]*Entry, p.Index)
	for e := s.entries[p.Hash]; e != nil; e = s.entries[e.Parent] {
		log[e.Index-1] = e
	}
	return disk{log: log}
}

func (s *safety) checkCommit(n *node, state State, nodes []*node) {
	log := s.logThrough(state.Commit).log
	common := min(len(log), len(s.committed))
	s.require(common == 0 || log[common-1].Point == s.committed[common-1].Point, n, "a committed entry is never replaced")
	if len(log) == common {
		return
	}
	s.require(state.Commit.View == state.View, n, "an earlier view's entry commits only behind one of the current view")
	for _, e := range log[common:] {
		witnesses := FirstSlots(len(nodes)).Where(func(slot Slot) bool { return nodes[slot].disk.has(e.Point) || s.forgotten[slot] })
		before, after := s.rosterAt(e.Parent), s.rosterAt(e.Hash)
		s.require(mostOf(after, witnesses), n, "an entry commits only when it is durable on a quorum")
		s.require(e.Kind != KindMembership || mostOf(before, witnesses), n, "a change commits only on a quorum of the old members too")
		s.require(e != log[len(log)-1] || e.Kind != KindFounding || witnesses.Len() == len(nodes), n, "a founding commits only on every disk")
		s.committed = append(s.committed, e)
		s.commitIn = append(s.commitIn, state.View)
	}
}

func (s *safety) checkPrimary(n *node, state State) {
	log := s.logThrough(state.Head)
	for i, e := range s.committed {
		s.require(s.commitIn[i] > state.View || log.has(e.Point), n, "a primary holds all that earlier views committed")
	}
	if primary, known := s.primaries[state.View]; known {
		s.require(primary == state.Incarnation, n, "a view has one primary")
		return
	}
	s.primaries[state.View] = state.Incarnation
	s.require(n.disk.View == state.View, n, "a primary has stored its view")
	if log.log[state.Head.Index-1].Kind != KindNoop {
		return // a roll call, not an election
	}
	var voted SlotSet
	for _, from := range append(s.votes[state.View], state.Sender) {
		if from.Voter && state.Roster.Seats[from.Slot] == from.Incarnation {
			voted |= SetOf(from.Slot)
		}
	}
	s.require(mostOf(state.Roster, voted), n, "a primary is elected by a quorum of the incarnations in its roster")
	s.require(mostOf(s.rosterAt(state.Commit.Hash), voted), n, "a primary is elected by a quorum of the committed members too")
}

// mostOf reports whether some slots include more than half of a roster's members.
func mostOf(roster Roster, slots SlotSet) bool {
	return (slots & roster.Members).Len() > roster.Members.Len()/2
}

func (s *safety) checkVoter(n *node, state State) {
	seated := slices.ContainsFunc(s.committed, func(e *Entry) bool {
		return e.Kind.SetsRoster() && e.Roster.Seats[n.slot] == state.Incarnation && n.disk.has(e.Point)
	})
	s.require(seated, n, "a voter's disk holds a committed entry that seats it")
	s.require(n.disk.EverSeated, n, "a voter's disk says that it has history")
	s.forgotten[n.slot] = false
}

func (s *safety) checkReads(n *node) {
	ticket, index := n.replica.ReadIndex()
	s.reads = slices.DeleteFunc(s.reads, func(r read) bool {
		answered := r.reader == n.replica.incarnation && r.ticket <= ticket
		s.require(!answered || index >= r.committed, n, "a read reflects all that was committed when it began")
		return answered
	})
}

func (s *safety) noteRead(r *Replica, ticket Ticket) {
	s.reads = append(s.reads, read{r.incarnation, ticket, Index(len(s.committed))})
}

func (s *safety) noteDelivery(send Send) {
	if m, ok := send.Message.(DoViewChange); ok {
		s.votes[m.View] = append(s.votes[m.View], send.From)
	}
}

// checkSend checks that what a message promises is on its sender's disk.
func (s *safety) checkSend(n *node, send Send) {
	switch m := send.Message.(type) {
	case PrepareOK:
		s.require(n.disk.View >= m.View && n.disk.has(m.Durable), n, "an acknowledgement follows its sync")
		head := s.entries[m.Head.Hash]
		opening := head != nil && (head.Kind == KindRollCall || head.Kind == KindFounding)
		s.require(send.From.Voter || opening, n, "a non-voter acknowledges only a roll call's entry")
	case DoViewChange:
		s.require(send.From.Voter, n, "only a voter votes")
		s.require(n.disk.View >= m.View, n, "a vote follows its sync")
	case RollAnswer:
		s.require(!send.From.Voter, n, "a replica gives up its seat before it answers a roll call")
		s.require(n.disk.View >= m.View, n, "an answer to a roll call follows its sync")
	}
}

func (s *safety) checkWrite(n *node, w *Write) {
	s.require(w.HardState.View >= n.disk.View, n, "a stored view never falls")
	if w.Reset != nil || len(w.Entries) == 0 || int(w.Entries[0].Index) > len(n.disk.log) {
		return
	}
	replaced := n.disk.log[w.Entries[0].Index-1]
	s.require(replaced.Point != w.Entries[0].Point, n, "an entry is dropped only for one that contradicts it")
	s.require(!disk{log: s.committed}.has(replaced.Point), n, "a committed entry stays on disk")
}
