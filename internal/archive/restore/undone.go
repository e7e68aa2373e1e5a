package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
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
	// parts are the archived pieces of the range, and of all history after the newest snapshot, in order.
	// Earlier logs hold what had expired before the fork.
	parts []part
}

// A part is the positions of one segment that belong to a log's history.
type part struct {
	archive.Range
	segment archive.Segment
	lost    error // why segment has only its range
	in      archive.Archive
}

// needed returns the positions that an export reads. Records name accounts by their ordinals, and an account may have been opened after the newest snapshot.
func (u *Undone) needed() archive.Range {
	return archive.Range{First: min(u.First, u.from.newest().End()), Last: u.Last}
}

// findParts passes over a lost origin, since the positions that it would lead to are named as uncounted.
func (u *Undone) findParts(ctx context.Context) error {
	inherited, err := u.from.Inheritances(ctx)
	if err != nil && !archive.IsLost(err) {
		return err
	}
	for _, each := range append(inherited, archive.Inheritance{From: u.from.Inventory, Range: archive.Range{First: 1, Last: u.Last}}) {
		segments, errs := each.From.Describe(ctx, each.From.Overlapping(overlap(each.Range, u.needed())))
		for i, s := range segments {
			if errs[i] != nil && !archive.IsLost(errs[i]) {
				return errs[i]
			}
			u.parts = append(u.parts, part{overlap(s.Range, each.Range), s, errs[i], each.From.Archive})
		}
	}
	slices.SortFunc(u.parts, func(a, b part) int { return cmp.Compare(a.First, b.First) })
	var mixed error
	if u.parts, mixed, err = u.from.ownParts(ctx, u.parts); mixed != nil {
		u.Uncounted = append(u.Uncounted, mixed)
	}
	return err
}

func overlap(a, b archive.Range) archive.Range {
	return archive.Range{First: max(a.First, b.First), Last: min(a.Last, b.Last)}
}

// partsOf returns the parts of a range that are archived, and the holes between them.
func (u *Undone) partsOf(r archive.Range) (parts []part, holes []archive.Range) {
	var covered []archive.Range
	for _, p := range u.parts {
		p.Range = overlap(p.Range, r)
		if p.First <= p.Last {
			parts, covered = append(parts, p), append(covered, p.Range)
		}
	}
	return parts, archive.Holes(r, covered)
}

// scan passes visit the part's records, in blocks that are not empty.
func (p part) scan(ctx context.Context, visit func([]ledger.StoredRecord) error) error {
	if p.lost != nil {
		return p.lost
	}
	return p.in.Scan(ctx, p.segment.Listing(), func(block []ledger.StoredRecord) error {
		first := block[0].Position
		if r := overlap(p.Range, archive.Range{First: first, Last: block[len(block)-1].Position}); r.First <= r.Last {
			return visit(block[r.First-first : r.Last-first+1])
		}
		return nil
	})
}

func (p part) payments(ctx context.Context) (count int64, err error) {
	if p.Range == p.segment.Range {
		return p.segment.Payments, p.lost
	}
	err = p.scan(ctx, func(block []ledger.StoredRecord) error {
		for i := range block {
			if archive.IsPayment(&block[i].Record) {
				count++
			}
		}
		return nil
	})
	return count, err
}

// newest returns the newest intact snapshot, or else the empty log.
func (t *tip) newest() *checkpoint.Manifest {
	return cmp.Or(t.snapshot, &checkpoint.Manifest{Oldest: 1})
}

// undoneAfter counts a log's payments after a position.
func (t *tip) undoneAfter(ctx context.Context, kept ledger.Position) (Undone, error) {
	u := Undone{Log: t.Log, Range: archive.Range{First: kept + 1, Last: t.End()}, from: t}
	if u.Records() == 0 {
		return u, nil
	}
	if err := u.findParts(ctx); err != nil {
		return u, err
	}
	parts, holes := u.partsOf(u.Range)
	payments, errs := make([]int64, len(parts)), make([]error, len(parts))
	work.Parallel(archive.Parallelism, len(parts), func(_, i int) { payments[i], errs[i] = parts[i].payments(ctx) })
	for i, err := range errs {
		if archive.IsLost(err) {
			u.Uncounted = append(u.Uncounted, err)
		} else if err != nil {
			return u, err
		}
		u.Payments += payments[i]
	}
	for _, hole := range holes {
		given := fmt.Errorf("positions %d to %d are %w", hole.First, hole.Last, archive.ErrNotArchived)
		if len(t.Overlapping(hole)) > 0 {
			given = fmt.Errorf("no segment of positions %d to %d is known to be the log's: %w", hole.First, hole.Last, ErrMixed)
		}
		u.Uncounted = append(u.Uncounted, cmp.Or(errors.Join(t.Losses(hole)...), given))
	}
	return u, nil
}

// undoneLater counts the payments of each log that ran later, whichever log first executed them.
// It leaves out only those that the surveyed log, or a later log that is already counted, has archived too.
func (s *survey) undoneLater(ctx context.Context) (all []Undone, _ error) {
	for i, t := range s.later {
		var covered ledger.Position
		for _, counted := range append([]*tip{s.own}, s.later[:i]...) {
			covered = max(covered, min(t.SharedWith(counted.Branch), counted.End()))
		}
		u, err := t.undoneAfter(ctx, covered)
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
	newest := u.from.newest()
	parts, holes := u.partsOf(u.needed())
	if len(holes) > 0 {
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
	for _, p := range parts {
		if err := p.scan(ctx, export); err != nil {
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
