package sim

import (
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// The oracle does its own quorum arithmetic, so that a mistake in package vsr can't hide itself.

// mostOf reports whether some slots include more than half of a roster's members.
func mostOf(roster *vsr.Roster, slots slotSet) bool {
	members := slotSet(roster.Members)
	return (slots & members).size() > members.size()/2
}

// seatsWhere returns the slots of a roster whose incarnations meet a condition.
func seatsWhere(roster *vsr.Roster, holds func(vsr.Incarnation) bool) (slots slotSet) {
	for slot := range seatsOf(roster).each {
		if holds(roster.Seats[slot]) {
			slots |= only(slot)
		}
	}
	return slots
}

// checkMembership checks a roster entry that is about to join the committed log.
func (w *world) checkMembership(e *vsr.Entry, before *vsr.Roster) {
	after, m := e.Roster, &w.membership
	if e.Kind != vsr.KindMembership {
		same := after.Members == before.Members && after.Standbys == before.Standbys && after.Epoch == before.Epoch
		if !same && before.Members != 0 {
			violate(noQuorum, "the %v entry %v changes the members from %v to %v", e.Kind, e.Point, before.Members, after.Members)
		}
		return
	}
	made := vsr.Change{
		Epoch: before.Epoch, Add: after.Slots() &^ before.Slots(), Remove: before.Slots() &^ after.Slots(),
		Promote: after.Members &^ before.Members, Demote: before.Members &^ after.Members,
	}
	w.checkAuthority(e, made, before)
	for slot := range made.Promote.All {
		if !w.acknowledgedAsVoter(before.Seats[slot], 1) {
			violate(noEarlyVote, "entry %v promotes slot %d, which has never acknowledged anything as a voter", e.Point, slot)
		}
	}
	if made.Promote|made.Demote != 0 {
		m.changedAt = e.Index
		w.probes[[...]string{"sim: cluster shrinks", "sim: members are swapped", "sim: cluster grows"}[made.Promote.Len()]]++
	}
	if made.Add != 0 {
		m.addedAt = w.now
	}
	if made.Remove == 0 {
		return
	}
	informed := seatsWhere(after, func(seat vsr.Incarnation) bool {
		return seat == w.oracle.primaries[e.View] || w.acknowledgedAsVoter(seat, m.changedAt)
	})
	if unaware := slotSet(after.Slots()) &^ informed; unaware != 0 {
		violate(durability, "entry %v removes %v, and %v have not acknowledged the last change of members", e.Point, made.Remove, unaware)
	}
	m.everRemoved |= slotSet(made.Remove)
	m.retiring |= slotSet(made.Remove)
	for slot := range made.Remove.All {
		w.after(w.upTo(3*election), func() { w.retire(slot) })
	}
}

// checkAuthority checks that an operator asked for a change in this very epoch, or that the change
// is a swap which a primary may make by itself.
func (w *world) checkAuthority(e *vsr.Entry, made vsr.Change, before *vsr.Roster) {
	gains := w.siteWithMajority(e.Roster) != "" && w.siteWithMajority(e.Roster) != w.siteWithMajority(before)
	asked := slices.ContainsFunc(w.membership.requested, func(c vsr.Change) bool {
		allowed := c.AllowSiteMajority || !gains
		c.AllowSiteMajority, c.AllowUnvouched, c.AllowOldDisks = false, false, false
		return c == made && allowed
	})
	automatic := made.Promote.Len() == 1 && made.Demote.Len() == 1 && !gains && w.oracle.swaps[e.View] > 0
	size := e.Roster.Members.Len()
	if !asked && !automatic || e.Roster.Epoch != before.Epoch+1 || size != 3 && size != 5 && size != 7 {
		violate(order, "entry %v makes the change %+v, which nobody asked for or may make", e.Point, made)
	}
	if !asked {
		w.oracle.swaps[e.View]--
	}
}

// siteWithMajority returns the site that holds most of a roster's members, if any does.
func (w *world) siteWithMajority(roster *vsr.Roster) string {
	bySite := map[string]slotSet{}
	for slot, site := range w.plan.replica.Sites {
		bySite[site] |= only(vsr.Slot(slot))
		if mostOf(roster, bySite[site]) {
			return site
		}
	}
	return ""
}

// acknowledgedAsVoter reports whether an incarnation has acknowledged the log through an index, as a voter.
func (w *world) acknowledgedAsVoter(seat vsr.Incarnation, through vsr.Index) bool {
	return w.oracle.votersAcks[seat] >= max(through, 1)
}

// quorumByOwnLog reports whether some slots are a quorum by the committed roster, and by both
// memberships of a running replica's log.
func (w *world) quorumByOwnLog(slot vsr.Slot, slots slotSet) bool {
	state := &w.machines[slot].process.state
	outgoing := vsr.Roster{Members: state.Membership.Outgoing}
	return mostOf(&w.oracle.committed.Roster, slots) && mostOf(&state.Roster, slots) && (outgoing.Members == 0 || mostOf(&outgoing, slots))
}
