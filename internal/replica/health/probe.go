package health

import (
	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

const maxProbeBytes = 1 << 20

// padding is the content of every probe. Nothing writes to it.
var padding [maxProbeBytes]byte

// A Probe is a frame of a given size that carries nothing: a ping, or a part of a [canary].
type Probe struct {
	Trial   uint64 // its number, at the replica that sends it; zero if it is only padding
	Kind    ProbeKind
	Bytes   int
	Receipt Receipt // set in the reply to a canary's probe
}

// A ProbeKind says what the receiver of a probe should do.
type ProbeKind byte

// The kinds of probe.
const (
	ProbeRequest ProbeKind = iota // send it back
	ProbeReply                    // count it
	ProbeLoad                     // send nothing back, unless it has a number
)

// Walk encodes or decodes the message. The sender adds [Probe.Padding], as the rest of the frame.
func (p *Probe) Walk(c *wire.Codec) {
	wire.Bounded(c, 1, &p.Kind, ProbeLoad)
	wire.Number(c, 2, &p.Trial)
	wire.Number(c, 4, &p.Receipt.At)
	wire.Number(c, 5, &p.Receipt.SenderBytes)
	wire.Number(c, 6, &p.Receipt.StreamedBytes)
	c.End()
	if c.Decoding() {
		p.Bytes = len(c.Rest())
		c.Require(p.Bytes <= maxProbeBytes)
	}
}

// Padding returns the probe's content, which must not be changed.
func (p *Probe) Padding() []byte { return padding[:p.Bytes] }

// IsReceipt reports whether the probe answers a canary's. A receipt is empty, and must not wait behind entries.
func (p *Probe) IsReceipt() bool {
	return p.Kind == ProbeReply && p.Bytes == 0 && p.Receipt.At != 0
}

// A ProbeSend is an outgoing probe.
type ProbeSend struct {
	To vsr.Slot
	Probe
	// Apart says that the probe travels with bulk data, so that no forwarded write waits behind it.
	Apart bool
}
