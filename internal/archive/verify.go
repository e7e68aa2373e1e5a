package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// A Report is what [Inventory.Verify] has found.
type Report struct {
	Skipped   order.Position // the history through here was left to an earlier verification
	Records   int64          // that were read and found intact
	Replayed  int64          // those of them that were executed again
	Cuts      []Cut          // among those, with the digests that history gives
	Inherited []Inheritance  // whose records are among those
	Problems  []error
}

// A Cut is a cut's digest, computed from the archive.
type Cut struct {
	ID       ledger.ID
	Position order.Position
	Digest   [32]byte
}

// errInconsistent reports objects that are intact, but contradict each other or the ledger's rules.
var errInconsistent = errors.New("the archive is inconsistent")

// A verifier walks an archive in the order of positions.
type verifier struct {
	Inventory
	Report
	scratch *blob.Store
	onCut   func(ledger.ID, ledger.CutPage, *ledger.Accounts) // may be nil

	replay     *statemachine.Replay // nil from a gap or a problem until the next snapshot
	replayedTo order.Position
	read       map[string]bool             // the names of blobs, whether intact or not
	blobAt     map[order.Position]blob.Ref // of each segment so far, by its first position
	previous   Segment                     // the last whose descriptor was read

	newest   *checkpoint.Index // of the newest intact snapshot, or nil
	newestAt Moment
}

// Verify checks every object against its hash, and that no descriptor is missing. It executes all history again, inherited or not,
// from each snapshot to the next, and compares every outcome, balance, hold and cut's digest. Damage is a problem
// in the report, and an outage is an error. The scratch store needs room for one snapshot's accounts. Without that store, nothing is executed.
func (v Inventory) Verify(ctx context.Context, scratch *blob.Store, reached func(order.Position)) (Report, error) {
	return v.VerifyFrom(ctx, 0, scratch, func(p order.Position, _ *Report) { reached(p) })
}

// VerifyFrom goes on with a verification that has reached a position. It begins at the last snapshot before that position,
// and reads none of the history before that snapshot. So reached is given the report so far, whose problems and cuts a later verification would miss.
func (v Inventory) VerifyFrom(ctx context.Context, start order.Position, scratch *blob.Store, reached func(order.Position, *Report)) (Report, error) {
	w := verifier{Inventory: v, scratch: scratch, read: map[string]bool{}, blobAt: map[order.Position]blob.Ref{}}
	if err := w.note(w.judgeByNewestSnapshot(ctx)); err != nil {
		return w.Report, err
	}
	losses, err := w.AllLosses(ctx)
	for _, loss := range losses {
		w.Problems = append(w.Problems, loss.Err())
	}
	if err := w.note(err); err != nil {
		return w.Report, err
	}
	if len(v.Snapshots) == 0 {
		w.Problems = append(w.Problems, ErrNoSnapshot)
	}
	_, err = v.Origin(ctx)
	if err := w.note(err); err != nil {
		return w.Report, err
	}
	if err := w.note(v.checkNewestAccess(ctx)); err != nil {
		return w.Report, err
	}
	if err := w.checkMarkers(ctx); err != nil {
		return w.Report, err
	}
	w.checkOverlaps()
	w.Inherited, err = v.Inheritances(ctx)
	if err := w.note(err); err != nil {
		return w.Report, err
	}
	err = nil
	if scratch != nil {
		w.replay, err = v.Load(ctx, scratch, &checkpoint.Manifest{Oldest: 1})
	}
	if err == nil {
		err = w.walk(ctx, w.skipTo(start, w.steps()), reached)
	}
	return w.Report, err
}

// skipTo drops the steps before the last snapshot that precedes a position.
func (w *verifier) skipTo(start order.Position, steps []step) []step {
	for i, s := range slices.Backward(steps) {
		if s.segment == nil && s.through < start {
			w.Skipped = s.through
			return steps[i:]
		}
	}
	return steps
}

