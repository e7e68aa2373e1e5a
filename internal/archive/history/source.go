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
	return v.collect(&postingAdder{to: c}, r)
}

func (v *View) collect(adder *postingAdder, r postings.Range) (err error) {
	adder.directory = v.Retained.Directory()
	decode := func(b segment.Block) (rest []byte, ok bool) {
		r.First += ledger.Position(b.Count)
		return adder.addBlock(b)
	}
	for r.First <= r.Last && err == nil {
		err = v.read(r.First, int(r.Width()), true, decode)
	}
	return cmp.Or(err, adder.err, v.Retained.Check())
}

// A postingAdder turns blocks of records into postings.
type postingAdder struct {
	to        *postings.Collector
	directory *ledger.Directory
	dates     []dateAdder // one for each decoding of a block, or none if ids get no postings
	finder    ledger.EffectFinder
	skimmer   ledger.Skimmer
	err       error
}

// addBlock is a [segment.Decoder].
func (a *postingAdder) addBlock(b segment.Block) (rest []byte, ok bool) {
	first, dates := b.First+ledger.Position(b.Skip), a.dates
	a.to.Decode(postings.Range{First: first, Last: first + ledger.Position(b.Count) - 1}, func() {
		var records []ledger.SkimmedRecord
		records, rest, ok = a.skimmer.Skim(b.Data, b.Skip, b.Count)
		a.addAccounts(first, records)
		if len(dates) > 0 {
			dates[0].add(a.to, first, records)
			dates = dates[1:]
		}
	})
	if !b.Intact() {
		a.err, ok = postings.ErrCorrupted, true // the stored block is sound
	}
	return rest, ok
}

// addAccounts takes the skimmer's latest records, and the position of the first.
func (a *postingAdder) addAccounts(first ledger.Position, records []ledger.SkimmedRecord) {
	for i := range records {
		record, at := &records[i], first+ledger.Position(i)
		if whole := a.skimmer.Whole(record); whole != nil {
			for _, effect := range a.finder.Effects(whole, a.directory) {
				if effect.Account == 0 {
					a.err = storage.ErrDamaged // the directory in memory is corrupt
				}
				a.to.Add(accountKey(effect.Account), at, sumsOf(&effect))
			}
		} else if record.Outcome == ledger.Applied {
			a.to.AddMove(accountKey(record.Parties.Debit), accountKey(record.Parties.Credit), at, record.Amount)
		}
	}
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
