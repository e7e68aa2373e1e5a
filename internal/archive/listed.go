package archive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// A checkpoint has the hash of every segment that its log has sealed, so it tells that log's objects from a copy's, one by one.
// Only history that was thinned before cluster version 7, and has had no backfill, is left to signature.go and signed_segment.go.

// JudgedBy returns the archive as one branch of the log sees it. [Archive.Segment] then refuses a descriptor that
// the index contradicts, searches by position pass over such names, and no other branch's gap explains an absence.
func (a Archive) JudgedBy(hashes *checkpoint.Index) Archive {
	a.hashes, a.judgedThrough = hashes, math.MaxInt64
	return a
}

// Earlier returns a predecessor's archive, judged as this one is through the last position that the two logs share.
func (a Archive) Earlier(log Relative) Archive {
	return Archive{Bucket: a.Bucket, Log: log.Log, serves: a.serves, hashes: a.hashes, judgedThrough: log.Shared}
}

// IndexOf returns the index of one of the archive's snapshots. The context is for the index's later reads.
func (a Archive) IndexOf(ctx context.Context, snapshot *checkpoint.Manifest) *checkpoint.Index {
	state := a.StateAt(snapshot.Base.Age)
	return snapshot.Index(func(ref blob.Ref) ([]byte, error) { return state.ReadBlob(ctx, ref) })
}

// Sealed returns the segment as an index would list it.
func (s Segment) Sealed() checkpoint.Sealed {
	return checkpoint.Sealed{First: s.First, Fingerprint: s.Anchor()}
}

func (a Archive) judge(s checkpoint.Sealed) (checkpoint.Verdict, error) {
	if a.hashes == nil || s.Last() > a.judgedThrough {
		return checkpoint.Unlisted, nil
	}
	return a.hashes.Judge(s)
}

// judgeName compares only a segment's positions.
func (a Archive) judgeName(r Range) (checkpoint.Verdict, error) {
	return a.judge(checkpoint.Sealed{First: r.First, Fingerprint: checkpoint.BlankThrough(r.Last)})
}

// checkListed returns [ErrForked] if a descriptor is another branch's.
func (a Archive) checkListed(s Segment) error {
	verdict, err := a.judge(s.Sealed())
	if verdict == checkpoint.Foreign || err == nil && verdict == checkpoint.Unlisted && a.reader != nil && s.displacesOwn(a.reader) {
		return naming(a.SegmentName(s.Range), ErrForked)
	}
	if err == nil && a.awaitsHash(s.Range) {
		return naming(a.SegmentName(s.Range), ErrNoHashYet)
	}
	return err
}

// awaitsHash reports whether an old read must wait for a backfill. No backfill takes in history that the reader has skipped.
func (a Archive) awaitsHash(r Range) bool {
	skipped := a.reader != nil && a.reader.Memory.SkippedWithin(r.First, r.Last) != 0
	return a.serves && !skipped && a.hashes != nil && a.hashes.AwaitsBackfill(r.Last)
}

// ErrNoHashYet refuses an old read of history from before cluster version 7. The backfill follows the chain of hashes, and so
// exposes a copy's segment that signatures alone would let pass.
var ErrNoHashYet = errors.New("the log has yet to take in that segment's hash: try again, and if this lasts, see `ledgerlog status`")

// OwnRanges is [Archive.Ranges] without the names that show a segment to be another branch's. It returns none only if there is no other.
func (a Archive) OwnRanges(ctx context.Context, from order.Position, limit int) (own []Range, _ error) {
	for asked := limit; ; asked *= 16 {
		listed, err := a.Ranges(ctx, from, asked)
		for i := 0; i < len(listed) && len(own) < limit && err == nil; i++ {
			var verdict checkpoint.Verdict
			verdict, err = a.judgeName(listed[i])
			if errors.Is(err, checkpoint.ErrHashPending) && len(own) > 0 {
				return own, nil // the caller may need no later segment
			} else if verdict != checkpoint.Foreign {
				own = append(own, listed[i])
			}
		}
		if err != nil {
			return nil, err
		} else if len(own) > 0 || len(listed) < asked {
			return own, nil
		}
	}
}

// ErrInGap refuses a segment that no hash vouches for, at positions that the archive has given up.
var ErrInGap = errors.New("the archive has a gap there, so a pruning is unfinished, or the segment is a copy's; " +
	"if you have put the log's own segment back, delete that gap's object")

