package history

import (
	"fmt"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/postings"
)

// An accountReader finds one account's records and changes in the pieces of a view.
type accountReader struct {
	*View
	account ledger.Ordinal // zero if the account does not exist
}

// accountRecords are some of an account's records, not expanded, and what each changes.
type accountRecords struct {
	records []ledger.StoredRecord
	changes []postings.Sums
}

func total(changes []postings.Sums) (sums postings.Sums) {
	for _, change := range changes {
		sums = sums.Plus(change)
	}
	return sums
}

// matching returns a visitor that passes on the records that have an effect on the account.
func (a accountReader) matching(visit func(*ledger.StoredRecord, postings.Sums)) visitor {
	finder, directory := new(ledger.EffectFinder), a.Retained.Directory()
	return func(records []ledger.StoredRecord) {
		for i := range records {
			effects := finder.Effects(&records[i], directory)
			for j := range effects {
				if effects[j].Account == a.account {
					visit(&records[i], sumsOf(&effects[j]))
				}
			}
		}
	}
}

// sum returns the account's changes in a piece.
func (a accountReader) sum(p piece) (sums postings.Sums, err error) {
	if p.list == nil {
		err = a.scan(p.Range, false, a.matching(func(_ *ledger.StoredRecord, change postings.Sums) { sums = sums.Plus(change) }))
		return sums, err
	}
	if sums, err = a.sumThrough(p.list, p.Last); err != nil || p.First == p.list.First {
		return sums, err
	}
	before, err := a.sumThrough(p.list, p.First-1)
	return sums.Minus(before), err
}

// sumThrough returns the account's changes from a list's start through a position. It reads only
// later records, because the earlier ones may have expired.
func (a accountReader) sumThrough(list *postings.List, last ledger.Position) (postings.Sums, error) {
	rows, err := list.Rows(accountKey(a.account), last, 0)
	if err != nil || len(rows) == 0 || rows[0].Positions()[0] > last {
		return postings.Sums{}, err
	}
	later, err := a.readRows(piece{postings.Range{First: last + 1, Last: list.Last}, list}, rows[:1], len(rows[0].Positions()))
	return rows[0].Before.Plus(rows[0].Sums).Minus(total(later.changes)), err
}

// find returns the account's first records in a piece, up to a limit.
func (a accountReader) find(p piece, limit int) (found accountRecords, err error) {
	if p.list == nil {
		err = a.scan(p.Range, false, a.matching(func(r *ledger.StoredRecord, change postings.Sums) {
			if len(found.records) < limit {
				r.Detach()
				found.records, found.changes = append(found.records, *r), append(found.changes, change)
			}
		}))
		return found, err
	}
	rows, err := p.list.Rows(accountKey(a.account), p.First, limit)
	if err != nil {
		return found, err
	}
	return a.readRows(p, rows, limit)
}

// readRows is find, given the rows. Each record must have an effect on the account, and each row that is read whole must add up.
func (a accountReader) readRows(p piece, rows []postings.Row, limit int) (found accountRecords, err error) {
	var positions []ledger.Position
	for i := range rows {
		for _, at := range rows[i].Positions() {
			if p.First <= at && at <= p.Last && len(positions) < limit {
				positions = append(positions, at)
			}
		}
	}
	if found.records, err = a.recordsAt(positions...); err != nil || len(positions) == 0 {
		return found, err
	}
	a.matching(func(_ *ledger.StoredRecord, change postings.Sums) { found.changes = append(found.changes, change) })(found.records)
	if len(found.changes) != len(positions) {
		return found, contradicted(p.list, positions[0])
	}
	for i := range rows {
		listed := rows[i].Positions()
		at, begun := slices.BinarySearch(positions, listed[0])
		if whole := begun && at+len(listed) <= len(positions); whole && total(found.changes[at:][:len(listed)]) != rows[i].Sums {
			return found, contradicted(p.list, listed[0])
		}
	}
	return found, nil
}

func contradicted(list *postings.List, at ledger.Position) error {
	return fmt.Errorf("%w: list %v disagrees with the records at position %d", postings.ErrDamaged, list.Descriptor, at)
}
