package vsr

import "time"

// stuckStreamAfter is for how long a stream may deliver none of its entries before a handover stops waiting for it.
// It does not scale with the election timeout, because a grey primary must be replaced within 5 s.
const stuckStreamAfter = 2 * time.Second

// leadership is the state that only a primary has. It lasts for one view.
type leadership struct {
	began         time.Duration      // when this replica became primary
	streams       SlotSet            // the slots that the last Drain sent entries to
	firstIndex    Index              // the index of the view's first entry
	ageOffset     time.Duration      // the log's age minus the host's stopwatch, fixed so that time between views is not counted
	followers     [MaxSlots]follower // by slot; the primary's own element is unused
	nextHeartbeat time.Duration      // when the next heartbeat is due
	ticked        bool               // there has been a tick since the last Drain
	reelected     bool               // this replica resigned with entries uncommitted, and no other has led since
	relayed       []relayedRead      // oldest first
	lastEntries   []*Entry           // see entriesAfter
	pin           pin
	handover      *handover // set while the primary is handing over
}

// A follower is the primary's record of one slot, like etcd/raft's Progress. Only ack
// counts toward quorums. The other fields steer the stream of entries and the seat.
type follower struct {
	process  Incarnation   // the process that the stream goes to, which need not have a seat
	heard    time.Duration // when the primary sent the latest message that the process has answered
	streamed time.Duration // like heard, but not counting keepalives
	aliveAt  time.Duration // the slot's latest sign of life, to the primary or to any follower; see silentFor
	votedAt  time.Duration // when the slot last answered an earlier primary as a voter; see absentFor
	movedAt  time.Duration // when the process last reported a new entry, or that it lacks none
	beatAt   time.Duration // when the last heartbeat was sent
	paused   bool          // no entries are sent, because the process must first pull from its peers
	sent     Index         // the last entry sent
	received Index         // the last entry reported to have arrived
	durable  Index         // the last entry reported to be on the process's disk
	assumed  bool          // durable is still what the primary assumed when the view began
	stream   uint64        // the stream's number; rises at each rewind, to tell a new gap from an old report
	commit   Index         // the last commit number sent

	rewoundFrom    Index    // what sent was before a rewind, until the next Drain sends again; otherwise zero
	receivedBytes  int64    // of the entries that the stream has delivered
	reportedCommit Index    // the highest commit number that the process has reported
	versions       Versions // what the process's build supports; zero until the process has reported
	learns         bool     // the process last reported that it counts quorums itself
	vouched        bool     // the process last reported that a watermark vouches for its disk

	trip  roundTrip
	ack   acknowledgement
	claim claim
}

// An acknowledgement is the most that one incarnation has acknowledged in this view.
type acknowledgement struct {
	from    Sender
	durable Index         // the primary's log is on the sender's disk through this index
	heard   time.Duration // when the primary sent the latest message that the sender has answered
}

// A handover is a leadership transfer in progress.
type handover struct {
	successor Slot
	why       string        // the reason, for State.Resigned
	deadline  time.Duration // when to resign even if the successor has not caught up
}

// becomePrimary begins this replica's view with an entry of that view. Once the entry
// commits, so has the whole log that the primary inherited.
func (r *Replica) becomePrimary(first Entry, body []byte) {
	r.stepDown()
	r.lead = &leadership{began: r.now, firstIndex: r.log.head().Index + 1, ageOffset: r.log.headAge() - r.ageClock}
	head := r.log.head()
	r.lead.reelected = r.resigned != "" && r.primaryOf(head.View) == r.slot && r.log.committed.Index < head.Index
	r.resigned = ""
	r.recovery.pulling = false
	r.keepContact()
	r.append(first, body)
	// Assume that every seated process is alive and holds the inherited log. A follower that
	// lacks part of that log will report a gap.
	for slot, silence := range r.hearing.silences {
		r.lead.followers[slot] = follower{
			process: r.log.roster().Seats[slot], heard: r.now, streamed: r.now, movedAt: r.now, stream: 1,
			aliveAt: r.now - silence.For, votedAt: r.now - silence.Absence,
			sent: r.lead.firstIndex - 1, durable: r.log.committed.Index, assumed: true,
		}
	}
}

// established reports whether this is a primary whose view's first entry has committed.
// Only then is its commit number at least as high as every earlier primary's.
func (r *Replica) established() bool {
	return r.lead != nil && r.voter && r.log.committed.Index >= r.lead.firstIndex
}

// Accepting reports whether [Replica.Propose] may be called.
func (r *Replica) Accepting() bool {
	return r.lead != nil && r.voter && r.lead.handover == nil && !r.halted()
}

