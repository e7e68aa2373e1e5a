package archiver

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/archive/bucket"
	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// These bound what a failure makes the next attempt read again, and how long history waits for expiry behind a backlog.
const (
	maxBatchBytes    = 512 << 20
	maxBatchSegments = statemachine.MaxAnnounced / 4
)

var (
	errOtherBucket = errors.New("this is not the bucket that another replica has written to: every replica must find the same objects at the URL; " +
		"if the archive has been emptied or replaced, run `ledgerlog archive repair`")
	errExpired = errors.New("the uploaded segments have expired meanwhile")
)

// A job is one task, as it runs on the lane.
type job struct {
	config     Config
	store      Store
	order      Message
	settings   statemachine.Settings
	checkpoint storage.Checkpoint       // this replica's newest that is confirmed; it is pinned
	oldest     storage.Position         // the first that this replica retains
	remembers  bool                     // see [statemachine.Machine.RemembersArchives]
	note       statemachine.ArchiveNote // what an uploader has found so far
	unreadable error                    // why the audit could not read back old history
	mend       []checkpoint.Segment     // archived segments that the audit has found lost, and that this batch uploads again
	blobs      *blob.Store
	freshMark  uint64 // for an archive that has none yet
	meter      *meter
	archive    archive.Archive // reached through the meter
	cancel     context.CancelFunc

	sealedSettings statemachine.Settings // of the checkpoint
	previous       *checkpoint.Manifest  // see previousSnapshot
	previousErr    error                 // why that manifest is empty
	unreadableBlob bool                  // a snapshot needs the object that stops history from expiring
	withheld       bool                  // the audit has not vouched for all that a snapshot would take over
	scrubBehind    bool                  // see [Message.ScrubBehind]
}

func (j *job) run(ctx context.Context, buckets *buckets, result *Message) (err error) {
	if j.meter.Bucket, err = buckets.get(j.settings.Archive.URL); err != nil {
		return err
	}
	own, err := checkpoint.Read(j.blobs, j.checkpoint.Manifest)
	if err != nil {
		return err
	}
	if j.sealedSettings, err = statemachine.DecodeSettings(own.Settings); err != nil {
		return err
	}
	if j.order.Stage == verifying {
		result.Progress, err = j.verify(ctx, own)
		return err
	}
	batch, segments := j.choose(ctx, own)
	result.Progress, err = j.audit(ctx, own, batch.hasSnapshot())
	if err != nil || result.Progress.Serial != 0 {
		return err
	}
	result.ScrubBehind = j.scrubBehind
	result.Backfill, err = j.backfill(ctx, own)
	j.unreadable = errors.Join(j.unreadable, err)
	if j.withheld {
		batch.Manifest = blob.Ref{}
		j.unreadable = errors.Join(j.unreadable, j.publishAccess(ctx, own)) // a revocation must not wait for the snapshot
	}
	if len(j.mend) > 0 {
		batch, segments = firstBatch(j.mend)
	}
	if batch != (Batch{}) {
		if result.Batch, err = j.upload(ctx, own, batch, segments); err == nil {
			j.note.Announce(segments)
		}
	} else {
		err = j.unreadable // which holds back only expiry and snapshots, so new history goes first
	}
	if j.remembers && j.note != (statemachine.ArchiveNote{Mark: j.note.Mark}) {
		result.Note = j.note
	}
	return err
}

// snapshotDue reports whether a checkpoint should become a snapshot. Segments don't show revocations or addresses,
// so a change of settings needs a snapshot. So does a gap, across which no restore can redo.
func (c *Config) snapshotDue(p *statemachine.ArchiveProgress, at vsr.Base, settingsVersion uint64) bool {
	last := &p.Snapshot
	outdated := settingsVersion > last.SettingsVersion || at.Age-last.Age >= c.SnapshotInterval
	return at.Index > last.Entry && (outdated || last.Position+1 < p.From)
}

// withSegments returns the progress once some consecutive segments are archived too.
func withSegments(p statemachine.ArchiveProgress, segments []checkpoint.Segment) statemachine.ArchiveProgress {
	for _, s := range segments {
		if s.End() <= p.Through+1 {
			continue // the segment is mended in place
		}
		if p.From == 0 || s.First != p.Through+1 {
			p.From = s.First
		}
		p.Through, p.ThroughAge = s.End()-1, s.LastAge
	}
	return p
}