// walk takes the steps in order, while the next segments download.
func (w *verifier) walk(ctx context.Context, steps []step, reached func(order.Position, *Report)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ahead := make([]*prefetch, len(steps))
	for i, begun := 0, 0; i < len(steps); i++ {
		for ; begun < min(i+prefetchedSegments, len(steps)); begun++ {
			if s := steps[begun]; s.segment != nil {
				ahead[begun] = s.from.prefetch(ctx, *s.segment)
			}
		}
		var err error
		if s := steps[i]; s.segment == nil {
			err = w.checkSnapshot(ctx, s.from, s.snapshot, i == 0 && w.Skipped > 0)
		} else {
			err = w.checkSegment(s.from, *s.segment, ahead[i])
			ahead[i].cancel()
			ahead[i] = nil
		}
		if err := w.note(err); err != nil {
			return err
		}
		reached(steps[i].through, &w.Report)
	}
	return nil
}

// judgeByNewestSnapshot takes the hashes of the newest intact snapshot, and drops the gaps that they contradict.
func (w *verifier) judgeByNewestSnapshot(ctx context.Context) error {
	for _, at := range slices.Backward(w.Snapshots) {
		_, m, err := w.ManifestAt(ctx, at)
		if IsLost(err) {
			continue
		} else if err != nil {
			return err
		}
		w.newest, w.newestAt = w.IndexOf(ctx, m), at
		gaps, err := w.JudgedBy(w.newest).ownGaps(ctx, 0)
		if err != nil {
			return err
		}
		// An upload records its gap before its snapshot.
		w.Gaps = slices.DeleteFunc(slices.Clone(w.Gaps), func(r Range) bool {
			return r.Last <= at.Position && !slices.Contains(gaps, r) && !slices.Contains(w.implied, r)
		})
		break
	}
	return nil
}

// checkListed returns an error if an object has a segment that the newest snapshot contradicts. Nothing is compared with such an object.
func (w *verifier) checkListed(object string, s checkpoint.Sealed) error {
	if w.newest == nil || s.IsBlank() {
		return nil
	}
	verdict, err := w.newest.Judge(s)
	if verdict == checkpoint.Foreign {
		return naming(object, fmt.Errorf("%w: %s has another segment at position %d", errInconsistent, w.SnapshotName(w.newestAt), s.First))
	}
	return w.note(err)
}

// A step checks one segment or snapshot.
type step struct {
	from     Archive
	through  order.Position
	segment  *Range // nil for a snapshot
	snapshot Moment
}

// steps lists what is inherited and what is the log's own, in the order of positions. A snapshot follows the segment that ends at its position.
func (w *verifier) steps() []step {
	var segments, snapshots []step
	for _, part := range append(slices.Clone(w.Inherited), Inheritance{w.Inventory, Range{1, w.End()}}) {
		from := part.From.Archive
		for _, r := range part.From.Overlapping(part.Range) {
			if r.Last <= part.Last { // a log does not inherit a segment that its restore has cut in two
				segments = append(segments, step{from: from, through: r.Last, segment: &r})
			}
		}
		for _, at := range part.From.Snapshots {
			if part.First-1 <= at.Position && at.Position <= part.Last {
				snapshots = append(snapshots, step{from: from, through: at.Position, snapshot: at})
			}
		}
	}
	all := slices.Concat(segments, snapshots)
	slices.SortStableFunc(all, func(a, b step) int { return cmp.Compare(a.through, b.through) })
	return all
}

// checkMarkers reads the gaps and the ends of batches.
func (w *verifier) checkMarkers(ctx context.Context) error {
	var names []string
	for _, gap := range w.Gaps {
		if !slices.Contains(w.implied, gap) {
			names = append(names, w.gapName(gap))
		}
	}
	for _, end := range w.batches {
		names = append(names, w.momentName(batchesDir, end))
	}
	var mu sync.Mutex
	return inParallel(ctx, names, func(ctx context.Context, name string) error {
		_, err := readDescriptor[struct{}](ctx, w.Archive, name)
		mu.Lock()
		defer mu.Unlock()
		return w.note(err)
	})
}

// checkOverlaps finds segments that share a position, which no single branch of a log writes.
func (w *verifier) checkOverlaps() {
	for i := 1; i < len(w.Segments); i++ {
		if earlier, r := w.Segments[i-1], w.Segments[i]; r.First <= earlier.Last {
			w.Problems = append(w.Problems, naming(w.SegmentName(r), fmt.Errorf("%w: the segment overlaps %s", errInconsistent, w.SegmentName(earlier))))
		}
	}
}

