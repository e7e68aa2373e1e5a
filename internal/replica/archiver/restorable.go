package archiver

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/archive/restore"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// The log counts a snapshot, and so a backup succeeds, only if a restore to that snapshot would. Package restore says what that takes:
//
//   - It must be able to plan the restore. The verifier makes that plan, once it has written the snapshot's descriptor.
//   - It downloads [restore.SnapshotBlobs]. The verifier reads each of those back, unless the scrubber has vouched for it.

// takesOver returns a function that reports whether a snapshot leaves a segment, or its kept receipts, to the scrubber.
func (j *job) takesOver(ctx context.Context, p *statemachine.ArchiveProgress) func(checkpoint.Segment) bool {
	verified := map[blob.Ref]bool{}
	for _, s := range j.previousSnapshot(ctx).Thinned() {
		verified[s.Ref] = true
	}
	return func(s checkpoint.Segment) bool { return isArchived(s, p) || verified[s.Ref] }
}

// snapshotBlobs lists what a snapshot's batch uploads and reads back, besides its segments and the manifest.
func (j *job) snapshotBlobs(ctx context.Context, m *checkpoint.Manifest, p *statemachine.ArchiveProgress) []archive.Blob {
	takesOver, old := j.takesOver(ctx, p), map[archive.Blob]bool{}
	for _, s := range m.Held() {
		old[archive.Blob{In: j.archive, Ref: s.Ref}] = takesOver(s)
	}
	return slices.DeleteFunc(restore.SnapshotBlobs(j.archive, m), func(b archive.Blob) bool { return old[b] })
}

// planRestore returns the error with which a restore would stop before its first download.
func (j *job) planRestore(ctx context.Context, to archive.Target) error {
	ctx, cancel := j.withIdleTimeout(ctx)
	defer cancel()
	found, err := j.archive.TakeInventory(ctx)
	if err == nil {
		_, err = restore.NewPlan(ctx, found, to, math.MaxInt64)
	}
	if err != nil {
		return fmt.Errorf("no backup can succeed while a restore would fail: %w", err)
	}
	return nil
}

// checkOtherLogs fails if the last attempt has left a snapshot that does not count, and another log's object still stops
// every restore. No new snapshot would cure that, and each attempt would add a copy of the state to the bucket.
func (j *job) checkOtherLogs(ctx context.Context) error {
	last := j.order.Progress.Snapshot
	if uncounted, err := j.archive.HasSnapshotFrom(ctx, archive.Moment{Position: last.Position, Entry: last.Entry + 1}); err != nil || !uncounted {
		return err
	}
	err := j.planRestore(ctx, archive.Target{})
	if failed, named := errors.AsType[*archive.ObjectError](err); named && !strings.HasPrefix(failed.Name, j.archive.Dir("")) {
		return err
	}
	return nil
}

// concerns reports whether an error is about a blob.
func concerns(err error, b archive.Blob) bool {
	failed, named := errors.AsType[*archive.ObjectError](err)
	return named && failed.Name == b.Name()
}
