package vsr

// Every follower is a learner, as in Paxos. An entry is committed once a quorum of seated voters has
// stored it in its own view, whoever counts them. So voters tell the followers what they have stored,
// and a follower need not wait for the primary's news, which takes up to a round trip longer.
//
// A follower may therefore know of a commit, and answer a client, before the primary does. Nothing may
// take the primary's commit number for the end of what has been acknowledged: see read.go.
//
// The reports only save time. They are never repeated, because the primary's commit number follows anyway.

// storedReport returns what this replica may report as stored, or the zero Stored.
//
// The entry must be of the current view. Such an entry shows that the log matches the primary's, and
// that this voter stored the entry before it voted in any later view.
func (r *Replica) storedReport() Stored {
	durable := r.log.pointAt(r.log.durable)
	if !r.voter || !r.mayAcknowledge() || durable.View != r.hardState.View {
		return Stored{}
	}
	return Stored{View: durable.View, Index: durable.Index}
}

// reportStored tells the followers in [Hints.Learners] of newly stored entries. Call it after all else that a Drain sends.
func (r *Replica) reportStored() {
	u, m := &r.upstream, r.storedReport()
	if m.Index > u.reported {
		u.reported, u.reportedTo = m.Index, SetOf(r.slot, r.primaryOf(m.View))
	}
	due := r.hints.Learners &^ u.reportedTo
	if due == 0 || m == (Stored{}) {
		return
	}
	if r.piggybacksReports() {
		due &= r.addressed()
	}
	if due == 0 {
		return
	}
	u.reportedTo |= due
	report := Message(m) // allocated once
	for slot := range due.All {
		r.send(slot, report)
	}
}

// piggybacksReports reports whether this is a busy primary, whose reports can wait for its next entry.
// Its neighbour's reports reach the other sites just as soon, and usually complete their quorums.
func (r *Replica) piggybacksReports() bool {
	return r.lead != nil && r.hints.HasNeighbour && r.log.head().Index > r.log.committed.Index+1
}

// addressed returns the slots to which messages are about to leave.
func (r *Replica) addressed() (slots SlotSet) {
	for i := range r.outbox {
		if !ServesReads(r.outbox[i].Message) { // those wait for a packet themselves
			slots |= SetOf(r.outbox[i].To)
		}
	}
	return slots
}

// onStored records a report. Reports may be reordered, so a slot's index never falls.
func (r *Replica) onStored(from Sender, m Stored) {
	last := &r.upstream.stored[from.Slot]
	if m.View == r.hardState.View && m.Index > last.index {
		last.voter, last.index = from.voterID(), m.Index
	}
}

// countReports is a follower's [Replica.advanceCommit]. Only the primary commits a roster, because the
// roster's quorum is not that of the entries before it.
func (r *Replica) countReports() {
	if len(r.log.rosters) > 0 || r.upstream.matched <= r.log.committed.Index {
		return
	}
	r.onStored(r.Self(), r.storedReport())
	stored := &r.upstream.stored
	for holder := range r.Membership().Members.All {
		index := min(stored[holder].index, r.log.head().Index)
		if index > r.log.committed.Index && r.log.at(index).View == r.hardState.View && r.quorumHasStored(index) {
			r.commit(index)
		}
	}
}

func (r *Replica) quorumHasStored(index Index) bool {
	stored := &r.upstream.stored
	return r.quorumOf(func(slot Slot) voterID { return stored[slot].voter.when(stored[slot].index >= index) })
}

// learns reports whether the reports alone would have shown this follower its last commit.
func (r *Replica) learns() bool { return r.quorumHasStored(r.log.committed.Index) }

// awaitsCommit reports whether a follower that has been sent every entry must now be told that they are committed.
// A learner has probably counted that itself, and is told at the next tick in case it has not.
func (r *Replica) awaitsCommit(f *follower) bool {
	return !f.learns || r.lead.ticked || f.commit < r.log.committed.RosterAt.Index
}