// firstBatch returns as many of some consecutive segments as one batch takes.
func firstBatch(backlog []checkpoint.Segment) (batch Batch, segments []checkpoint.Segment) {
	for bytes := int64(0); len(segments) < min(len(backlog), maxBatchSegments) && bytes < maxBatchBytes; {
		next := backlog[len(segments)]
		batch.First, batch.End = backlog[0].First, next.End()
		segments, bytes = append(segments, next), bytes+next.Ref.Size
	}
	batch.Hurried = len(segments) < len(backlog)
	return batch, segments
}

// choose returns the next batch and its segments, or the zero Batch if there is nothing to do.
// After a failure the segments go alone, so that a snapshot that keeps failing holds back no history. The next batch tries that snapshot again.
func (j *job) choose(ctx context.Context, own *checkpoint.Manifest) (Batch, []checkpoint.Segment) {
	batch, segments := firstBatch(own.SealedFrom(max(j.order.Progress.Through+1, own.Oldest)))
	after := withSegments(j.order.Progress, segments)
	segmentsAlone := batch.Hurried || j.order.Problem != "" && len(segments) > 0
	if !segmentsAlone && (j.config.snapshotDue(&after, own.Base, j.sealedSettings.Version) || j.rosterHasChanged(ctx, own.Base)) {
		batch.Manifest = j.checkpoint.Manifest
	}
	return batch, segments
}

// upload copies the blobs of a batch, and returns that batch with the archive's mark.
func (j *job) upload(ctx context.Context, own *checkpoint.Manifest, batch Batch, segments []checkpoint.Segment) (_ Batch, err error) {
	if batch.Mark, err = j.findMark(ctx, own); err != nil {
		return batch, err
	}
	refs := j.archive.Blobs(segments)
	if batch.hasSnapshot() {
		after := withSegments(j.order.Progress, segments)
		refs = append(append(refs, j.snapshotBlobs(ctx, own, &after)...), archive.Blob{In: j.archive, Ref: batch.Manifest})
	}
	j.meter.plan(sizeOf(refs), batch.Hurried)
	errs := make([]error, j.streams(batch))
	work.Parallel(len(errs), len(refs), func(stream, i int) {
		if errs[stream] == nil {
			errs[stream] = refs[i].In.Upload(ctx, j.blobs, refs[i].Ref)
		}
	})
	return batch, cmp.Or(errs...)
}

// streams returns how many blobs of a batch move side by side. Only a backlog takes more than one, since the meter paces each stream alone.
func (j *job) streams(batch Batch) int {
	if !batch.Hurried {
		return 1
	}
	return max(j.config.Streams, 1)
}

// findMark returns the archive's mark. Only the first batch may give the archive one.
func (j *job) findMark(ctx context.Context, own *checkpoint.Manifest) (uint64, error) {
	if mark := j.order.Progress.Mark; mark != 0 {
		return mark, nil // the audit has checked it
	}
	origin, err := j.archive.Origin(ctx)
	if archive.IsLost(err) {
		origin, err = j.begin(ctx, own)
	}
	if err == nil && origin.Mark != j.note.Mark {
		j.note = statemachine.ArchiveNote{Mark: origin.Mark}
	}
	return origin.Mark, err
}

// begin judges the log's predecessors, and writes the origin that records the judgement.
func (j *job) begin(ctx context.Context, own *checkpoint.Manifest) (archive.Origin, error) {
	existing, err := j.archive.Ranges(ctx, 0, 1) // written under a lost origin, and so announced under another mark
	if err != nil {
		return archive.Origin{}, err
	}
	origin := archive.Origin{Mark: j.freshMark, Cluster: j.config.Cluster, Remembered: j.remembers && len(existing) == 0}
	chain, err := j.predecessors(ctx, own)
	if err == nil {
		chain, err = j.archive.TrimChain(ctx, chain, own, &j.settings.Archive)
	}
	if err != nil {
		return archive.Origin{}, err
	}
	if len(chain) > 0 {
		origin.Predecessor, origin.Shared = chain[0].Log.String(), chain[0].Shared
		for _, earlier := range chain[1:] {
			origin.Earlier = append(origin.Earlier, archive.Link{Log: earlier.Log.String(), Shared: earlier.Shared})
		}
		inherits, err := j.archive.Inheritable(ctx, chain)
		if err != nil {
			return archive.Origin{}, err
		}
		if inherits == 0 && j.order.Progress.Serial == 0 {
			inherits = origin.Shared // the URL came with the history, so the bucket should have had that history
		}
		origin.Inherits = &inherits
	}
	return j.archive.Begin(ctx, origin)
}

