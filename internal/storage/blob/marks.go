package blob

import (
	"iter"
	"maps"
)

// Marks is an immutable set of the blobs that are known to be corrupt or missing.
type Marks struct {
	Version uint64       // rises with every change to a store's set
	refs    map[Ref]bool // true if the blob was released
}

// Has reports whether a blob is marked.
func (m Marks) Has(ref Ref) bool {
	_, marked := m.refs[ref]
	return marked
}

// Released reports whether a blob is marked only because it was deleted on purpose.
func (m Marks) Released(ref Ref) bool { return m.refs[ref] }

// All yields the marked blobs, in no fixed order.
func (m Marks) All() iter.Seq[Ref] { return maps.Keys(m.refs) }

// Marks returns the store's marks as they are now.
func (s *Store) Marks() Marks {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.marks
}

// MarkDamaged marks blobs, which makes Has false until each is stored again. A marked blob's intact
// chunks can still be read, so two replicas with corruption in different chunks can repair each other.
// The mark is only in memory: a later process must find the corruption again.
//
// A blob need not have a file to be marked, and keeps its mark if its file is deleted.
func (s *Store) MarkDamaged(refs ...Ref) { s.mark(refs, false) }

// MarkReleased is MarkDamaged for sound blobs that are deleted to make room. They may have to be fetched again, but say nothing about the disk.
func (s *Store) MarkReleased(refs ...Ref) { s.mark(refs, true) }

func (s *Store) mark(refs []Ref, released bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	added := map[Ref]bool{}
	for _, ref := range refs {
		if !s.marks.Has(ref) {
			added[ref] = released
		}
	}
	if len(added) > 0 {
		maps.Copy(added, s.marks.refs)
		s.marks = Marks{s.marks.Version + 1, added}
	}
}

// ForgetMarks drops the marks of the blobs that have no file and that keep rejects.
func (s *Store) ForgetMarks(keep func(Hash) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unmark(func(ref Ref) bool { return !s.held[ref] && !keep(ref.Hash) })
}

// unmark drops the marks that match. The caller holds s.mu.
func (s *Store) unmark(match func(Ref) bool) {
	kept := maps.Clone(s.marks.refs)
	maps.DeleteFunc(kept, func(ref Ref, _ bool) bool { return match(ref) })
	if len(kept) < len(s.marks.refs) {
		s.marks = Marks{s.marks.Version + 1, kept}
	}
}
