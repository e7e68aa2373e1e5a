package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// Branches of a log share its id, and so its part of the bucket. A log vouches only for what it has verified, so
// whatever lies beyond its progress is either its own unfinished batch, or another branch's. While that history is held, a comparison
// tells. Afterwards only the log's announcement of the batch does. A branch whose comparison finds a foreign segment records a dispute,
// and never moves its progress past that segment. The branch that wrote the segment is past it, and goes on.
// That branch remembers having been past it when its progress is reset: see statemachine.Archive.VerifiedIn.

const disputesDir = "disputes"

// maxCompared is how many segments one comparison covers. That is one page of a listing, and far more than a batch.
const maxCompared = ListingPage

// CompareBranch returns an error unless all that the archive holds beyond a log's progress is part of a checkpoint's history.
// It returns the end of the last segment that it has found to be the checkpoint's, or zero.
func (a Archive) CompareBranch(ctx context.Context, own *checkpoint.Manifest, log statemachine.Archive) (compared order.Position, _ error) {
	verified := log.Progress.Through
	listed, err := a.Ranges(ctx, max(verified+1, own.FirstRecord()), maxCompared)
	if err != nil {
		return 0, err
	}
	for i, r := range listed {
		held := own.SealedFrom(r.First)
		if len(held) == 0 {
			return 0, beyondLog(a.SegmentName(r), own.End()-1)
		}
		ours := held[0]
		same := r == Range{ours.First, ours.End() - 1}
		if last := i == len(listed)-1 || listed[i+1].First >= own.End(); same && last { // branches never meet again
			s, err := a.Segment(ctx, r)
			if err != nil && !IsLost(err) {
				return 0, err
			} else if err == nil {
				same, compared = s.Blob == ours.Ref, r.Last
			}
		}
		if !same {
			return 0, a.dispute(ctx, own, listed[:i+1])
		}
	}
	at := Moment{own.End() - 1, own.Base.Index}
	snapshots, err := a.listMoments(ctx, snapshotsDir, max(at.Position, verified))
	if n := len(snapshots); n > 0 && snapshots[n-1].compare(at) > 0 {
		return 0, beyondLog(a.SnapshotName(snapshots[n-1]), at.Position)
	}
	return compared, err
}

// CheckAnnounced judges the segments between a verified position and the first that can be compared. The last of them
// decides, since branches never meet again. It returns that segment's end, or zero if there is none.
// It records no dispute, because a replica that lags may have yet to execute the announcement.
func (a Archive) CheckAnnounced(ctx context.Context, log *statemachine.Archive, mark uint64, held order.Position) (order.Position, error) {
	first := log.VerifiedIn(mark) + 1
	if first >= held {
		return 0, nil
	}
	listed, err := a.Ranges(ctx, first, math.MaxInt)
	for _, r := range slices.Backward(listed) {
		if r.First >= held {
			continue
		}
		s, err := a.Segment(ctx, r)
		if IsLost(err) {
			continue // no read can use it
		} else if err != nil {
			return 0, err
		} else if !log.VouchesFor(mark, r.Last, s.Blob) {
			return 0, naming(a.SegmentName(r), ErrForked)
		}
		return r.Last, nil
	}
	return 0, err
}

// CheckExpired is CheckAnnounced for the log that writes the archive. Nothing was announced before cluster version 6,
// and every batch since then is signed. So in an older archive that has no signature, only disputes can tell branches apart.
func (a Archive) CheckExpired(ctx context.Context, log *statemachine.Archive, origin Origin, held order.Position) (order.Position, error) {
	own, unannounced := a.CheckAnnounced(ctx, log, origin.Mark, held)
	if origin.Remembered || !errors.Is(unannounced, ErrForked) {
		return own, unannounced
	}
	if signed, err := a.listPairs(ctx, signaturesDir, 0, 1); err != nil || len(signed) > 0 {
		return 0, cmp.Or(err, unannounced)
	}
	listed, err := a.Ranges(ctx, log.VerifiedIn(origin.Mark)+1, math.MaxInt)
	for _, r := range listed {
		if r.First < held {
			own = r.Last
		}
	}
	return own, err
}

