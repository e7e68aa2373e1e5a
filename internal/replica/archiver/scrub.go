package archiver

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/archive/bucket"
	"github.com/ledgerlog/ledgerlog/internal/archive/restore"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// A snapshot's batch reads back only the state and the blobs that are new. The scrubber vouches for the others, which the snapshot takes over:
//
//   - Each blob has a turn once in every [Config.ScrubPeriod], at a phase that its hash decides. An audit reads the blobs whose turns have come.
//   - Before a snapshot, the audit also reads each blob whose stamp is not the one with which that blob was last found intact.
//
// A task does a bounded part of that work, and the snapshot waits until none is left.

// scrubSlices is into how many passes, at most, the audits divide a period. With the default period, a pass is a minute's worth.
const scrubSlices = 1440

// An oldBlob is a blob that an earlier batch has verified, and that a restore to the archive's end, or to the next snapshot, needs.
type oldBlob struct {
	archive.Blob
	held  checkpoint.Segment // zero unless the next snapshot takes the blob over
	turn  time.Duration      // see [scrub.turnOf]
	stamp bucket.Stamp       // listed only before a snapshot
}

func (b *oldBlob) isHeld() bool    { return b.held.First != 0 }
func (b *oldBlob) isSegment() bool { return b.isHeld() && !b.held.Thinned() }

// A scrub is one task's share of the scrubber's work.
type scrub struct {
	*job
	beforeSnapshot bool

	cursor archive.ScrubCursor
	old    []*oldBlob           // in the order of their turns
	intact archive.IntactStamps // read only before a snapshot

	lost     *oldBlob // the first blob that is lost, and that the scrub has not mended
	finished bool     // the snapshot may take over all old blobs
	behind   bool     // there is more to read than one task does
}

func (s *scrub) run(ctx context.Context, own *checkpoint.Manifest) error {
	stored, err := s.loadCursor(ctx)
	if err != nil || !s.choosePass(stored) {
		return err
	}
	if err := s.findOld(ctx, own); err != nil || s.lost != nil {
		return err
	}
	compared := false
	if s.beforeSnapshot {
		if compared, err = s.compareStamps(ctx); err != nil {
			return err
		}
	}
	queue := s.queue()
	share := shareOf(queue)
	passed, failure := s.readBack(ctx, sizesOf(blobsOf(share)), func(ctx context.Context, i int) error { return s.check(ctx, share[i]) })
	if archive.IsLost(failure) {
		s.lost, failure = queue[passed], nil
	} else if failure != nil && queue[passed].isHeld() {
		failure = fmt.Errorf("%w; if only this object fails, delete it, and the cluster uploads it again", failure)
	}
	if err := errors.Join(failure, s.save(ctx, stored, queue, passed)); err != nil || s.lost != nil {
		return err
	}
	// A pass that began before a backup was asked for leaves out the blobs that have since become due.
	s.finished = passed == len(queue) && compared && s.cursor.SettingsVersion >= s.sealedSettings.Version
	s.behind = passed < len(queue) || s.beforeSnapshot && !s.finished
	return nil
}

func (j *job) loadCursor(ctx context.Context) (archive.ScrubCursor, error) {
	ctx, cancel := j.withIdleTimeout(ctx)
	defer cancel()
	c, err := j.archive.ScrubCursor(ctx, archive.ScrubEpoch{Restarts: j.settings.Archive.Restarts, Began: j.order.Age})
	if err == nil && c.Goal > j.order.Age+c.Offset {
		c.Offset = c.Goal - j.order.Age
		err = j.archive.SaveScrubCursor(ctx, c)
	}
	return c, err
}

// choosePass continues a pass that is unfinished, or else begins one. It reports whether that pass is worth a task's time.
func (s *scrub) choosePass(stored archive.ScrubCursor) bool {
	s.cursor = stored
	if stored.Done < stored.Goal {
		return true
	}
	now, period := s.order.Age+stored.Offset, s.config.ScrubPeriod
	s.cursor.Done, s.cursor.Goal, s.cursor.SettingsVersion = max(stored.Done, now-period), now, s.settings.Version
	return s.beforeSnapshot || now-stored.Goal >= period/scrubSlices
}

// findOld lists what the next snapshot takes over. Unless that snapshot is about to be made,
// it adds all else that the latest one needs, and keeps only the blobs that are due.
func (s *scrub) findOld(ctx context.Context, own *checkpoint.Manifest) error {
	listed := map[archive.Blob]bool{}
	add := func(b archive.Blob, held checkpoint.Segment) {
		if turn := s.turnOf(b); (s.beforeSnapshot || s.isDue(turn)) && !listed[b] {
			s.old, listed[b] = append(s.old, &oldBlob{Blob: b, held: held, turn: turn}), true
		}
	}
	takesOver := s.takesOver(ctx, &s.order.Progress)
	for _, held := range own.Held() {
		if takesOver(held) {
			add(archive.Blob{In: s.archive, Ref: held.Ref}, held)
		}
	}
	switch {
	case s.beforeSnapshot:
	case archive.IsLost(s.previousErr):
		s.lost = new(oldBlob) // the snapshot's descriptor or manifest
	case s.previousErr != nil:
		return s.previousErr
	default:
		for _, b := range restore.SnapshotBlobs(s.archive, s.previous) {
			add(b, checkpoint.Segment{})
		}
	}
	slices.SortStableFunc(s.old, func(a, b *oldBlob) int { return cmp.Compare(a.turn, b.turn) })
	return nil
}

