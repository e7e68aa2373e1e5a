package statemachine

import (
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

// An import that named no senders may have put a party's payment in space 0, where execution does not look for that party's retry. So a gateway looks there first.
// Imported history precedes every write and never changes, so the gateway needs no help from the log, at any cluster version.

// MayRepeatImported returns, in order, the places of the operations of a party's request whose ids may be imported in space 0.
// It leaves out no such id. It looks only at memory, and may be called from any goroutine.
func (m *Machine) MayRepeatImported(request *ledger.Request) []int {
	if request.Party == 0 {
		return nil
	}
	snap := m.snapshot.Load()
	first, last := uint64(snap.history.FirstID()), uint64(snap.imported())
	if last < max(first, 1) {
		return nil
	}
	unscoped := *request
	unscoped.Party = 0
	keys := unscoped.AppendKeys(nil)
	if index := m.store.Index(); index != nil && index.Covers(first, last) {
		if places := index.PossiblyOnDisk(keys, last+1); index.Covers(first, last) { // a corrupt run may be dropped at any moment
			return places
		}
	}
	places := make([]int, len(keys))
	for i := range places {
		places[i] = i
	}
	return places
}

// ImportedReceipts returns the first receipt of each operation of a party that repeats a payment which was imported
// in space 0, and the zero receipt for any other. The errors are those of [Machine.Lookup].
//
// Only the same body counts, since parties' ids never conflict. The party must own the debited accounts, or it could test guesses at others' payments.
func (m *Machine) ImportedReceipts(ops []*ledger.Op) ([]ledger.Receipt, error) {
	ids := make([]ledger.ScopedID, len(ops))
	for i, op := range ops {
		ids[i].ID = op.ID
	}
	uses, snap, err := m.lookup(ids, true, 0)
	if err != nil {
		return nil, err
	}
	receipts := make([]ledger.Receipt, len(ops))
	for i, first := range uses {
		if first == nil || first.Position > snap.imported() {
			continue
		}
		if receipt := first.answer(ops[i]); receipt.Duplicate && snap.ownsDebits(ops[i]) {
			receipts[i] = receipt
			if m.options.AwaitConfirmation {
				receipts[i].Seal()
			}
		}
	}
	return receipts, Past{snap: snap}.Check()
}

// imported returns the position of the last record that was imported without its sender, or zero.
func (s *snapshot) imported() ledger.Position {
	return s.accounts.ImportedWithoutSenders(s.history.Last())
}

// ownsDebits reports whether an expanded operation is a payment that debits only accounts of its own party.
func (s *snapshot) ownsDebits(op *ledger.Op) bool {
	sight := s.accounts.SightOf(op.Party)
	if op.Kind == ledger.Transaction {
		return !slices.ContainsFunc(op.Transaction().Legs, func(leg ledger.Leg) bool { return !sight.Owns(leg.Debit) })
	}
	return op.Kind == ledger.Transfer && sight.Owns(op.Debit)
}
