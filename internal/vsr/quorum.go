package vsr

// A Sender is the identity on a message, as of when the message was sent.
type Sender struct {
	Slot        Slot
	Incarnation Incarnation
	Voter       bool  // the sender knew its seat to be committed
	Log         LogID // the log that the sender belongs to; zero if it does not know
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

// A Membership is the set of slots that make up a cluster: 2f+1 of them, numbered
// from 0. All quorum arithmetic is here, and other packages ask a Membership for it.
type Membership struct{ Slots int }

// Faults returns f, the number of replicas that may fail. That is also how many
// peers a replica needs, besides itself, to make a quorum.
func (m Membership) Faults() int { return m.Slots / 2 }

// Quorum returns f+1. A quorum does not shrink when seats are vacant.
func (m Membership) Quorum() int { return m.Faults() + 1 }

func (r *Replica) quorum() int { return Membership{r.slots}.Quorum() }

// quorumOf reports whether a quorum agrees, by the latest roster in this replica's
// log. agrees returns the voter in a slot that agrees, or the zero voterID.
func (r *Replica) quorumOf(agrees func(Slot) voterID) bool {
	roster, count := r.log.roster(), 0
	for slot := range Slot(r.slots) {
		if v := agrees(slot); v.slot == slot && roster.counts(v) {
			count++
		}
	}
	return count >= r.quorum()
}

// when returns v if ok holds, and otherwise the zero voterID.
func (v voterID) when(ok bool) voterID {
	if !ok {
		return voterID{}
	}
	return v
}