// Propose appends an entry for the state machine. The body is the parts concatenated.
func (r *Replica) Propose(kind Kind, parts ...[]byte) *Entry {
	assert(r.Accepting() && !kind.BelongsToProtocol(), "only a primary proposes, and only for the state machine")
	return r.append(Entry{Kind: kind}, parts...)
}

// append fills in an entry's header, seals the entry and adds it to the primary's log.
func (r *Replica) append(e Entry, body ...[]byte) *Entry {
	head := r.log.head()
	e.Index, e.View, e.Parent = head.Index+1, r.hardState.View, head.Hash
	e.Commit = r.log.committed.Index
	e.Time = max(r.wall, r.log.headTime()+1)
	e.Age = r.ageClock + r.lead.ageOffset
	sealed := e.Seal(body...)
	r.log.append(sealed)
	return sealed
}

// onPrepareOK records an acknowledgement. Replies may be reordered, so nothing falls.
func (r *Replica) onPrepareOK(from Sender, m PrepareOK) {
	if !r.onProgress(from, m.Progress) {
		return
	}
	r.noteHalt(m.Yields)
	ack := &r.lead.followers[from.Slot].ack
	ack.recordReply(from, m.Sent)
	if r.log.has(m.Durable) {
		ack.durable = max(ack.durable, m.Durable.Index)
	}
	r.answerHeldChanges()
}

// onProgress updates the stream to a slot. It reports whether the sender is the process
// that the stream goes to.
func (r *Replica) onProgress(from Sender, m Progress) bool {
	if r.lead == nil || m.View != r.hardState.View {
		return false
	}
	f := &r.lead.followers[from.Slot]
	if f.process != from.Incarnation {
		// Two processes in one slot must not take the stream from each other. An unseated
		// process gets the stream only once the present process has gone silent, and only by
		// answering a later message, which a dead predecessor cannot have done.
		succeeds := r.silent(f) && m.Sent > f.heard
		if !r.log.roster().Has(from.Slot, from.Incarnation) && f.process != 0 && !succeeds {
			return false
		}
		f.process = from.Incarnation
		f.paused = true // until rewind, below, finds where the new process's log is
		f.reportedCommit, f.received = 0, 0
	}
	r.noteReceived(f, m.Head)
	f.reportedCommit = max(f.reportedCommit, m.Commit.Index)
	f.vouched, f.learns, f.versions = m.Vouched, m.Learns, from.Versions
	f.heard, f.streamed = max(f.heard, m.Sent), max(f.streamed, m.Sent)
	f.aliveAt = max(f.aliveAt, m.Sent)
	for slot := range m.Hears.All {
		r.lead.followers[slot].aliveAt = r.now
	}

	switch {
	case m.Pulling:
		f.paused = true
	case f.paused || m.Gap == f.stream:
		r.rewind(f, m)
	case r.log.has(m.Durable):
		f.assumed = f.assumed && m.Durable.Index < f.durable
		f.durable = max(f.durable, m.Durable.Index)
		f.sent = max(f.sent, f.durable)
	case m.Durable.Index < r.log.start.Index:
		// The entry has left memory, but it still ends a round trip. Otherwise a non-voter's
		// window would never grow, and the stream would stay at the edge of memory.
		f.durable = max(f.durable, m.Durable.Index)
	}
	return true
}

// rewind restarts a stream from the last entry that both logs are known to share. If that
// entry is no longer in memory, the stream is paused and the follower must pull.
func (r *Replica) rewind(f *follower, m Progress) {
	shared := m.Commit
	if r.log.has(m.Head) {
		shared = m.Head
	} else if r.log.start.Index <= shared.Index && shared.Index <= r.log.committed.Index {
		shared = r.log.pointAt(shared.Index) // differs only after a fork, which the stream then shows the follower
	}
	f.paused = !r.log.has(shared)
	if !f.paused {
		f.rewoundFrom = max(f.rewoundFrom, f.sent)
		f.sent, f.durable, f.assumed = shared.Index, shared.Index, false
		f.stream++
		f.trip = roundTrip{}
	} else {
		r.pinLog(f)
	}
}

// silent reports whether a follower has answered nothing that was sent within the last
// election timeout.
func (r *Replica) silent(f *follower) bool { return r.now-f.heard > r.tuning.Election }

// ackOf returns what a slot has acknowledged. The primary sends entries before it has
// synced them, so its own copy counts like a follower's: only once it is on disk.
func (r *Replica) ackOf(slot Slot) acknowledgement {
	if slot != r.slot {
		return r.lead.followers[slot].ack
	}
	if !r.mayAcknowledge() {
		return acknowledgement{}
	}
	return acknowledgement{from: r.Self(), durable: r.log.durable, heard: r.now}
}

