package vsr

import "time"

// Roster changes follow Raft's rules for single-server membership changes. The primary
// changes one seat at a time, and only once the previous change and its own view's first
// entry have committed. To replace an incarnation it first vacates the seat and then fills
// it. So any quorum of one roster shares a voter with any quorum of the next.

// A claim is the primary's record that an unseated process wants a slot.
type claim struct {
	expires time.Duration // an unseated process has answered a challenge, and counts as waiting until this time
	asker   Incarnation   // the process whose SeatRequest was accepted, or zero
	disk    DiskID        // that process's disk
	blank   bool          // the process that answered last has no history

	challengeAt time.Duration // the earliest time of the next challenge
}

// challengeClaim polls a slot from which an unseated process has polled this primary, if a claim could end a roll call or cause a swap.
// The process's own poll may have been sent long ago. The challenge's nonce holds the time, so the answer shows who has run there since.
func (r *Replica) challengeClaim(from Sender, m Poll) {
	roster := r.log.latestRoster()
	matters := r.log.opening() != nil && roster.seatsMember(from.Slot) || m.Blank && roster.Standbys != 0 && roster.Members.Has(from.Slot)
	if r.lead != nil && matters && !roster.Has(from.Slot, from.Incarnation) && r.now >= r.lead.followers[from.Slot].claim.challengeAt {
		r.lead.followers[from.Slot].claim.challengeAt = r.now + r.tuning.Heartbeat
		r.send(from.Slot, Poll{Nonce: uint64(r.incarnation) + uint64(r.now)})
	}
}

// noteClaim takes in a report, which may answer a recent challenge.
func (r *Replica) noteClaim(report peerReport) {
	slot, sent := report.from.Slot, time.Duration(report.Nonce-uint64(r.incarnation))
	if r.lead == nil || sent > r.now || sent < r.lead.began || r.log.latestRoster().Has(slot, report.from.Incarnation) {
		return
	}
	if claim := &r.lead.followers[slot].claim; sent+r.tuning.Election > claim.expires {
		claim.expires, claim.blank = sent+r.tuning.Election, !report.History
	}
}

// maxTakenReports is how many reports that a slot is taken may rest on one sign of life from the slot's holder. An asker
// needs more than that to give up, since they must come at most an election timeout apart for all of Tuning.Taken.
const maxTakenReports = 8

// takenReports counts those reports for one slot.
type takenReports struct {
	signOfLife time.Duration // when the holder last showed that it was alive
	count      int
}

// reportTaken decides whether to tell an asker that its slot is taken. If this replica's clock is slow or
// stands still, a dead process seems alive for long. So the replica does not repeat itself without new evidence.
func (r *Replica) reportTaken(asker Sender) bool {
	if !r.taken(asker) {
		return false
	}
	told, signOfLife := &r.toldTaken[asker.Slot], r.upstream.advanced
	if r.lead != nil {
		signOfLife = r.lead.followers[asker.Slot].heard
	}
	if told.signOfLife != signOfLife {
		*told = takenReports{signOfLife: signOfLife}
	}
	told.count++
	return told.count <= maxTakenReports
}

// taken reports whether this replica knows of another live process in the asker's slot.
// The primary can tell for its followers' slots, and a follower for the primary's slot.
func (r *Replica) taken(asker Sender) bool {
	if r.lead == nil {
		// A dead primary's delayed messages can keep a follower in touch. So the primary counts as
		// alive only if the time on its messages is still rising.
		u := r.upstream
		alive := r.inTouch() && r.now-u.advanced <= r.tuning.Election
		return alive && asker.Slot == r.primaryOf(r.hardState.View) && u.incarnation != 0 && u.incarnation != asker.Incarnation
	}
	// A new primary assumes for one election timeout that every seated process is alive. That is
	// no evidence, so the process must also have answered.
	f := &r.lead.followers[asker.Slot]
	answered := f.ack.from.Incarnation == f.process
	return f.process != asker.Incarnation && r.log.roster().Has(asker.Slot, f.process) && answered && !r.silent(f)
}

// maxSeatLag is how far, by the log's age, a process may be behind the commit point when it is given
// a seat. It is a time, because a distance in bytes from a moving head grows with load and round trip.
const maxSeatLag = time.Second

