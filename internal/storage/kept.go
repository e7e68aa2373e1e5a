package storage

import (
	"errors"
	"fmt"
	"io"
	"sort"

	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
	"github.com/ledgerlog/ledgerlog/internal/storage/kept"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
)

// keptReadBytes bounds one read of kept receipts, and so how long a log sync can wait behind it.
const keptReadBytes = 256 << 10

// FindKept returns the receipt that a thinned position has kept, if that receipt has the given id.
// If a page fails its checksum, FindKept marks the file for repair.
func (s *Store) FindKept(h *History, p Position, id *[16]byte) (receipt kept.Receipt, found bool, err error) {
	holder := h.segmentAt(p).listing()
	receipt, found, err = s.keptFile(holder).Find(id, p)
	return receipt, found, s.markIfDamaged(holder, err)
}

// readKept is [kept.File.Read], and marks a damaged file for repair.
func (s *Store) readKept(listed checkpoint.Segment, section kept.Section, from Position, visit func(*kept.Receipt)) (Position, error) {
	next, err := s.keptFile(listed).Read(section, from, keptReadBytes, visit)
	return next, s.markIfDamaged(listed, err)
}

// scanKept visits all the receipts in a stream of a file's contents.
func (s *Store) scanKept(listed checkpoint.Segment, contents io.Reader, visit func(*kept.Receipt)) error {
	var buffer []byte
	file := listed.KeptFile(func(_ int64, length int) ([]byte, error) {
		buffer = append(buffer[:0], make([]byte, length)...)
		_, err := io.ReadFull(contents, buffer)
		return buffer, err
	})
	return s.markIfDamaged(listed, file.Scan(visit))
}

func (s *Store) keptFile(listed checkpoint.Segment) kept.File {
	return listed.KeptFile(listed.File(s.blobs).Fetch)
}

func (s *Store) markIfDamaged(listed checkpoint.Segment, err error) error {
	if errors.Is(err, segment.ErrDamaged) {
		s.options.Probe("store: a read found corrupt kept receipts")
		s.blobs.MarkDamaged(listed.Ref)
	}
	return AsDamage(err)
}

// thinnedPositions describes a checkpoint's kept receipts to the id index.
func (s *Store) thinnedPositions(m *checkpoint.Manifest) idindex.Thinned {
	listed := m.Thinned()
	thinned := idindex.Thinned{Segments: make([]idindex.ThinnedSegment, len(listed))}
	for i, each := range listed {
		thinned.Segments[i] = thinnedSegment(each)
	}
	thinned.Read = func(from uint64, take func(*[16]byte, uint64)) (uint64, error) {
		holder := listed[sort.Search(len(listed), func(i int) bool { return uint64(listed[i].End()) > from })]
		next, err := s.readKept(holder, kept.Dated, Position(from), func(r *kept.Receipt) { take(&r.ID, uint64(r.Position)) })
		if errors.Is(err, ErrDamaged) {
			err = fmt.Errorf("%w: %w", idindex.ErrDamaged, err)
		}
		return uint64(next), err
	}
	return thinned
}

func thinnedSegment(s checkpoint.Segment) idindex.ThinnedSegment {
	return idindex.ThinnedSegment{First: uint64(s.First), End: uint64(s.End()), IDs: int64(s.IDs()), TimeOrderedIDs: int64(s.Kept[kept.Dated].Count)}
}
