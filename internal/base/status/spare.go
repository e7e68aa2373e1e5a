package status

import (
	"math/bits"
	"slices"
)

// A slotSet has a bit for each slot.
type slotSet uint16

func only(slot int) slotSet         { return 1 << slot }
func (s slotSet) has(slot int) bool { return s&only(slot) != 0 }
func (s slotSet) first() int        { return bits.TrailingZeros16(uint16(s)) }

func setOf(slots []int) (set slotSet) {
	for _, slot := range slots {
		set |= 1 << uint(slot)
	}
	return set
}

// A standard says what a count of spares may rely on.
type standard bool

const (
	proven   standard = true  // only the links and the execution for which there is recent evidence
	hopedFor standard = false // all that is not known to be broken
)

// markBadLinks notes the links that either end reports as bad. It goes by a replica's own report, or else by what
// the witness last heard from that replica. Beside an own report, such hearsay only leaves a link unproven.
func (o *Overview) markBadLinks(witness *Replica) {
	mark := func(p Peer) {
		o.markUnproven(p)
		unproven := setOf(p.Unproven.Links) | setOf(p.Unproven.Backlogs)
		for _, other := range p.BadLinks {
			if other >= 0 && other < len(o.Members) && !unproven.has(other) {
				o.Members[p.Slot].badLinks |= only(other)
				o.Members[other].badLinks |= only(p.Slot)
			}
		}
	}
	for _, peer := range witness.Peers {
		if peer.Slot != witness.Slot && o.Members[peer.Slot].answered {
			broken := setOf(peer.BadLinks) &^ setOf(peer.Unproven.Backlogs)
			peer.Unproven.Links = slices.Concat(peer.Unproven.Links, broken.slots())
		}
		mark(peer)
	}
	for _, r := range o.Replicas {
		if r.Replica != nil && o.includes(r.Replica) && r.Slot < len(r.Peers) {
			mark(r.Peers[r.Slot])
		}
	}
}

// membersWhere returns the slots whose members meet a condition.
func (o *Overview) membersWhere(holds func(*Member) bool) (slots slotSet) {
	for slot := range o.Members {
		if holds(&o.Members[slot]) {
			slots |= only(slot)
		}
	}
	return slots
}

// dependable returns the voters that count toward [Overview.Spare].
func (o *Overview) dependable() slotSet {
	return o.membersWhere(func(m *Member) bool { return m.dependable })
}

// tolerated returns how many of some voters may fail, whichever they are, and still leave a quorum
// that can elect a primary and commit. It returns -1 if the voters hold no such quorum as it is.
func (o *Overview) tolerated(voters slotSet, by standard) int {
	quorum, found := o.connected(voters, o.Quorum, by)
	if !found {
		return -1
	}
	// Only the failure of a voter in that quorum can break it.
	least := len(o.Members)
	for ; quorum != 0; quorum &= quorum - 1 {
		least = min(least, o.tolerated(voters&^only(quorum.first()), by))
	}
	return least + 1
}

// connected finds a given number of voters of which each has a good link to every other.
//
// One voter that reaches the others is not enough. Only the voter with the best log can be
// elected, and that may be any of them.
func (o *Overview) connected(voters slotSet, size int, by standard) (group slotSet, found bool) {
	if size <= 0 {
		return 0, true
	}
	for voters != 0 {
		slot := voters.first()
		voters &^= only(slot)
		m := &o.Members[slot]
		others := voters &^ m.badLinks
		if by == proven {
			if m.unprovenExecution {
				continue
			}
			others &^= m.unprovenLinks
		}
		if rest, found := o.connected(others, size-1, by); found {
			return rest | only(slot), true
		}
	}
	return 0, false
}

// adviseOnBadLinks names the bad links between voters. It begins with the voter that has the most,
// since the fault is most likely there.
func (o *Overview) adviseOnBadLinks() {
	voters := o.membersWhere(func(m *Member) bool { return m.Counts })
	for {
		var worst int
		var others []int
		for slot, m := range o.Members {
			if bad := (m.badLinks & voters).slots(); voters.has(slot) && len(bad) > len(others) {
				worst, others = slot, bad
			}
		}
		if len(others) == 0 {
			return
		}
		o.advise("Replica %d could not form a quorum with %s: the network between them is down, or too slow.", worst, Name(others))
		voters &^= only(worst)
	}
}

func (s slotSet) slots() (slots []int) {
	for ; s != 0; s &= s - 1 {
		slots = append(slots, s.first())
	}
	return slots
}

// vitalSites returns the sites without which no quorum of voters that keep up would remain.
func (o *Overview) vitalSites(sites []string) []string {
	return slices.DeleteFunc(slices.Clone(sites), func(site string) bool {
		_, found := o.connected(o.membersWhere(func(m *Member) bool { return m.Counts && !m.Lagging && !m.thin && m.Site != site }), o.Quorum, proven)
		return found
	})
}
