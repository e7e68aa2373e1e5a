package health

import (
	"slices"
	"time"
)

const (
	// A short canary has a frame that fills a jumbo packet. It fits in TCP's initial window of ten packets.
	shortCanaryBytes = 12_000
	jumboFrameBytes  = 9000
	// Each half of a long canary has canaryPieces frames.
	canaryPieces   = 4
	maxCanaryBytes = 2 * canaryPieces * maxProbeBytes

	// After a failover, a follower's backlog must cross the link within backlogTime. That leaves
	// 1.5 s, of the five that status promises, for the election and the first commit.
	backlogTime = 3500 * time.Millisecond
	// A shaper passes a burst at full speed. So a canary speaks for at most maxExtrapolation times its own size.
	maxExtrapolation    = 32
	shortSpeaksForBytes = maxExtrapolation * shortCanaryBytes

	// firstCanaryNumber keeps canaries' numbers apart from those of other probes.
	firstCanaryNumber = 1 << 33
)

// A canary measures one direction of a link, as a packet train does. It is padding between two empty
// probes, and its receiver says when each of those arrived. So neither the link's delay nor the way back counts.
type canary struct {
	number uint64 // of the first probe
	bytes  int    // of padding; zero once the canary has ended
	// pieces, unless it is zero, says that the padding is itself the second probe, in this many frames. The receiver
	// answers each, so none can be lost unnoticed. All are timed, so a smaller canary should go first.
	pieces   int
	receipts int // for the second probe
	sentAt   time.Duration
	first    Receipt // for the first probe; zero until that is answered
}

// A Receipt is a receiver's account of the moment at which one of a canary's probes arrived.
type Receipt struct {
	At            time.Duration // by the receiver's monotonic clock
	SenderBytes   int64         // all that it had received from the canary's sender
	StreamedBytes int64         // all that it had received from the primary
}

func (c *canary) long() bool { return c.bytes > shortCanaryBytes && c.pieces == 0 }

// timedBytes returns the size of the padding between the probes. A long canary's first half goes
// before them, to empty a shaper's bucket and to open TCP's window.
func (c *canary) timedBytes() int {
	if c.long() {
		return c.bytes / 2
	}
	return c.bytes
}

// frames returns the canary's frames, in order.
func (c *canary) frames(padding ProbeKind) (frames []Probe) {
	pad := func(count, bytes int) {
		for range count {
			frames = append(frames, Probe{Kind: padding, Bytes: bytes})
		}
	}
	mark := func(number uint64) { frames = append(frames, Probe{Kind: ProbeRequest, Trial: number}) }
	switch {
	case c.pieces > 0:
		mark(c.number)
		return append(frames, slices.Repeat([]Probe{{Kind: padding, Trial: c.number + 1, Bytes: c.bytes / c.pieces}}, c.pieces)...)
	case c.long():
		pad(canaryPieces, c.timedBytes()/canaryPieces)
		mark(c.number)
		pad(canaryPieces, c.timedBytes()/canaryPieces)
	case c.bytes == shortCanaryBytes:
		mark(c.number)
		pad(1, jumboFrameBytes)
		pad(1, c.bytes-jumboFrameBytes)
	default:
		mark(c.number)
		pad(1, c.bytes)
	}
	mark(c.number + 1)
	return frames
}

// answered takes in any reply, and reports whether it is the canary's last receipt.
func (c *canary) answered(now time.Duration, reply Probe) bool {
	switch reply.Trial {
	case c.number:
		c.first = reply.Receipt
	case c.number + 1:
		c.receipts++
		return c.bytes != 0 && c.receipts >= c.pieces
	}
	return false
}

// A measurement is what one canary has shown.
type measurement struct {
	delay time.Duration // from the canary's sending until its last receipt, less the path's round trip
	took  time.Duration // between its probes
	bytes int           // that the link is known to carry in that time
}

// lostCanary is the measurement of a canary that was never answered.
var lostCanary = measurement{delay: time.Hour, took: time.Hour}

// measure is given the receipt for the second probe. streamFillsLink says that the receiver is behind because of its link from the primary.
func (c *canary) measure(last Receipt, delay time.Duration, streamFillsLink bool) measurement {
	timed := c.timedBytes()
	if c.first.At == 0 { // that receipt was lost or overtaken
		return measurement{delay: delay, took: delay, bytes: timed}
	}
	// If the receiver pauses, both probes arrive together, and only the delay shows how slow the link may be.
	m := measurement{delay: delay, took: max(last.At-c.first.At, delay/3)}
	// The sender's other frames took the same link. One of them may have been on its way for long.
	m.bytes = min(max(int(last.SenderBytes-c.first.SenderBytes), timed), 2*timed)
	if !c.long() && m.bytes > timed*5/4 {
		m.took = max(m.took, (m.took+delay)/2) // some of those few frames set out before the first probe arrived
	}
	// A canary that keeps pace with the primary's stream was slowed only by sharing with it, and a failover ends that stream.
	if streamed := int(last.StreamedBytes - c.first.StreamedBytes); streamFillsLink && streamed > 0 && streamed <= timed*3/2 {
		m.bytes += streamed
	}
	return m
}

// backlogBytes returns what the link would carry in backlogTime, if a given part of the canary's time was not the link's.
func (m measurement) backlogBytes(excused time.Duration) float64 {
	return float64(m.bytes) * float64(backlogTime) / float64(max(m.took-excused, time.Microsecond))
}
