package health

import (
	"cmp"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/vsr"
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
	return cmp.Or(reply.Receipt, Receipt{At: cmp.Or(reply.Arrived, now)})
}

// receiptInVersion4 answers a numbered [ProbeLoad] of such a build's trial. It says when the
// load arrived, less the path's delay, by the clock of the load's sender.
func (m *Monitor) receiptInVersion4(now time.Duration, from vsr.Slot, load Probe) (reply Probe, send bool) {
	reply = Probe{Trial: load.Trial, Kind: ProbeReply, Arrived: m.Echo(now, from)}
	return reply, reply.IsReceipt()
}
