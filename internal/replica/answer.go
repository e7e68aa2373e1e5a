package replica

import (
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

// An Answer holds one item for each id in a query, which is nil if there is no such account or
// operation, and the positions at which the items were read. A record may be [ledger.Record.Expired].
type Answer struct {
	Accounts     []*ledger.Account
	AccountsAt   ledger.Position
	Operations   []*ledger.Record
	OperationsAt ledger.Position
	Endings      []*ledger.Record // with Query.Holds: the Resolve or Expiry that ended each hold, while it is retained

	receipts       []ledger.Receipt // for Query.retries
	accountsOpened int              // as of AccountsAt
	digests        []uint64         // of the operations, the accounts and the endings, when they were read; nil if the answer is not sealed

	positionsCheck [2]ledger.PositionCheck // of AccountsAt and OperationsAt, when the read ended; zero until then
}

// Seal notes each item's digest, which guards the item against failing memory while it waits to be sent.
func (a *Answer) Seal() {
	a.digests = a.appendDigests(make([]uint64, 0, len(a.Operations)+len(a.Accounts)+len(a.Endings)))
}

// SealAll is Seal for an answer that has come from another process, whose positions have no check words yet.
func (a *Answer) SealAll() {
	a.sealPositions()
	a.Seal()
}

// Intact reports whether an answer's items are as they were when it was sealed, and its positions as they were when the read ended.
func (a *Answer) Intact() bool {
	itemsIntact := a.digests == nil || slices.Equal(a.digests, a.appendDigests(make([]uint64, 0, 64)))
	return itemsIntact && a.positionsCheck[0].Syndrome(a.AccountsAt)|a.positionsCheck[1].Syndrome(a.OperationsAt) == 0
}

func (a *Answer) sealPositions() {
	a.positionsCheck = [...]ledger.PositionCheck{ledger.CheckOf(a.AccountsAt), ledger.CheckOf(a.OperationsAt)}
}

func (a *Answer) appendDigests(digests []uint64) []uint64 {
	for _, record := range a.Operations {
		digests = append(digests, record.Digest())
	}
	for _, account := range a.Accounts {
		digests = append(digests, account.Digest())
	}
	for _, record := range a.Endings {
		digests = append(digests, record.Digest())
	}
	return digests
}

// replaceRecord changes an operation of a sealed answer. If the old record was corrupt, the answer still fails its check.
func (a *Answer) replaceRecord(i int, record *ledger.Record) {
	a.digests[i] ^= a.Operations[i].Digest() ^ record.Digest()
	a.Operations[i] = record
}

// redact leaves only what a query's party may see. If an item was corrupt, the answer still fails its check.
func (a *Answer) redact(q *Query, sight ledger.Sight) {
	for i, account := range a.Accounts {
		if account != nil && account.Party != q.Viewer {
			a.digests[len(a.Operations)+i] ^= account.Digest()
			a.Accounts[i] = nil
		}
	}
	for i, record := range a.Operations {
		if q.KeepsExpired && record != nil && record.Expired() || !q.Holds && q.Space == q.Viewer {
			continue
		}
		var end *ledger.Record
		if q.Holds {
			end = a.Endings[i]
		}
		shown, shownEnd := sight.RedactHold(record, end)
		a.replaceRecord(i, shown)
		if q.Holds {
			a.digests[len(a.Operations)+len(a.Accounts)+i] ^= end.Digest() ^ shownEnd.Digest()
			a.Endings[i] = shownEnd
		}
	}
}
