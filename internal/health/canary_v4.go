package health

import (
	"cmp"
	"time"
)

// A build that supports no cluster version above 4 sends no canaries, and answers their probes without receipts.

// paddingKindFor returns the kind of probe that pads a canary to a peer. Such a build is asked
// to send the padding back, which proves its direction too.
func paddingKindFor(p *Peer) ProbeKind {
	if p.Build.Newest <= 4 {
		return ProbeRequest
	}
	return ProbeLoad
}

// loadedInVersion4 stands in for [Beacon.Loaded], which such a build never sets. The pace at which it takes in the log must do.
func (p *Peer) loadedInVersion4() bool {
	return p.Build.Newest <= 4 && p.done.leastPerSecond(trafficSpan) >= minSparePace
}

// receiptIn returns a reply's receipt. If it has none, the time of the reply must do.
func receiptIn(reply Probe, now time.Duration) Receipt {
	return cmp.Or(reply.Receipt, Receipt{At: now})
}
