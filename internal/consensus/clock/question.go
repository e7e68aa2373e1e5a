package clock

import (
	"math"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// A Question is a nonce: it marks a moment in this process, so that an answer proves a reading to be from after that moment.
// Nothing else proves that. A machine that was suspended with its clocks takes readings of any age for new ones.
//
// Three exchanges serve as answers. The zero Question accepts every reading.
type Question struct {
	Ticket vsr.Ticket    // a reply to this round of a quorum read, or to a later round, is an answer
	At     time.Duration // so is the echo of a Prepare that was sent after this time, on the monotonic clock
	Mark   Mark          // so is this mark, or a later one of the same process
}

// A Mark is a gateway's nonce: it names the moment at which the gateway sent a batch. Whoever shows the mark
// has heard of that moment, so the reading that comes with the mark is later than all that is in the batch.
type Mark struct {
	Gateway vsr.Slot
	Process uint64 // a random number that identifies the gateway's process
	Serial  uint64 // rises with every batch that the process sends; zero for no mark
}

// Walk encodes or decodes the message.
func (m *Mark) Walk(c *wire.Codec) {
	wire.Bounded(c, 1, &m.Gateway, vsr.MaxSlots-1)
	wire.Number(c, 2, &m.Process)
	wire.Number(c, 3, &m.Serial)
	c.End()
}

// answers is what a peer has echoed.
type answers struct {
	ticket vsr.Ticket
	at     time.Duration
	marks  [vsr.MaxSlots]Mark // the latest of each gateway
}

// covers reports whether a peer has answered a question.
func (a *answers) covers(q Question) bool {
	return a.ticket >= q.Ticket || a.at > q.At || a.shows(q.Mark)
}

func (a *answers) shows(m Mark) bool {
	shown := &a.marks[m.Gateway]
	return m.Serial != 0 && shown.Process == m.Process && shown.Serial >= m.Serial
}

// ObserveMark notes the mark in the message whose reading was just observed. For this replica's own marks, process is zero.
func (c *Clock) ObserveMark(slot int, process uint64, m Mark) {
	if p := &c.peers[slot]; p.process == process && !p.answered.shows(m) {
		p.answered.marks[m.Gateway] = m
	}
}

// WasShown reports whether a mark's own gateway has shown that mark, or a later one.
func (c *Clock) WasShown(m Mark) bool { return c.peers[m.Gateway].answered.shows(m) }

// ObserveAnswer notes the ticket or the time that a process has echoed, in the message whose reading was just observed.
func (c *Clock) ObserveAnswer(slot int, process uint64, echo Question) {
	if p := &c.peers[slot]; p.process == process {
		p.answered.ticket, p.answered.at = max(p.answered.ticket, echo.Ticket), max(p.answered.at, echo.At)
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
	walls := c.appendWalls(make([]int64, 0, vsr.MaxSlots), q, c.own.Wall, c.leastWall)
	if len(walls) <= c.faults {
		return Unbounded
	}
	slices.Sort(walls)
	return max(walls[c.faults]-int64(MaxLead), c.Time())
}

// Unbounded is later than any clock shows. Only math.MaxInt64, which stands for never, is later still.
const Unbounded = math.MaxInt64 - 1
