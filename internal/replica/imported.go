package replica

import (
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica/gateway"
)

// answerImported submits a party's write, without the operations that repeat imported payments. Those get their first receipts.
// Execution would run them again, so unlike the gateway's pre-check this look-up is never skipped. It is linearizable for the accounts' owners.
func (s *writer) answerImported(w *gateway.PreparedWrite, refuseUndated bool, done func([]ledger.Receipt, error)) {
	if w.Checksum.Syndrome(w.Ops) != 0 {
		s.refuse(w.Count, ErrNotReady, done)
		return
	}
	ops, query := s.expand(w), Query{imported: true}
	for _, place := range w.MayRepeatImported {
		query.Operations, query.retries = append(query.Operations, ops[place].ID), append(query.retries, &ops[place])
	}
	s.readBefore(w, query, done, func(answer Answer) {
		if !s.isIntact(w, ops) {
			s.refuse(w.Count, ErrNotReady, done)
			return
		}
		rest := *w
		rest.MayRepeatImported = nil
		if slices.ContainsFunc(answer.receipts, func(r ledger.Receipt) bool { return r.Duplicate }) {
			s.probe("party repeats an imported payment")
			rest.Answered = make([]ledger.Receipt, w.Count)
			for i, place := range w.MayRepeatImported {
				rest.Answered[place] = answer.receipts[i]
			}
		}
		s.submit(&rest, refuseUndated, done)
	})
}
