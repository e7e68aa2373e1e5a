package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// A recall is a tail loss probe. Fast retransmit finds a lost batch by the answer to a later batch, and a quiet gateway has none.
//
// A recall repeats an attempt's number, with no body and no view, behind that attempt on its connection. The primary acts on each number once.
//
//   - If the attempt was lost, the primary refuses the recall for its view. The attempt can then never run, and the batch is sent again.
//   - If the attempt waits in the primary's queue, the recall gets no answer.
//   - If the attempt has been answered, the primary says [Proposed] with no placement. That is sent behind the answer,
//     so a gateway that still has no answer sends the batch again.
//
// So, unlike a retransmission timer, a recall puts no copy on a link that is merely slow.

// quietBytes is the size of the unanswered writes from which a cluster counts as busy. With it, three
// overloaded points of the sweep of slow spares run exactly as they do without recalls.
const quietBytes = 16 << 10

// IsRecall reports whether the message only asks what became of its attempt.
func (m *Forward) IsRecall() bool { return m.View == 0 }

// recallUnplaced recalls the oldest attempt of which the primary has said nothing for over a round trip, unless the gateway is busy sending.
// A busy cluster needs no recall either: its queues explain the wait, and later batches expose a loss.
func (g *Gateway) recallUnplaced(now time.Duration, state *vsr.State, route Route) {
	quiet := now-g.lastSentAt > g.reorderWindow() && max(g.shares.ClusterBytes(), g.UnansweredBytes()) < quietBytes
	remote := state.InTouch && !state.Leading && route.Measured
	if !quiet || !remote {
		return
	}
	i := slices.IndexFunc(g.batches, func(b *batch) bool {
		return b.kind == vsr.KindOperations && b.view == state.View && b.unplaced()
	})
	if i < 0 {
		return
	}
	// A handover holds batches back for a moment, so a wait of under a heartbeat is no sign of a loss.
	if b := g.batches[i]; now-b.SentAt > route.Heartbeat && now-max(b.SentAt+route.LatestRTT, b.recalledAt) > g.reorderWindow() {
		b.recalledAt = now
		g.host.Forward(Forward{Attempt: Attempt{g.id, b.id, b.serial}, To: state.PrimaryIncarnation, Kind: b.kind}, nil)
	}
}

// reorderWindow is by how much one frame may overtake another before the other is suspected to be lost.
func (g *Gateway) reorderWindow() time.Duration { return g.tuning.QueueDelayTarget / 10 }

// unplaced reports whether the primary has said nothing of the latest attempt.
func (b *batch) unplaced() bool { return b.inFlight && b.placedSerial != b.serial }

// resendLost makes the next [Gateway.SendDue] replace an attempt that is lost, or whose answer is.
func (g *Gateway) resendLost(b *batch) {
	b.lostSentAt = cmp.Or(b.lostSentAt, b.SentAt)
	b.view, g.unsent = 0, true
}
