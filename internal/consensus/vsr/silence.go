package vsr

import "time"

// A seat is vacated for silence only if the whole cluster has heard nothing from its holder for
// Tuning.Vacate. The primary's own word is not enough: its links may be the ones that have failed,
// and the voters that it cannot reach are needed to replace it.
//
//   - A voter that does not hear the primary polls every peer, to campaign. If its turn to campaign
//     is slow to come, it polls only to show that it is alive.
//   - A voter that the primary does not hear learns of that from the heartbeats, and polls too.
//   - Each follower tells the primary which voters have polled it.
//
// The heartbeats also let a new primary go on counting where the last one stopped. These rules
// decide only when a seat is vacated, never whether that is safe.

// A Silence says for how long a slot has been missing. Only time with a primary counts.
type Silence struct {
	Slot    Slot
	For     time.Duration // since anybody heard from the slot
	Absence time.Duration // since the slot answered a primary as a voter; see absentFor
}

// hearing is the failure detector for peers that the primary cannot reach.
type hearing struct {
	receivedAt  time.Duration           // when the latest message came from any peer
	informedAt  time.Duration           // when this replica last had a primary's list of silences; a keepalive has none
	shownAt     time.Duration           // when this replica last polled only to show that it is alive
	polledUntil [MaxSlots]time.Duration // the slot's voter counts as alive until this time, because it has polled
	silences    [MaxSlots]Silence       // as the latest primary counted them, which may be this replica; a poll ends a silence
}

// deaf reports whether no peer has been able to reach this replica for a long time.
func (r *Replica) deaf() bool {
	return r.now-r.hearing.receivedAt > electionsFailAfter*r.tuning.Election
}

// notePoll takes a seated voter's poll as a sign of life. A voter that nobody can reach is of no
// use in an election, and with a seat it would only hold up a cold start.
func (r *Replica) notePoll(from Sender, m Poll) {
	if m.Deaf || !r.log.roster().counts(from.voterID()) {
		return
	}
	r.hearing.polledUntil[from.Slot] = r.now + r.tuning.Election
	r.hearing.silences[from.Slot].For = 0
	if r.lead != nil {
		r.lead.followers[from.Slot].aliveAt = r.now
	}
}

// polledBy returns the slots whose voters have polled within the last election timeout.
func (r *Replica) polledBy() SlotSet {
	return FirstSlots(MaxSlots).Where(func(slot Slot) bool { return r.now < r.hearing.polledUntil[slot] })
}

// silentFor returns for how long neither this primary nor any of its followers has heard from a slot.
func (r *Replica) silentFor(slot Slot) time.Duration { return r.now - r.lead.followers[slot].aliveAt }

// longSilent reports whether nobody has heard from a slot for Tuning.Vacate. Whatever a new primary
// has inherited, it first gives the slot an election timeout in which to answer.
func (r *Replica) longSilent(slot Slot) bool {
	return r.silent(&r.lead.followers[slot]) && r.silentFor(slot) > r.vacateAfter()
}

// vacateAfter returns Tuning.Vacate, but at least a few election timeouts, which grow with the network's
// jitter. Otherwise a primary that had lost all its links could vacate the seat of the first follower
// to fall silent, while the others still seemed to answer.
func (r *Replica) vacateAfter() time.Duration { return max(r.tuning.Vacate, 4*r.tuning.Election) }

// silences lists the slots that are silent, for a heartbeat. It leaves out short silences, which
// are usually those of a full link, where longer heartbeats would do harm.
func (r *Replica) silences() (silences []Silence) {
	for slot := range r.others {
		silence := Silence{Slot: slot, For: r.silentFor(slot), Absence: r.absentFor(slot)}
		if max(silence.For, silence.Absence) > max(r.tuning.Vacate/10, r.tuning.Election) {
			silences = append(silences, silence)
		}
	}
	return silences
}

// noteSilences takes in a heartbeat's list. A voter that finds itself on the list, and halfway to
// losing its seat, shows its peers that it is alive.
func (r *Replica) noteSilences(silences []Silence) {
	if r.inTouch() {
		r.hearing.informedAt = r.now
	}
	r.hearing.silences = [MaxSlots]Silence{}
	for _, silence := range silences {
		r.hearing.silences[silence.Slot] = silence
	}
	if r.voter && r.hearing.silences[r.slot].For > r.tuning.Vacate/2 {
		r.probe("voter that the primary does not hear polls")
		r.showAlive()
	}
}

// keepSeat is for a voter whose turn to campaign has not come. That turn may take many election timeouts,
// each longer than the primary's, and the primary may meanwhile be counting toward a vacancy.
// While keepalives arrive in place of the heartbeats, the turn does not come at all.
func (r *Replica) keepSeat() {
	if r.now-r.hearing.informedAt > r.tuning.Vacate/2 && r.now-r.hearing.shownAt >= r.tuning.Heartbeat {
		r.probe("voter polls before its turn to campaign")
		r.showAlive()
	}
}

// showAlive sends every peer a poll with no nonce. The answers are ignored.
func (r *Replica) showAlive() {
	r.hearing.shownAt = r.now
	for slot := range r.others {
		r.send(slot, Poll{View: r.hardState.View, Deaf: r.deaf()})
	}
}

// keepSilences saves the counts of a primary that is stepping down, because it may win the next election.
// The time since it lost its quorum does not count: the primary itself may have been paused.
func (r *Replica) keepSilences() {
	withoutQuorum := max(r.now-r.election.contactEnds, 0)
	r.hearing.silences = [MaxSlots]Silence{}
	for slot := range r.others {
		r.hearing.silences[slot] = Silence{Slot: slot, For: max(r.silentFor(slot)-withoutQuorum, 0), Absence: max(r.absentFor(slot)-withoutQuorum, 0)}
	}
}
