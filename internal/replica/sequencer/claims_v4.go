package sequencer

import (
	"github.com/ledgerlog/ledgerlog/internal/gateway"
	"github.com/ledgerlog/ledgerlog/internal/ledger"
)

// sendClaims sends early results, which a follower may be able to confirm sooner than this primary can.
func (s *Sequencer) sendClaims(e proposedEntry, receipts []ledger.Receipt) {
	hash, _ := s.crossCheck.HashAfter(e.point.Index)
	for p, own := range e.receiptsByBatch(receipts) {
		if p.origin != s.host.State().Slot {
			s.sendResult(p, gateway.Result{Verdict: gateway.Committed, Receipts: own, Claim: gateway.Claim{Entry: e.point, Hash: hash}})
		}
	}
}