// nearHead reports whether a slot's process follows the stream, and its disk lacks only recent entries.
// A voter that was further behind would stall commits whenever the quorum needed it. Safety does not
// rest on this test: a process votes only once its disk holds its seat's entry.
func (r *Replica) nearHead(slot Slot) bool {
	f, committed := &r.lead.followers[slot], &r.log.committed
	if f.paused || f.assumed || f.durable < r.log.start.Index {
		return false
	}
	return f.durable >= committed.Index || committed.Age-r.log.at(f.durable+1).Age <= maxSeatLag
}

// onSeatRequest accepts a request from a process that is near the head.
func (r *Replica) onSeatRequest(from Sender, m SeatRequest) {
	if r.lead == nil || m.View != r.hardState.View {
		return
	}
	f := &r.lead.followers[from.Slot]
	if f.process == from.Incarnation && r.nearHead(from.Slot) {
		f.claim.asker, f.claim.disk = from.Incarnation, m.Disk
		r.proposeRosterChange()
	}
}

// mayChangeRoster reports whether this is a primary that may append a roster. It waits for the
// view's first entry to commit, because an earlier primary may have begun a different change
// that this log lacks, and the quorums of the two new rosters need not overlap.
func (r *Replica) mayChangeRoster() bool {
	return r.established() && len(r.log.rosters) == 0 && r.lead.handover == nil
}

// proposeRosterChange appends one roster change, if a change is due and allowed.
func (r *Replica) proposeRosterChange() {
	if !r.mayChangeRoster() {
		return
	}
	// A swap comes first, so that a wipe has the same outcome however quickly the replica is rebuilt.
	if swap, due := r.dueSwap(); due {
		r.probe("standby is swapped in")
		r.appendChange(swap)
		return
	}
	roster := r.log.roster()
	for slot := range r.others {
		f, seated := &r.lead.followers[slot], roster.Seats[slot]
		switch {
		case seated == 0 && r.banned.Has(slot):
			continue
		case seated == 0 && r.awaitsSeat(f) && r.knowsRoster(f):
			r.probe("seat")
			roster.seat(slot, f.process, f.claim.disk)
			f.claim = claim{}
		case seated != 0 && r.abandoned(slot, seated) && r.quorumWithout(slot):
			if r.banned.Has(slot) {
				r.probe("banned replica is unseated")
			}
			r.probe("vacate")
			roster.vacate(slot)
		default:
			continue
		}
		r.append(Entry{Kind: KindSeat, Roster: &roster})
		return
	}
}

// awaitsSeat reports whether a follower's process has asked for a seat, and is
// still answering.
func (r *Replica) awaitsSeat(f *follower) bool {
	return f.claim.asker != 0 && f.claim.asker == f.process && !r.silent(f)
}

// knowsRoster reports whether a follower's process has shown that it knows the
// latest roster to be committed, and so knows that it has no seat.
//
// A request for a seat does not show this, because a request can arrive late or
// twice. Its sender may since have been seated, and then unseated without hearing
// of it. That process still votes. If it were seated again, its vote would count in
// a roster that has not committed, and could elect a primary that only a minority
// of the committed roster knows about.
//
// The test also shows that the process supports the cluster version, because no process
// takes in a roster that is too new for it, or asks for a seat in one that is too old.
func (r *Replica) knowsRoster(f *follower) bool {
	return f.reportedCommit >= r.log.committed.RosterAt.Index
}

// abandoned reports whether a seat's holder should be unseated. There are three cases:
//   - the stream has passed to another process, which happens only once the holder is silent;
//   - nobody has heard from the holder for Tuning.Vacate;
//   - the holder is banned.
//
// Another process's poll is no reason, because a poll does not show when it was sent. Its sender may be long dead.
func (r *Replica) abandoned(slot Slot, seated Incarnation) bool {
	return r.lead.followers[slot].process != seated || r.longSilent(slot) || r.banned.Has(slot)
}

// SetBanned names the slots whose connections the cluster refuses. As the primary, this replica gives them no seat, and vacates any that they have.
func (r *Replica) SetBanned(slots SlotSet) { r.banned = slots }

// quorumWithout reports whether the voters in the other slots are a quorum that is answering
// now. If they are not, a vacancy could not commit. It would also stop the slot's voter from
// counting, though that voter may yet return.
func (r *Replica) quorumWithout(vacated Slot) bool {
	return r.quorumOf(func(slot Slot) voterID {
		ack := r.ackOf(slot)
		return ack.from.voterID().when(slot != vacated && r.now-ack.heard <= r.tuning.Election)
	})
}
