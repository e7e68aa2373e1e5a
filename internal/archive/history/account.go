package history

import (
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/postings"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
)

// An accountReader finds one account's records and changes in the pieces of a view.
type accountReader struct {
	*View
	account ledger.Ordinal        // zero if the account does not exist
	spare   []ledger.StoredRecord // memory for the result of one read; may be nil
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
	return a.matchingWith(new(ledger.EffectFinder), visit)
}

func (a accountReader) matchingWith(finder *ledger.EffectFinder, visit func(*ledger.StoredRecord, postings.Sums)) visitor {
	directory := a.Retained.Directory()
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

// scanForAStep passes on the account's records from the start of a range, until it has done a step's work.
// It returns the last position that it has covered, and the number of records and legs up to there.
func (a accountReader) scanForAStep(r postings.Range, visit func(*ledger.StoredRecord, postings.Sums)) (last ledger.Position, scanned int, err error) {
	finder := new(ledger.EffectFinder)
	match := a.matchingWith(finder, visit)
	last = r.First - 1
	decode := a.decoderNaming(&last, match)
	for last < r.Last && scanned < stepWork*scannedPerWork && err == nil {
		err = a.read(last+1, int(r.Last-last), false, decode)
		scanned = int(last+1-r.First) + finder.Legs
	}
	return last, scanned, err
}

// decoderNaming returns a decoder that passes on at least the account's records, and sets last to each block's last position.
func (a accountReader) decoderNaming(last *ledger.Position, visit visitor) segment.Decoder {
	var records []ledger.StoredRecord
	filter := a.Retained.Directory().FilterFor(a.account)
	return func(b segment.Block) (rest []byte, ok bool) {
		records, rest, ok = filter.Decode(records[:0], b.Data, b.First, b.Skip, b.Count)
		if ok {
			*last = b.First + ledger.Position(b.Skip+b.Count-1)
			visit(records)
		}
		return rest, ok
	}
}

// scanNaming is [View.scan], but may leave out the records that do not name the account.
func (a accountReader) scanNaming(r postings.Range, visit visitor) (err error) {
	last := r.First - 1
	for decode := a.decoderNaming(&last, visit); last < r.Last && err == nil; {
		err = a.read(last+1, int(r.Last-last), false, decode)
	}
	return err
}

// sum returns the account's changes in a piece.
func (a accountReader) sum(p piece) (sums postings.Sums, err error) {
	if p.list == nil {
		err = a.scanNaming(p.Range, a.matching(func(_ *ledger.StoredRecord, change postings.Sums) { sums = sums.Plus(change) }))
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
	later, err := a.readSelected(selectRows(piece{postings.Range{First: last + 1, Last: list.Last}, list}, rows[:1], len(rows[0].Positions())))
	return rows[0].Before.Plus(rows[0].Sums).Minus(total(later.changes)), err
}

// A selection is some of an account's rows in the list of a piece, and the positions to read of those rows.
type selection struct {
	piece
	rows      []postings.Row
	positions []ledger.Position
}

// selectRows takes the first positions that lie in the piece, up to a limit.
func selectRows(p piece, rows []postings.Row, limit int) selection {
	s := selection{piece: p, rows: rows}
	for i := range rows {
		for _, at := range rows[i].Positions() {
			if p.First <= at && at <= p.Last && len(s.positions) < limit {
				s.positions = append(s.positions, at)
			}
		}
	}
	return s
}

// find returns the account's first records in a range, up to a limit, and the first position that it has not covered.
// It either scans one piece, or searches up to some lists and then reads all their records together, so that those reads overlap.
func (a accountReader) find(r postings.Range, limit, lists int) (_ accountRecords, next ledger.Position, _ error) {
	var selections []selection
	for r.First <= r.Last && limit > 0 && len(selections) < lists {
		p, err := a.firstPiece(r)
		if err != nil {
			return accountRecords{}, 0, err
		} else if p.list == nil && selections == nil {
			return a.findByScan(p.Range, limit)
		} else if p.list == nil {
			break
		}
		rows, err := p.list.Rows(accountKey(a.account), p.First, limit)
		if err != nil {
			return accountRecords{}, 0, a.checked(p, err)
		}
		s := selectRows(p, rows, limit)
		selections, limit, r.First = append(selections, s), limit-len(s.positions), p.Last+1
		if limit == 0 {
			r.First = s.positions[len(s.positions)-1] + 1
		}
	}
	found, err := a.readSelected(selections...)
	return found, r.First, err
}

func (a accountReader) findByScan(r postings.Range, limit int) (found accountRecords, next ledger.Position, err error) {
	next = r.Last + 1
	last, _, err := a.scanForAStep(r, func(record *ledger.StoredRecord, change postings.Sums) {
		if len(found.records) == limit {
			next = min(next, record.Position)
			return
		}
		record.Detach()
		found.records, found.changes = append(found.records, *record), append(found.changes, change)
	})
	return found, min(next, last+1), err
}

// readSelected reads the records of some selections, and gives up any list that its records contradict.
func (a accountReader) readSelected(selections ...selection) (found accountRecords, err error) {
	var positions []ledger.Position
	for i := range selections {
		positions = append(positions, selections[i].positions...)
	}
	if len(positions) == 0 {
		return found, nil
	}
	if found.records, err = a.readRecordsAt(slices.Grow(a.spare[:0], len(positions))[:len(positions)], positions); err != nil {
		return found, err
	}
	found.changes = make([]postings.Sums, 0, len(positions))
	addChanges := a.matching(func(_ *ledger.StoredRecord, change postings.Sums) { found.changes = append(found.changes, change) })
	for _, s := range selections {
		first := len(found.changes)
		addChanges(found.records[first:][:len(s.positions)])
		if !s.agreesWith(found.changes[first:]) {
			return found, a.checked(s.piece, postings.ErrDamaged)
		}
	}
	return found, nil
}

// agreesWith reports whether each selected record has had an effect on the account, and each row that is selected whole adds up.
func (s *selection) agreesWith(changes []postings.Sums) bool {
	return len(changes) == len(s.positions) && !slices.ContainsFunc(s.rows, func(row postings.Row) bool {
		listed := row.Positions()
		at, begun := slices.BinarySearch(s.positions, listed[0])
		whole := begun && at+len(listed) <= len(s.positions)
		return whole && total(changes[at:][:len(listed)]) != row.Sums
	})
}
