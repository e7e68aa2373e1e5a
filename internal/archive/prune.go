package archive

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// A Pruning is a plan to delete the oldest part of an archive.
type Pruning struct {
	Through    order.Position // the last position whose record is deleted; zero if none is
	Restorable order.Position // the first position to which a restore can still go
	Segments   int
	Snapshots  int
	Bytes      int64
	GivenUp    []Loss // through Through, of this log or of earlier ones; these then count as pruned

	archive  Archive
	lastTime int64 // see [Gap.LastTime]
	// stages are the names to delete. A descriptor goes after the blobs that it leads to,
	// so that a pruning that is run again finds whatever an interrupted one has left.
	stages [4][]string
}

// PlanPruning plans to delete all that a restore to a point, or to any later one, does not need. So it keeps
// the last snapshot up to that point, and all the history that the cluster retained at that snapshot.
func (v Inventory) PlanPruning(ctx context.Context, keep Point) (Pruning, error) {
	included, err := v.snapshotsBeforeForks(ctx, keep)
	if err != nil || len(included) == 0 {
		return Pruning{}, err
	}
	p := Pruning{archive: v.Archive, Snapshots: len(included) - 1}
	var oldest, newest *checkpoint.Manifest // that are kept
	spared := map[blob.Ref]bool{}
	for _, at := range slices.Backward(v.Snapshots[p.Snapshots:]) {
		_, m, err := v.ManifestAt(ctx, at)
		if err != nil {
			return p, err
		}
		for _, s := range m.Held() {
			spared[s.Ref] = true
		}
		oldest, newest, p.Through, p.Restorable = m, cmp.Or(newest, m), m.FirstRecord()-1, at.Position
	}
	if err := v.checkSameBranch(ctx, oldest, newest); err != nil {
		return p, err
	}
	p.archive = v.JudgedBy(v.IndexOf(ctx, oldest)) // for the gaps' fingerprints
	remove := func(stage int, ref blob.Ref) {
		if !spared[ref] {
			spared[ref] = true
			p.remove(stage, Blob{v.Archive, ref})
		}
	}
	parts, err := v.stateBefore(ctx, oldest.Base.Age)
	if err != nil {
		return p, err
	}
	for _, part := range parts {
		p.remove(0, part)
	}
	for _, at := range v.Snapshots[:p.Snapshots] {
		if s, m, err := v.ManifestAt(ctx, at); err == nil {
			for _, held := range m.Held() {
				remove(0, held.Ref)
			}
			remove(1, s.Manifest)
		} else if !IsLost(err) {
			return p, err
		}
		p.stages[3] = append(p.stages[3], v.SnapshotName(at))
	}
	for _, end := range before(v.batches, v.Snapshots[p.Snapshots]) {
		p.stages[2] = append(p.stages[2], v.momentName(batchesDir, end))
	}
	superseded, _, err := v.Accesses(ctx)
	if err != nil {
		return p, err
	}
	for _, at := range superseded {
		p.stages[2] = append(p.stages[2], v.momentName(accessDir, at))
	}
	old := v.Overlapping(Range{1, p.Through})
	segments, errs := v.Describe(ctx, old)
	for i, r := range old {
		if errs[i] == nil {
			remove(0, segments[i].Blob)
			if r.Last == p.Through {
				p.lastTime = segments[i].LastTime
			}
		} else if !IsLost(errs[i]) {
			return p, errs[i]
		}
		p.stages[2] = append(p.stages[2], v.SegmentName(r))
	}
	p.Segments = len(old)
	if p.GivenUp, err = v.lossesThrough(ctx, p.Through); err != nil {
		return p, err
	}
	// Once older history is gone, nothing could stand in for what only the oldest snapshot holds.
	irreplaceable := append(v.State(oldest), v.Blobs(oldest.Thinned())...)
	return p, inParallel(ctx, irreplaceable, func(ctx context.Context, b Blob) error { return b.In.CheckBlob(ctx, b.Ref) })
}

// snapshotsBeforeForks is [Inventory.SnapshotsUpTo] without the snapshots that came after a successor had forked at the
// point's position. That successor's restores to before its own first snapshot cannot start from those.
func (v Inventory) snapshotsBeforeForks(ctx context.Context, keep Point) ([]Moment, error) {
	successors, err := v.Successors(ctx)
	if err != nil {
		return nil, err
	}
	for _, s := range successors {
		if s.Shared != keep.Position {
			continue
		}
		heir := Inventory{Archive: Archive{Bucket: v.Bucket, Log: s.Log}}
		if heir.Snapshots, err = heir.Moments(ctx); err != nil {
			return nil, err
		} else if len(heir.Snapshots) == 0 || heir.Snapshots[0].Position == s.Shared {
			continue
		}
		fork, err := heir.ForkPoint(ctx, s.Shared)
		if err != nil {
			return nil, err
		}
		keep = keep.Earlier(fork)
	}
	return v.SnapshotsUpTo(ctx, keep)
}

// lossesThrough lists what would count as lost through a position, once the log's own segments there were pruned.
func (v Inventory) lossesThrough(ctx context.Context, last order.Position) (losses []Loss, _ error) {
	pruned := v.Overlapping(Range{1, last})
	v.Segments, v.Gaps = v.Segments[len(pruned):], slices.Concat(v.Gaps, pruned)
	all, err := v.AllLosses(ctx)
	for _, loss := range all {
		loss.Last = min(loss.Last, last)
		if loss.First <= last {
			losses = append(losses, loss)
		}
	}
	return losses, err
}

func (p *Pruning) remove(stage int, b Blob) {
	p.stages[stage] = append(p.stages[stage], b.In.BlobName(b.Ref))
	p.Bytes += b.Size
}

// Run carries out the plan. It may run beside uploads and other prunings; see state.go.
//
// The gaps must be there before any descriptor goes. The blobs go first, so that a full bucket has room for those gaps.
func (p Pruning) Run(ctx context.Context) error {
	if err := p.deleteStages(ctx, p.stages[:2]); err != nil {
		return err
	}
	for _, loss := range p.GivenUp {
		if loss.In.Log == p.archive.Log {
			loss.In = p.archive
		}
		if err := loss.In.RecordGap(ctx, Gap{Range: loss.Range}); err != nil {
			return err
		}
	}
	if p.Segments > 0 {
		if err := p.archive.RecordGap(ctx, Gap{Range: Range{1, p.Through}, LastTime: p.lastTime}); err != nil {
			return err
		}
	}
	return p.deleteStages(ctx, p.stages[2:])
}

func (p Pruning) deleteStages(ctx context.Context, stages [][]string) error {
	for _, names := range stages {
		err := inParallel(ctx, names, func(ctx context.Context, name string) error { return naming(name, p.archive.Bucket.Delete(ctx, name)) })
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
