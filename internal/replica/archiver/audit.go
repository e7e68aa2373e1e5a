package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/order"
	"github.com/ledgerlog/ledgerlog/internal/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/work"
)

// The log's progress says what the bucket once held. A bucket can lose objects later, as when it fails over to a mirror that lags.
// So an uploader audits the bucket before it builds on that progress. If the end is missing, the primary commits a lower
// progress. That stops the missing history from expiring, and ordinary batches then upload it again.
//
// Nor does the progress let history expire. The audit reads that history back once it is due, and only then is it released.
// So from cluster version 6, a loss before the end needs no lower progress: a batch of just the lost segments mends it in place.

// audit returns the progress to go back to, or the zero progress if the bucket holds what the log says, apart from [job.mend].
// It looks at the archive's end. Before a snapshot, or if that end is missing, it looks for all that is retained.
func (j *job) audit(ctx context.Context, own *checkpoint.Manifest, beforeSnapshot bool) (none statemachine.ArchiveProgress, _ error) {
	p := j.order.Progress
	if p.Mark == 0 {
		return none, j.checkBranch(ctx, own)
	}
	if err := j.checkMark(ctx, p.Mark); err != nil {
		return none, err
	}
	if err := j.checkBranch(ctx, own); err != nil {
		return none, err
	}
	next, err := j.firstLacking(ctx, own, beforeSnapshot)
	if err != nil {
		return none, err
	}
	if next > p.Through {
		if next, err = j.release(ctx, own); err != nil {
			return none, err
		}
	}
	if next > p.Through {
		if held, err := j.holdsSnapshot(ctx, beforeSnapshot); held || err != nil {
			return none, err
		}
	} else if j.mend, err = j.lostRun(ctx, own, next); len(j.mend) > 0 || err != nil {
		return none, err
	}
	if err := j.archive.RecordEnd(ctx, p.Through); err != nil {
		return none, err
	}
	return statemachine.ArchiveProgress{Serial: p.Serial + 1, Mark: p.Mark, From: p.From, Through: next - 1}, nil
}

// lostRun returns up to a batch of consecutive lost segments, from one that is known to be lost. It returns none if the progress must go back.
func (j *job) lostRun(ctx context.Context, own *checkpoint.Manifest, first order.Position) ([]checkpoint.Segment, error) {
	through := j.order.Progress.Through
	if !j.remembers || first <= j.settings.Archive.Released() {
		return nil, nil // only a lower progress keeps that history from expiring
	}
	if lacking, err := j.archive.Lacking(ctx, archive.Range{First: through, Last: through}); len(lacking) > 0 || err != nil {
		return nil, err
	}
	_, run := firstBatch(own.SealedFrom(first))
	for i, s := range run {
		if s.First > through || s.First > first && !archive.IsLost(j.checkSegment(ctx, s)) {
			return run[:i], nil
		}
	}
	return run, nil
}

// checkBranch fails if another branch of the log has written beyond the progress, or if the bucket is that branch's copy.
func (j *job) checkBranch(ctx context.Context, own *checkpoint.Manifest) error {
	p := j.order.Progress
	origin, err := j.archive.Origin(ctx)
	if err != nil && !archive.IsLost(err) {
		return err
	}
	log := &j.settings.Archive
	if err := j.archive.CheckContinuable(ctx, own, log, origin.Mark); err != nil {
		return err
	}
	if own.End() <= p.Through || own.Base.Index < p.Snapshot.Entry {
		return nil // this replica's checkpoint is behind the progress, so it can neither tell nor move that progress
	}
	j.recordInheritance(ctx, origin)
	verified := log.VerifiedIn(origin.Mark)
	// Before cluster version 6, a reset of the progress left no memory. Only the request for that reset could judge disputes.
	forgotten := verified == 0 && p.Mark == 0 && !origin.Remembered
	if !forgotten || log.SkipThrough != 0 { // a skip since that request may have ended all comparison
		if err := j.archive.CheckUndisputed(ctx, verified, own.FirstRecord()); err != nil {
			return err
		}
	}
	ownThrough, err := j.archive.CompareBranch(ctx, own, *log)
	if err == nil && ownThrough == 0 {
		ownThrough, err = j.checkExpired(ctx, origin, own.FirstRecord(), forgotten)
	}
	j.note.Mark, j.note.Own = origin.Mark, ownThrough
	return err
}

