package history

import (
	"cmp"

	"github.com/zeebo/xxh3"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/postings"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
)

// An account's key is its ordinal, and it has a posting for each [ledger.Effect] on it.
func accountKey(account ledger.Ordinal) postings.Key { return postings.Key(account) }

// The sums of an account's postings.
const (
	balanceSum = iota
	heldSum
	openedSum
)

func sumsOf(e *ledger.Effect) postings.Sums {
	return postings.Sums{balanceSum: e.Balance, heldSum: e.Held, openedSum: e.Opened}
}

// Collect implements [postings.Source].
func (v *View) Collect(c *postings.Collector, r postings.Range) error {
	return v.collect(c, r, func(ledger.Position, []ledger.SkimmedRecord) {})
}

// collect adds the postings of accounts, and passes the records on, with the position of the first.
func (v *View) collect(c *postings.Collector, r postings.Range, also func(ledger.Position, []ledger.SkimmedRecord)) (err error) {
	var finder ledger.EffectFinder
	var skimmer ledger.Skimmer
	var unknownAccount error
	directory := v.Retained.Directory()
	decode := func(b segment.Block) (rest []byte, ok bool) {
		records, rest, ok := skimmer.Skim(b.Data, b.Skip, b.Count)
		first := r.First
		for i := range records {
			record, at := &records[i], first+ledger.Position(i)
			if whole := skimmer.Whole(record); whole != nil {
				for _, effect := range finder.Effects(whole, directory) {
					if effect.Account == 0 {
						unknownAccount = storage.ErrDamaged // the directory in memory is corrupt
					}
					c.Add(accountKey(effect.Account), at, sumsOf(&effect))
				}
			} else if record.Outcome == ledger.Applied {
				c.AddMove(accountKey(record.Parties.Debit), accountKey(record.Parties.Credit), at, record.Amount)
			}
		}
		also(first, records)
		r.First += ledger.Position(len(records))
		return rest, ok
	}
	for r.First <= r.Last && err == nil {
		err = v.read(r.First, int(r.Width()), true, decode)
	}
	return cmp.Or(err, unknownAccount, v.Retained.Check())
}

// Stamp implements [postings.Source]. Two histories that differ do not go on to give one id the same position in the same nanosecond.
// The stamp includes the format, so a list in another format is never used, and is made again.
func (v *View) Stamp(p ledger.Position) (uint64, error) {
	records, err := v.recordsAt(p)
	if err != nil {
		return 0, err
	}
	return xxh3.HashSeed(records[0].Op.ID[:], uint64(records[0].Time)) + ledger.EffectsFormat, nil
}
