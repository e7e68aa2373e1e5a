package storage

import (
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
)

// Each gap that is indexed becomes one run, which costs a file, its syncs, and later merges. So adjacent small
// segments are joined into one gap, and the work follows the number of ids and not the number of segments.

const (
	// A joined gap has at most maxJoinedIDs, and at most one leastGaps'th of history. A segment of the usual
	// size is larger than that, and is never joined.
	maxJoinedIDs = 1 << 18
	leastGaps    = 256
	// Segments are copied newest first. So the search for gaps ends after this many that have not arrived.
	maxAwaitedSegments = 256
	// It also ends after this many gaps, which is enough to show that indexing is behind.
	maxListedGaps = 64
)

// joinedIDs returns the size up to which the small segments of a history are joined.
func joinedIDs(oldest, end Position) int { return min(int(end-oldest)/leastGaps, maxJoinedIDs) }

// join adds an older gap to g if it is adjacent and the two have at most maxIDs. It reports whether it did.
func (g *gap) join(older *gap, maxIDs int) bool {
	if older.End() != g.First || g.Count+older.Count > maxIDs || g.listing().Thinned() || older.listing().Thinned() {
		return false
	}
	if g.parts == nil {
		*g = gap{Span: g.Span, parts: []*gap{new(*g)}}
	}
	g.parts = append(g.parts, older)
	g.First, g.Count, g.Size = older.First, g.Count+older.Count, g.Size+older.Size
	return true
}

// scanParts passes take the ids of a joined gap, oldest first.
func (s *Store) scanParts(g *gap, take func([][16]byte)) error {
	for _, part := range slices.Backward(g.parts) {
		if err := s.scanGap(part, take); err != nil {
			return err
		}
	}
	return nil
}

// copiedGaps lists the gaps in the index whose segments have all arrived for an install, newest first.
func (s *Store) copiedGaps(own *History, target *OpenCheckpoint, fresh InMemorySegments) (ready []*gap) {
	m, held := target.Contents, target.held
	var last *gap
	lastArrived, awaited := false, 0
	for i := range s.uncovered(len(held), func(i int) segment.Span { return held[i].Span }) {
		each := held[i]
		if own.differsAt(each.Span) {
			continue
		}
		next := &gap{Span: each.Span, ref: each.Ref, kept: each.Kept, contents: fresh[each.Ref]}
		if last == nil || !last.join(next, joinedIDs(m.Oldest, m.End())) {
			if lastArrived {
				ready = append(ready, last)
			}
			last, lastArrived = next, true
		}
		if !s.blobs.Has(each.Ref) {
			lastArrived = false
			awaited++
		}
		if awaited > maxAwaitedSegments || len(ready) == maxListedGaps {
			return ready
		}
	}
	if lastArrived {
		ready = append(ready, last)
	}
	return ready
}