// beyondLog returns the error for an object that is later than all that a replica knows of its log.
func beyondLog(name string, end order.Position) error {
	return naming(name, fmt.Errorf("this is ahead of the log, which is at position %d; unless a replica only lags, %w", end, ErrForked))
}

// dispute records the first of some segments that is foreign. The last of them is known to be.
func (a Archive) dispute(ctx context.Context, own *checkpoint.Manifest, listed []Range) (err error) {
	foreign := listed[sort.Search(len(listed)-1, func(i int) bool {
		s, readErr := a.Segment(ctx, listed[i])
		if !IsLost(readErr) {
			err = cmp.Or(err, readErr)
		}
		return readErr == nil && s.Blob != own.SealedFrom(s.First)[0].Ref
	})]
	if err == nil {
		err = publish(ctx, a, a.Dir(disputesDir)+"/"+fmt.Sprintf(pairLayout, foreign.Last, foreign.First), foreign)
	}
	return cmp.Or(err, naming(a.SegmentName(foreign), ErrForked))
}

// VerifiedBy returns the last position that a branch of the log has ever verified in this archive.
func (a Archive) VerifiedBy(ctx context.Context, log statemachine.Archive) (order.Position, error) {
	origin, err := a.Origin(ctx)
	if IsLost(err) {
		return 0, nil
	}
	return log.VerifiedIn(origin.Mark), err
}

// Disputes lists the segments that begin after a position, and that some branch of the log has found to be foreign.
// A branch that has verified a position within a disputed segment has its own segment there, so an operator has moved the foreign one away.
func (a Archive) Disputes(ctx context.Context, after order.Position) ([]Range, error) {
	disputed, err := a.listRanges(ctx, disputesDir, after+1, math.MaxInt)
	return slices.DeleteFunc(disputed, func(r Range) bool { return r.First <= after }), err
}

// CheckUndisputed returns [ErrForked] if a disputed segment lies beyond a verified position, and begins before another position.
func (a Archive) CheckUndisputed(ctx context.Context, verified, before order.Position) error {
	disputed, err := a.Disputes(ctx, verified)
	if len(disputed) > 0 && disputed[0].First < before {
		return naming(a.SegmentName(disputed[0]), ErrForked)
	}
	return err
}

// CheckAdoptable returns [ErrForked] if the archive shows signs of another branch than a log that has a given end.
// A log that begins its archive afresh takes all expired history there for its own, so it must pass this check first.
func (a Archive) CheckAdoptable(ctx context.Context, verified, end order.Position) error {
	later, err := a.Ranges(ctx, end+1, 1)
	if err != nil {
		return err
	} else if len(later) > 0 {
		return beyondLog(a.SegmentName(later[0]), end)
	}
	return a.CheckUndisputed(ctx, verified, end+1)
}

// OwnedThrough shows a log to be past every dispute without a [statemachine.ArchiveMemory]. It compares the time of one later record that the log
// retains, from its oldest position on, or else with a kept receipt. It returns that record's position or zero. Audits then compare the bytes.
func (a Archive) OwnedThrough(ctx context.Context, oldest order.Position, read func(order.Position, int) ([]ledger.Record, error), lookUp LookUp) (order.Position, error) {
	disputed, err := a.Disputes(ctx, 0)
	if err != nil || len(disputed) == 0 {
		return 0, err
	}
	lastDisputed := disputed[len(disputed)-1].Last
	later, err := a.Ranges(ctx, max(oldest, lastDisputed), 1)
	if err != nil {
		return 0, err
	} else if len(later) == 0 {
		compared, err := a.compareReceipts(ctx, Range{lastDisputed, oldest - 1}, lookUp)
		if compared.own < lastDisputed {
			return 0, err // the branches may share the beginning of the disputed segment
		}
		return compared.own, err
	}
	s, err := a.Segment(ctx, later[0])
	if err != nil {
		return 0, err
	}
	own, err := read(s.Last, 0)
	if err != nil || len(own) == 0 || own[0].Time != s.LastTime {
		return 0, err
	}
	return s.Last, nil
}
