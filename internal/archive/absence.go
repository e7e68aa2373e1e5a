package archive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/archive/bucket"
	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

// History that the bucket lacks counts as given up only where a gap says so. Two rules say who must have that gap:
//
//   - A log accounts for every position through its end, with a segment or a gap.
//   - The logs before it account, among them, for every position through its [Origin.Inherits].
//
// The second rule is needed because a restored log begins with a gap for all that it does not retain.

// A Loss is a range that a log's archive should hold, and has not given up.
type Loss struct {
	In Archive
	Range
}

// Err returns an error that names the missing descriptor.
func (l Loss) Err() error {
	return naming(l.In.SegmentName(l.Range), fmt.Errorf("%w: no descriptor has positions %d to %d", bucket.ErrMissing, l.First, l.Last))
}

func (a Archive) lossesOf(holes []Range) (losses []Loss) {
	for _, hole := range holes {
		losses = append(losses, Loss{a, hole})
	}
	return losses
}

// impliedGap returns the positions at the archive's end, from one on, that expired unarchived and have no gap's object.
// Builds before cluster version 6 wrote that object only with the next segment. So a snapshot that retains
// no record shows no more to have been archived than the progress in that snapshot's own settings.
func (v Inventory) impliedGap(ctx context.Context, first order.Position) ([]Range, error) {
	if n := len(v.Segments); n > 0 {
		first = max(first, v.Segments[n-1].Last+1)
	}
	for _, end := range v.batches {
		if end.Entry == 0 {
			first = max(first, end.Position+1)
		}
	}
	unexplained := func() []Range { return Holes(Range{first, v.End()}, v.Gaps) }
	for i, at := range slices.Backward(v.Snapshots) {
		if at.Position < first || len(unexplained()) == 0 {
			break
		}
		if i > 0 && v.Snapshots[i-1].Position == at.Position {
			continue // the first snapshot at a position retains the most
		}
		_, m, err := v.ManifestAt(ctx, at)
		if IsLost(err) || err == nil && m.Oldest <= at.Position {
			first = at.Position + 1
			break
		} else if err != nil {
			return nil, err
		}
		settings, err := statemachine.DecodeSettings(m.Settings)
		if err != nil {
			return nil, err
		}
		first = max(first, settings.Archive.Progress.Through+1)
	}
	return unexplained(), nil
}

// CheckGivenUp is given positions for which [Archive.SegmentFrom] finds no segment. It returns nil if none of them is lost, and otherwise
// names the descriptors that are. The cluster has recorded that the archive accounts for the positions through reached.
func (a Archive) CheckGivenUp(ctx context.Context, absent Range, reached order.Position) error {
	own, err := a.inventoryAt(ctx, absent.First)
	if err != nil {
		return err
	}
	inherited, err := a.inheritedLosses(ctx, absent)
	errs := []error{err}
	owed := Range{absent.First, min(absent.Last, max(own.End(), reached))}
	for _, loss := range append(a.lossesOf(Holes(owed, own.Gaps)), inherited...) {
		errs = append(errs, loss.Err())
	}
	return errors.Join(errs...)
}

// inheritedLosses is given positions that no earlier log holds, and returns those that one of them should.
func (a Archive) inheritedLosses(ctx context.Context, absent Range) (losses []Loss, _ error) {
	chain, err := a.predecessors(ctx)
	if err != nil {
		return nil, err
	}
	var explained []Range // by the logs so far
	for i, predecessor := range slices.Backward(chain) {
		if predecessor.Shared < absent.First {
			continue
		}
		heir := a
		if i > 0 {
			heir.Log = chain[i-1].Log
		}
		from, err := a.Earlier(predecessor).inventoryAt(ctx, absent.First)
		if err != nil {
			return nil, err
		}
		inherits, err := heir.inherits(ctx)
		if err != nil {
			return nil, err
		}
		given := append(from.cutAt(predecessor.Shared), from.Gaps...)
		last := min(absent.Last, predecessor.Shared)
		lost := Holes(Range{absent.First, min(last, from.End())}, given)
		lost = append(lost, Holes(Range{absent.First, min(last, inherits)}, explained, given, lost)...)
		explained, losses = slices.Concat(explained, given, lost), append(losses, from.lossesOf(lost)...)
	}
	return losses, nil
}

// inherits returns [Origin.Inherits], or what [Archive.RecordInheritance] has stored in its place, or zero.
func (a Archive) inherits(ctx context.Context) (order.Position, error) {
	origin, err := a.Origin(ctx)
	if origin.Inherits != nil {
		return *origin.Inherits, err
	}
	var recorded Link
	if err == nil {
		recorded, err = readDescriptor[Link](ctx, a, a.Dir(inheritanceName))
	}
	if errors.Is(err, bucket.ErrMissing) {
		return 0, nil
	}
	return recorded.Shared, err
}

const inheritanceName = "inherits"

// RecordInheritance completes an origin that lacks [Origin.Inherits], by what the predecessors account for now.
// That may be less than the logs share, because a salvaged disk is ahead of its archive.
func (a Archive) RecordInheritance(ctx context.Context, origin Origin) error {
	if origin.Predecessor == "" || origin.Inherits != nil {
		return nil
	}
	if _, err := readDescriptor[Link](ctx, a, a.Dir(inheritanceName)); !IsLost(err) {
		return err
	}
	chain, err := a.predecessors(ctx)
	if err != nil {
		return err
	}
	inherits, err := a.Inheritable(ctx, chain)
	if err == nil && inherits != 0 {
		_, err = establish(ctx, a, a.Dir(inheritanceName), Link{origin.Predecessor, inherits})
	}
	return err
}

// AllLosses lists what is lost of this log's history, and of the history that it inherits. It reads no segment.
// If an origin is damaged, it returns that error beside what the nearer logs have lost.
func (v Inventory) AllLosses(ctx context.Context) ([]Loss, error) {
	all, covered := Range{1, v.End()}, slices.Clone(v.Segments)
	losses := v.lossesOf(Holes(all, v.Segments, v.Gaps))
	inherited, err := v.Inheritances(ctx)
	for _, each := range inherited {
		losses = append(losses, each.From.lossesOf(Holes(each.Range, each.From.Segments))...)
		covered = append(covered, each.Range)
	}
	if err != nil {
		return losses, err
	}
	for _, absent := range Holes(all, covered) {
		more, err := v.inheritedLosses(ctx, absent)
		if err != nil {
			return losses, err
		}
		losses = append(losses, more...)
	}
	return losses, nil
}

// Lacking returns the parts of a range for which this log has neither a segment nor a gap.
func (a Archive) Lacking(ctx context.Context, r Range) ([]Range, error) {
	segments, err := a.Ranges(ctx, r.First, math.MaxInt)
	if err != nil || len(Holes(r, segments)) == 0 {
		return nil, err
	}
	gaps, err := a.listRanges(ctx, gapsDir, r.First, math.MaxInt)
	return Holes(r, segments, gaps), err
}
