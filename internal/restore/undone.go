package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// Undone describes the archived records of one log that a new log will lack. The range may be empty.
type Undone struct {
	Log vsr.LogID
	archive.Range
	// Payments counts the records that moved money.
	Payments int64
	// Uncounted says why any others could not be counted. A restore needs none of those objects.
	Uncounted []error

	from *tip
}

// undoneAfter counts a log's payments after a position.
func (t *tip) undoneAfter(ctx context.Context, kept ledger.Position) (Undone, error) {
	u := Undone{Log: t.Log, Range: archive.Range{First: kept + 1, Last: t.End()}, from: t}
	segments, errs := t.Describe(ctx, t.Overlapping(u.Range))
	for i, err := range errs {
		payments := segments[i].Payments
		if err == nil && segments[i].First <= kept {
			payments, err = t.paymentsAfter(ctx, segments[i], kept)
		}
		if archive.IsLost(err) {
			u.Uncounted = append(u.Uncounted, err)
		} else if err != nil {
			return u, err
		}
		u.Payments += payments
	}
	for _, hole := range archive.Holes(u.Range, t.Segments) {
		given := fmt.Errorf("positions %d to %d are %w", hole.First, hole.Last, archive.ErrNotArchived)
		u.Uncounted = append(u.Uncounted, cmp.Or(errors.Join(t.Losses(hole)...), given))
	}
	return u, nil
}

func (t *tip) paymentsAfter(ctx context.Context, s archive.Segment, kept ledger.Position) (count int64, err error) {
	err = t.Scan(ctx, s.Listing(), func(block []ledger.StoredRecord) error {
		for i := range block {
			if r := &block[i].Record; r.Position > kept && archive.IsPayment(r) {
				count++
			}
		}
		return nil
	})
	return count, err
}

// undoneLater counts the payments of each log that ran later.
func (s *survey) undoneLater(ctx context.Context) (all []Undone, _ error) {
	for _, t := range s.later {
		u, err := t.undoneAfter(ctx, t.Fork)
		if err != nil {
			return nil, err
		}
		all = append(all, u)
	}
	return all, nil
}

// Records returns the size of the range.
func (u *Undone) Records() int64 { return max(int64(u.Last)-int64(u.First)+1, 0) }

// Export passes visit every record, in order. The scratch store needs room for the newest snapshot's accounts.
func (u *Undone) Export(ctx context.Context, scratch *blob.Store, visit func(*ledger.Record) error) error {
	if len(u.Uncounted) > 0 || u.Records() == 0 {
		return errors.Join(u.Uncounted...)
	}
	newest := cmp.Or(u.from.snapshot, &checkpoint.Manifest{Oldest: 1})
	// Records name accounts by their ordinals, and an account may have been opened after the newest snapshot.
	needed := archive.Range{First: min(u.First, newest.End()), Last: u.Last}
	if holes := archive.Holes(needed, u.from.Segments); len(holes) > 0 {
		return fmt.Errorf("the accounts of log %v are not known, because positions %d to %d are %w", u.Log, holes[0].First, holes[0].Last, archive.ErrNotArchived)
	}
	replay, err := u.from.Load(ctx, scratch, newest)
	if err != nil {
		return err
	}
	export := func(block []ledger.StoredRecord) error {
		if block[0].Position >= newest.End() {
			if err := replay.Apply(slices.Clone(block)); err != nil {
				return err
			}
		}
		return u.exportBlock(replay, block, visit)
	}
	for _, r := range u.from.Overlapping(needed) {
		s, err := u.from.Segment(ctx, r)
		if err != nil {
			return err
		}
		if err := u.from.Scan(ctx, s.Listing(), export); err != nil {
			return err
		}
	}
	return nil
}

func (u *Undone) exportBlock(replay *statemachine.Replay, block []ledger.StoredRecord, visit func(*ledger.Record) error) error {
	for i := range block {
		if r := &block[i]; r.Position < u.First {
			continue
		} else if !r.Expand(replay.Directory()) {
			return fmt.Errorf("position %d names an account that does not exist", r.Position)
		} else if err := visit(&r.Record); err != nil {
			return err
		}
	}
	return nil
}
