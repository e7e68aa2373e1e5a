// Package clock gives a replica two measures of time that the clocks of any f of
// the 2f+1 replicas cannot move forward.
//
// The cluster time is the time of day, and dates entries. It is a fault-tolerant
// selection among the replicas' clocks, in the manner of Marzullo's algorithm: if f+1
// clocks have reached a time, then a correct clock has reached that time.
//
// The running time is a stopwatch, and ages history. It uses monotonic clocks alone, so
// no setting of the time of day affects it. It stands still while no quorum is in touch.
//
// The package does no I/O and reads no clock. Replicas attach a [Reading] to the
// messages that they exchange anyway. Nothing ever waits for clocks to agree.
package clock

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/wire"
)

const (
	// MaxLead is how far a replica's own wall clock may be ahead of the time that f+1
	// clocks are known to have reached, and still be used. That knowledge is late by up
	// to a round trip, so this covers the round trip between distant sites.
	MaxLead = 100 * time.Millisecond

	// updateInterval keeps the selection among clocks off the path of each message.
	updateInterval = time.Millisecond
)

// A Reading is what one replica's clocks showed at one instant.
type Reading struct {
	Monotonic time.Duration // since an origin that differs in each process
	Wall      int64         // the operating system's time of day, in Unix nanoseconds
	Holdover  int64         // the replica's holdover clock, in Unix nanoseconds; see [Clock]
}

// Append encodes r.
func (r Reading) Append(b []byte) []byte {
	for _, field := range [...]int64{int64(r.Monotonic), r.Wall, r.Holdover} {
		b = binary.LittleEndian.AppendUint64(b, uint64(field))
	}
	return b
}

// Decode decodes what [Reading.Append] wrote.
func Decode(r *wire.Reader) Reading {
	return Reading{Monotonic: time.Duration(r.Uint64()), Wall: int64(r.Uint64()), Holdover: int64(r.Uint64())}
}

// A Clock is one replica's estimate of the cluster time and of the running time.
//
// When all replicas are in touch, the time that f+1 wall clocks have reached is their
// median. In a bare quorum it is the slowest clock, which may be wrong. So each replica also
// keeps a holdover clock. That clock runs with the monotonic clock, and is corrected only
// when f+1 clocks show it to be wrong. The cluster time is the latest time that f+1 wall
// clocks, or f+1 holdover clocks, have reached.
type Clock struct {
	faults int           // f: how many replicas may have wrong clocks
	expiry time.Duration // how long a peer's reading stays in use
	peers  []peer        // by slot; this replica's own element stays empty

	own       Reading
	agreed    int64         // the time that f+1 clocks had reached at updatedAt, in Unix nanoseconds
	updatedAt time.Duration // on the monotonic clock
	outdated  bool          // a peer's clocks have moved on since updatedAt
	stopwatch stopwatch
}

// A peer is what is known of another replica's clocks.
type peer struct {
	process uint64 // monotonic readings are comparable only within one process
	latest  sample // a lower bound on its clocks, however long the message took

	timed     sample        // the last reading whose delay has a known limit
	roundTrip time.Duration // that limit
}

// A sample is a reading, and when it arrived on this replica's monotonic clock.
type sample struct {
	Reading
	arrived time.Duration
	valid   bool
}

// New returns the clock of one member of a cluster. A peer that has been silent for
// longer than expiry no longer counts.
func New(members vsr.Membership, expiry time.Duration) *Clock {
	replicas, faults := members.Slots, members.Faults()
	return &Clock{
		faults: faults, expiry: expiry, peers: make([]peer, replicas), outdated: true,
		stopwatch: stopwatch{witnesses: faults, limit: expiry, credits: make([]time.Duration, replicas)},
	}
}

// Advance takes in this replica's own clocks: monotonic, and in Unix nanoseconds.
func (c *Clock) Advance(monotonic time.Duration, wall int64) {
	c.own.Holdover += int64(monotonic - c.own.Monotonic)
	c.own.Monotonic, c.own.Wall = monotonic, wall
	if elapsed := monotonic - c.updatedAt; elapsed >= updateInterval || c.outdated {
		c.stopwatch.run(elapsed)
		c.update()
	}
}

