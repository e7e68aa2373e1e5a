package history

import (
	"cmp"

	"github.com/zeebo/xxh3"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/postings"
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
	return v.collect(c, r, func([]ledger.StoredRecord) {})
}

// collect adds the postings of accounts, and passes the records on.
func (v *View) collect(c *postings.Collector, r postings.Range, also visitor) error {
	var finder ledger.EffectFinder
	var unknownAccount error
	directory := v.Retained.Directory()
	err := v.scan(r, true, func(records []ledger.StoredRecord) {
		for i := range records {
			effects := finder.Effects(&records[i], directory)
			for j := range effects {
				if effects[j].Account == 0 {
					unknownAccount = storage.ErrDamaged // the directory in memory is corrupt
				}
				c.Add(accountKey(effects[j].Account), records[i].Position, sumsOf(&effects[j]))
			}
		}
		also(records)
	})
	return cmp.Or(err, unknownAccount, v.Retained.Check())
}

// Stamp implements [postings.Source]. Two histories that differ do not go on to give one id the same position in the same nanosecond.
func (v *View) Stamp(p ledger.Position) (uint64, error) {
	records, err := v.recordsAt(p)
	if err != nil {
		return 0, err
	}
	return xxh3.HashSeed(records[0].Op.ID[:], uint64(records[0].Time)), nil
}
