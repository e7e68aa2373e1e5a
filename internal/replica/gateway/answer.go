package gateway

import (
	"iter"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

// A gateway answers its clients from its own replica's execution. The primary only says where in the
// log it has put each batch, in a result that travels just ahead of the entry.

// onProposed notes where an attempt is in the log.
func (g *Gateway) onProposed(b *batch, m Result) {
	switch {
	case m.Placement == Placement{}:
		if m.Serial == b.serial && b.unplaced() {
			g.host.Probe("batch whose answer was lost is sent again")
			g.resendLost(b)
		}
	case m.Placement.Entry.Index > g.host.Applied():
		b.placement, b.placedSerial = m.Placement, m.Serial
	case m.Serial == b.serial:
		// The entry came by another way, and its receipts are gone. A second attempt gets them again.
		g.host.Probe("batch whose entry overtook its placement is sent again")
		b.view, g.unsent = 0, true
	}
}

// ResultsIn yields the result of each batch in some consecutive entries that this replica has just executed, with
// its entry's index. The caller passes a result to [Gateway.OnResult] once a peer has computed the same.
func (g *Gateway) ResultsIn(entries []*vsr.Entry, receipts [][]ledger.Receipt) iter.Seq2[vsr.Index, Result] {
	return func(yield func(vsr.Index, Result) bool) {
		if len(receipts) == 0 {
			return
		}
		first := entries[0].Index
		var executed []*batch // the caller may change g.batches
		for _, b := range g.batches {
			if i := b.placement.Entry.Index - first; i < vsr.Index(len(receipts)) && entries[i].Point == b.placement.Entry {
				executed = append(executed, b)
			}
		}
		for _, b := range executed {
			index := b.placement.Entry.Index
			all, end := receipts[index-first], b.placement.Offset+b.count
			if end <= len(all) && !yield(index, Result{Attempt: Attempt{g.id, b.id, b.placedSerial}, Receipts: all[b.placement.Offset:end]}) {
				return
			}
		}
	}
}
