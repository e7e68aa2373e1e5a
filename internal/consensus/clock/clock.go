// Package clock gives a replica two measures of time that wrong clocks on any f of the 2f+1
// replicas cannot move forward.
//
// The cluster time is the time of day, and gives entries their timestamps. It is a fault-tolerant
// selection among the replicas' clocks, in the manner of Marzullo's algorithm: if f+1 clocks have
// reached a time, then at least one correct clock has reached that time.
//
// The running time is elapsed time, and measures the age of history for retention. It uses only
// monotonic clocks, so setting the time of day does not affect it. It stands still while this
// replica is not in touch with a quorum.
//
// The package does no I/O and reads no clock. Replicas attach a [Reading] to messages that they
// exchange anyway. Only the post of a hold ever waits for readings: see [Question]. Start reading at [Clock].
package clock

import (
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

const (
	// MaxLead is how far a wall clock may be ahead of the agreed time, which is the time that f+1 clocks
	// are known to have reached, and still be used with no further evidence. The agreed time is late by
	// up to a round trip, so the bound allows for the round trip between distant sites.
	MaxLead = 100 * time.Millisecond

	// updateInterval limits how often the agreed time is computed, so that most messages do not pay
	// for it.
	updateInterval = time.Millisecond

	// leastStall is the shortest gap between two calls of Advance that counts as a stall of this replica.
	leastStall = MaxLead / 2
)

// A Reading is what one replica's clocks showed at one instant.
type Reading struct {
	Monotonic time.Duration // since an origin that differs in each process
	Wall      int64         // the operating system's time of day, in Unix nanoseconds
	Holdover  int64         // the replica's holdover clock, in Unix nanoseconds; see [Clock]
	Reached   int64         // see [Clock.ReachedFor]; only in beacons
	Stepped   time.Duration // by how much Wall has stepped ahead, if that is not believed; see [MaxStep]
}

// Walk walks the fields of r.
func (r *Reading) Walk(c *wire.Codec) {
	wire.Number(c, 1, &r.Monotonic)
	wire.Number(c, 2, &r.Wall)
	wire.Number(c, 3, &r.Holdover)
	wire.Number(c, 4, &r.Reached)
	wire.Number(c, 5, &r.Stepped)
}

// A Clock is one replica's estimate of the cluster time and of the running time. It is not safe for
// concurrent use.
//
// When all replicas are in touch, the time that f+1 wall clocks have reached is their median. When
// only a quorum is in touch, it is the slowest clock of that quorum, which may be wrong. So each
// replica also keeps a holdover clock, like that of a time server that has lost its reference. The
// holdover clock advances with the monotonic clock, and is corrected only when f+1 clocks show it
// to be wrong. The agreed time is the latest time that f+1 wall clocks, or f+1 holdover clocks,
// have reached.
type Clock struct {
	self    vsr.Slot
	members vsr.SlotSet        // the replicas whose clocks count
	faults  int                // f: how many members may have wrong clocks
	expiry  time.Duration      // how long a peer's reading stays in use
	peers   [vsr.MaxSlots]peer // by slot; this replica's own element has only its marks

	own       Reading       // this replica's clocks at the last Advance
	agreed    int64         // the time that f+1 clocks had reached at updatedAt, in Unix nanoseconds
	possible  int64         // the latest time that f+1 wall clocks may have reached at updatedAt, or zero if that is unknown
	updatedAt time.Duration // when agreed was computed, on the monotonic clock
	current   bool          // f+1 clocks counted at updatedAt
	outdated  bool          // a peer's clocks have advanced since updatedAt
	stopwatch stopwatch
	steps     stepGuard
}

// A peer is what is known of another replica's clocks.
type peer struct {
	process uint64 // the peer's process; monotonic readings are comparable only within one
	latest  sample // the newest reading: a lower bound on the peer's clocks, whatever its delay

	// beforeStall is the reading that was the newest when this replica last stalled. The next ones have
	// waited to be read, so until it expires it may be the better bound.
	beforeStall sample

	answered answers // latest was taken after every question that these cover

	timed     sample        // the newest reading whose delay has a known upper bound
	roundTrip time.Duration // the upper bound on the delay of timed
}

// A sample is a peer's reading, with the time of its arrival.
type sample struct {
	Reading
	arrived time.Duration // on this replica's monotonic clock
	valid   bool          // false if there is no reading, or it must not be used
}

// New returns the clock of the replica in a slot. A peer that has been silent for
// longer than expiry no longer counts.
func New(self vsr.Slot, members vsr.Membership, expiry time.Duration) *Clock {
	c := &Clock{self: self, expiry: expiry, stopwatch: stopwatch{limit: expiry}}
	c.SetMembership(members)
	return c
}

// SetMembership says whose clocks count. Only the members' do, so a standby's clock, even
// this replica's own, has no say in the time.
func (c *Clock) SetMembership(m vsr.Membership) {
	c.members, c.faults, c.outdated = m.Members, m.Faults(), true
	c.stopwatch.peers = m.Members &^ vsr.SetOf(c.self)
	c.stopwatch.witnesses = c.peersNeeded()
}

// ForgetHoldover discards the time that this replica has carried on. The members by whose clocks it was set may have been those of long ago.
func (c *Clock) ForgetHoldover() { c.own.Holdover = 0 }

// peersNeeded returns how many other members make f+1 clocks that count.
func (c *Clock) peersNeeded() int {
	if c.members.Has(c.self) {
		return c.faults
	}
	return c.faults + 1
}

// Advance records this replica's own clocks: the monotonic clock, and the wall clock in Unix
// nanoseconds.
func (c *Clock) Advance(monotonic time.Duration, wall int64) {
	if monotonic-c.own.Monotonic > leastStall {
		c.keepReadings()
	}
	sinceLast := monotonic - c.own.Monotonic
	c.own.Holdover += int64(sinceLast)
	c.own.Monotonic, c.own.Wall = monotonic, wall
	c.judgeStep(sinceLast)
	if elapsed := monotonic - c.updatedAt; elapsed >= updateInterval || c.outdated {
		c.stopwatch.run(elapsed)
		c.update()
	}
}

// keepReadings sets each peer's beforeStall, unless its latest reading has itself waited out a stall.
func (c *Clock) keepReadings() {
	for slot := range c.members.All {
		p := &c.peers[slot]
		if !c.fresh(p.beforeStall) || c.wallBy(p.latest)+int64(leastStall) >= c.wallBy(p.beforeStall) {
			p.beforeStall = p.latest
		}
	}
}

// Reading returns the reading to send to peers, as of the last call of Advance.
func (c *Clock) Reading() Reading { return c.own }

// ReachedFor returns a time that f+1 wall clocks have shown, or zero unless a peer's wall clock is known to be slow.
// That peer may hear too few clocks to set its holdover clock. No elapsed time is added, so a fast monotonic clock here misleads no peer.
func (c *Clock) ReachedFor(to vsr.Slot) int64 {
	if p := &c.peers[to]; !c.fresh(p.timed) || c.mostWall(p) >= c.agreed-int64(MaxLead) {
		return 0
	}
	walls := c.appendWalls(nil, Question{}, c.own.steady(), func(p *peer) int64 { return p.latest.steady() })
	if len(walls) <= c.faults {
		return 0
	}
	return c.reached(walls)
}

// appendWalls appends the wall clocks of the members whose readings are current, and were taken after a question.
func (c *Clock) appendWalls(walls []int64, q Question, own int64, wallOf func(*peer) int64) []int64 {
	for slot := range c.members.All {
		if p := &c.peers[slot]; slot == c.self {
			walls = append(walls, own)
		} else if c.fresh(p.latest) && p.answered.covers(q) {
			walls = append(walls, wallOf(p))
		}
	}
	return walls
}

// Observe records a reading that has just arrived from a process in another slot.
func (c *Clock) Observe(slot int, process uint64, r Reading) {
	p := &c.peers[slot]
	switch elapsed := r.Monotonic - p.latest.Monotonic; {
	case p.process != process && c.fresh(p.latest) && r.Wall < p.latest.Wall:
		return // a late message of a dead process; or else the clock was set back, and counts once latest expires
	case !p.latest.valid || p.process != process:
		c.stopwatch.restart(slot)
		p.timed.valid, p.answered = false, answers{}
		c.outdated = true
	case elapsed < 0:
		return // a later message has overtaken this one
	default:
		c.stopwatch.witness(slot, elapsed)
		// Expire the timed sample by the peer's clock too, in case this replica's has stopped.
		p.timed.valid = p.timed.valid && r.Monotonic-p.timed.Monotonic <= c.expiry
		c.outdated = c.outdated || r.Monotonic/updateInterval != p.latest.Monotonic/updateInterval
	}
	p.process, p.latest = process, sample{r, c.own.Monotonic, true}
	if r.Reached > c.own.Holdover {
		c.own.Holdover, c.outdated = r.Reached, true
	}
}

// ObserveTimed is [Clock.Observe] for a reading that took at most roundTrip to arrive. Only a
// reading with a bounded delay gives an upper bound on the peer's clock.
func (c *Clock) ObserveTimed(slot int, process uint64, r Reading, roundTrip time.Duration) {
	c.Observe(slot, process, r)
	if p := &c.peers[slot]; p.process == process && roundTrip <= c.expiry {
		p.timed, p.roundTrip = sample{r, c.own.Monotonic, true}, roundTrip
	}
}

// fresh reports whether a sample is valid and has not expired.
func (c *Clock) fresh(s sample) bool { return s.valid && c.own.Monotonic-s.arrived <= c.expiry }

// since returns the nanoseconds to add to a sample's clocks to bring them up to date.
func (c *Clock) since(s sample) int64 { return int64(c.own.Monotonic - s.arrived) }

// wallBy returns the time that a sample shows its sender's wall clock to have reached by now.
func (c *Clock) wallBy(s sample) int64 { return s.Wall + c.since(s) }

// leastWall returns the best lower bound on the wall clock of a peer whose latest reading is fresh.
func (c *Clock) leastWall(p *peer) int64 {
	if c.fresh(p.beforeStall) {
		return max(c.wallBy(p.latest), c.wallBy(p.beforeStall))
	}
	return c.wallBy(p.latest)
}

// leastSteadyWall is leastWall without any step that the peer does not believe.
func (c *Clock) leastSteadyWall(p *peer) int64 {
	least := p.latest.steady() + c.since(p.latest)
	if c.fresh(p.beforeStall) {
		return max(least, p.beforeStall.steady()+c.since(p.beforeStall))
	}
	return least
}

// mostWall returns an upper bound on the wall clock of a peer whose timed reading is fresh.
func (c *Clock) mostWall(p *peer) int64 { return c.wallBy(p.timed) + int64(p.roundTrip) }

// update corrects the holdover clock and selects the agreed time.
func (c *Clock) update() {
	c.updatedAt = c.own.Monotonic
	c.outdated, c.possible = false, 0
	var space [4][8]int64          // keeps the slices off the heap
	walls := space[0][:0]          // lower bounds on the wall clocks, without steps
	steadyCeilings := space[3][:0] // upper bounds on the same
	ceilings := space[1][:0]       // upper bounds on the wall clocks
	holdovers := space[2][:0]      // lower bounds on the holdover clocks
	if c.members.Has(c.self) {
		walls = append(walls, c.own.steady())
		steadyCeilings = append(steadyCeilings, c.own.steady())
		ceilings = append(ceilings, c.own.Wall)
		holdovers = append(holdovers, c.own.Holdover)
	}
	for slot := range c.members.All {
		p := &c.peers[slot]
		if c.fresh(p.latest) {
			walls = append(walls, c.leastSteadyWall(p))
			holdovers = append(holdovers, p.latest.Holdover+c.since(p.latest))
		}
		if c.fresh(p.timed) {
			steadyCeilings = append(steadyCeilings, c.mostWall(p)-int64(p.timed.Stepped))
			ceilings = append(ceilings, c.mostWall(p))
		}
	}
	c.current = len(walls) > c.faults
	if !c.current {
		return // without a quorum the agreed time stands still
	}
	c.armGuard(walls)
	c.agreed = max(c.reached(walls), c.reached(holdovers))
	c.own.Holdover = max(c.own.Holdover, c.agreed)
	if len(ceilings) > c.faults {
		c.possible = c.reached(steadyCeilings)
		slices.Sort(ceilings)
		// f+1 wall clocks are not past this time, and so at least one correct clock is not.
		notReached := ceilings[c.faults]
		c.agreed = min(c.agreed, notReached)
		c.own.Holdover = min(c.own.Holdover, notReached)
	}
}

// reached sorts some clocks, and returns the latest time that f+1 of them have reached.
func (c *Clock) reached(clocks []int64) int64 {
	slices.Sort(clocks)
	return clocks[len(clocks)-1-c.faults]
}

// Time returns the cluster time in Unix nanoseconds. That is this replica's own wall clock, limited
// to between the agreed time and MaxLead after the agreed time. The cluster time goes back if f+1
// wall clocks do. It is near zero until this replica has heard from a quorum.
//
// Readings that have waited, in the network or for the processor, make the agreed time late. Delay is not skew:
// unless the round trips show this replica's wall clock to be fast, it counts as far as f+1 clocks may have come.
func (c *Clock) Time() int64 {
	own, limit := c.own.steady(), c.agreed+int64(MaxLead)
	if fast := own > c.possible+int64(MaxLead); !fast {
		limit = max(limit, c.possible)
	}
	return min(max(own, c.agreed), limit)
}

// Current reports whether f+1 clocks count. Otherwise the cluster time stands still.
func (c *Clock) Current() bool { return c.current }

// Running returns the running time. It never goes back, and only its differences have meaning.
func (c *Clock) Running() time.Duration { return c.stopwatch.elapsed }

// Offset returns how far a peer's wall clock is ahead of this replica's, to within half
// a round trip. It returns false if there is no recent measurement.
func (c *Clock) Offset(slot int) (time.Duration, bool) {
	p := &c.peers[slot]
	if !c.fresh(p.timed) {
		return 0, false
	}
	return time.Duration(p.timed.Wall+c.since(p.timed)-c.own.Wall) + p.roundTrip/2, true
}

// Skew returns how far this replica's wall clock is ahead of the agreed time. It returns
// false unless a quorum's readings have arrived promptly, since a delay would look like skew.
func (c *Clock) Skew() (time.Duration, bool) {
	heard := c.members.Where(func(slot vsr.Slot) bool { return c.fresh(c.peers[slot].timed) })
	if heard.Len() < c.peersNeeded() {
		return 0, false
	}
	return time.Duration(c.own.Wall - c.agreed), true
}
