package history

import (
	"cmp"
	"math"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/postings"
)

// Records is [statemachine.Machine.RecordsOf] for a position that may be archived. It reads at most
// a few hundred kilobytes of each of a few segments.
func (v *View) Records(selection ledger.Selection, from ledger.Position, maxBytes int) (found []ledger.Record, next ledger.Position, _ error) {
	filtered, limit := !selection.All(), maxBytes/lineBytes+1
	if filtered {
		limit = math.MaxInt32
	}
	parts, err := v.partsToRead(from, limit)
	if err != nil {
		return nil, 0, err
	}
	kept, ends := make([][]ledger.StoredRecord, len(parts)), make([]ledger.Position, len(parts))
	err = v.each(len(parts), func(i int) error {
		return v.read(parts[i].First, int(parts[i].Width()), false, visitor(func(records []ledger.StoredRecord) {
			ends[i] = records[len(records)-1].Position + 1
			if filtered {
				records = v.Retained.Directory().Prefilter(records, selection)
			}
			for j := range records {
				records[j].Detach()
			}
			kept[i] = append(kept[i], records...)
		}).decoder())
	})
	var stored []ledger.StoredRecord
	next = from
	for i := 0; i < len(parts) && parts[i].First == next && ends[i] != 0; i++ {
		stored, next = append(stored, kept[i]...), ends[i]
	}
	if err != nil && next <= parts[0].Last { // the next read meets the error of any later part
		return nil, 0, err
	}
	records, err := v.Retained.Expand(stored, maxBytes)
	if len(records) < len(stored) {
		next = stored[len(records)].Position
	}
	records = v.Retained.Directory().Select(records, selection)
	return records, next, cmp.Or(err, v.Retained.Check())
}

// partsToRead returns consecutive ranges, of at most some records in all. There are several only if archived segments are small.
func (v *View) partsToRead(from ledger.Position, limit int) ([]postings.Range, error) {
	const maxParts, smallRecords = 32, 1024
	wanted := postings.Range{First: from, Last: from + ledger.Position(limit) - 1}
	if !v.archived(from) {
		return []postings.Range{wanted}, nil
	}
	wanted.Last = min(wanted.Last, v.Retained.Oldest()-1)
	parts, err := v.bySegment(wanted, maxParts)
	if large := slices.IndexFunc(parts, func(r postings.Range) bool { return r.Width() > smallRecords }); large >= 0 {
		parts = parts[:large+1]
	}
	return parts, err
}
