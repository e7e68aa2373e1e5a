package storage

import (
	"errors"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
)

// The id index says which positions it covers, but not which history those positions belonged to. An
// index that outlived its history would call committed ids absent, and their retries would be paid again.
// So the store keeps this invariant. Every id in the index comes from one of three sources:
//
//   - the segments of the newest committed checkpoint, which two replicas have computed;
//   - what the present Appender has added after that checkpoint;
//   - the segments of the latest target of an install.
//
// This file has a function for each event that ends a source: the start of a process, a new target, an
// install, and a rollback. Each removes the ids whose segments the new history does not list by hash, and
// does so durably before that history is adopted. A committed checkpoint is never replaced by one that
// contradicts it: see [ErrReplaced].
//
// A segment that the new history has thinned has no hash left to compare. Its ids stay if the segment was
// confirmed, and both histories list a later segment: two histories that have parted do not meet again.

// forgetEarlierProcess runs when the index has been opened, on a history that ends at a checkpoint. No peer
// has confirmed what an earlier process executed after that checkpoint.
func (s *Store) forgetEarlierProcess(index *idindex.Index, end Position) error {
	if _, target := s.newestAndTarget(); target != nil {
		return errors.Join(index.ForgetOwn(uint64(end)), index.TruncateRuns(uint64(max(end, target.Contents.End()))))
	}
	return index.Truncate(uint64(end))
}

// sampleRecords is how many ids are read to check one run. Nearly every partition has one among so many.
const sampleRecords = 256

// forgetOtherHistory discards an index whose files do not match a checkpoint. Such files were put there by hand.
func (s *Store) forgetOtherHistory(m *checkpoint.Manifest) error {
	defer s.blobs.CloseFiles() // most of those segments will not be read again
	matches, err := s.Index().Matches(uint64(m.Oldest), uint64(m.End()), func(end uint64) ([][16]byte, error) {
		return s.idsBefore(m, Position(end))
	})
	if matches || err != nil {
		return err
	}
	s.options.Probe("store: index of another history discarded")
	s.options.Repairs.Record("index", "this id index describes another history; it is made again from the segments")
	return s.Index().Truncate(0)
}

// idsBefore returns the ids of a checkpoint's last few records before a position. It returns none if they are damaged.
func (s *Store) idsBefore(m *checkpoint.Manifest, end Position) (ids [][16]byte, err error) {
	holder := m.SealedFrom(end - 1)[0]
	count := min(int(end-holder.First), sampleRecords)
	err = holder.File(s.blobs).Read(end-Position(count), count, 2*count*segment.MaxRecordBytes, func(b segment.Block) ([]byte, bool) {
		block := make([][16]byte, b.Skip+b.Count)
		rest, ok := s.format.DecodeIDs(block, b.Data)
		ids = append(ids, block[b.Skip:]...)
		return rest, ok
	})
	if IsDamage(err) || err == nil && len(ids) < count {
		return nil, nil
	}
	return ids, err
}

// differsAt reports whether h has some of the positions of a target's segment, but not that segment. The
// segment must not be indexed before the install: the target may be on another branch of the log, and its ids would
// replace those of h. Execution retires any run that covers the positions it takes later, even one that is still being written.
func (h *History) differsAt(theirs segment.Span) bool {
	if theirs.First >= h.End() || theirs.End() <= h.FirstID() {
		return false
	}
	return theirs.First < h.FirstID() || theirs.First >= h.OpenStart() || h.segmentAt(theirs.First).Span != theirs
}

// setTarget makes a checkpoint the target of the install. The caller holds s.writing.
func (s *Store) setTarget(next *OpenCheckpoint) error {
	sources := next.held
	if from, differs := next.firstUnshared(s.lastTarget, allConfirmed); differs && from >= next.Contents.End() {
		// The last target was only longer, so its ids can stay.
		later := slices.IndexFunc(s.lastTarget, func(each checkpoint.Segment) bool { return each.First == from })
		sources = slices.Concat(sources, s.lastTarget[later:])
	} else if differs {
		s.indexing.Lock() // until the target has changed, so that no more is indexed of the last target
		defer s.indexing.Unlock()
		if err := s.Index().TruncateRuns(uint64(from)); err != nil {
			return err
		}
	}
	if err := checkpoint.Mark(s.fs, next.marker(true)); err != nil {
		return err
	}
	s.lastTarget = sources
	s.mu.Lock()
	defer s.mu.Unlock()
	s.checkpoints.target = next
	return nil
}

