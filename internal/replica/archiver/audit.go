package archiver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// The log's progress says what the bucket once held. A bucket can lose objects later, as when it fails over to a mirror that lags.
// So an uploader audits the bucket before it builds on that progress. If the end is missing, the primary commits a lower
// progress. That stops the missing history from expiring, and ordinary batches then upload it again.
//
// Nor does the progress let history expire. The audit reads that history back once it is due, and only then is it released.
// So from cluster version 6, a loss before the end needs no lower progress: a batch of just the lost segments mends it in place.

// audit returns the progress to go back to or to resume at, or the zero progress if the bucket holds what the log says, apart from [job.mend].
// It looks at the archive's end. Before a snapshot, or if that end is missing, it looks for all that is retained.
// It then reads back the history that is due to expire, and the blobs that the scrubber wants.
func (j *job) audit(ctx context.Context, own *checkpoint.Manifest, beforeSnapshot bool) (none statemachine.ArchiveProgress, _ error) {
	p := j.order.Progress
	if p.Mark == 0 {
		if err := j.checkBranch(ctx, own); err != nil {
			return none, err
		}
		return j.resume(ctx, own)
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
		if held, err := j.holdsSnapshot(ctx); err != nil {
			return none, err
		} else if held {
			lost := j.scrubOld(ctx, own, beforeSnapshot)
			if lost == nil {
				return none, nil
			} else if lost.isSegment() {
				next = lost.held.First
			}
		}
	}
	if next <= p.Through {
		if j.mend, err = j.lostRun(ctx, own, next); len(j.mend) > 0 || err != nil {
			return none, err
		}
	}
	if err := j.archive.RecordEnd(ctx, p.Through); err != nil {
		return none, err
	}
	return statemachine.ArchiveProgress{Serial: p.Serial + 1, Mark: p.Mark, From: p.From, Through: next - 1}, nil
}

// scrubOld returns the first old blob that the scrubber finds lost, or nil. Any other failure only withholds a snapshot.
func (j *job) scrubOld(ctx context.Context, own *checkpoint.Manifest, beforeSnapshot bool) *oldBlob {
	s := scrub{job: j, beforeSnapshot: beforeSnapshot}
	var err error
	if beforeSnapshot {
		err = j.checkOtherLogs(ctx)
	}
	if err == nil && !j.unreadableBlob {
		if err = s.run(ctx, own); err != nil {
			err = fmt.Errorf("no backup can succeed until the archive has been read back: %w", err)
		}
	}
	j.unreadable = errors.Join(j.unreadable, err)
	j.withheld, j.scrubBehind = beforeSnapshot && !s.finished, s.behind
	return s.lost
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
		ownThrough, err = j.checkExpired(ctx, origin, own, forgotten)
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
func (j *job) checkExpired(ctx context.Context, origin archive.Origin, own *checkpoint.Manifest, forgotten bool) (ownThrough order.Position, err error) {
	log, held := &j.settings.Archive, own.FirstRecord()
	unverified := archive.Range{First: log.VerifiedIn(origin.Mark) + 1, Last: held - 1}
	if ownThrough, err = j.judged(own).LastListed(ctx, unverified); ownThrough != 0 || err != nil {
		return ownThrough, err
	}
	if !origin.Remembered && !j.store.Past().ForgetsIDs() {
		isClosed := func(id ledger.ID) bool { return j.store.Past().Closes(id) }
		err = j.archive.CheckReceipts(ctx, unverified, j.store.LookupScoped, isClosed)
	}
	if err == nil && !origin.Remembered && !forgotten && log.SkipThrough >= unverified.First {
		err = j.archive.CheckSkipped(ctx, log, origin.Mark, unverified, j.store.LookupScoped)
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
	sizes := sizesOf(j.archive.Blobs(due))
	sizes = sizes[:countWithin(sizes, 2*maxBatchBytes)] // more than a batch adds, so expiry catches up
	count, err := j.readBack(ctx, sizes, func(ctx context.Context, i int) error { return j.checkSegment(ctx, due[i]) })
	switch {
	case archive.IsLost(err):
		return due[count].First, nil
	case errors.Is(err, archive.ErrForked):
		return 0, err
	case err != nil:
		j.unreadable = fmt.Errorf("history cannot expire until it has been read back: %w", err)
		j.unreadableBlob = concerns(err, archive.Blob{In: j.archive, Ref: due[count].Ref})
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
	return p.Through + 1, nil
}

// holdsSnapshot reports whether the bucket still has the latest snapshot's descriptor, if there is a snapshot.
func (j *job) holdsSnapshot(ctx context.Context) (bool, error) {
	last := j.order.Progress.Snapshot
	if last.Entry == 0 {
		return true, nil
	}
	return j.archive.HasSnapshotFrom(ctx, archive.Moment{Position: last.Position, Entry: last.Entry})
}

// withIdleTimeout is for reads of old objects. If those reads hang, they fail
// well before the primary would give the task up, so that new history is still uploaded.
func (j *job) withIdleTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if j.config.Sleep == nil {
		return ctx, func() {}
	}
	return j.meter.withIdleTimeout(ctx, stallIntervals*j.config.Interval/2)
}

// countWithin returns how many of some old blobs one task reads, given their sizes.
func countWithin(sizes []int64, maxBytes int64) (count int) {
	for bytes := int64(0); count < min(len(sizes), archive.ListingPage) && bytes < maxBytes; count++ {
		bytes += sizes[count]
	}
	return count
}

// readBack checks some old blobs side by side, given their sizes. It returns how many precede the first that fails, and that failure.
func (j *job) readBack(ctx context.Context, sizes []int64, check func(ctx context.Context, i int) error) (int, error) {
	if len(sizes) == 0 {
		return 0, nil
	}
	var bytes int64
	for _, size := range sizes {
		bytes += size
	}
	backlog := Batch{Hurried: bytes > maxBatchBytes || len(sizes) > maxBatchSegments}
	j.meter.plan(bytes, backlog.Hurried)
	ctx, cancel := j.withIdleTimeout(ctx)
	defer cancel()
	errs := make([]error, len(sizes))
	attempt := func(i int) {
		errs[i] = context.Cause(ctx)
		if errs[i] == nil {
			errs[i] = retry(ctx, func() error { return check(ctx, i) })
		}
	}
	// Nothing counts after a blob that fails, so every later task begins with that blob, and should read no other.
	attempt(0)
	if errs[0] == nil {
		work.Parallel(j.streams(backlog), len(sizes)-1, func(_, i int) { attempt(i + 1) })
	}
	if i := slices.IndexFunc(errs, func(err error) bool { return err != nil }); i >= 0 {
		return i, errs[i]
	}
	return len(sizes), nil
}

func sizesOf(blobs []archive.Blob) (sizes []int64) {
	for _, b := range blobs {
		sizes = append(sizes, b.Size)
	}
	return sizes
}
