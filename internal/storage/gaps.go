package storage

import (
	"fmt"
	"iter"
	"slices"
	"sort"

	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
)

// uncovered yields the number of each segment that the index does not cover, newest first. There are count
// consecutive segments, and spanOf describes them. Each step is a binary search, so covered segments
// are not visited.
func (s *Store) uncovered(count int, spanOf func(i int) segment.Span) iter.Seq[int] {
	return func(yield func(int) bool) {
		for count > 0 {
			last := spanOf(count - 1)
			if s.covers(last.First, last.End()) {
				count = sort.Search(count-1, func(i int) bool { return s.covers(spanOf(i).First, last.End()) })
			}
			count--
			if count < 0 || !yield(count) {
				return
			}
		}
	}
}

// nextGap returns the newest gap that can be indexed, or nil. A gap can't be indexed while its
// segment is damaged.
func (s *Store) nextGap(h *History) *gap {
	if s.indexed(h) {
		return nil
	}
	if !s.covers(h.open.First, h.open.End()) {
		return &gap{Span: h.open.Span, image: &h.open}
	}
	_, target := s.newestAndTarget()
	for i := range s.uncovered(len(h.sealed), func(i int) segment.Span { return h.sealed[i].Span }) {
		each := h.sealed[i]
		if image := each.image.Load(); image != nil {
			return &gap{Span: each.Span, image: image}
		}
		if ref := *each.ref.Load(); s.blobs.Has(ref) {
			return &gap{Span: each.Span, ref: ref}
		}
		if target.expired(each.End()) {
			break // this segment will not be repaired, so only the install can complete the index
		}
	}
	return nil
}

// whyUnindexed returns the error for a search that the index can't answer.
func (s *Store) whyUnindexed(h *History) error {
	for _, each := range s.damaged().segments {
		if each.First >= h.Oldest() && each.image.Load() == nil && !s.covers(each.First, each.End()) {
			return fmt.Errorf("%w (the id index needs it)", ErrDamaged)
		}
	}
	return ErrBusy
}

const (
	// Copied segments are indexed in groups, and each group becomes one run of the index. A segment of
	// the usual size is a group by itself. Small segments are joined until a group has maxJoinedIDs, or a
	// leastGroups'th of history. So the work follows the number of ids, and not the number of segments.
	maxJoinedIDs = 1 << 18
	leastGroups  = 256
	// Segments arrive newest first. So the search for groups ends after this many that have not arrived.
	maxAwaitedSegments = 256
	// It also ends after this many groups, which is enough to show that indexing is behind.
	maxListedGroups = 64
)

// joinedIDs returns the size up to which a checkpoint's small segments are joined for indexing.
func joinedIDs(m *checkpoint.Manifest) int {
	return min(int(m.End()-m.Oldest)/leastGroups, maxJoinedIDs)
}

// A gapGroup is adjacent gaps, newest first.
type gapGroup struct {
	gaps    []*gap
	ids     int
	bytes   int64
	awaited bool // one of its segments is not on the disk yet
}

// accepts reports whether the next older gap belongs in the group. limit is the most ids to join.
func (g *gapGroup) accepts(next segment.Span, limit int) bool {
	return len(g.gaps) == 0 || next.End() == g.gaps[len(g.gaps)-1].First && g.ids+next.Count <= limit
}

// copiedGroups lists the groups of a checkpoint's segments that have arrived and are not indexed, newest first.
func (s *Store) copiedGroups(m *checkpoint.Manifest, fresh InMemorySegments) (ready []gapGroup) {
	var group gapGroup
	awaited := 0
	for i := range s.uncovered(len(m.Segments), func(i int) segment.Span { return m.Segments[i].Span }) {
		each := m.Segments[i]
		if !group.accepts(each.Span, joinedIDs(m)) {
			if !group.awaited {
				ready = append(ready, group)
			}
			group = gapGroup{}
		}
		if !s.blobs.Has(each.Ref) {
			group.awaited = true
			awaited++
		}
		if awaited > maxAwaitedSegments || len(ready) == maxListedGroups {
			return ready
		}
		group.gaps = append(group.gaps, &gap{Span: each.Span, ref: each.Ref, contents: fresh[each.Ref]})
		group.ids += each.Count
		group.bytes += each.Size
	}
	if len(group.gaps) > 0 && !group.awaited {
		ready = append(ready, group)
	}
	return ready
}

// indexGroup adds the ids of a group to the index, as if they were one segment's.
func (s *Store) indexGroup(group gapGroup) error {
	oldest := group.gaps[len(group.gaps)-1]
	return s.Index().ScanSegment(uint64(oldest.First), group.ids, func(take func([][16]byte)) error {
		for _, g := range slices.Backward(group.gaps) {
			if err := s.scanGap(g, take); err != nil {
				return err
			}
		}
		return nil
	})
}