// recordInheritance reads the archives of earlier logs, which must not hold back new history. After a failure, the next audit tries again.
func (j *job) recordInheritance(ctx context.Context, origin archive.Origin) {
	ctx, cancel := j.withIdleTimeout(ctx)
	defer cancel()
	_ = j.archive.RecordInheritance(ctx, origin)
}

// checkExpired judges an archive in which no segment beyond the progress can be compared, since none is held any more.
// It returns the end of the last segment that it has found to be this branch's, or zero.
func (j *job) checkExpired(ctx context.Context, origin archive.Origin, held order.Position, forgotten bool) (ownThrough order.Position, err error) {
	log := &j.settings.Archive
	if !origin.Remembered && !j.store.Past().ForgetsIDs() {
		isClosed := func(id ledger.ID) bool { return j.store.Past().Closes(id) }
		err = j.archive.CheckReceipts(ctx, archive.Range{First: log.VerifiedIn(origin.Mark) + 1, Last: held - 1}, j.store.Lookup, isClosed)
	}
	if err != nil || !j.remembers {
		return 0, err
	}
	if !forgotten {
		ownThrough, err = j.archive.CheckExpired(ctx, log, origin, held)
	}
	if err == nil && ownThrough == 0 && j.order.Progress.Mark == 0 {
		err = j.archive.CheckSigned(ctx, log, origin.Mark)
	}
	return ownThrough, err
}

// release reads back the first segments that are due to expire, and notes how far they are intact.
// It returns the first position that must be uploaded, or uploaded again.
func (j *job) release(ctx context.Context, own *checkpoint.Manifest) (order.Position, error) {
	p := j.order.Progress
	due := own.SealedFrom(max(j.oldest, own.Oldest, p.From, j.settings.Archive.Released()+1))
	due = due[:sort.Search(len(due), func(i int) bool { return due[i].End()-1 > min(j.order.Due, p.Through) })]
	count, bytes := 0, int64(0)
	for ; count < min(len(due), archive.ListingPage) && bytes < 2*maxBatchBytes; count++ { // more than a batch adds, so expiry catches up
		bytes += due[count].Size
	}
	backlog := Batch{Hurried: bytes > maxBatchBytes || count > maxBatchSegments}
	j.meter.plan(bytes, backlog.Hurried)
	// A release cannot pass a segment that fails, so every later task begins with that segment, and should read no other.
	errs := j.checkEach(ctx, 1, due[:min(count, 1)], j.checkSegment)
	if count > 1 && errs[0] == nil {
		errs = append(errs, j.checkEach(ctx, j.streams(backlog), due[1:count], j.checkSegment)...)
	}
	lost, err := firstLost(due, errs)
	if lost != 0 || errors.Is(err, archive.ErrForked) {
		return lost, err
	}
	if err != nil {
		count = slices.IndexFunc(errs, func(err error) bool { return err != nil })
		j.unreadable = fmt.Errorf("history cannot expire until it has been read back: %w", err)
	}
	if count > 0 {
		j.note.Released, j.note.Serial = due[count-1].End()-1, p.Serial
	}
	return p.Through + 1, nil
}

func (j *job) checkSegment(ctx context.Context, s checkpoint.Segment) error {
	return j.archive.CheckSegment(ctx, &j.settings.Archive, s)
}

