package storage

import (
	"fmt"
	"iter"
	"sort"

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

// nextGaps returns the newest gaps that can be indexed, up to limit. A gap can't be indexed while its
// segment is damaged.
func (s *Store) nextGaps(h *History, limit int) (gaps []*gap) {
	if s.indexed(h) {
		return nil
	}
	if !s.covers(h.open.First, h.open.End()) {
		return []*gap{{Span: h.open.Span, image: &h.open}}
	}
	_, target := s.newestAndTarget()
	for i := range s.uncovered(len(h.held), func(i int) segment.Span { return h.held[i].Span }) {
		each := h.held[i]
		if image := each.image.Load(); image != nil {
			gaps = append(gaps, &gap{Span: each.Span, image: image})
		} else if ref := *each.ref.Load(); s.blobs.Has(ref) {
			next := &gap{Span: each.Span, ref: ref, kept: each.kept}
			if n := len(gaps); n == 0 || !gaps[n-1].join(next, joinedIDs(h.Oldest(), h.End())) {
				gaps = append(gaps, next)
			}
		} else if target.dropped(each.listing()) {
			break // this segment will not be repaired, so only the install can complete the index
		}
		if len(gaps) == limit {
			break
		}
	}
	return gaps
}

// whyUnindexed returns the error for a search that the index can't answer.
func (s *Store) whyUnindexed(h *History) error {
	for _, each := range s.damaged().segments {
		if each.First >= h.FirstID() && each.image.Load() == nil && !s.covers(each.First, each.End()) {
			return fmt.Errorf("%w (the id index needs it)", ErrDamaged)
		}
	}
	return ErrBusy
}
