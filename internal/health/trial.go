package health

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/wire"
)

const (
	// minProbeBytes exceeds a jumbo frame, so that every probe fills a packet.
	minProbeBytes = 16 << 10
	// maxProbeBytes bounds a trial at 8 MiB for each peer, which shows a rate of 40 MiB/s by default.
	maxProbeBytes = 1 << 20
	// trainProbes is the most probes that a trial sends to one peer. Replies to the first probes
	// travel while later probes do, so the time of a train is about that of one direction.
	trainProbes = 8
)

// padding is the content of every probe. Nothing writes to it.
var padding [maxProbeBytes]byte

// A Probe is a frame of a given size that carries nothing. It travels on the connection that
// entries and forwarded writes use, and its receiver sends back a probe of the same size.
type Probe struct {
	Trial uint64 // the number of the trial, at the replica that runs it
	Kind  ProbeKind
	Bytes int
}

// A ProbeKind says what the receiver of a probe should do.
type ProbeKind byte

// The kinds of probe.
const (
	ProbeRequest ProbeKind = iota // send it back
	ProbeReply                    // count it
	ProbeLoad                     // drop it: the probe only takes its share of the sender's link
)

// Walk encodes or decodes the message. The sender adds [Probe.Padding], as the rest of the frame.
func (p *Probe) Walk(c *wire.Codec) {
	wire.Bounded(c, 1, &p.Kind, ProbeLoad)
	wire.Number(c, 2, &p.Trial)
	c.End()
	if c.Decoding() {
		p.Bytes = len(c.Rest())
		c.Require(p.Bytes <= maxProbeBytes)
	}
}

// Padding returns the probe's content, which must not be changed.
func (p *Probe) Padding() []byte { return padding[:p.Bytes] }

// A ProbeSend is an outgoing probe.
type ProbeSend struct {
	To vsr.Slot
	Probe
}

// A trial is a packet train. It tests whether this replica's links can carry some rate, in both
// directions and in full packets, to enough peers at once.
type trial struct {
	number         uint64
	bytesPerSecond int64
	request        uint64                      // the primary's [TrialRequest.Number]; zero if the replica is testing itself
	ends           *linkFault                  // the fault that ends if a replica passes its own test
	awaited        [vsr.MaxSlots]int           // replies still to come from each peer
	deadlines      [vsr.MaxSlots]time.Duration // by when they must come
	needed         int                         // how many more peers must reply in time
}

// send returns the train of probes for one peer. Unless they are of the kind [ProbeLoad], the
// trial expects their replies within the train's time at the trial's rate, plus a round trip.
func (t *trial) send(now time.Duration, tuning Tuning, to vsr.Slot, kind ProbeKind, rtt time.Duration) (sends []ProbeSend) {
	wanted := max(int(float64(t.bytesPerSecond)*tuning.TrialSpan.Seconds()), minProbeBytes)
	count := min(wanted/minProbeBytes, trainProbes)
	probe := Probe{Trial: t.number, Kind: kind, Bytes: min(wanted/count, maxProbeBytes)}
	for range count {
		sends = append(sends, ProbeSend{to, probe})
	}
	if kind == ProbeRequest {
		seconds := float64(count*probe.Bytes) / float64(max(t.bytesPerSecond, 1))
		t.awaited[to] = count
		t.deadlines[to] = now + rtt + time.Duration(min(seconds, tuning.Patience.Seconds())*float64(time.Second))
	}
	return sends
}

func (t *trial) onReply(now time.Duration, from vsr.Slot, p Probe) {
	if p.Trial != t.number || t.awaited[from] == 0 || now > t.deadlines[from] {
		return
	}
	t.awaited[from]--
	if t.awaited[from] == 0 {
		t.needed--
	}
}

// outcome reports whether the trial has ended, and if so whether it was passed.
func (t *trial) outcome(now time.Duration) (ended, passed bool) {
	possible := 0
	for slot, replies := range t.awaited {
		if replies > 0 && now <= t.deadlines[slot] {
			possible++
		}
	}
	passed = t.needed <= 0
	return passed || possible < t.needed, passed
}
