package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// History that was thinned before cluster version 7 has its hashes only in the archive. A backfill takes them from the
// descriptors. It goes backwards, because a descriptor whose segment is known to be the log's names the segment before it.
// Where that chain ends, signatures are the only evidence. Positions without a segment get a blank row.

// An oldSegment is a segment's name, in the log's archive or a predecessor's.
type oldSegment struct {
	Range
	in Archive
}

// Backfill returns up to maxRows of the rows that precede the first position that a checkpoint has a hash for, or none if the archive has no
// earlier segment. The archive must be judged by that checkpoint. With [ErrForked] it may return the rows after the contradiction.
func (a Archive) Backfill(ctx context.Context, log *statemachine.Archive, before order.Position, maxRows, streams int) (b checkpoint.Backfill, _ error) {
	if first, err := a.SegmentFrom(ctx, 1); errors.Is(err, ErrNotArchived) || first.First >= before {
		return b, nil // a pruned archive is asked at every audit, so this takes no inventory
	}
	names, err := a.oldSegments(ctx, log, before)
	if err != nil && !IsLost(err) || len(names) == 0 { // what a lost origin hides can follow once that origin is put back
		return b, err
	}
	successor, err := a.SegmentAt(ctx, before)
	if IsLost(err) || errors.Is(err, ErrNotArchived) {
		successor.Previous, err = log.AnchorIn(log.Progress.Mark), nil
	} else if err != nil {
		return b, err
	}
	names = names[:min(len(names), maxRows+1)] // one more, which may overlap the last
	segments, errs := make([]Segment, len(names)), make([]error, len(names))
	work.Parallel(streams, len(names), func(_, i int) { segments[i], errs[i] = names[i].in.Segment(ctx, names[i].Range) })

	next := before // the first position of the rows so far
	for i, s := range segments {
		rows := []checkpoint.Fingerprint{s.Anchor()}
		switch name := names[i]; {
		case name.Last >= next || i+1 < len(names) && names[i+1].Last >= name.First:
			err = naming(name.in.SegmentName(name.Range), fmt.Errorf("the segment overlaps another: %w", ErrForked))
		case IsLost(errs[i]):
			rows[0] = checkpoint.BlankThrough(name.Last)
		case errs[i] != nil:
			err = errs[i]
		case successor.FollowsAnother(s.Anchor()) || successor.Previous != s.Anchor() && s.Log == a.Log && s.signedByOthers(log):
			err = naming(name.in.SegmentName(name.Range), ErrForked)
		}
		if names[i].Last+1 < next {
			rows = slices.Insert(rows, 0, checkpoint.BlankThrough(next-1))
		}
		if err != nil || len(b.Rows)+len(rows) > max(maxRows, 2) || i == maxRows {
			break
		}
		b.Rows, b.From, next, successor = append(b.Rows, rows...), names[i].First, names[i].First, s
	}
	slices.Reverse(b.Rows)
	return b, err
}

// oldSegments lists the segments before a position that the log's old reads may use, the latest first.
// If an origin is damaged, it returns that error beside what the nearer logs hold.
func (a Archive) oldSegments(ctx context.Context, log *statemachine.Archive, before order.Position) (names []oldSegment, _ error) {
	a = Archive{Bucket: a.Bucket, Log: a.Log}
	own, err := a.TakeInventory(ctx)
	if err != nil {
		return nil, err
	}
	inherited, err := own.Inheritances(ctx)
	for _, each := range inherited {
		for _, r := range each.From.Overlapping(each.Range) {
			if r.First < before && r.Last <= each.Last {
				names = append(names, oldSegment{r, each.From.Archive})
			}
		}
	}
	for _, r := range own.Overlapping(Range{1, before - 1}) {
		if log.Memory.SkippedWithin(r.First, r.Last) == 0 {
			names = append(names, oldSegment{r, a})
		}
	}
	slices.SortFunc(names, func(x, y oldSegment) int { return cmp.Compare(y.Last, x.Last) })
	return names, err
}
