package vsr

import "github.com/ledgerlog/ledgerlog/internal/consensus/lineage"

// A Sender is the identity on a message, as of when the message was sent.
type Sender struct {
	Slot        Slot
	Incarnation Incarnation
	Voter       bool     // the sender knew its seat to be committed; it may be a standby, whose word counts for nothing
	Log         LogID    // the log that the sender belongs to; zero if it does not know
	Versions    Versions // what the sender's build supports
	Relayed     bool     // the message came by way of a third replica; set by the recipient's host

	Standing    lineage.Standing   // the latest commit on which the sender relies
	Generation  lineage.Generation // the one in which the sender's log ends
	Generations lineage.List       // of the sender's log; empty if the recipient seems to know them
}

// A voterID identifies a sender that was a voter when it sent a message. Only
// [Sender.voterID] makes one, so a non-voter cannot be handed to [Roster.counts].
// The zero voterID is nobody, and counts in no roster.
type voterID struct {
	slot        Slot
	incarnation Incarnation
}

// voterID returns the sender's identity as a voter, or zero for a non-voter.
func (s Sender) voterID() voterID {
	if !s.Voter {
		return voterID{}
	}
	return voterID{s.Slot, s.Incarnation}
}

// counts decides whether a voter's message counts toward a quorum: only if the roster
// seats that same incarnation. This closes the forgotten-vote race, in which a vote
// arrives after its sender has been wiped and has acknowledged writes in an older view.
func (r Roster) counts(v voterID) bool { return r.Has(v.slot, v.incarnation) }

// A Membership says which slots count toward a quorum, as one log shows it. All quorum
// arithmetic is here, and other packages ask a Membership for it.
//
// While a change of members is not known to be committed, quorums are joint, as in Raft's
// joint consensus: they need a majority of the members before the change and of those after it.
type Membership struct {
	Members  SlotSet // the members of the latest roster: 2f+1 slots
	Standbys SlotSet // every other slot of the latest roster or of the last committed roster
	Outgoing SlotSet // the members of the last committed roster, if they differ from Members; otherwise empty
}

// Slots returns every slot of the cluster.
func (m Membership) Slots() SlotSet { return m.Members | m.Standbys }

// Counted returns the slots that count toward a quorum.
func (m Membership) Counted() SlotSet { return m.Members | m.Outgoing }

// Faults returns f, the number of members that may fail. That is also how many
// peers a member needs, besides itself, to make a quorum.
func (m Membership) Faults() int { return m.Members.Len() / 2 }

// Quorum returns f+1. A quorum does not shrink when seats are vacant. The number is for
// estimates and for operators: where safety is at stake, use [Membership.HasQuorum].
func (m Membership) Quorum() int { return m.Faults() + 1 }

// HasQuorum reports whether some slots include a quorum.
func (m Membership) HasQuorum(slots SlotSet) bool {
	return majority(slots, m.Members) && (m.Outgoing == 0 || majority(slots, m.Outgoing))
}

// majority reports whether some slots include more than half of the members.
func majority(slots, members SlotSet) bool { return 2*(slots&members).Len() > members.Len() }

// Membership returns the membership that this replica's log shows. Until the log holds a
// roster, it returns [Config.Founding].
//
// Two rosters are enough to look at. A primary changes the members only once every earlier roster
// has committed, and the entry's header says so to every replica that holds the entry.
func (r *Replica) Membership() Membership {
	latest, committed := r.log.latestRoster(), &r.log.committed.Roster
	if latest.Members == 0 {
		return r.foundingMembers
	}
	m := Membership{Members: latest.Members, Standbys: (latest.Slots() | committed.Slots()) &^ latest.Members}
	if committed.Members != latest.Members {
		m.Outgoing = committed.Members
	}
	return m
}

// isMember reports whether this replica is a member of its latest roster, and not a standby.
func (r *Replica) isMember() bool { return r.Membership().Members.Has(r.slot) }

// quorumOf reports whether a quorum agrees, by the latest seats in this replica's
// log. agrees returns the voter in a slot that agrees, or the zero voterID.
func (r *Replica) quorumOf(agrees func(Slot) voterID) bool {
	roster, membership := r.log.latestRoster(), r.Membership()
	return membership.HasQuorum(membership.Slots().Where(func(slot Slot) bool {
		v := agrees(slot)
		return v.slot == slot && roster.counts(v)
	}))
}

// when returns v if ok holds, and otherwise the zero voterID.
func (v voterID) when(ok bool) voterID {
	if !ok {
		return voterID{}
	}
	return v
}
