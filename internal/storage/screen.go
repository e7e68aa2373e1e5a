package storage

import (
	"sync"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
)

// A PossibleDuplicate is an operation that may be a retry of one that only the disk remembers.
type PossibleDuplicate struct {
	Op    ledger.Op
	Place int // among its request's operations
}

var idBuffers = sync.Pool{New: func() any { return new([][16]byte) }}

// PossibleDuplicates returns, in order, those of some valid operations whose execution would
// wait for the disk. It looks only at memory, and is only a hint.
func (s *Store) PossibleDuplicates(ops []byte) (suspects []PossibleDuplicate) {
	index := s.index.get()
	if index == nil {
		return nil
	}
	buffer := idBuffers.Get().(*[][16]byte)
	defer idBuffers.Put(buffer)
	*buffer = (*buffer)[:0]
	for _, op := range ledger.Split(ops) {
		*buffer = append(*buffer, ledger.IDOf(op))
	}
	places := index.PossiblyOnDisk(*buffer)
	if len(places) == 0 {
		return nil
	}
	suspects = make([]PossibleDuplicate, 0, len(places))
	for place, op := range ledger.Split(ops) {
		if n := len(suspects); n < len(places) && places[n] == place {
			suspects = append(suspects, PossibleDuplicate{Place: place})
			_, _ = ledger.DecodeOp(op, &suspects[n].Op) // Split has just done the same
		}
	}
	return suspects
}

// Shorten returns valid operations in the shorter form that the log takes.
func (s *Store) Shorten(ops []byte) []byte {
	accounts := s.view.Load().accounts
	if s.options.AwaitConfirmation {
		accounts = accounts.Prefix(int(s.vouchedAccounts.Load()))
	}
	return accounts.Shorten(ops)
}

// LookupReceipts returns the receipt that history gives each operation as a retry, or a
// zero one where it lacks the id. Its errors are those of [Store.Lookup].
func (s *Store) LookupReceipts(ops []*ledger.Op) ([]ledger.Receipt, error) {
	ids := make([]ledger.ID, len(ops))
	for i, op := range ops {
		ids[i] = op.ID
	}
	records, _, err := s.Lookup(ids)
	receipts := make([]ledger.Receipt, len(ops))
	for i, first := range records {
		if first != nil {
			receipts[i] = RetryReceipt(ops[i], first)
		}
	}
	return receipts, err
}
