package clock

import (
	"math"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// A Question is a nonce: it marks a moment in this process, so that an answer proves a reading to be from after that moment.
// Nothing else proves that. A machine that was suspended with its clocks takes readings of any age for new ones.
//
// Two exchanges of the protocol serve as answers. The zero Question accepts every reading.
type Question struct {
	Ticket vsr.Ticket    // a reply to this round of a quorum read, or to a later round, is an answer
	At     time.Duration // so is the echo of a Prepare that was sent after this time, on the monotonic clock
}

// covers reports whether a peer that has answered q has thereby answered another question.
func (q Question) covers(other Question) bool { return q.Ticket >= other.Ticket || q.At > other.At }

// ObserveAnswer notes the ticket or the time that a process has echoed, in the message whose reading was just observed.
func (c *Clock) ObserveAnswer(slot int, process uint64, echo Question) {
	if p := &c.peers[slot]; p.process == process {
		p.answered = Question{max(p.answered.Ticket, echo.Ticket), max(p.answered.At, echo.At)}
	}
}

// AwaitsAnswers reports whether some member that is in touch has yet to answer a question.
func (c *Clock) AwaitsAnswers(q Question) bool {
	return c.members.Where(func(slot vsr.Slot) bool {
		p := &c.peers[slot]
		return c.fresh(p.latest) && !p.answered.covers(q)
	}) != 0
}

// Latest returns the latest that the time of day can be, in Unix nanoseconds, to within MaxLead and the network's delay.
//
// That is the earliest time that f+1 wall clocks have not passed, or [Unbounded] if fewer have answered the question. It is the cluster
// time unless too few clocks agree. What clocks showed earlier is no bound: they may have been corrected, or this machine suspended.
func (c *Clock) Latest(q Question) int64 {
	walls := c.appendWalls(make([]int64, 0, vsr.MaxSlots), q, c.leastWall)
	if len(walls) <= c.faults {
		return Unbounded
	}
	slices.Sort(walls)
	return max(walls[c.faults]-int64(MaxLead), c.Time())
}

// Unbounded is later than any clock shows. Only math.MaxInt64, which stands for never, is later still.
const Unbounded = math.MaxInt64 - 1
