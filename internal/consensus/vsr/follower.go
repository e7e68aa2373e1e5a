package vsr

import "time"

// upstream is what a follower knows of its view's primary. It is cleared with each new view.
type upstream struct {
	incarnation Incarnation   // the primary's incarnation; zero until the primary is first heard
	resigned    bool          // the primary has resigned, so its delayed messages are ignored
	sent        time.Duration // the highest Prepare.Sent, on the primary's clock
	advanced    time.Duration // when sent last rose, on this replica's clock
	commit      Index         // the highest Prepare.Commit
	matched     Index         // this log is known to equal the primary's through this index
	gap         uint64        // the number of the last stream in which a Prepare did not join this log
	outOfReach  bool          // the latest Prepare began beyond the end of this log
	pulled      bool          // a pull has ended since a Prepare was last within reach
	ackDue      bool          // the next Drain should reply to the primary

	reported   Index   // the last entry that this replica has reported as [Stored]
	reportedTo SlotSet // the slots that need that report no more
	stored     [MaxSlots]struct {
		voter voterID
		index Index // the last entry that the voter has reported as [Stored]
	}
}

// acceptPrimary reports whether a message is from the primary that this replica should
// follow. If so, it enters the primary's view and resets the election timer, unless the message
// is too old for that: see [Hints.Delayed].
//
// A lower view is refused, because this replica may have voted in the current view. A new
// process refuses everything until its recovery poll has told it the latest view, because
// its predecessor may have voted in a view that the disk has forgotten.
func (r *Replica) acceptPrimary(from Sender, view View) bool {
	if view < r.hardState.View || from.Slot != r.primaryOf(view) || !r.recovery.knowsView {
		return false
	}
	r.enterView(view)
	u := &r.upstream
	// A view has one primary. Once this replica has heard from that incarnation, it follows
	// no other process in the same slot.
	if u.resigned || u.incarnation != 0 && u.incarnation != from.Incarnation {
		return false
	}
	r.takeGuide(from)
	if r.leaveSeatFor(from.Generation) || !r.RelyOn(from) {
		return false
	}
	if r.voter && u.incarnation == 0 {
		// The voter may have begun to pull while there was no primary. A pull yields to other traffic, and
		// commits may now be waiting for this voter. So it pulls on only if the primary can't push what it lacks.
		r.recovery.pulling = r.diskFull
	}
	u.incarnation = from.Incarnation
	if r.hints.Delayed.Has(from.Slot) {
		return true
	}
	r.keepContact()
	if r.voter {
		r.poll = nil // abandon any pre-vote
	}
	return true
}

// onPrepare merges the primary's entries into the log. The reply waits for
// [Replica.reportToPrimary], which normally runs when the entries have been synced.
func (r *Replica) onPrepare(from Sender, m Prepare) {
	if !r.acceptPrimary(from, m.View) || r.stopIfAnyUnsupported(m.Entries) {
		return
	}
	u := &r.upstream
	u.commit = max(u.commit, m.Commit)
	r.noteHalt(m.Halted)
	if r.diskFull {
		m.Entries = nil
	}
	if m.Sent > u.sent {
		u.advanced = r.now
	}
	if m.Beat && m.Sent >= u.sent {
		r.noteSilences(m.Silences)
	}
	u.ackDue = u.ackDue || m.Beat
	u.sent = max(u.sent, m.Sent)

	last, joined := m.Previous, r.log.has(m.Previous)
	if len(m.Entries) > 0 {
		if first := m.Entries[0]; joined && first.Index <= r.log.head().Index && !r.log.has(first.Point) {
			r.probe("follower replaces uncommitted entries")
		}
		last, joined = m.Entries[len(m.Entries)-1].Point, r.merge(m.Entries, from.Generation)
	}
	u.outOfReach = !joined && last.Index > r.log.committed.Index
	u.pulled = u.pulled && u.outOfReach
	switch {
	case joined:
		// Entries that were already on disk cause no write, so Written will not prompt the reply.
		u.ackDue = u.ackDue || last.Index > u.matched && last.Index <= r.log.durable
		u.matched = max(u.matched, last.Index)
		r.recovery.pulling = r.diskFull
		// Commit no further than this Prepare reaches: later entries here may be a deposed primary's.
		r.commit(min(m.Commit, last.Index))
	case u.outOfReach:
		// There is a gap before these entries. Report it once for each stream.
		u.ackDue = u.ackDue || u.gap != m.Stream
		u.gap = m.Stream
		r.recovery.pulling = r.recovery.pulling || r.diskFull || r.log.committed.Index < m.Oldest
	}
}

// reportToPrimary tells the primary what is on this replica's disk. A voter sends PrepareOK. A
// non-voter sends Progress, which keeps the stream flowing but never counts toward a quorum.
// Neither is sent until the view is stored.
func (r *Replica) reportToPrimary() {
	u := &r.upstream
	if !u.ackDue || u.incarnation == 0 || u.resigned || r.syncedHardState.View != r.hardState.View {
		return
	}
	u.ackDue = false
	// This log may end in entries that the primary's log lacks. The primary would ignore an
	// acknowledgement that named one of those, and its flow-control window would never reopen.
	shared := min(r.log.durable, max(u.matched, r.log.committed.Index))
	progress := Progress{
		View: r.hardState.View, Sent: u.sent, Gap: u.gap, Pulling: r.recovery.pulling, Vouched: r.syncedHardState.Vouched,
		Head: r.log.head(), Durable: r.log.pointAt(shared), Commit: r.log.committed.Point, Hears: r.polledBy(), Learns: r.learns(),
	}
	if r.mayAcknowledge() {
		r.recovery.offeredToVote = true
		r.send(r.primaryOf(r.hardState.View), PrepareOK{Progress: progress, Yields: r.yields()})
	} else {
		r.send(r.primaryOf(r.hardState.View), progress)
	}
}

// mayAcknowledge reports whether this replica may send PrepareOK. A voter may. The only
// non-voter that may is one which an opening entry seats, since no voters exist to commit
// that entry. It must hold the entry and everything retained, and have stored EverSeated.
func (r *Replica) mayAcknowledge() bool {
	return r.syncedHardState.View == r.hardState.View &&
		(r.voter || r.holdsOpening() && r.syncedHardState.EverSeated && r.recovery.readyToVote && !r.awaitsWatermark())
}

// holdsOpening reports whether the disk holds an opening entry, of the current view, that
// seats this incarnation.
func (r *Replica) holdsOpening() bool {
	e := r.log.opening()
	return e != nil && e.View == r.hardState.View && e.Index <= r.log.durable && e.Roster.Has(r.slot, r.incarnation)
}

// onResign ends the election timeout at once, if the sender is this replica's primary.
func (r *Replica) onResign(from Sender, m Resign) {
	if m.View != r.hardState.View || from.Incarnation != r.upstream.incarnation || r.upstream.resigned {
		return
	}
	r.upstream.resigned = true
	r.LearnCommit(from, m.Commit)
	r.loseContact()
	if m.Successor != from.Slot {
		r.deferTo(m.Successor)
	}
}

// LearnCommit commits through a point that any peer reports as committed, if this log holds
// the point. A commit is a fact in every view, so the peer need not be the primary or a voter.
func (r *Replica) LearnCommit(from Sender, p Point) {
	if r.lead == nil && r.log.has(p) && (p.Index <= r.log.committed.Index || r.RelyOn(from)) {
		r.commit(p.Index)
	}
}
