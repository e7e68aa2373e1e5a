package checker

import (
	"cmp"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/load/recording"
)

// The members may change during a run, and replicas learn of a change at different times. So the
// checker goes by what each replica has reported of its own log. Between two samples that differ,
// either may be true. A quorum may exist if it does by any replica's account, and must exist only
// if it does by the account of every replica in it.

// A membership is the members in one replica's log. While a change is pending, a quorum needs a
// majority of the outgoing members too. The zero membership is that of the founding.
type membership struct{ members, outgoing slotSet }

// A change is an event, or a change in what the checker knows of one replica's membership.
type change struct {
	recording.Event
	memberships [2]membership // for membershipChanged: the two that the replica may now have
}

const membershipChanged recording.EventKind = "membership changed"

// membershipChanges derives changes from the samples of replicas that had a seat.
func membershipChanges(samples []recording.Sample) (changes []change) {
	var last [recording.MaxReplicas]struct {
		membership
		sent int64
	}
	for _, s := range samples {
		if !s.Voter || s.Members == 0 {
			continue
		}
		was, now := &last[s.Slot], membership{slotSet(s.Members), slotSet(s.Outgoing)}
		if now != was.membership {
			changes = append(changes,
				change{recording.Event{Time: was.sent, Kind: membershipChanged, Slot: s.Slot}, [2]membership{was.membership, now}},
				change{recording.Event{Time: s.Done, Kind: membershipChanged, Slot: s.Slot}, [2]membership{now, now}})
		}
		was.membership, was.sent = now, s.Sent
	}
	return changes
}

// isQuorum reports whether some slots include a quorum of a membership.
func (c *checker) isQuorum(m membership, slots slotSet) bool {
	majority := func(of slotSet) bool { return (slots & of).size() > of.size()/2 }
	return majority(cmp.Or(m.members, slotSet(c.meta.Members), c.everyone())) && (m.outgoing == 0 || majority(m.outgoing))
}

// mayBeQuorum reports whether some slots include a quorum, by the account of any one of them.
func (c *checker) mayBeQuorum(e *epoch, slots slotSet) bool {
	for slot := range c.meta.Replicas {
		// A pending change may have been undone, or have committed, just after the sample.
		if slots.has(slot) && slices.ContainsFunc(e.memberships[slot][:], func(m membership) bool {
			return c.isQuorum(membership{members: m.members}, slots) || m.outgoing != 0 && c.isQuorum(membership{members: m.outgoing}, slots)
		}) {
			return true
		}
	}
	return false
}

// mustBeQuorum reports whether some slots include a quorum, by the account of every one of them.
func (c *checker) mustBeQuorum(e *epoch, slots slotSet) bool {
	for slot := range c.meta.Replicas {
		if m := e.memberships[slot]; slots.has(slot) && (!c.isQuorum(m[0], slots) || !c.isQuorum(m[1], slots)) {
			return false
		}
	}
	return slots != 0
}
