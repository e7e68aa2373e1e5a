package archive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// Copies of a bucket share its mark, and any of them may take its place at any time. So the progress alone does not show
// that the bucket at the URL has this branch's history. Either of two things in the replicated state does:
//
//   - The archive's last signature is one of the log's. A branch signs before it writes segments, and only after an audit.
//     If those signatures are lost, the last intact descriptor's count.
//   - The archive has the log's [statemachine.Anchor].
//
// A log has neither before cluster version 6.

const signaturesDir = "signatures"

// Sign records which branch is about to write segments. Only a signature's name matters, so one that is listed is not read.
func (a Archive) Sign(ctx context.Context, log *statemachine.Archive) error {
	own := log.Signatures()
	if len(own) == 0 {
		return nil
	}
	if listed, err := a.listPairs(ctx, signaturesDir, own[0][0], math.MaxInt); err != nil || slices.Contains(listed, own[0]) {
		return err
	}
	return publish(ctx, a, a.Dir(signaturesDir)+"/"+fmt.Sprintf(pairLayout, own[0][0], own[0][1]), struct{}{})
}

// A signer is the branch that has signed an archive last, as one log sees it.
type signer uint8

const (
	unsigned signer = iota
	thisBranch
	unknownBranch // another branch, or this one at a later entry than the log has executed
)

func (a Archive) lastSigner(ctx context.Context, log *statemachine.Archive) (signer, error) {
	switch listed, err := a.listPairs(ctx, signaturesDir, 0, math.MaxInt); {
	case len(listed) == 0:
		return unsigned, err
	case slices.Contains(log.Signatures(), listed[len(listed)-1]):
		return thisBranch, nil
	}
	return unknownBranch, nil
}

// CheckSigned returns [ErrForked] if another branch has signed the archive last, and the last segment is not the log's anchor.
// It is for a log that begins its archive afresh, and can compare nothing there.
func (a Archive) CheckSigned(ctx context.Context, log *statemachine.Archive, mark uint64) error {
	if by, err := a.lastSigner(ctx, log); by != unknownBranch {
		return err
	}
	anchor := log.AnchorIn(mark)
	last, err := a.Ranges(ctx, anchor.Last(), 2)
	if err != nil {
		return err
	} else if len(last) == 1 {
		return a.CheckAnchor(ctx, last[0], anchor)
	}
	return naming(a.Dir(signaturesDir), ErrForked)
}

// CheckAnchor returns [ErrForked] unless a segment is the one that an anchor names.
func (a Archive) CheckAnchor(ctx context.Context, r Range, anchor statemachine.Anchor) error {
	s, err := a.Segment(ctx, r)
	if err == nil && statemachine.AnchorOf(s.Last, s.Blob) != anchor {
		err = naming(a.SegmentName(r), ErrForked)
	}
	return err
}

// CheckOwn returns [ErrForked] if the history that a log has verified under a mark may be another branch's in this bucket.
// It does not judge what lies beyond the log's anchor, so it also serves a replica that lags, and a log's heir.
func (a Archive) CheckOwn(ctx context.Context, log *statemachine.Archive, mark uint64) error {
	anchor := log.AnchorIn(mark)
	if anchor.Last() == 0 {
		return nil
	}
	by, err := a.lastSigner(ctx, log)
	if err != nil || by == thisBranch {
		return err
	}
	found, err := a.inventoryAt(ctx, anchor.Last())
	if err != nil || len(Holes(Range{1, anchor.Last()}, found.Gaps)) == 0 { // all that history is pruned
		return err
	}
	for _, r := range found.Overlapping(Range{anchor.Last(), anchor.Last()}) {
		if err := a.CheckAnchor(ctx, r, anchor); !IsLost(err) {
			return err
		}
	}
	if by == unsigned {
		return a.checkLastDescriptor(ctx, log)
	}
	return naming(a.Dir(signaturesDir), ErrForked)
}

// checkLastDescriptor judges an archive that has no signatures of its own by those of its last intact descriptor.
func (a Archive) checkLastDescriptor(ctx context.Context, log *statemachine.Archive) error {
	listed, err := a.Ranges(ctx, 0, math.MaxInt)
	if len(listed) == 0 {
		return err // an empty archive has no branch
	}
	slices.Reverse(listed)
	last, _, err := a.firstIntact(ctx, listed)
	if err != nil || slices.ContainsFunc(log.Signatures(), func(own [2]uint64) bool { return slices.Contains(last.Signatures, own) }) {
		return err
	}
	return naming(a.Dir(signaturesDir), ErrForked)
}

// CheckContinuable is [Archive.CheckOwn] for a log that is about to write. A bucket that has lost the
// anchor will do if its intact descriptors end in one of a checkpoint's segments, because the rest can be uploaded again.
func (a Archive) CheckContinuable(ctx context.Context, own *checkpoint.Manifest, log *statemachine.Archive, mark uint64) error {
	foreign := a.CheckOwn(ctx, log, mark)
	if !errors.Is(foreign, ErrForked) {
		return foreign
	}
	same, err := a.lastOf(ctx, own.SealedFrom(own.FirstRecord()))
	if err != nil {
		return err
	}
	later, err := a.Ranges(ctx, same+1, ListingPage)
	if err != nil {
		return err
	}
	if _, found, err := a.firstIntact(ctx, later); err != nil || !found && len(later) < ListingPage {
		return err
	}
	return foreign
}
