package checker

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/load/recording"
)

// A slotSet is a set of slots.
type slotSet uint16

func only(slot int) slotSet         { return 1 << slot }
func (g slotSet) has(slot int) bool { return g&only(slot) != 0 }
func (g slotSet) size() int         { return bits.OnesCount16(uint16(g)) }

func (g *slotSet) set(slot int, in bool) {
	*g &^= only(slot)
	if in {
		*g |= only(slot)
	}
}

// An epoch is a period in which no fault began or ended, and no replica's known role changed.
type epoch struct {
	from, to int64

	// The faults in force.
	down, impaired, twinned slotSet
	limited, slowed         slotSet
	cut                     [recording.MaxReplicas]slotSet // by sender: the replicas that the sender cannot reach
	// The roles that the replicas reported. An incarnation never goes from voter back to non-voter, so
	// two samples with the same role prove the role for all the time between them.
	recovering, voting slotSet
	// memberships holds, by slot, the two memberships of which that replica had one.
	memberships [recording.MaxReplicas][2]membership
}

// These kinds of event are derived from samples, and do not occur in a journal.
const (
	beganRecovering recording.EventKind = "began recovering"
	beganVoting     recording.EventKind = "began voting"
	unobserved      recording.EventKind = "lost sight"
)

// epochs divides all time at every event and every change of role.
func (c *checker) epochs() []epoch {
	changes := membershipChanges(c.journal.Samples)
	for _, e := range slices.Concat(c.journal.Events, roleChanges(c.journal.Samples)) {
		changes = append(changes, change{Event: e})
	}
	slices.SortStableFunc(changes, func(a, b change) int { return cmp.Compare(a.Time, b.Time) })
	var eras []epoch
	var now epoch
	for _, e := range changes {
		now.to = e.Time
		if now.to > now.from {
			eras = append(eras, now)
		}
		now.from = e.Time
		switch e.Kind {
		case recording.Down, recording.Wiped, recording.Up:
			now.down.set(e.Slot, e.Kind != recording.Up)
		case recording.Impaired, recording.Twinned, recording.Restored:
			now.impaired.set(e.Slot, e.Kind != recording.Restored)
			now.twinned.set(e.Slot, e.Kind == recording.Twinned)
		case recording.Limited, recording.Enlarged:
			now.limited.set(e.Slot, e.Kind == recording.Limited)
		case recording.Slowed, recording.Quickened:
			now.slowed.set(e.Slot, e.Kind == recording.Slowed)
		case recording.Cut, recording.Joined:
			now.cut[e.Slot].set(e.Peer, e.Kind == recording.Cut)
		case membershipChanged:
			now.memberships[e.Slot] = e.memberships
		case recording.ClockSet: // see findClockErrors
		default:
			now.recovering.set(e.Slot, e.Kind == beganRecovering)
			now.voting.set(e.Slot, e.Kind == beganVoting)
		}
	}
	now.to = forever
	return append(eras, now)
}

// roleChanges turns each run of samples with the same incarnation and role into a pair of events.
func roleChanges(samples []recording.Sample) (changes []recording.Event) {
	var first, last [recording.MaxReplicas]*recording.Sample
	end := func(slot int) {
		if from, to := first[slot], last[slot]; from != nil && from.Done < to.Sent {
			kind := beganRecovering
			if from.Voter {
				kind = beganVoting
			}
			changes = append(changes, recording.Event{Time: from.Done, Kind: kind, Slot: slot}, recording.Event{Time: to.Sent, Kind: unobserved, Slot: slot})
		}
	}
	for i := range samples {
		s := &samples[i]
		if run := first[s.Slot]; run == nil || run.Incarnation != s.Incarnation || run.Voter != s.Voter {
			end(s.Slot)
			first[s.Slot] = s
		}
		last[s.Slot] = s
	}
	for slot := range first {
		end(slot)
	}
	return changes
}

func (c *checker) everyone() slotSet { return 1<<c.meta.Replicas - 1 }

// connected returns the replicas that slot can both reach and hear, through any chain of running
// replicas. No protocol could do more with the links.
func (c *checker) connected(e *epoch, slot int) slotSet {
	running := c.everyone() &^ e.down
	reaches, hears := only(slot)&running, only(slot)&running
	for range c.meta.Replicas {
		for other := range c.meta.Replicas {
			links := running &^ e.cut[other]
			if reaches.has(other) {
				reaches |= links
			}
			if running.has(other) && links&hears != 0 {
				hears |= only(other)
			}
		}
	}
	return reaches & hears
}

// mayCommit reports whether a quorum of the counted replicas could communicate.
func (c *checker) mayCommit(e *epoch, counted slotSet) bool {
	for slot := range c.meta.Replicas {
		if c.mayBeQuorum(e, c.connected(e, slot)&counted) {
			return true
		}
	}
	return false
}

// quorumRanInTurn reports whether each voter of some quorum ran at some time in a period. They need
// never have run together, since a message waits for a paused replica.
func (c *checker) quorumRanInTurn(from, to int64) bool {
	eras := c.outages.epochs
	indexAt := func(time int64) int {
		i, _ := slices.BinarySearchFunc(eras, time, func(e epoch, t int64) int { return cmp.Compare(e.to, t) })
		return i
	}
	eras = eras[indexAt(from) : indexAt(to)+1]
	var ran, counted slotSet
	for _, e := range eras {
		ran |= ^e.down
		counted |= (^e.recovering | e.twinned) &^ e.down
	}
	return slices.ContainsFunc(eras, func(e epoch) bool {
		e.down = ^ran
		return c.mayCommit(&e, counted)
	})
}

// mustCommit reports whether the cluster was obliged to commit: either no fault was in force, or a
// quorum of healthy voters had all their links to each other.
func (c *checker) mustCommit(e *epoch) bool {
	sound := c.everyone() &^ e.down &^ e.impaired
	if sound == c.everyone() && e.cut == [recording.MaxReplicas]slotSet{} {
		return true
	}
	sound &= e.voting
	for g := sound; g != 0; g = (g - 1) & sound {
		linked := c.mustBeQuorum(e, g)
		for slot := range c.meta.Replicas {
			linked = linked && (!g.has(slot) || e.cut[slot]&g == 0)
		}
		if linked {
			return true
		}
	}
	return false
}

// A period is a stretch of time.
type period struct{ from, to int64 }

// periods joins the eras in which a condition holds.
func periods(eras []epoch, holds func(*epoch) bool) (joined []period) {
	for i := range eras {
		e := &eras[i]
		switch n := len(joined); {
		case !holds(e):
		case n > 0 && joined[n-1].to == e.from:
			joined[n-1].to = e.to
		default:
			joined = append(joined, period{e.from, e.to})
		}
	}
	return joined
}

// containing returns the period that contains a time, provided that the period began more than margin
// before that time.
func containing(periods []period, time, margin int64) (period, bool) {
	i, _ := slices.BinarySearchFunc(periods, time, func(p period, t int64) int { return cmp.Compare(p.to, t) })
	if i < len(periods) && periods[i].from+margin < time {
		return periods[i], true
	}
	return period{}, false
}
