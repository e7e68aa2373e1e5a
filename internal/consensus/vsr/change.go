package vsr

import (
	"cmp"
	"time"
)

// A change of membership is one roster entry, which takes effect when it is appended and is undone
// if it is replaced. Until the entry is known to be committed, every quorum is joint: see
// [Membership]. So writes go on throughout. This file has the rules by which a primary accepts a
// change. changerequest.go carries an operator's request to the primary, and swap.go has the one
// change that the primary makes by itself. docs/protocol.md gives the argument.

// A Change is a compare-and-set on the membership. It does exactly one of these things: it adds
// standbys, removes standbys, promotes two standbys, demotes two members, or swaps one for one.
// Or it raises the cluster version, by the rules in version.go.
type Change struct {
	Epoch uint64 // the change applies only to a roster of this epoch, so a retry cannot act twice

	Add, Remove     SlotSet // slots that become standbys of the cluster, and standbys that leave it
	Promote, Demote SlotSet // standbys that become members, and members that become standbys

	Version Version // if not zero, the cluster version to go up to; Epoch is then ignored

	// These are off by default: see Upgrade and MembershipChange in package client.
	AllowAbsent       bool // raise the version even if some replica is not voting
	AllowSiteMajority bool // go ahead even if one site gains a majority of the members
	AllowUnvouched    bool // grow even if some member keeps no watermark
	AllowOldDisks     bool // go ahead even if disks that miss the change could later restart the cluster without it
	DryRun            bool // only say whether the primary would accept the change now
}

// Apply returns the roster after the change. A removed slot loses its seat, and no other seat changes.
func (c Change) Apply(roster Roster) Roster {
	slots := (roster.Slots() | c.Add) &^ c.Remove
	roster.Members = (roster.Members | c.Promote) &^ c.Demote
	roster.Standbys = slots &^ roster.Members
	roster.Epoch++
	for slot := range c.Remove.All {
		roster.seat(slot, 0, 0)
	}
	return roster
}

// DoneIn reports whether a roster already is as the change would leave it.
func (c Change) DoneIn(roster Roster) bool {
	missing := c.Add&^roster.Slots() | c.Promote&^roster.Members | c.Demote&^roster.Standbys
	return missing == 0 && c.Remove&roster.Slots() == 0
}

// madeIn reports whether a roster shows that the change has been made, by this request or another.
func (c Change) madeIn(roster Roster) bool {
	if c.Version != 0 {
		return roster.Version >= c.Version
	}
	return roster.Epoch > c.Epoch && c.DoneIn(roster)
}

// WellFormed reports whether the change does exactly one of the things that a change may do.
func (c Change) WellFormed() bool {
	promoted, demoted := c.Promote.Len(), c.Demote.Len()
	if promoted+demoted == 0 {
		return (c.Add == 0) != (c.Remove == 0)
	}
	return c.Add|c.Remove == 0 && promoted+demoted == 2 && c.Promote != c.Demote
}

// checkShape checks the change against a roster, without regard to who is running.
func (c Change) checkShape(roster Roster) Refusal {
	size := c.Apply(roster).Members.Len()
	switch {
	case !c.WellFormed():
		return Refusal{Reason: Malformed}
	case c.Epoch != roster.Epoch:
		return Refusal{Reason: Outdated}
	case c.Add&roster.Slots() != 0:
		return Refusal{InUse, c.Add & roster.Slots()}
	case (c.Promote|c.Remove)&^roster.Standbys != 0:
		return Refusal{NotStandby, (c.Promote | c.Remove) &^ roster.Standbys}
	case c.Demote&^roster.Members != 0:
		return Refusal{NotMember, c.Demote &^ roster.Members}
	case size < 3 || size > 7:
		return Refusal{Reason: BadSize}
	}
	return Refusal{}
}

// checkChange returns why this primary must not append a change now, or the zero Refusal.
// answering has the voters that are known to be running.
func (r *Replica) checkChange(c Change, answering SlotSet) Refusal {
	roster := r.log.roster()
	if !r.mayChangeRoster() || !r.isMember() {
		return Refusal{Reason: Busy}
	}
	if c.Version != 0 {
		return r.checkUpgrade(c, answering)
	}
	if refusal := c.checkShape(roster); refusal.Reason != 0 {
		return refusal
	}
	switch {
	case c.Add != 0:
		return c.checkOldDisks() // a standby counts for nothing, so even a wrong address does no harm
	case c.Remove != 0:
		return r.checkRemoval(roster.Slots()&^c.Remove, answering)
	}
	return cmp.Or(r.checkNewMembers(c, roster.Members, c.Apply(roster).Members, answering), c.checkOldDisks())
}

// checkRemoval allows standbys to leave only once every slot that remains, standbys too, has
// acknowledged the last change of members as a voter, and is answering.
//
// A slot that has not done so may still call the roll by the old members. The disk of a removed
// member may be wiped, and would then be one forgetful disk more than the old members can
// tolerate. Two weaker rules lost writes in the specification: change this only with that at hand.
func (r *Replica) checkRemoval(remaining, answering SlotSet) Refusal {
	uninformed := remaining.Where(func(slot Slot) bool {
		ack := r.ackOf(slot)
		return !r.log.roster().counts(ack.from.voterID()) || ack.durable < r.log.committed.RosterAt.Index
	})
	uninformed |= remaining &^ answering
	if uninformed != 0 {
		return Refusal{Uninformed, uninformed}
	}
	return Refusal{}
}

