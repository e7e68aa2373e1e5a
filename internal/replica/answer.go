package replica

import (
	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
)

// An Answer holds one item for each id in a query, which is nil if there is no such account or
// operation, and the positions at which the items were read. A record may be [ledger.Record.Expired].
type Answer struct {
	Accounts     []*ledger.Account
	AccountsAt   ledger.Position
	Operations   []*ledger.Record
	OperationsAt ledger.Position
	Endings      []*ledger.Record // with Query.Holds: the Resolve or Expiry that ended each hold, while it is retained

	receipts []ledger.Receipt // for Query.retries
	seal     uint64           // the digest when the answer was sealed; zero if it never was
}

// Seal notes the answer's digest, which guards it against failing memory while it waits to be sent.
func (a *Answer) Seal() { a.seal = a.digest() }

// Intact reports whether an answer is as it was when it was sealed.
func (a *Answer) Intact() bool { return a.seal == 0 || a.seal == a.digest() }

func (a *Answer) digest() uint64 {
	const odd = 0x9e3779b97f4a7c15 // multiplying makes the order count
	digest := uint64(a.AccountsAt)*odd + uint64(a.OperationsAt)
	for _, account := range a.Accounts {
		digest = digest*odd + account.Digest()
	}
	for _, record := range a.Operations {
		digest = digest*odd + record.Digest()
	}
	for _, record := range a.Endings {
		digest = digest*odd + record.Digest()
	}
	return digest
}

// sealAnswer seals a read's answer. It runs in a job.
//
// No checksum has covered a record between its block and the seal. A wrong "declined" would invite a second
// payment, so those records are read again.
func (s *reader) sealAnswer(q *read) {
	q.answer.Seal()
	var ids []ledger.ID
	var declined []*ledger.Record
	for i, record := range q.answer.Operations {
		if record != nil && record.Outcome != ledger.Applied {
			ids, declined = append(ids, q.Operations[i]), append(declined, record)
		}
	}
	if q.err != nil || len(ids) == 0 {
		return
	}
	var again []*ledger.Record
	again, _, q.err = s.machine.Lookup(ids)
	for i, record := range again {
		if record != nil && record.Outcome != declined[i].Outcome {
			q.err = storage.ErrBusy
		}
	}
}