// predecessors returns the earlier logs, from the nearest on. Before cluster version 6 the settings name only the nearest, which the bucket may never have seen.
func (j *job) predecessors(ctx context.Context, own *checkpoint.Manifest) (chain []archive.Relative, _ error) {
	for _, before := range j.settings.Predecessors() {
		chain = archive.ExtendChain(chain, archive.Relative{Log: before.Log, Shared: before.Position})
	}
	if len(chain) == 0 {
		return nil, nil
	}
	last := chain[len(chain)-1]
	switch _, err := (archive.Archive{Bucket: j.archive.Bucket, Log: last.Log}).Origin(ctx); {
	case err == nil || errors.Is(err, archive.ErrDamaged):
		return chain, nil
	case !errors.Is(err, bucket.ErrMissing):
		return nil, err
	}
	shared := slices.DeleteFunc(own.Held(), func(s checkpoint.Segment) bool { return s.Thinned() || s.End()-1 > last.Shared })
	ancestor, err := j.archive.FindAncestor(ctx, chain, shared)
	if ancestor.Shared != 0 {
		chain = archive.ExtendChain(chain, ancestor)
	}
	return chain, err
}

// checkMark keeps an archive from being scattered over several places, such as a mount and the directory beneath it.
func (j *job) checkMark(ctx context.Context, mark uint64) error {
	origin, err := j.archive.Origin(ctx)
	if errors.Is(err, bucket.ErrMissing) || err == nil && origin.Mark != mark {
		return errOtherBucket
	}
	return err
}

func isArchived(s checkpoint.Segment, p *statemachine.ArchiveProgress) bool {
	return !s.Thinned() && p.From <= s.First && s.First <= p.Through
}

// previousSnapshot returns an empty manifest if the previous snapshot can't be read, which only costs time.
// It reads only once, so that a snapshot takes over no more than the audit has seen.
func (j *job) previousSnapshot(ctx context.Context) *checkpoint.Manifest {
	if last := j.order.Progress.Snapshot; last.Entry != 0 && j.previous == nil {
		ctx, cancel := j.withIdleTimeout(ctx)
		defer cancel()
		_, j.previous, j.previousErr = j.archive.ManifestAt(ctx, archive.Moment{Position: last.Position, Entry: last.Entry})
	}
	j.previous = cmp.Or(j.previous, new(checkpoint.Manifest))
	return j.previous
}

// verify reads a batch back, checks its segments against this replica's own checkpoint, and writes its descriptors.
func (j *job) verify(ctx context.Context, own *checkpoint.Manifest) (after statemachine.ArchiveProgress, err error) {
	batch, before := j.order.Batch, j.order.Progress
	segments := own.SealedFrom(batch.First)
	if end := slices.IndexFunc(segments, func(s checkpoint.Segment) bool { return s.First >= batch.End }); end >= 0 {
		segments = segments[:end]
	}
	if batch.First < batch.End && (len(segments) == 0 || segments[0].First != batch.First) {
		return after, errExpired
	}
	if err := j.checkMark(ctx, batch.Mark); err != nil {
		return after, err
	}
	after = withSegments(before, segments)
	after.Serial, after.Mark = before.Serial+1, batch.Mark

	var snapshot *checkpoint.Manifest
	var refs []archive.Blob
	if batch.hasSnapshot() {
		if snapshot, err = j.archive.Manifest(ctx, archive.Snapshot{Manifest: batch.Manifest}); err != nil {
			return after, err
		}
		refs = j.snapshotBlobs(ctx, snapshot, &after)
	}
	fresh := slices.Concat(j.archive.Blobs(segments), refs)
	saveStamps := j.stampNew(ctx, own, slices.DeleteFunc(slices.Clone(fresh), func(b archive.Blob) bool { return b.In != j.archive })) // without the state
	j.meter.plan(sizeOf(fresh), batch.Hurried)

	if snapshot != nil && snapshot.Oldest > after.Through+1 { // nothing is retained
		after.From, after.Through, after.ThroughAge = snapshot.Oldest, snapshot.Oldest-1, snapshot.Base.Age
	}
	if after.From > before.Through+1 {
		if err := j.publishGap(ctx, own, after.From); err != nil {
			return after, err
		}
	}
	if after.From > after.Through && after.Through > 0 { // an archive that has moved may end in a segment, which audits must look for
		last, err := j.archive.Ranges(ctx, after.Through, 1)
		if err != nil {
			return after, err
		} else if len(last) > 0 && last[0].Last == after.Through {
			after.From = last[0].First
		}
	}
	if err := j.publishSegments(ctx, own, segments); err != nil {
		return after, err
	}
	end := archive.Moment{Position: after.Through}
	if snapshot != nil {
		if after.Snapshot, err = j.verifySnapshot(ctx, snapshot, refs); err != nil {
			return after, err
		}
		end = archive.Moment{Position: after.Snapshot.Position, Entry: after.Snapshot.Entry}
	}
	if err := j.archive.EndBatch(ctx, end); err != nil {
		return after, err
	}
	saveStamps()
	if snapshot == nil {
		return after, nil
	}
	if before.Snapshot.Entry == 0 { // as after a repair
		if err := j.recordInheritedGaps(ctx, snapshot); err != nil {
			return after, err
		}
	}
	return after, j.planRestore(ctx, archive.Target{Position: end.Position})
}