// advanceCommit commits the highest entry of this view that a quorum holds.
//
// An entry of an earlier view is never committed by counting its copies. Even when a
// quorum holds that entry, a log that lacks it but ends in a later view can still win an
// election (figure 8 of the Raft paper). Such an entry commits with this view's first.
func (r *Replica) advanceCommit() {
	if opening := r.log.opening(); opening != nil {
		r.commitOpening(opening)
		return
	}
	for holder := range r.Membership().Counted().All {
		index := r.ackOf(holder).durable
		if index >= r.lead.firstIndex && index > r.log.committed.Index && r.quorumOf(func(slot Slot) voterID {
			ack := r.ackOf(slot)
			return ack.from.voterID().when(ack.durable >= index)
		}) {
			r.commit(index)
		}
	}
}

// commit records that the log is committed through an index. A committed roster may give
// this replica its vote or take the vote away, so any role can have ended on return.
func (r *Replica) commit(through Index) {
	if through > r.log.committed.Index {
		r.kin.committedAt = r.now
		r.failedOpenings = 0
	}
	r.rememberNewDisk(through)
	r.log.commit(through)
	if r.log.committed.Index > 0 {
		r.logID = r.log.committed.Roster.Log
	}
	r.takeOrLoseSeat()
}

// Settle commits whatever the acknowledgements received so far allow. Drain does
// this too; a host calls it first to see how much room there is for proposals.
func (r *Replica) Settle() {
	if r.lead != nil {
		r.advanceCommit()
	} else {
		r.countReports()
	}
}

// drainPrimary does the primary's work for one Drain: it sends entries and
// heartbeats, and completes a handover.
func (r *Replica) drainPrimary() {
	// After a power cut, a replica knows only the commits that its entries' headers show.
	// So record a roster change's commit at once, in a noop. Otherwise a roll call would
	// still wait for a slot that has been vacated.
	if head := r.log.head().Index; r.voter && head > r.log.start.Index && r.log.at(head).Commit < r.log.committed.RosterAt.Index {
		r.append(Entry{Kind: KindNoop})
	}

	beat := r.now >= r.lead.nextHeartbeat
	if beat {
		r.lead.nextHeartbeat = r.now + r.tuning.Heartbeat
	}
	// A slot that has just been removed gets one last heartbeat, which tells it so.
	streams := r.Membership().Slots() &^ SetOf(r.slot)
	for slot := range (r.lead.streams &^ streams).All {
		r.replicate(slot, true)
	}
	r.lead.streams = streams
	for slot := range streams.All {
		r.replicate(slot, beat && !r.skipsHeartbeat(slot))
		if beat {
			r.sendKeepalive(slot)
		}
	}
	r.lead.ticked = false

	head := r.log.head().Index
	if h := r.lead.handover; h != nil {
		caughtUp := r.log.committed.Index == head && (h.successor == r.slot || r.ackOf(h.successor).durable == head)
		if caughtUp || r.now >= h.deadline && !r.successorNeedsLog(h) {
			r.resign(h.successor, h.why)
		}
	}
}

// successorNeedsLog reports whether a handover should go on past its deadline. In a bare quorum the
// successor needs this replica's vote, which counts only once the successor has the whole log.
// The wait ends as soon as any other member has it: that member can be elected, and may reach
// a follower that this replica cannot. It also ends once entries stop reaching the successor,
// because the quorum may only seem bare from here: the members that do not answer may be sound.
func (r *Replica) successorNeedsLog(h *handover) bool {
	level := r.Membership().Members.Where(func(slot Slot) bool { return r.responds(slot) && r.ackOf(slot).durable == r.log.head().Index })
	moving := r.now-r.lead.followers[h.successor].movedAt < r.streamPatience()
	return r.responds(h.successor) && moving && r.quorumIsBare() && level == 0
}

// replicate sends a follower the entries that it lacks, within its flow-control window.
// The primary never waits for one follower, and never reads its disk for one: a follower
// that needs entries which have left memory must pull them from peers.
func (r *Replica) replicate(slot Slot, beat bool) {
	f := &r.lead.followers[slot]
	head, commit := r.log.head().Index, r.log.committed.Point
	f.paused = f.paused || f.sent < r.log.start.Index
	f.rewoundFrom = 0
	flight := r.flightLimit(f)
	if f.sent < head && r.withholdsEntries(slot) {
		flight = 0
	}
	for {
		m := Prepare{
			View: r.hardState.View, Previous: commit, Commit: commit.Index, Oldest: r.log.start.Index,
			Stream: f.stream, Sent: r.now, Beat: beat,
		}
		if !f.paused {
			m.Previous = r.log.pointAt(f.sent)
			if f.sent < head && r.log.bytesThrough(f.sent)-r.log.bytesThrough(f.durable) < flight {
				m.Entries = r.entriesAfter(f.sent)
			}
		}
		// A new commit number is piggybacked on the next entry. It needs a message of its own
		// only when every entry sent has committed, since no further entry may come.
		idle := !f.paused && f.sent == commit.Index && f.commit < commit.Index && r.awaitsCommit(f)
		if len(m.Entries) == 0 && !beat && !idle {
			return
		}
		if beat {
			m.Silences, m.Halted, f.beatAt = r.silences(), r.halted(), r.now
		}
		r.send(slot, m)
		f.sent += Index(len(m.Entries))
		f.commit = m.Commit
		beat = false
	}
}