// Reading returns what to tell a peer, as of the last call of Advance.
func (c *Clock) Reading() Reading { return c.own }

// Observe takes in a reading that has just arrived from a process in another slot.
func (c *Clock) Observe(slot int, process uint64, r Reading) {
	p := &c.peers[slot]
	switch elapsed := r.Monotonic - p.latest.Monotonic; {
	case !p.latest.valid || p.process != process:
		c.stopwatch.restart(slot)
		p.timed.valid, c.outdated = false, true
	case elapsed < 0:
		return // a later message has overtaken this one
	default:
		c.stopwatch.witness(slot, elapsed)
		// The peer's clock measures these intervals too, in case this replica's has stopped.
		p.timed.valid = p.timed.valid && r.Monotonic-p.timed.Monotonic <= c.expiry
		c.outdated = c.outdated || r.Monotonic/updateInterval != p.latest.Monotonic/updateInterval
	}
	p.process, p.latest = process, sample{r, c.own.Monotonic, true}
}

// ObserveTimed is [Clock.Observe] for a reading that took at most roundTrip to arrive.
// Only such a reading can show that the peer's clock has not yet reached some time.
func (c *Clock) ObserveTimed(slot int, process uint64, r Reading, roundTrip time.Duration) {
	c.Observe(slot, process, r)
	if roundTrip <= c.expiry {
		p := &c.peers[slot]
		p.timed, p.roundTrip = sample{r, c.own.Monotonic, true}, roundTrip
	}
}

func (c *Clock) fresh(s sample) bool { return s.valid && c.own.Monotonic-s.arrived <= c.expiry }

// since returns the nanoseconds to add to a sample's clocks to bring them up to date.
func (c *Clock) since(s sample) int64 { return int64(c.own.Monotonic - s.arrived) }

// update corrects the holdover clock and selects the agreed time.
func (c *Clock) update() {
	c.updatedAt, c.outdated = c.own.Monotonic, false
	var space [3][8]int64 // keeps the slices off the heap
	walls, ceilings, holdovers := append(space[0][:0], c.own.Wall), append(space[1][:0], c.own.Wall), space[2][:0]
	for i := range c.peers {
		p := &c.peers[i]
		if c.fresh(p.latest) {
			walls = append(walls, p.latest.Wall+c.since(p.latest))
			holdovers = append(holdovers, p.latest.Holdover+c.since(p.latest))
		}
		if c.fresh(p.timed) {
			ceilings = append(ceilings, p.timed.Wall+int64(p.roundTrip)+c.since(p.timed))
		}
	}
	if len(walls) <= c.faults {
		return // without a quorum the agreed time stands still, and nothing can commit
	}
	c.agreed = max(c.reached(walls), c.reached(append(holdovers, c.own.Holdover)))
	c.own.Holdover = max(c.own.Holdover, c.agreed)
	if len(ceilings) > c.faults {
		slices.Sort(ceilings)
		notReached := ceilings[c.faults] // by f+1 wall clocks, and so by a correct one
		c.agreed, c.own.Holdover = min(c.agreed, notReached), min(c.own.Holdover, notReached)
	}
}

// reached returns the latest time that f+1 of the clocks have reached.
func (c *Clock) reached(clocks []int64) int64 {
	slices.Sort(clocks)
	return clocks[len(clocks)-1-c.faults]
}

// Time returns the cluster time in Unix nanoseconds. It is this replica's own wall clock
// if that agrees with the others. It goes back if f+1 wall clocks do, and it is near zero
// until this replica has heard from a quorum.
func (c *Clock) Time() int64 { return min(max(c.own.Wall, c.agreed), c.agreed+int64(MaxLead)) }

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
	heard := 0
	for i := range c.peers {
		if c.fresh(c.peers[i].timed) {
			heard++
		}
	}
	if heard < c.faults {
		return 0, false
	}
	return time.Duration(c.own.Wall - c.agreed), true
}
