package archive

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sort"

	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// ErrNoSnapshot reports an archive whose first upload has not finished.
var ErrNoSnapshot = errors.New("the archive has no snapshot yet: `ledgerlog backup` waits for one")

// An Inventory lists all of one log's descriptors by their names, in order.
type Inventory struct {
	Archive
	Snapshots []Moment // with those whose descriptors are known to be missing
	Segments  []Range
	Gaps      []Range // pruned, or expired unarchived

	batches []Moment       // the ends of batches
	reached order.Position // the last that is known to have been archived
	implied []Range        // those of Gaps that have no object; see [Inventory.impliedGap]
}

// TakeInventory lists the archive. It may run beside an upload: it lists the kinds of descriptor
// in the opposite order to that in which they are written, so it sees all that any listed one rests on.
func (a Archive) TakeInventory(ctx context.Context) (Inventory, error) {
	return a.inventoryFrom(ctx, 0)
}

// inventoryFrom lists the descriptors that end at a position or later.
func (a Archive) inventoryFrom(ctx context.Context, p order.Position) (v Inventory, err error) {
	v.Archive = a
	if v.batches, err = a.listMoments(ctx, batchesDir, p); err != nil {
		return v, err
	}
	if v.Snapshots, err = a.listMoments(ctx, snapshotsDir, p); err != nil {
		return v, err
	}
	if v.Segments, err = a.Ranges(ctx, p, math.MaxInt); err != nil {
		return v, err
	}
	for _, end := range v.batches {
		v.Expect(end)
	}
	if v.Gaps, err = a.ownGaps(ctx, p); err != nil {
		return v, err
	}
	v.implied, err = v.impliedGap(ctx, max(p, 1))
	v.Gaps = append(v.Gaps, v.implied...)
	return v, err
}

// inventoryAt lists only what tells whether the positions from one on, up to the next segment, were given up.
func (a Archive) inventoryAt(ctx context.Context, p order.Position) (v Inventory, err error) {
	v.Archive = a
	if v.Segments, err = a.Ranges(ctx, p, 1); err != nil {
		return v, err
	} else if len(v.Segments) == 0 {
		return a.inventoryFrom(ctx, p)
	}
	v.Gaps, err = a.ownGaps(ctx, p)
	return v, err
}

// Expect adds the knowledge that a batch has ended, as [Archive.EndBatch] records it. Whatever of it is absent then counts as lost.
func (v *Inventory) Expect(end Moment) {
	v.reached = max(v.reached, end.Position)
	if i, listed := slices.BinarySearchFunc(v.Snapshots, end, Moment.compare); !listed && end.Entry != 0 {
		v.Snapshots = slices.Insert(v.Snapshots, i, end)
	}
}

// End returns the last position that was archived.
func (v Inventory) End() order.Position {
	last := v.reached
	if n := len(v.Snapshots); n > 0 {
		last = max(last, v.Snapshots[n-1].Position)
	}
	if n := len(v.Segments); n > 0 {
		last = max(last, v.Segments[n-1].Last)
	}
	return last
}

// SnapshotsThrough returns the snapshots at a position or before it.
func (v Inventory) SnapshotsThrough(p order.Position) []Moment {
	return v.Snapshots[:sort.Search(len(v.Snapshots), func(i int) bool { return v.Snapshots[i].Position > p })]
}

// Overlapping returns the segments that hold any of some positions.
func (v Inventory) Overlapping(r Range) []Range {
	return slices.DeleteFunc(slices.Clone(v.Segments), func(s Range) bool { return max(s.First, r.First) > min(s.Last, r.Last) })
}

// Holes returns the parts of a range that some other ranges do not cover.
func Holes(r Range, covered ...[]Range) (holes []Range) {
	all := slices.Concat(covered...)
	slices.SortFunc(all, func(a, b Range) int { return cmp.Compare(a.First, b.First) })
	for _, c := range append(all, Range{r.Last + 1, r.Last + 1}) {
		if c.First > r.First && r.First <= r.Last {
			holes = append(holes, Range{r.First, min(c.First-1, r.Last)})
		}
		r.First = max(r.First, c.Last+1)
	}
	return holes
}

// Losses returns an error for each part of a range that has no descriptor, and was not given up either.
func (v Inventory) Losses(r Range) (errs []error) {
	for _, hole := range Holes(r, v.Segments, v.Gaps) {
		errs = append(errs, Loss{v.Archive, hole}.Err())
	}
	return errs
}

// Describe reads the descriptors of some segments side by side. It returns an error or nil for each.
func (a Archive) Describe(ctx context.Context, ranges []Range) ([]Segment, []error) {
	segments, errs := make([]Segment, len(ranges)), make([]error, len(ranges))
	sideBySide(len(ranges), func(i int) { segments[i], errs[i] = a.Segment(ctx, ranges[i]) })
	return segments, errs
}

// ManifestAt reads a snapshot's descriptor, and then its manifest.
func (a Archive) ManifestAt(ctx context.Context, at Moment) (Snapshot, *checkpoint.Manifest, error) {
	s, err := a.Snapshot(ctx, at)
	if err != nil {
		return s, nil, err
	}
	m, err := a.Manifest(ctx, s)
	return s, m, err
}