// entriesAfter returns the entries for one Prepare. Followers that keep up all get the same, and share one list.
func (r *Replica) entriesAfter(sent Index) []*Entry {
	head := r.log.head().Index
	if last := r.lead.lastEntries; len(last) == 1 && last[0].Index == head && sent+1 == head {
		return last
	}
	entries := r.log.slice(sent, head, r.messageLimit())
	if len(entries) == 1 {
		r.lead.lastEntries = entries
	}
	return entries
}

// tickPrimary resigns if no quorum answers (Raft's CheckQuorum) or the disk has stalled.
// Otherwise it looks for a roster change to make.
func (r *Replica) tickPrimary() {
	r.hearing.informedAt, r.lead.ticked = r.now, true
	for slot := range r.others {
		if since := r.answeredAt(slot); r.supported(since) {
			r.election.contactEnds = max(r.election.contactEnds, since+r.tuning.Election)
		}
	}
	switch {
	case !r.inTouch():
		r.probe("primary without a quorum steps down")
		r.resign(r.slot, "no quorum answers")
		if opening := r.log.opening(); opening != nil && opening.Kind == KindRollCall {
			r.noteFailedOpening()
		}
	case r.writingFor() > r.tuning.Stall:
		r.resign(r.slot, "its disk has stalled")
	case r.established() && !r.isMember():
		r.probe("standby that was elected hands over")
		r.HandOver(r.longestLog(r.Membership().Members), "it is a standby")
	default:
		r.proposeRosterChange()
	}
}

// answeredAt returns when the primary sent the latest message that a slot has answered as
// a voter. While an opening entry is uncommitted there are no voters, so any answer counts.
func (r *Replica) answeredAt(slot Slot) time.Duration {
	if r.log.opening() != nil {
		return r.lead.followers[slot].heard
	}
	return r.lead.followers[slot].ack.heard
}

// supported reports whether enough followers to commit have answered a message that was
// sent at or after a given time. It uses the time of sending, not of the reply's arrival.
// Otherwise a primary that was frozen would take the replies that had queued up as fresh.
func (r *Replica) supported(since time.Duration) bool {
	if opening := r.log.opening(); opening != nil {
		return r.openingSupported(opening, since)
	}
	return r.quorumOf(func(slot Slot) voterID {
		ack := r.ackOf(slot)
		if slot == r.slot {
			ack = acknowledgement{from: r.Self(), heard: r.now}
		}
		return ack.from.voterID().when(ack.heard >= since)
	})
}

// HandOver begins a leadership transfer. The primary takes no more proposals. It resigns
// once the successor holds its whole log, or after half an election timeout if another member
// could then be elected. If successor is the primary's own slot or no member, none is named, and the
// followers stand in order of rank.
func (r *Replica) HandOver(successor Slot, why string) {
	if r.lead == nil || r.lead.handover != nil {
		return
	}
	if !r.Membership().Members.Has(successor) {
		successor = r.slot
	}
	r.lead.handover = &handover{successor: successor, why: why, deadline: r.now + r.tuning.Election/2}
}

// ExtendHandover gives the successor of a handover that has begun at least some time to get the whole log.
func (r *Replica) ExtendHandover(span time.Duration) {
	if r.lead != nil && r.lead.handover != nil {
		r.lead.handover.deadline = max(r.lead.handover.deadline, r.now+span)
	}
}

// longestLog returns the other voter, among some slots, that has acknowledged the most. It returns
// this replica's own slot if there is none.
func (r *Replica) longestLog(among SlotSet) Slot {
	best, most := r.slot, Index(0)
	for slot := range (among &^ SetOf(r.slot)).All {
		if ack := r.ackOf(slot); r.log.roster().counts(ack.from.voterID()) && ack.durable > most {
			best, most = slot, ack.durable
		}
	}
	return best
}

// resign steps down and tells the followers, so that they need not wait for the election
// timeout. They still hold a pre-vote, so a late Resign cannot depose a working primary.
// A primary is never its own successor: its own slot means that it names none.
func (r *Replica) resign(successor Slot, why string) {
	r.resigned = why
	for slot := range r.others {
		r.send(slot, Resign{View: r.hardState.View, Commit: r.log.committed.Point, Successor: successor})
	}
	r.stepDown()
	r.letOthersGoFirst()
}
