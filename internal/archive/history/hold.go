package history

import (
	"errors"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
)

// A HoldLookup completes a read of a hold that has ended, and whose record has expired. It works in steps like those of a [Lookup].
type HoldLookup struct {
	// Once all is done, Hold is the hold's record or nil, and End is the record that ended the hold, or nil. Hold is never set without
	// End, since that would say that the hold is open.
	Hold, End *ledger.Record

	lookup *Lookup // first of the hold, and then of its ending
}

// NewHoldLookup takes what a read of a hold has found as of a position. [MayComplete] must hold for the first record.
func NewHoldLookup(hold, end *ledger.Record, at ledger.Position) *HoldLookup {
	return &HoldLookup{End: end, lookup: NewLookup([]*ledger.Record{hold}, at)}
}

// Step does some of the work, and reports whether all is done.
func (h *HoldLookup) Step(v *View) (done bool, err error) {
	l := h.lookup
	if done, err := l.Step(v); !done || err != nil {
		return false, err
	}
	found := l.Records[0]
	switch {
	case l.endingAfter != 0:
		return h.finish(v, found)
	case found == nil || found.Outcome != ledger.Applied || !found.Op.IsHold():
		return true, nil
	}
	h.Hold = found
	if h.End == nil {
		// A list has a posting at the start of the ending's group, which may be before the hold.
		h.lookup = &Lookup{
			Records: []*ledger.Record{nil}, at: l.at, sought: map[ledger.ScopedID][]int{found.Op.Scoped(): {0}},
			next: max(found.Position, groupRecords) - groupRecords + 1, endingAfter: found.Position,
		}
	}
	return h.End != nil, nil
}

// finish is given the Expiry or the HoldEnd that the archive has, or nil.
func (h *HoldLookup) finish(v *View, marker *ledger.Record) (done bool, _ error) {
	h.End = marker
	if marker != nil && marker.Op.Kind == ledger.HoldEnd {
		h.End = nil
		records, _, err := v.Records(ledger.Selection{}, marker.Position-1, 0)
		if _, gone := errors.AsType[*storage.ExpiredError](err); err != nil && !gone {
			return false, v.endStep(err)
		} else if err == nil {
			h.End = &records[0]
		}
	}
	if h.End == nil {
		h.Hold = nil
	}
	return true, v.endStep(nil)
}
