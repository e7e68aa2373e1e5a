package storage

import (
	"cmp"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
)

// The blob store keeps a set of marks: the blobs that are known to be corrupt or missing. The set is
// nearly always empty, and the functions here visit only its members. So their cost does not grow with
// history, which matters because a replica's loop calls them at every step.
//
// Invariant: every segment of history that the blob store lacks is marked. A read marks what it finds
// corrupt or gone, Resume marks what is missing at the start, and garbage collection marks what it
// deletes ahead of an install.

// A damageList is the marked blobs that the store needs.
type damageList struct {
	damageKey
	segments []*sealedSegment // all that are held and marked, oldest first
	refs     []blob.Ref       // the answer of Damaged
	released int              // how many of refs were deleted on purpose
}

// A damageKey is all that a damageList depends on.
type damageKey struct {
	version              uint64 // of the blob store's marks
	firstID, firstRecord Position
	newest, target       *OpenCheckpoint
	memory               *Corruption // identifies the Appender, which a rollback replaces
}

// Damaged lists the segments of history, and the blobs of the newest checkpoint, that are known to
// be corrupt or missing. A blob leaves the list as soon as the blob store holds it again.
func (s *Store) Damaged() []blob.Ref { return slices.Clone(s.damaged().refs) }

// DamagedCount returns len(s.Damaged()), without a copy.
func (s *Store) DamagedCount() int { return len(s.damaged().refs) }

// CorruptCount is DamagedCount without the sound segments that were deleted for an install which was then given up.
func (s *Store) CorruptCount() int {
	list := s.damaged()
	return len(list.refs) - list.released
}

func (s *Store) damaged() *damageList {
	// The marks are read first. A blob that was collected before then is in no later checkpoint.
	marks := s.blobs.Marks()
	newest, target := s.newestAndTarget()
	h := s.history.Load()
	key := damageKey{version: marks.Version, firstID: h.FirstID(), firstRecord: h.FirstRecord(), newest: newest, target: target, memory: h.corruption}
	if last := s.damage.Load(); last != nil && last.damageKey == key {
		return last
	}

	list := &damageList{damageKey: key, segments: markedSegments(marks, newest, h)}
	if newest != nil {
		list.refs = slices.DeleteFunc(slices.Clone(newest.StateBlobs), func(ref blob.Ref) bool { return !marks.Has(ref) })
	}
	for _, each := range list.segments {
		if !target.dropped(each.listing()) {
			list.refs = append(list.refs, *each.ref.Load())
		}
	}
	for _, ref := range list.refs {
		if marks.Released(ref) {
			list.released++
		}
	}
	s.damage.Store(list)
	return list
}

// markedSegments returns the marked segments of a history, oldest first. The newest checkpoint,
// which may be nil, finds its own segments by name. Only the few later segments are visited.
func markedSegments(marks blob.Marks, newest *OpenCheckpoint, h *History) (found []*sealedSegment) {
	later := h.held
	if newest != nil {
		shared := h.thinned
		for shared > 0 && !newest.lists(h.held[shared-1].listing()) {
			shared--
		}
		later = slices.Concat(h.held[shared:h.thinned], h.held[max(countBefore(h.held, newest.Contents.End()), h.thinned):])
		for ref := range marks.All() {
			first, listed := newest.segmentStarts[ref.Hash]
			if !listed || first < h.FirstID() || first >= h.OpenStart() {
				continue
			}
			if holder := h.segmentAt(first); holder.ref.Load() != nil && *holder.ref.Load() == ref {
				found = append(found, holder)
			}
		}
	}
	for _, each := range later {
		if ref := each.ref.Load(); ref != nil && marks.Has(*ref) {
			found = append(found, each)
		}
	}
	slices.SortFunc(found, func(a, b *sealedSegment) int { return cmp.Compare(a.First, b.First) })
	return found
}

// markMissing marks each blob of a checkpoint that is not on the disk.
func (s *Store) markMissing(c *OpenCheckpoint) {
	refs := slices.Clone(c.StateBlobs)
	_, target := s.newestAndTarget()
	var released []blob.Ref
	for _, each := range c.held {
		if target.dropped(each) {
			released = append(released, each.Ref)
		} else {
			refs = append(refs, each.Ref)
		}
	}
	s.blobs.MarkReleased(slices.DeleteFunc(released, s.blobs.Has)...)
	s.blobs.MarkDamaged(slices.DeleteFunc(refs, s.blobs.Has)...)
}
