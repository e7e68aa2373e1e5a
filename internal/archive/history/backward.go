package history

import (
	"errors"
	"math"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/postings"
)

// This file reads an account's records newest first. account.go reads them oldest first.

// A backward search scans few unlisted records at first, and twice as many each time, so a busy account needs little.
const firstScanRecords, maxScanRecords = 512, 4096

// findBefore returns the account's last records before a position, newest first and up to a limit, and the first position that it has covered.
// It does at most a step's work. It stops at the account's opening, and never goes from retained history into the archive.
func (a accountReader) findBefore(end ledger.Position, limit int) (found accountRecords, first ledger.Position, _ error) {
	floor, budget := ledger.Position(1), stepWork/8 // each list in the archive may take four requests
	if oldest := a.Retained.Oldest(); end > oldest {
		floor, budget = oldest, 2*stepWork
	} else if _, err := a.archivedSpan(end - 1); err != nil {
		return found, 0, err
	}
	for width, work := ledger.Position(firstScanRecords), 0; end > floor && len(found.records) < limit && work < budget && !found.opened(); {
		p, err := a.lastPiece(postings.Range{First: floor, Last: end - 1})
		var part accountRecords
		switch {
		case err != nil:
		case p.list == nil:
			p.First, width = p.Last-min(width, p.Width())+1, min(2*width, maxScanRecords)
			part, err = a.scanAll(p.Range)
		default:
			part, err = a.lastInList(p, limit-len(found.records))
		}
		if gone, ok := errors.AsType[*storage.ExpiredError](err); ok && floor < gone.Oldest && gone.Oldest < end {
			floor = gone.Oldest // a list may have outlived its first records
			continue
		}
		if err != nil && work > 0 && a.archived(end-1) {
			break // the next step meets the error, after these records have been shown
		} else if err != nil {
			return found, 0, err
		}
		found.appendReversed(part, limit)
		end, work = p.First, work+p.work()
	}
	if len(found.records) == limit || found.opened() {
		end = found.records[len(found.records)-1].Position
	}
	return found, end, nil
}

// opened reports whether some records, newest first, end with the account's opening.
func (r *accountRecords) opened() bool {
	return len(r.changes) > 0 && r.changes[len(r.changes)-1][openedSum] != 0
}

func (r *accountRecords) appendReversed(part accountRecords, limit int) {
	for i := len(part.records) - 1; i >= 0 && len(r.records) < limit; i-- {
		r.records, r.changes = append(r.records, part.records[i]), append(r.changes, part.changes[i])
	}
}

// lastPiece returns the last piece of a range that is not empty.
func (v *View) lastPiece(r postings.Range) (piece, error) {
	p, err := v.firstPiece(postings.Range{First: r.Last, Last: r.Last})
	whole := v.Lists.Geometry().Around(r.Last, 0)
	if p.list != nil {
		whole = p.list.Range
	} else if v.archived(r.Last) && err == nil {
		var span postings.Range
		span, err = v.archivedSpan(r.Last)
		whole.First = max(whole.First, span.First)
	}
	p.First = max(r.First, whole.First)
	return p, err
}

// scanAll returns all the account's records in a range, oldest first.
func (a accountReader) scanAll(r postings.Range) (found accountRecords, err error) {
	err = a.scanNaming(r, a.matching(func(record *ledger.StoredRecord, change postings.Sums) {
		record.Detach()
		found.records, found.changes = append(found.records, *record), append(found.changes, change)
	}))
	return found, err
}

// lastInList returns the account's last records in a listed piece, oldest first and up to a limit.
func (a accountReader) lastInList(p piece, limit int) (accountRecords, error) {
	var rows []postings.Row
	for at, count := p.Last, 0; at >= p.First && count < limit; {
		row, err := p.list.Rows(accountKey(a.account), at, 0)
		if err != nil {
			return accountRecords{}, a.checked(p, err)
		} else if len(row) == 0 || row[0].Positions()[0] > at {
			break
		}
		rows, count = append(rows, row[0]), count+len(selectRows(p, row[:1], limit).positions)
		at = row[0].Positions()[0] - 1
	}
	slices.Reverse(rows)
	s := selectRows(p, rows, math.MaxInt)
	s.positions = s.positions[max(len(s.positions)-limit, 0):]
	return a.readSelected(s)
}
