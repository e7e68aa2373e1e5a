// Package archived connects package history to an archive. It reads old records and posting lists from the bucket, and writes those lists.
//
//	LOG/lists.FORMAT-LEVEL/LAST-FIRST-STAMP-PAGES   says that a list is complete; the name is the list's descriptor
//	LOG/lists.FORMAT-tail-LEVEL/…                   the same below level 0; see tail.go
//	LOG/lists.FORMAT/LAST-FIRST-STAMP-PART          a part of that list
//
// The lists are made from the records alone, so any replica may write any of them. Start with [Reader], and then read [Builder].
package archived

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/postings"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
)

const (
	// parallelRequests is how many requests one step of a read has under way.
	parallelRequests = 16
	// listedNames is how many descriptors one listing adds to the cache.
	listedNames = 256
	// noSegment stands for the position of a next segment that the archive does not have.
	noSegment order.Position = math.MaxUint64
)

var (
	errOtherBucket = errors.New("the bucket at the archive's URL is not the one that the cluster has written to")
	// ErrNotBegun refuses a read that the archive can settle only after its first upload. A client retries.
	ErrNotBegun = errors.New("the archive's first upload has not finished: try again later, or see `ledgerlog status`")
	// ErrUnverified refuses to read a segment beyond the log's progress, which another branch of the log may have written.
	ErrUnverified = errors.New("that history expired before the cluster had verified the archive's copy: see `ledgerlog status`")
)

// A Reader implements [history.Archive] for one step of a read.
type Reader struct {
	Context context.Context
	Archive archive.Archive
	// Mark is that of the archive's origin, as the log has it. It is zero until the first upload is verified.
	Mark uint64
	// Through is how far the log says that history is archived. Anything later has expired only by an operator's leave.
	Through order.Position
	// Log tells this branch's bucket from a copy, and says which ranges the cluster has skipped. Another branch may have written segments there since.
	Log       *statemachine.Archive
	Cache     *Cache
	Scheduler work.Scheduler

	hashes *checkpoint.Index // see [Reader.Confirm]
}

// judged returns the archive without the objects that the log's hashes show to be another branch's.
func (r Reader) judged() archive.Archive { return r.Archive.JudgedBy(r.hashes) }

// cached returns the archive, with its small reads going through the cache.
func (r Reader) cached() archive.Archive {
	return archive.Archive{Bucket: cachingBucket{r.Archive.Bucket, r.Cache}, Log: r.Archive.Log}.JudgedBy(r.hashes).ReadBy(r.Log)
}

// checkMark is called before anything is concluded from an absence. An unmounted directory would lack everything.
// So would a restored log's archive before its origin is written, since only the origin leads to the predecessor's history.
func (r Reader) checkMark() error {
	if r.Mark == 0 {
		return ErrNotBegun
	}
	origin, err := r.Archive.Origin(r.Context)
	if err == nil && origin.Mark != r.Mark {
		err = errOtherBucket
	}
	return err
}

// Span implements [history.Archive].
func (r Reader) Span(p order.Position) (postings.Range, error) {
	s, err := r.locate(p)
	return s.Range, err
}

// locate finds the segment that has a position, by its name if it can.
func (r Reader) locate(p order.Position) (cachedSegment, error) {
	if s, ok := r.Cache.segmentAt(p); ok {
		return s, nil
	}
	ranges, err := r.judged().OwnRanges(r.Context, p, listedNames)
	if err != nil {
		return cachedSegment{}, err
	}
	log, holder := r.Archive.Log, r.judged()
	if len(ranges) == 0 || ranges[0].First > p {
		next, err := r.cached().SegmentFrom(r.Context, p)
		if errors.Is(err, archive.ErrNotArchived) {
			return cachedSegment{}, cmp.Or[error](r.checkGivenUp(p, noSegment), &storage.ExpiredError{Oldest: noSegment})
		}
		if err != nil {
			return cachedSegment{}, r.noteLoss(err)
		}
		if next.First > p {
			return cachedSegment{}, cmp.Or[error](r.checkGivenUp(p, next.First), &storage.ExpiredError{Oldest: next.First})
		}
		ranges, log = []archive.Range{next.Range}, next.Log
		holder = holder.Earlier(archive.Relative{Log: log, Shared: next.Last})
	}
	if ranges, err = holder.OutsideGaps(r.Context, ranges); err != nil {
		return cachedSegment{}, err
	}
	var found []cachedSegment
	for _, each := range ranges {
		if r.isVerified(log, postings.Range(each)) {
			found = append(found, cachedSegment{postings.Range(each), log})
		}
	}
	if len(found) > 0 && found[0].First <= p {
		r.Cache.segments.add(found)
		return found[0], nil
	}
	if last := r.Log.Memory.SkippedWithin(ranges[0].First, ranges[0].Last); last != 0 && log == r.Archive.Log {
		return cachedSegment{}, &storage.ExpiredError{Oldest: max(last, p) + 1}
	}
	return cachedSegment{}, cmp.Or(r.checkMark(), ErrUnverified)
}

