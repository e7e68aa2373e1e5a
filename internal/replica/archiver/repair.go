package archiver

import (
	"context"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// resume returns the progress at which a repair, or a return to an earlier archive, goes on. That is the end of what the log has verified there,
// if the bucket still has that end, so that new history waits for no old object. The scrubber reads the old objects before the next snapshot.
// The zero progress means that batches must upload all retained history, in order.
func (j *job) resume(ctx context.Context, own *checkpoint.Manifest) (none statemachine.ArchiveProgress, _ error) {
	origin, err := j.archive.Origin(ctx)
	if archive.IsLost(err) {
		return none, nil
	} else if err != nil {
		return none, err
	}
	through := j.settings.Archive.VerifiedIn(origin.Mark)
	last := own.SealedFrom(max(through, own.Oldest))
	if len(last) == 0 || last[0].End()-1 != through {
		return none, nil
	}
	if listed, err := j.archive.Ranges(ctx, through, 1); err != nil || len(listed) == 0 || listed[0] != (archive.Range{First: last[0].First, Last: through}) {
		return none, err
	}
	return statemachine.ArchiveProgress{Serial: j.order.Progress.Serial + 1, Mark: origin.Mark, From: own.Oldest, Through: through, ThroughAge: last[0].LastAge}, nil
}

// recordInheritedGaps writes again the gap with which a restored log began, as far as an earlier log has those positions.
// It also covers the log's own copies of such history, if they are lost and no longer retained. Reads and restores then take the earlier log's.
func (j *job) recordInheritedGaps(ctx context.Context, snapshot *checkpoint.Manifest) error {
	if len(j.settings.Predecessors()) == 0 {
		return nil
	}
	ctx, cancel := j.withIdleTimeout(ctx)
	defer cancel()
	found, err := j.archive.TakeInventory(ctx)
	if err != nil {
		return err
	}
	inherited, err := found.Inheritances(ctx)
	if err != nil {
		return err
	}
	for _, each := range inherited {
		expired := archive.Range{First: each.First, Last: min(each.Last, snapshot.Oldest-1)}
		for _, gap := range archive.Holes(expired, found.Gaps, archive.Holes(expired, each.From.Segments)) {
			if err := j.archive.RecordGap(ctx, archive.Gap{Range: gap}); err != nil {
				return err
			}
		}
	}
	return nil
}
