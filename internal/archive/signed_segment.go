package archive

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

// signature.go ties a bucket to a log, but a copy's objects may also be mixed into the right bucket. So each segment's
// descriptor has its writer's signature too. Branches share the segments from before their fork, and a branch
// that finds such a segment signed by another adds its own signature, while it can still compare that segment.

// ReadBy returns the archive for a branch's old reads. [Archive.Segment] then refuses another branch's descriptor of verified history, where no hash decides.
func (a Archive) ReadBy(log *statemachine.Archive) Archive {
	a.reader, a.serves = log, true
	return a
}

// signedByOthers reports whether a descriptor has signatures, and none is a branch's own.
func (s Segment) signedByOthers(log *statemachine.Archive) bool {
	return len(s.Signatures) > 0 && !slices.ContainsFunc(s.Signatures, log.MayHaveSigned)
}

// displacesOwn reports whether a descriptor is another branch's, although this branch has archived those positions.
func (s Segment) displacesOwn(log *statemachine.Archive) bool {
	return s.First <= log.Progress.Through && log.Memory.SkippedWithin(s.First, s.Last) == 0 && s.signedByOthers(log)
}

// timedSegmentFrom is [Archive.SegmentFrom] for a search by time. Another branch's times say nothing of the reader's history.
// So such a segment is passed over where the reader has skipped history, and is later than any time beyond the reader's progress or hashes.
func (a Archive) timedSegmentFrom(ctx context.Context, p order.Position) (Segment, error) {
	for {
		s, err := a.SegmentFrom(ctx, p)
		if a.reader == nil || s.Log != a.Log || err != nil && !errors.Is(err, ErrForked) {
			return s, err
		}
		foreign := err != nil || s.signedByOthers(a.reader)
		skipped := a.reader.Memory.SkippedWithin(s.First, s.Last)
		switch {
		case foreign && s.First > a.reader.Progress.Through || a.hashes != nil && s.First >= a.hashes.End():
			s.FirstTime, s.LastTime = math.MaxInt64, math.MaxInt64
			return s, nil
		case !foreign || skipped == 0:
			return s, err
		}
		p = max(s.Last, skipped) + 1
	}
}

// latestSignature returns a list of one signature, or none before cluster version 6.
func latestSignature(log *statemachine.Archive) [][2]uint64 {
	own := log.Signatures()
	return own[:min(len(own), 1)]
}

// countersign is given a stored descriptor whose segment a branch has found to be its own. It makes sure that the branch's old reads accept that descriptor.
func (a Archive) countersign(ctx context.Context, s Segment, log *statemachine.Archive) error {
	if !s.signedByOthers(log) {
		return nil
	}
	if own := latestSignature(log); len(own) > 0 {
		s.Signatures = append(s.Signatures, own...)
	} else {
		s.Signatures = nil // this branch cannot sign yet, and every branch accepts a descriptor that is not signed
	}
	name := a.SegmentName(s.Range)
	text := encodeDescriptor(name, s)
	if err := a.Bucket.Replace(ctx, name, bytes.NewReader(text), int64(len(text))); err != nil {
		return naming(name, err)
	}
	stored, err := a.Segment(ctx, s.Range)
	if err == nil && stored.signedByOthers(log) {
		err = naming(name, ErrForked)
	}
	return err
}
