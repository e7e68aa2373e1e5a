package history

import (
	"cmp"
	"math/bits"
	"slices"
)

// A group is a set of slots.
type group uint16

func only(slot int) group         { return 1 << slot }
func (g group) has(slot int) bool { return g&only(slot) != 0 }
func (g group) size() int         { return bits.OnesCount16(uint16(g)) }

func (g *group) set(slot int, in bool) {
	*g &^= only(slot)
	if in {
		*g |= only(slot)
	}
}

// An era is a stretch of time in which nothing about the cluster changed.
type era struct {
	from, to int64

	// What was done to it.
	down, impaired, twinned group
	limited                 group
	cut                     [maxReplicas]group // by sender: whom it can't reach
	// What its replicas said. One incarnation never goes from voter back to
	// non-voter, so two like samples of it vouch for all the time between them.
	recovering, voting group
}

// Besides events, the timeline has these changes, which come from samples.
const (
	beganRecovering EventKind = "began recovering"
	beganVoting     EventKind = "began voting"
	lostSight       EventKind = "lost sight"
)

// eras cuts all time at every change.
func (c *checker) eras() []era {
	changes := slices.Concat(c.journal.events, c.journal.vouched())
	slices.SortStableFunc(changes, func(a, b Event) int { return cmp.Compare(a.Time, b.Time) })
	var eras []era
	var now era
	for _, e := range changes {
		now.to = e.Time
		if now.to > now.from {
			eras = append(eras, now)
		}
		now.from = e.Time
		switch e.Kind {
		case Down, Wiped, Up:
			now.down.set(e.Slot, e.Kind != Up)
		case Impaired, Twinned, Mended:
			now.impaired.set(e.Slot, e.Kind != Mended)
			now.twinned.set(e.Slot, e.Kind == Twinned)
		case Limited, Enlarged:
			now.limited.set(e.Slot, e.Kind == Limited)
		case Cut, Joined:
			now.cut[e.Slot].set(e.Peer, e.Kind == Cut)
		case ClockSet: // see findClockErrors
		default:
			now.recovering.set(e.Slot, e.Kind == beganRecovering)
			now.voting.set(e.Slot, e.Kind == beganVoting)
		}
	}
	now.to = forever
	return append(eras, now)
}

// vouched turns runs of like samples into changes.
func (c chronicle) vouched() (changes []Event) {
	var first, last [maxReplicas]*Sample
	end := func(slot int) {
		if from, to := first[slot], last[slot]; from != nil && from.Done < to.Sent {
			kind := beganRecovering
			if from.Voter {
				kind = beganVoting
			}
			changes = append(changes, Event{Time: from.Done, Kind: kind, Slot: slot}, Event{Time: to.Sent, Kind: lostSight, Slot: slot})
		}
	}
	for i := range c.samples {
		s := &c.samples[i]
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

func (c *checker) everyone() group { return 1<<c.meta.Replicas - 1 }
func (c *checker) quorum() int     { return c.meta.Replicas/2 + 1 }

// circle returns the replicas that slot can both reach and hear, by any chain of
// running replicas. That is the most that any protocol could do with the links.
func (c *checker) circle(e *era, slot int) group {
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

// mayCommit reports whether a quorum of the counted replicas could talk.
func (c *checker) mayCommit(e *era, counted group) bool {
	for slot := range c.meta.Replicas {
		if (c.circle(e, slot) & counted).size() >= c.quorum() {
			return true
		}
	}
	return false
}

// mustCommit reports whether the cluster had no excuse: either no fault was in
// force, or a quorum of untroubled voters all had their links to each other.
func (c *checker) mustCommit(e *era) bool {
	sound := c.everyone() &^ e.down &^ e.impaired
	if sound == c.everyone() && e.cut == [maxReplicas]group{} {
		return true
	}
	sound &= e.voting
	for g := sound; g != 0; g = (g - 1) & sound {
		linked := g.size() == c.quorum()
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
func periods(eras []era, holds func(*era) bool) (joined []period) {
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

// containing returns the period that holds a time with a margin before it.
func containing(periods []period, time, margin int64) (period, bool) {
	i, _ := slices.BinarySearchFunc(periods, time, func(p period, t int64) int { return cmp.Compare(p.to, t) })
	if i < len(periods) && periods[i].from+margin < time {
		return periods[i], true
	}
	return period{}, false
}
