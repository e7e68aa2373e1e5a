package replica

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// Under overload the primary proposes as much as it can execute. A replica that has
// been away can execute no more than that, and so would stay behind for as long as the
// overload lasted. The primary therefore rests while such a replica catches up.
//
// It is the primary's own execution that is rationed, not the rate, so a cluster that
// has time to spare is never slowed, whatever is wrong with the straggler.
const (
	// courtesyPeriod is the span over which paces are compared, unless the protocol's
	// timeouts are unusually short.
	courtesyPeriod = 2 * time.Second
	// Execution earns as much rest as it takes time. That is not enough where processors
	// are so short that beacons vary by starvedUnrest and ticks by starvedTicks, and a
	// straggler's thread gets no more of them for having more to do. There it earns up to
	// maxRest times as much, for as long as that leaves clients a third of what they had.
	starvedUnrest = 5 * time.Millisecond
	starvedTicks  = 2 * time.Millisecond
	maxRest       = 16
	// maxVain is for how many periods help may be in vain before it is given up.
	maxVain = 2
	// A machine that is just slow must not hold the others back for ever. Writes are
	// held back for courtesyBudget at most, in any span of courtesyMinutes.
	courtesyBudget  = 3 * time.Minute
	courtesyMinutes = 30
)

type courtesy struct {
	period     time.Duration
	reviewed   time.Duration
	blindUntil time.Duration   // a peer's silence may be this replica's own absence
	position   ledger.Position // this replica's, at that review
	fullPace   ledger.Position // its pace until it began to help
	stragglers [vsr.MaxSlots]straggler
	rest       int // for each unit of execution; zero unless somebody is being helped

	ticked time.Duration
	unrest time.Duration                      // by how much ticks usually miss their interval
	owed   time.Duration                      // rest; some of it can wait
	spent  [courtesyMinutes + 1]time.Duration // of the budget, by minute, latest first
}

func newCourtesy(election time.Duration) courtesy {
	return courtesy{period: min(courtesyPeriod, 5*election)}
}

// credit is how much execution may go without its rest: a checkpoint's, say.
func (c *courtesy) credit() time.Duration { return c.period / 4 }

// starved needs both signs, since a link's jitter scatters beacons too.
func (c *courtesy) starved(beaconUnrest time.Duration) bool {
	return beaconUnrest > starvedUnrest && c.unrest > starvedTicks
}

// affords reports whether the budget would last until the next review.
func (c *courtesy) affords() bool {
	left := courtesyBudget
	for _, spent := range c.spent {
		left -= spent
	}
	return left > c.period
}

type straggler struct {
	position ledger.Position
	returned bool // it has been away, and not level since
	helped   bool
	vain     int // reviews in a row at which it had under a third of the pace, or little left to gain
}

// A sighting is how far a peer has executed. It is zero if the peer is out of reach.
type sighting struct {
	seen     bool
	position ledger.Position
	votes    bool
	eligible bool // by its own account, which may be out of date
}

func (r *Replica) tickCourtesy() {
	c := &r.courtesy
	c.tick(r.now, r.applied() < r.state.Commit.Index)
	if c.resting() && len(r.sequencer.queue) > 0 {
		r.probe("writes wait while the primary rests")
	}
	var peers [vsr.MaxSlots]sighting
	inReach := 0
	for slot := range peers {
		if p := &r.gossip.peers[slot]; r.reachable(p) {
			peers[slot] = sighting{true, p.Position, p.Role.Votes(), p.Eligible}
			inReach++
		}
	}
	c.watch(r.now, peers, inReach < r.config.membership().Faults())
	if r.now-c.reviewed < c.period {
		return
	}
	if !r.state.Leading || !r.state.Voter { // a roll call's caller has yet to serve anyone
		clear(peers[:])
	}
	was := c.rest
	c.review(r.now, r.Position(), peers, c.starved(r.unrest()))
	switch {
	case c.rest > 0 && was == 0:
		r.probe("primary leaves a straggler time to catch up")
		r.record("leaving a replica time to catch up: writes may be slower or refused until it has")
	case c.rest == 0 && was > 0:
		r.record("no longer leaving a replica time to catch up")
	}
}

// watch notes who is behind for having been away. A voter that falls behind only
// because it is slower gets no help: the quorum must not go at its pace.
func (c *courtesy) watch(now time.Duration, peers [vsr.MaxSlots]sighting, alone bool) {
	if alone {
		c.blindUntil = now + c.period
	}
	for slot, p := range peers {
		if s := &c.stragglers[slot]; p.seen || now >= c.blindUntil {
			s.returned = !p.votes || s.returned && (!p.eligible || p.position < c.position)
		}
	}
}

// review decides whether anyone needs help, and could use it.
func (c *courtesy) review(now time.Duration, position ledger.Position, peers [vsr.MaxSlots]sighting, starved bool) {
	pace := position - min(c.position, position)
	c.reviewed, c.position = now, position
	// A straggler is helped to twice the primary's pace. But in a cluster that is
	// keeping up with its clients, any fair gain is left alone.
	fair := pace + pace/4
	if starved {
		fair = 2 * pace
	}
	helping, enough := false, true
	for slot, p := range peers {
		s := &c.stragglers[slot]
		theirs, lag := p.position-min(s.position, p.position), position-min(p.position, position)
		// One that is level and still not voting has some other trouble.
		s.vain++
		if s.position != 0 && theirs > pace/3 && lag >= pace/4 {
			s.vain = 0
		}
		switch {
		case !s.returned || s.vain > maxVain || !c.affords():
			s.helped = false
		case s.vain == 0 && lag > pace && theirs < fair:
			s.helped = true
		}
		s.position, helping, enough = p.position, helping || s.helped, enough && (!s.helped || theirs > 2*pace || lag < pace/4)
	}
	switch {
	case !helping:
		c.rest = 0
	case c.rest == 0:
		c.rest, c.fullPace = 1, pace
	case starved && !enough && pace > c.fullPace/3:
		c.rest = min(c.rest+c.rest/2+1, maxRest)
	default:
		c.rest = max(c.rest-1, 1)
	}
}

// tick keeps account of the rest that execution has earned.
func (c *courtesy) tick(now time.Duration, executing bool) {
	elapsed := min(now-c.ticked, c.period)
	for range min(now/time.Minute-c.ticked/time.Minute, courtesyMinutes+1) {
		copy(c.spent[1:], c.spent[:])
		c.spent[0] = 0
	}
	c.unrest += (min((elapsed-TickInterval).Abs(), TickInterval) - c.unrest) / 64
	c.ticked = now
	switch {
	case c.rest == 0:
		c.owed = 0
	case executing:
		c.owed = min(c.owed+elapsed*time.Duration(c.rest), 2*c.credit())
	default:
		c.owed = max(c.owed-elapsed, 0)
	}
	if c.owed > c.credit()/2 { // work and rest are alternating
		c.spent[0] += elapsed
	}
}

// resting reports whether the primary should propose nothing for now.
func (c *courtesy) resting() bool { return c.owed > c.credit() }
