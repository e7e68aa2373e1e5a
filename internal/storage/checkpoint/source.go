package checkpoint

import (
	"slices"
	"sort"

	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
)

// A Source is anywhere that blobs can be read from, such as a [blob.Store]. It need not be
// trusted, because a segment's reader verifies every block.
type Source interface {
	ReadAt(ref blob.Ref, b []byte, offset int64) error
}

// File returns a reader of a segment, wherever its blob is.
func (s Segment) File(source Source) segment.File {
	return segment.File{Span: s.Span, Fetch: func(offset int64, length int) ([]byte, error) {
		b := make([]byte, length)
		return b, source.ReadAt(s.Ref, b, offset)
	}}
}

// SealedFrom is the feed of sealed segments. It lists the segment that holds a position, and all later ones,
// as far as they still have their records. A consumer keeps its own position, asks the newest confirmed checkpoint,
// and has missed records if the first segment begins after that position. Every replica gives the same list.
func (m *Manifest) SealedFrom(p order.Position) []Segment {
	from := func(list []Segment) []Segment {
		return list[sort.Search(len(list), func(i int) bool { return list[i].End() > p }):]
	}
	if p >= m.Oldest {
		return from(m.Segments) // without a copy
	}
	return slices.Concat(from(m.Expired[len(m.Thinned()):]), m.Segments)
}
