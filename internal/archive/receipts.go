package archive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
)

// Before cluster version 6, a log keeps no record of what it has archived. Once history has expired, only its kept receipts can
// tell its own segments from another branch's. A payment in a closed second need not leave a receipt, and an opening may since
// have reused its id. So such a payment never shows a segment to be another branch's.

// A LookUp returns what a log knows of some ids, as statemachine.Machine.LookupScoped does.
type LookUp func([]ledger.ScopedID) ([]*ledger.Record, order.Position, error)

// A receiptComparison is what a log's receipts say of an archive's records.
type receiptComparison struct {
	segment   Range
	own       order.Position // the last record that has a receipt with the same position and time, or zero
	unmatched []ledger.ID    // the payments that have no such receipt
}

// CheckReceipts returns [ErrForked] if the last segment within a range has a payment that a log has not made. The log must have forgotten no id.
// After the look-up, isClosed is asked whether an id's second is closed by then.
func (a Archive) CheckReceipts(ctx context.Context, r Range, lookUp LookUp, isClosed func(ledger.ID) bool) error {
	c, err := a.compareReceipts(ctx, r, lookUp)
	for _, id := range c.unmatched {
		if !isClosed(id) {
			return naming(a.SegmentName(c.segment), ErrForked)
		}
	}
	return err
}

// CheckSkipped returns [ErrForked] if a range that expired by a skip has a segment that neither an announcement
// nor a receipt shows to be the log's. The log's own unfinished batch may look like that, but so does a copy's.
func (a Archive) CheckSkipped(ctx context.Context, log *statemachine.Archive, mark uint64, r Range, lookUp LookUp) error {
	if _, err := a.CheckAnnounced(ctx, log, mark, r.Last+1); !errors.Is(err, ErrForked) {
		return err
	}
	c, err := a.compareReceipts(ctx, r, lookUp)
	if err != nil || c.own == 0 && len(c.unmatched) == 0 || c.own == c.segment.Last {
		return err
	}
	return naming(a.SegmentName(c.segment), fmt.Errorf("nothing shows that the skipped segments from position %d to here are this log's: "+
		"delete their descriptors, or else take it that %w", r.First, ErrForked))
}

// compareReceipts looks up the last records of the last intact segment that ends within a range. Branches never meet again, so those records decide.
func (a Archive) compareReceipts(ctx context.Context, r Range, lookUp LookUp) (c receiptComparison, _ error) {
	if r.First > r.Last {
		return c, nil
	}
	listed, err := a.Ranges(ctx, r.First, math.MaxInt)
	for _, c.segment = range slices.Backward(listed) {
		if c.segment.Last > r.Last {
			continue
		}
		records, err := a.lastRecords(ctx, c.segment)
		if IsLost(err) || errors.Is(err, segment.ErrDamaged) {
			continue
		} else if err != nil {
			return c, err
		}
		ids := make([]ledger.ScopedID, len(records))
		for i := range records {
			ids[i] = records[i].id
		}
		receipts, _, err := lookUp(ids)
		for i, receipt := range receipts {
			if receipt != nil && receipt.Position == records[i].position && receipt.Time == records[i].time {
				c.own = receipt.Position
			} else if records[i].isPayment {
				c.unmatched = append(c.unmatched, ids[i].ID)
			}
		}
		return c, err
	}
	return c, err
}

type recordSummary struct {
	id        ledger.ScopedID
	position  order.Position
	time      int64 // in Unix nanoseconds
	isPayment bool
}

// lastRecords reads up to a block of records at a segment's end.
func (a Archive) lastRecords(ctx context.Context, r Range) (last []recordSummary, _ error) {
	s, err := a.Segment(ctx, r)
	if err != nil {
		return nil, err
	}
	count := min(s.Listing().Count, segment.BlockRecords)
	err = a.File(ctx, s).Read(r.Last+1-order.Position(count), count, math.MaxInt32, func(b segment.Block) ([]byte, bool) {
		records, rest, ok := ledger.DecodeRecords(nil, b.Data, b.First, b.Skip, b.Count)
		for i := 0; ok && i < len(records); i++ {
			record := &records[i].Record
			last = append(last, recordSummary{record.Op.Scoped(), record.Position, record.Time, IsPayment(record)})
		}
		return rest, ok
	})
	return last, err
}