// checkNewMembers checks a change from one set of members to another.
func (r *Replica) checkNewMembers(c Change, before, after, running SlotSet) Refusal {
	answering := (before | after) & running &^ r.revoked()
	if behind := c.Promote &^ answering.Where(r.nearHead); behind != 0 {
		return Refusal{NotCaughtUp, behind}
	}
	// Otherwise the entry would stall a working cluster, since it takes effect at once.
	joint := Membership{Members: after, Outgoing: before}
	if !joint.HasQuorum(answering) {
		return Refusal{NoQuorum, joint.Counted() &^ answering}
	}
	keepingUp := answering.Where(func(slot Slot) bool { return slot == r.slot || r.nearHead(slot) })
	if !joint.HasQuorum(keepingUp) {
		return Refusal{Lagging, answering &^ keepingUp}
	}
	if roomy := answering &^ r.shortOfSpace; majority(roomy, before) && !majority(roomy, after) {
		return Refusal{ShortOfSpace, after & r.shortOfSpace}
	}
	// A standby may fail at no cost, and may have failed already. If the entry then lacked a quorum, it could neither
	// commit nor be undone. Swapping a member that does not answer always passes this check.
	if c.Promote != 0 && !majority(answering&^c.Promote, after) {
		return Refusal{RestsOnStandby, before &^ answering}
	}
	if gained := SiteGain(before, after, &r.sites, &r.sites); gained != 0 && !c.AllowSiteMajority {
		return Refusal{SiteMajority, gained}
	}
	// A larger cluster tolerates more old images. But an image from before the growth goes by the
	// old members, and knows nothing of the change. Only a watermark can expose that image.
	unvouched := after &^ running.Where(r.vouchedFor)
	if after.Len() > before.Len() && unvouched != 0 && !c.AllowUnvouched {
		return Refusal{NoWatermark, unvouched}
	}
	return Refusal{}
}

// QuorumAmong reports whether this is a primary that could go on committing with only some slots:
// those of them that have answered it as voters since a given time, and keep up, form a quorum.
func (r *Replica) QuorumAmong(slots SlotSet, since time.Duration) bool {
	return r.lead != nil && r.Membership().HasQuorum((slots & r.answeringSince(since)).Where(func(slot Slot) bool {
		return slot == r.slot || r.nearHead(slot)
	}))
}

// EntriesOfKind returns the entries of one kind after an index, committed or not, as far as they are in memory.
func (r *Replica) EntriesOfKind(kind Kind, after Index) (found []*Entry) {
	count, _ := r.After(after)
	for _, e := range r.log.entries[len(r.log.entries)-int(count):] {
		if e.Kind == kind {
			found = append(found, e)
		}
	}
	return found
}

// answeringLately returns the slots whose seated incarnations have answered this primary as voters
// within the last election timeout.
func (r *Replica) answeringLately() SlotSet { return r.answeringSince(0) }

// answeringSince returns those of [Replica.answeringLately] that have answered a message which was sent at or after a given time.
func (r *Replica) answeringSince(since time.Duration) SlotSet {
	roster := r.log.roster()
	return roster.Slots().Where(func(slot Slot) bool {
		ack := r.ackOf(slot)
		return roster.counts(ack.from.voterID()) && ack.heard >= max(since, r.now-r.tuning.Election)
	})
}

// vouchedFor reports whether a slot's voter last said that a watermark vouches for its disk.
func (r *Replica) vouchedFor(slot Slot) bool {
	if slot == r.slot {
		return r.syncedHardState.Vouched
	}
	return r.lead.followers[slot].vouched
}

// appendChange appends a change that checkChange has allowed.
func (r *Replica) appendChange(c Change) {
	r.probe("membership changes")
	r.append(Entry{Kind: KindMembership, Roster: new(c.Apply(r.log.roster()))})
}

// Sites names each slot's site. The empty name means that the site is not known.
type Sites [MaxSlots]string

// majority returns the members of the site that holds a majority of them, and that site's name.
func (s *Sites) majority(members SlotSet) (SlotSet, string) {
	for slot := range members.All {
		if together := s.beside(slot, members); s[slot] != "" && majority(together, members) {
			return together, s[slot]
		}
	}
	return 0, ""
}

// beside returns those of some slots that are at the same site as a given slot.
func (s *Sites) beside(slot Slot, among SlotSet) SlotSet {
	return among.Where(func(other Slot) bool { return s[other] == s[slot] })
}

// SiteGain returns the members of a site that holds a majority after a change, and did not before
// it. Losing that one site would then stall the cluster. The result is empty if there is no such site.
func SiteGain(before, after SlotSet, sitesBefore, sitesAfter *Sites) SlotSet {
	_, was := sitesBefore.Unified().majority(before)
	if members, site := sitesAfter.Unified().majority(after); !sameSite(site, was) {
		return members
	}
	return 0
}

// SetContacts tells the replica where its peers are. contacts are slots to poll besides those of the
// log's roster, since this log may be old or empty. A wrong hint can delay a roll call, but never allows one.
func (r *Replica) SetContacts(contacts SlotSet, sites Sites) { r.contacts, r.sites = contacts, sites }

// SetShortOfSpace tells the replica which slots have too little disk space to take new writes.
func (r *Replica) SetShortOfSpace(slots SlotSet) { r.shortOfSpace = slots }