// OutsideGaps returns some of this log's segments, up to the first that has no hash and lies in a gap. It fails if that leaves none.
// History that was given up before cluster version 7 never gets hashes, so only its gap shows that a segment there is not the log's.
func (a Archive) OutsideGaps(ctx context.Context, segments []Range) ([]Range, error) {
	if len(segments) == 0 || a.hashes == nil || !a.hashes.HasTable() || a.hashes.IsComplete() {
		return segments, nil
	}
	var gaps []Range
	listed := false
	for i, r := range segments {
		verdict, err := a.judgeName(r)
		if err == nil && verdict == checkpoint.Unlisted && !listed {
			gaps, err = a.ownGaps(ctx, r.First)
			listed = true
		}
		switch {
		case err != nil:
			return nil, err
		case verdict != checkpoint.Unlisted || slices.Equal(Holes(r, gaps), []Range{r}):
		case i == 0:
			return nil, naming(a.SegmentName(r), ErrInGap)
		default:
			return segments[:i], nil
		}
	}
	return segments, nil
}

// ownGaps lists the gaps that end at a position or later, without those of other branches. A damaged gap counts, as its name says.
func (a Archive) ownGaps(ctx context.Context, from order.Position) ([]Range, error) {
	gaps, err := a.listRanges(ctx, gapsDir, from, math.MaxInt)
	if a.hashes == nil {
		return gaps, err
	}
	return slices.DeleteFunc(gaps, func(r Range) (foreign bool) {
		if err == nil {
			_, foreign, err = a.gap(ctx, r)
		}
		if IsLost(err) {
			err = nil
		}
		return foreign
	}), err
}

// gap reads a gap, and reports whether it ends in another branch's segment.
func (a Archive) gap(ctx context.Context, r Range) (gap Gap, foreign bool, _ error) {
	gap, err := readDescriptor[Gap](ctx, a, a.gapName(r))
	if err != nil || a.hashes == nil || gap.EndsIn.IsBlank() || r.Last > a.judgedThrough {
		return gap, false, err
	}
	foreign, err = a.hashes.Contradicts(gap.EndsIn)
	return gap, foreign || r.Last >= a.hashes.End(), err
}

// fingerprintThrough returns the fingerprint of the segment that ends at a position, or zero if the index has none.
func (a Archive) fingerprintThrough(last order.Position) (none checkpoint.Fingerprint, _ error) {
	if a.hashes == nil {
		return none, nil
	}
	s, err := a.hashes.At(last)
	if s.IsBlank() || s.Last() != last {
		return none, err
	}
	return s.Fingerprint, nil
}

// checkSameBranch returns an error if the hashes of a later snapshot contradict an earlier one. A part of them that is lost contradicts nothing.
func (a Archive) checkSameBranch(ctx context.Context, earlier, later *checkpoint.Manifest) error {
	last, err := a.IndexOf(ctx, earlier).At(earlier.End() - 1)
	var contradicted bool
	if err == nil && !last.IsBlank() {
		contradicted, err = a.IndexOf(ctx, later).Contradicts(last.Fingerprint)
	}
	if contradicted {
		name := func(m *checkpoint.Manifest) string { return a.SnapshotName(Moment{m.End() - 1, m.Base.Index}) }
		return fmt.Errorf("%w: %s and %s have different histories; move away the objects that a copy of the cluster has written", errInconsistent, name(earlier), name(later))
	} else if IsLost(err) {
		return nil
	}
	return err
}

// LastListed judges the segments within a range by the last intact one, since branches never meet again. It returns that
// segment's end if the hashes list the segment, [ErrForked] if they contradict it, and otherwise zero.
func (a Archive) LastListed(ctx context.Context, within Range) (order.Position, error) {
	if within.First > within.Last {
		return 0, nil
	}
	listed, err := a.Ranges(ctx, within.First, math.MaxInt)
	if err != nil {
		return 0, err
	}
	listed = slices.DeleteFunc(listed, func(r Range) bool { return r.First > within.Last })
	slices.Reverse(listed)
	last, found, err := a.firstIntact(ctx, listed)
	if !found {
		return 0, err
	}
	if verdict, err := a.judge(last.Sealed()); verdict != checkpoint.Listed {
		return 0, err
	}
	return last.Last, nil
}
