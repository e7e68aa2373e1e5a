package archive

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerlog/ledgerlog/internal/order"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
)

// A Pruning is a plan to delete the oldest part of an archive.
type Pruning struct {
	Through    order.Position // the last position whose record is deleted; zero if none is
	Restorable order.Position // the first position to which a restore can still go
	Segments   int
	Snapshots  int
	Bytes      int64

	archive Archive
	cutoff  Moment // the oldest snapshot that is kept
	// stages are the names to delete. A descriptor goes after the blobs that it leads to,
	// so that a pruning that is run again finds whatever an interrupted one has left.
	stages [4][]string
}

// PlanPruning plans to delete all that a restore to a position, or to any later one, does not need. So it keeps
// the last snapshot up to that position, and all the history that the cluster retained at that snapshot.
func (v Inventory) PlanPruning(ctx context.Context, keep order.Position) (Pruning, error) {
	p := Pruning{archive: v.Archive, Snapshots: len(v.SnapshotsThrough(keep)) - 1}
	if p.Snapshots < 0 {
		return Pruning{}, nil
	}
	p.cutoff = v.Snapshots[p.Snapshots]
	spared := map[blob.Ref]bool{}
	for _, at := range slices.Backward(v.Snapshots[p.Snapshots:]) {
		_, m, err := v.ManifestAt(ctx, at)
		if err != nil {
			return p, err
		}
		for _, ref := range BlobsOf(m) {
			spared[ref] = true
		}
		p.Through, p.Restorable = m.FirstRecord()-1, at.Position
	}
	remove := func(stage int, refs ...blob.Ref) {
		for _, ref := range refs {
			if !spared[ref] {
				spared[ref] = true
				p.stages[stage], p.Bytes = append(p.stages[stage], v.BlobName(ref)), p.Bytes+ref.Size
			}
		}
	}
	for _, at := range v.Snapshots[:p.Snapshots] {
		if s, m, err := v.ManifestAt(ctx, at); err == nil {
			remove(0, BlobsOf(m)...)
			remove(1, s.Manifest)
		} else if !IsLost(err) {
			return p, err
		}
		p.stages[3] = append(p.stages[3], v.SnapshotName(at))
	}
	for _, end := range before(v.batches, p.cutoff) {
		p.stages[2] = append(p.stages[2], v.momentName(batchesDir, end))
	}
	old := v.Overlapping(Range{1, p.Through})
	segments, errs := v.Describe(ctx, old)
	for i, r := range old {
		if errs[i] == nil {
			remove(0, segments[i].Blob)
		} else if !IsLost(errs[i]) {
			return p, errs[i]
		}
		p.stages[2] = append(p.stages[2], v.SegmentName(r))
	}
	p.Segments = len(old)
	return p, v.checkSnapshotState(ctx, v.Snapshots[p.Snapshots])
}

// checkSnapshotState reads what only a snapshot holds. Once older history is gone, nothing could stand in for that.
func (a Archive) checkSnapshotState(ctx context.Context, at Moment) error {
	_, m, err := a.ManifestAt(ctx, at)
	if err != nil {
		return err
	}
	refs := m.State()
	for _, s := range m.Thinned() {
		refs = append(refs, s.Ref)
	}
	return inParallel(ctx, refs, a.CheckBlob)
}

// Run carries out the plan. It may run beside the cluster's uploads, but not beside another pruning.
func (p Pruning) Run(ctx context.Context) error {
	if p.cutoff == (Moment{}) {
		return nil
	}
	a := p.archive
	claimed, outdated, err := a.announceCutoff(ctx, p.cutoff)
	if err != nil {
		return err
	}
	p.stages[0] = slices.DeleteFunc(slices.Clone(p.stages[0]), func(name string) bool { return claimed[name] })
	for _, at := range outdated {
		p.stages[2] = append(p.stages[2], a.momentName(claimsDir, at))
	}
	if gap := (Range{1, p.Through}); p.Segments > 0 {
		if err := publish(ctx, a, a.gapName(gap), gap); err != nil {
			return err
		}
	}
	for _, names := range p.stages {
		err := inParallel(ctx, names, func(ctx context.Context, name string) error { return naming(name, a.Bucket.Delete(ctx, name)) })
		if err != nil {
			return err
		}
	}
	return nil
}

// inParallel calls do for each item, and stops at the first error.
func inParallel[T any](ctx context.Context, items []T, do func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(Parallelism)
	for _, item := range items {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return do(ctx, item)
		})
	}
	return group.Wait()
}