// turnOf returns a blob's last turn by the goal of the pass.
func (s *scrub) turnOf(b archive.Blob) time.Duration {
	goal, period := s.cursor.Goal, s.config.ScrubPeriod
	phase := time.Duration(binary.LittleEndian.Uint64(b.Hash[:]) % uint64(period))
	return goal - (goal+period-phase)%period
}

func (s *scrub) isDue(turn time.Duration) bool { return turn > s.cursor.Done }

// queue returns the blobs that are due, and then any others that a snapshot would take over without a stamp.
func (s *scrub) queue() []*oldBlob {
	var due, unstamped []*oldBlob
	for _, b := range s.old {
		if s.isDue(b.turn) {
			due = append(due, b)
		} else if s.beforeSnapshot && !s.intact.Has(b.Blob) {
			unstamped = append(unstamped, b)
		}
	}
	return append(due, unstamped...)
}

// shareOf returns the start of a queue that one task reads.
func shareOf(queue []*oldBlob) []*oldBlob {
	return queue[:countWithin(sizesOf(blobsOf(queue)), maxBatchBytes)]
}

// compareStamps forgets the stamps that have changed. That takes a request for every 1,000 blobs ever archived,
// so a task that cannot finish the queue lists only its own share, and reports that it has not compared.
func (s *scrub) compareStamps(ctx context.Context) (compared bool, err error) {
	ctx, cancel := s.withIdleTimeout(ctx)
	defer cancel()
	if s.intact, err = s.archive.IntactStamps(ctx, s.cursor.ScrubEpoch); err != nil {
		return false, err
	}
	queue := s.queue()
	listed := shareOf(queue)
	compared = len(listed) == len(queue)
	if compared {
		listed = s.old
	}
	stamps, err := s.archive.Stamps(ctx, blobsOf(listed))
	if err != nil {
		return false, err
	}
	for i, b := range listed {
		b.stamp = stamps[i]
	}
	if compared {
		s.intact = s.intact.Unchanged(blobsOf(listed), stamps)
	}
	return compared, nil
}

// check reads a blob back. It uploads lost receipts again itself, since they have no descriptor, and so need no batch.
func (s *scrub) check(ctx context.Context, b *oldBlob) error {
	if b.isSegment() {
		err := s.checkSegment(ctx, b.held)
		// Only a restore to another position needs the descriptor, so one that cannot be read stops no snapshot.
		if answered := err == nil || archive.IsLost(err) || errors.Is(err, archive.ErrForked); answered || concerns(err, b.Blob) {
			return err
		}
	}
	err := b.In.CheckBlob(ctx, b.Ref)
	if archive.IsLost(err) && b.isHeld() && b.held.Thinned() {
		if err = b.In.Upload(ctx, s.blobs, b.Ref); err == nil {
			err = b.In.CheckBlob(ctx, b.Ref)
		}
	}
	return err
}

// save records that the first blobs of a queue are intact. It writes nothing for a pass that has had nothing to read.
func (s *scrub) save(ctx context.Context, stored archive.ScrubCursor, queue []*oldBlob, passed int) error {
	ctx, cancel := s.withIdleTimeout(ctx)
	defer cancel()
	if s.beforeSnapshot && len(queue) > 0 {
		for _, b := range queue[:passed] {
			s.intact.Add(b.Blob, b.stamp)
		}
		if err := s.archive.SaveIntactStamps(ctx, s.cursor.ScrubEpoch, s.intact); err != nil {
			return err
		}
	}
	if passed < len(queue) && s.isDue(queue[passed].turn) {
		s.cursor.Done = queue[passed].turn - 1
	} else {
		s.cursor.Done = s.cursor.Goal
	}
	if s.cursor == stored || len(queue) == 0 && stored.Done >= stored.Goal {
		return nil
	}
	return s.archive.SaveScrubCursor(ctx, s.cursor)
}

// minStampGain is how many times larger than the stored stamps a batch must be, for its verifier to rewrite those stamps.
// The blobs of a smaller batch are read once more, before the next snapshot.
const minStampGain = 32

// stampNew is called before a verifier reads some blobs back. It returns a function to call if they are intact.
// After any failure, those blobs only lack stamps.
func (j *job) stampNew(ctx context.Context, own *checkpoint.Manifest, blobs []archive.Blob) (save func()) {
	storedBytes := int64(len(own.Expired)+len(own.Segments)) * archive.IntactStampBytes
	if len(blobs) == 0 || !j.order.Batch.hasSnapshot() && sizeOf(blobs) < minStampGain*storedBytes {
		return func() {}
	}
	cursor, cursorErr := j.loadCursor(ctx)
	limited, cancel := j.withIdleTimeout(ctx)
	defer cancel()
	stamps, stampsErr := j.archive.Stamps(limited, blobs)
	return func() {
		ctx, cancel := j.withIdleTimeout(ctx)
		defer cancel()
		intact, err := j.archive.IntactStamps(ctx, cursor.ScrubEpoch)
		if cmp.Or(cursorErr, stampsErr, err) != nil {
			return
		}
		for i, b := range blobs {
			intact.Add(b, stamps[i])
		}
		_ = j.archive.SaveIntactStamps(ctx, cursor.ScrubEpoch, intact)
	}
}

func blobsOf(old []*oldBlob) (blobs []archive.Blob) {
	for _, b := range old {
		blobs = append(blobs, b.Blob)
	}
	return blobs
}