// note records an error that is about the archive's contents, and returns any other.
func (w *verifier) note(err error) error {
	if !IsLost(err) && !errors.Is(err, errInconsistent) {
		return err
	}
	if !slices.ContainsFunc(w.Problems, func(known error) bool { return known.Error() == err.Error() }) {
		w.Problems = append(w.Problems, err)
	}
	return nil
}

func (w *verifier) checkSegment(from Archive, r Range, fetched *prefetch) error {
	replay := w.replayAt(r.First - 1)
	w.replay = nil
	s, err := fetched.descriptor()
	if err != nil {
		return err
	}
	if s.Log == w.previous.Log && s.FollowsAnother(w.previous.Anchor()) {
		w.Problems = append(w.Problems, naming(from.SegmentName(r), fmt.Errorf("%w: the segment follows another than %s", errInconsistent, from.SegmentName(w.previous.Range))))
	}
	if err := w.checkListed(from.SegmentName(r), s.Sealed()); err != nil {
		return err
	}
	w.previous = s
	w.read[from.BlobName(s.Blob)], w.blobAt[s.First] = true, s.Blob
	err = scan(fetched, from.BlobName(s.Blob), s.Listing(), func(block []ledger.StoredRecord) error {
		if replay != nil {
			if err := replay.Apply(block); err != nil {
				return fmt.Errorf("%w: %w", errInconsistent, err)
			}
			w.Replayed += int64(len(block))
		}
		w.Records += int64(len(block))
		return nil
	})
	if err == nil {
		w.replay, w.replayedTo = replay, r.Last
	}
	return err
}

// replayAt returns the replay if it has reached just this position, or else nil.
func (w *verifier) replayAt(p order.Position) *statemachine.Replay {
	if w.replay == nil || w.replayedTo != p {
		return nil
	}
	w.replay.Audits = true
	w.replay.OnCut = func(id ledger.ID, header ledger.CutPage, accounts *ledger.Accounts) {
		w.Cuts = append(w.Cuts, Cut{id, header.Position, header.Digest})
		if w.onCut != nil {
			w.onCut(id, header, accounts)
		}
	}
	return w.replay
}

// checkSnapshot reads none of the history that a snapshot holds if an earlier verification has passed that snapshot.
func (w *verifier) checkSnapshot(ctx context.Context, from Archive, at Moment, passed bool) error {
	_, m, err := from.ManifestAt(ctx, at)
	if err != nil {
		return err
	}
	last, lookErr := from.IndexOf(ctx, m).At(at.Position)
	if err := cmp.Or(w.note(lookErr), w.checkListed(from.SnapshotName(at), last)); err != nil {
		return err
	}
	held := from.Blobs(m.Held())
	if passed {
		for _, b := range held {
			w.read[b.Name()] = true
		}
	}
	if err := w.checkBlobs(ctx, append(from.State(m), held...)); err != nil {
		return err
	}
	if w.scratch != nil {
		state, loadErr := from.Load(ctx, w.scratch, m)
		if loadErr != nil {
			return loadErr
		}
		err = state.Check(w.replayAt(at.Position))
		w.replay, w.replayedTo = state, at.Position
	}
	for _, s := range m.Segments {
		if archived, ok := w.blobAt[s.First]; ok && archived != s.Ref {
			err = fmt.Errorf("the snapshot lists another segment at position %d", s.First)
		}
	}
	if err != nil {
		return naming(w.SnapshotName(at), fmt.Errorf("%w: %w", errInconsistent, err))
	}
	return nil
}

// checkBlobs reads side by side those of some blobs that have not been read yet.
func (w *verifier) checkBlobs(ctx context.Context, blobs []Blob) error {
	blobs = slices.DeleteFunc(blobs, func(b Blob) bool {
		read := w.read[b.Name()]
		w.read[b.Name()] = true
		return read
	})
	errs := make([]error, len(blobs))
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	sideBySide(len(blobs), func(i int) {
		errs[i] = blobs[i].In.CheckBlob(ctx, blobs[i].Ref)
		if errs[i] != nil && !IsLost(errs[i]) {
			cancel(errs[i]) // an outage would fail every other request too, and each slowly
		}
	})
	for _, err := range errs {
		if w.note(err) != nil {
			return context.Cause(ctx)
		}
	}
	return nil
}