// publishSegments writes the descriptors of some segments, and with them all that a restore needs beyond the last snapshot.
func (j *job) publishSegments(ctx context.Context, own *checkpoint.Manifest, segments []checkpoint.Segment) error {
	timeline, err := statemachine.TimelineOf(own)
	if err != nil {
		return err
	}
	if err := j.publishAccess(ctx, own); err != nil {
		return err
	}
	if len(segments) > 0 {
		if err := j.archive.Sign(ctx, &j.settings.Archive); err != nil {
			return err
		}
	}
	return j.stamping(own).PublishSegments(ctx, &j.settings.Archive, segments, j.streams(j.order.Batch), timeline...)
}

// publishAccess writes the revocations and the roster, if the previous snapshot lacks a change to them.
func (j *job) publishAccess(ctx context.Context, own *checkpoint.Manifest) error {
	if j.accessHasChanged(ctx, j.sealedSettings) || j.rosterHasChanged(ctx, own.Base) {
		return j.archive.PublishAccess(ctx, own)
	}
	return nil
}

// rosterHasChanged reports whether the previous snapshot lacks a change of the members, the standbys or the cluster version.
// Only the bucket has that snapshot's roster, so on a quiet log it is the periodic audit that notices.
func (j *job) rosterHasChanged(ctx context.Context, now vsr.Base) bool {
	previous := j.order.Progress.Snapshot.Entry
	if now.RosterAt.Index <= previous {
		return false
	}
	archived := j.previousSnapshot(ctx).Base.Roster
	upgraded := previous != 0 && now.Roster.Version != archived.Version
	return upgraded || now.Roster.Epoch != archived.Epoch
}

// accessHasChanged reports whether the previous snapshot lacks some revocations or addresses.
func (j *job) accessHasChanged(ctx context.Context, now statemachine.Settings) bool {
	if now.Version <= j.order.Progress.Snapshot.SettingsVersion {
		return false
	}
	archived, _ := statemachine.DecodeSettings(j.previousSnapshot(ctx).Settings) // without a snapshot, none are archived
	return now.Revoked != archived.Revoked || now.Directory != archived.Directory
}

// publishGap gives up the history before a position that has expired unarchived.
func (j *job) publishGap(ctx context.Context, own *checkpoint.Manifest, before storage.Position) error {
	reached := j.settings.Archive.VerifiedIn(j.order.Batch.Mark) // a copy of the bucket has the same mark, and may lack the end
	lastTime, _ := j.store.Past().TimeBound(before - 1)          // an unreadable record, which may be the reason for the skip, only leaves the time unknown
	if j.order.Progress.Snapshot.Entry != 0 {
		return j.stamping(own).PublishGap(ctx, reached, before, lastTime)
	}
	// A repair, a move or an audit lowers the progress, and leaves it without a snapshot. What the archive had reached until then is lost, not given up.
	found, err := j.archive.TakeInventory(ctx)
	if err != nil {
		return err
	}
	if err := j.stamping(own).PublishGap(ctx, max(reached, found.End()), before, lastTime); err != nil {
		return err
	}
	return j.archive.RecordEnd(ctx, min(reached, before-1))
}

func (j *job) verifySnapshot(ctx context.Context, m *checkpoint.Manifest, refs []archive.Blob) (s statemachine.ArchivedSnapshot, err error) {
	for _, ref := range refs {
		if err := ref.In.CheckBlob(ctx, ref.Ref); err != nil {
			return s, err
		}
	}
	settings, err := statemachine.DecodeSettings(m.Settings)
	if err != nil {
		return s, err
	}
	s = statemachine.ArchivedSnapshot{Entry: m.Base.Index, Position: m.End() - 1, Age: m.Base.Age, SettingsVersion: settings.Version}
	return s, j.archive.PublishSnapshot(ctx, j.order.Batch.Manifest, m)
}

func sizeOf(refs []archive.Blob) (bytes int64) {
	for _, ref := range refs {
		bytes += ref.Size
	}
	return bytes
}