// firstLacking returns the first position that must be uploaded, or uploaded again.
func (j *job) firstLacking(ctx context.Context, own *checkpoint.Manifest, thorough bool) (order.Position, error) {
	p := j.order.Progress
	if p.From == 0 || p.From > p.Through {
		return p.Through + 1, nil
	}
	lacking, err := j.archive.Lacking(ctx, archive.Range{First: p.Through, Last: p.Through})
	switch {
	case err != nil || len(lacking) == 0 && !thorough:
		return p.Through + 1, err
	case len(lacking) > 0 && p.Through < own.Oldest:
		return 0, fmt.Errorf("the bucket has lost history through position %d, which the cluster no longer retains: "+
			"put the objects back, or run `ledgerlog archive repair` to go on without them", p.Through)
	}
	if lacking, err = j.archive.Lacking(ctx, archive.Range{First: max(p.From, own.Oldest), Last: p.Through}); err != nil {
		return 0, err
	} else if len(lacking) > 0 {
		return lacking[0].First, nil
	}
	trusted := slices.DeleteFunc(own.Held(), func(s checkpoint.Segment) bool { return !isArchived(s, &p) })
	missing, err := j.firstMissingBlob(ctx, trusted)
	return cmp.Or(missing, p.Through+1), err
}

// holdsSnapshot reports whether the bucket still has the latest snapshot, if there is one.
// A thorough check covers that snapshot's kept receipts, which the next snapshot takes over unread.
func (j *job) holdsSnapshot(ctx context.Context, thorough bool) (bool, error) {
	last := j.order.Progress.Snapshot
	if last.Entry == 0 {
		return true, nil
	}
	held, err := j.archive.HasSnapshotFrom(ctx, archive.Moment{Position: last.Position, Entry: last.Entry})
	if err != nil || !held || !thorough {
		return held, err
	}
	missing, err := j.firstMissingBlob(ctx, j.previousSnapshot(ctx).Thinned())
	return missing == 0, err
}

// firstMissingBlob returns the position of the first segment whose blob is absent, or zero. It asks for the newest
// blobs one by one, which also finds those that are too short. A listing covers the rest, and any that cannot be read.
func (j *job) firstMissingBlob(ctx context.Context, segments []checkpoint.Segment) (order.Position, error) {
	older := max(len(segments)-archive.ListingPage, 0)
	unlisted, err := j.archive.Unlisted(ctx, segments[:older])
	if err != nil {
		return 0, err
	}
	segments = append(unlisted, segments[older:]...)
	requests := 1
	if j.config.Streams > 1 {
		requests = archive.Parallelism // each moves one byte
	}
	errs := j.checkEach(ctx, requests, segments, func(ctx context.Context, s checkpoint.Segment) error { return j.archive.CheckBlobExists(ctx, s.Ref) })
	var unreadable []checkpoint.Segment
	var lost order.Position
	for i := 0; i < len(errs) && lost == 0; i++ {
		if archive.IsLost(errs[i]) {
			lost = segments[i].First
		} else if errs[i] != nil {
			unreadable = append(unreadable, segments[i])
		}
	}
	if unlisted, err = j.archive.Unlisted(ctx, unreadable); len(unlisted) > 0 {
		lost = unlisted[0].First
	}
	return lost, err
}

// withIdleTimeout is for reads of old objects. If those reads hang, they fail
// well before the primary would give the task up, so that new history is still uploaded.
func (j *job) withIdleTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if j.config.Sleep == nil {
		return ctx, func() {}
	}
	return j.meter.withIdleTimeout(ctx, stallIntervals*j.config.Interval/2)
}

// checkEach checks some old segments side by side.
func (j *job) checkEach(ctx context.Context, streams int, segments []checkpoint.Segment, check func(context.Context, checkpoint.Segment) error) []error {
	ctx, cancel := j.withIdleTimeout(ctx)
	defer cancel()
	errs := make([]error, len(segments))
	work.Parallel(streams, len(segments), func(_, i int) {
		errs[i] = context.Cause(ctx)
		if errs[i] == nil {
			errs[i] = retry(ctx, func() error { return check(ctx, segments[i]) })
		}
	})
	return errs
}

// firstLost is given the result of each segment's check, and returns the position of the first that is lost, or zero.
func firstLost(segments []checkpoint.Segment, errs []error) (order.Position, error) {
	for i, err := range errs {
		if archive.IsLost(err) {
			return segments[i].First, nil
		} else if err != nil {
			return 0, err
		}
	}
	return 0, nil
}