// isVerified reports whether the cluster vouches for the objects of a log that cover a range.
func (r Reader) isVerified(log vsr.LogID, covered postings.Range) bool {
	return log != r.Archive.Log || covered.Last <= r.Through && r.Log.Memory.SkippedWithin(covered.First, covered.Last) == 0
}

// checkGivenUp is given a position that the bucket lacks, and that of the next segment. It returns nil only
// if the history between was given up. No read may call history expired on any other ground.
func (r Reader) checkGivenUp(p, next order.Position) error {
	if err := r.checkMark(); err != nil {
		return err
	}
	return r.noteLoss(r.confirmAbsence(func() error {
		return r.judged().CheckGivenUp(r.Context, archive.Range{First: p, Last: next - 1}, r.Through)
	}))
}

// noteLoss is given the error of any read through the cache. If an object is damaged, missing or another branch's, it
// clears the cache, which would otherwise serve those bytes even after the object has been mended.
func (r Reader) noteLoss(err error) error {
	if errors.Is(err, archive.ErrForked) {
		r.Cache.clear()
	}
	if !archive.IsLost(err) {
		return err
	}
	r.Cache.clear()
	return fmt.Errorf("%w: run `ledgerlog archive verify`", err)
}

// Read implements [history.Archive].
func (r Reader) Read(from order.Position, limit, maxBytes int, decode segment.Decoder) error {
	found, err := r.locate(from)
	if err != nil {
		return err
	}
	holder := r.cached()
	if found.value != holder.Log {
		holder = holder.Earlier(archive.Relative{Log: found.value, Shared: found.Last}) // a log does not know its predecessors' signatures
	}
	s, err := holder.Segment(r.Context, archive.Range(found.Range))
	if err == nil {
		err = holder.File(r.Context, s).Read(from, limit, maxBytes, decode)
	}
	if errors.Is(err, segment.ErrDamaged) {
		err = &archive.ObjectError{Name: holder.BlobName(s.Blob), Err: archive.ErrDamaged}
	}
	if err = r.noteLoss(err); !archive.IsLost(err) {
		return err
	}
	if _, gone := r.locate(from); gone != nil {
		return gone // the segment has been pruned since it was cached
	}
	return err
}

// SegmentAfter implements [history.Archive].
func (r Reader) SegmentAfter(time int64) (_ postings.Range, found bool, _ error) {
	if r.Mark == 0 {
		return postings.Range{}, false, ErrNotBegun
	}
	s, absentFrom, err := r.cached().SearchTime(r.Context, time, r.Parallel)
	switch {
	case errors.Is(err, archive.ErrNotArchived):
		return postings.Range{}, false, r.checkGivenUp(absentFrom, noSegment)
	case err != nil:
		err = r.noteLoss(err)
	case absentFrom < s.First && s.FirstTime > time: // an absent record may be later than the time too
		err = r.checkGivenUp(absentFrom, s.First)
	}
	return postings.Range(s.Range), err == nil, err
}

// PrunedBefore implements [history.Archive].
func (r Reader) PrunedBefore(p order.Position, time int64) (bool, error) {
	var last int64
	err := r.confirmAbsence(func() (err error) {
		last, err = r.judged().TimeOfPruned(r.Context, p)
		return err
	})
	return err == nil && last != 0 && last < time, r.noteLoss(err)
}

// Parallel implements [history.Archive].
func (r Reader) Parallel(pieces int, do func(piece int)) {
	r.Scheduler.Parallel("reads of the archive", parallelRequests, pieces, func(_, piece int) { do(piece) })
}