// forgetUnshared removes the ids that a checkpoint, which is about to be installed, is not known to
// share. The caller holds s.writing, and s.indexing for writing.
func (s *Store) forgetUnshared(next *OpenCheckpoint) error {
	if from, differs := next.firstUnshared(s.lastTarget, allConfirmed); differs {
		if err := s.Index().TruncateRuns(uint64(from)); err != nil {
			return err
		}
	}
	h := s.history.Load()
	written, confirmedEnd := listed(onDisk(h.held)), Position(0)
	if newest := s.Newest(); newest != nil {
		confirmedEnd = newest.Contents.End()
	}
	from, differs := next.firstUnshared(written, confirmedEnd)
	switch {
	case differs:
	case len(written) > 0:
		from = written[len(written)-1].End() // later records have no hash to compare
	default:
		from = h.FirstID()
	}
	from = max(from, next.Contents.FirstID())
	if from < confirmedEnd { // these ids may be from an earlier copy, which ForgetOwn would spare
		if err := s.Index().ForgetRuns(uint64(from), uint64(confirmedEnd)); err != nil {
			return err
		}
	}
	s.forgetThinnedSince(next)
	return s.Index().ForgetOwn(uint64(from))
}

// forgetThinnedSince retires the runs that have followed a later checkpoint in dropping ids which c still has.
func (s *Store) forgetThinnedSince(c *OpenCheckpoint) {
	s.Index().ForgetThinned(uint64(c.Contents.FirstRecord()), uint64(c.Contents.End()))
}

// forgetUnprovable runs before segments are deleted for an install. If the install will have to remove their ids,
// it does so now, or the disk would need room for two indexes. The caller holds s.writing.
func (s *Store) forgetUnprovable(set *checkpointSet, released []blob.Ref) error {
	if set.newest == nil || !slices.ContainsFunc(released, s.blobs.Has) {
		return nil
	}
	from, differs := set.target.firstUnshared(set.newest.held, allConfirmed)
	if !differs || from >= set.target.Contents.Oldest {
		return nil
	}
	s.options.Probe("store: index of released segments discarded")
	s.indexing.Lock()
	defer s.indexing.Unlock()
	return s.Index().TruncateRuns(uint64(from))
}

// forgetRolledBack removes the ids after the checkpoint to which history has just returned.
func (s *Store) forgetRolledBack() error {
	s.indexing.Lock()
	defer s.indexing.Unlock()
	if index := s.Index(); index != nil {
		return index.Truncate(uint64(s.history.Load().End()))
	}
	return nil
}

// firstUnlisted returns the start of the first of some segments that c has neither listed nor expired.
func (c *OpenCheckpoint) firstUnlisted(segments []checkpoint.Segment) (from Position, found bool) {
	return c.firstUnlistedAfter(segments, c.Contents.Oldest)
}

// allConfirmed stands for the end of the confirmed segments, if all are confirmed.
const allConfirmed = ^Position(0)

// firstUnshared returns the start of the first of a history's segments whose ids may differ from those that c holds at
// the same positions. The history's segments before confirmedEnd have been confirmed by a second replica.
func (c *OpenCheckpoint) firstUnshared(segments []checkpoint.Segment, confirmedEnd Position) (from Position, found bool) {
	sharedEnd := c.Contents.FirstID() // c holds no earlier id
	for _, each := range segments {
		if c.lists(each) {
			sharedEnd = max(sharedEnd, min(each.First, confirmedEnd, c.Contents.Oldest))
		}
	}
	return c.firstUnlistedAfter(segments, sharedEnd)
}

func (c *OpenCheckpoint) firstUnlistedAfter(segments []checkpoint.Segment, p Position) (from Position, found bool) {
	i := slices.IndexFunc(segments, func(each checkpoint.Segment) bool { return each.End() > p && !c.lists(each) })
	if i < 0 {
		return 0, false
	}
	return segments[i].First, true
}
