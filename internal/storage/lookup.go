package storage

import (
	"slices"
	"sync"

	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

var blockBuffers = sync.Pool{New: func() any { return new([]byte) }}

// ReadRecord is [Store.Read] for one record. The block's data is valid only until decode returns.
func (s *Store) ReadRecord(h *History, p Position, decode segment.Decoder) error {
	return s.readBriefly(h, vfs.Cached, p, 1, 0, decode)
}

// ScanBytes is about the most that one call of [Store.Scan] reads.
const ScanBytes = 256 << 10

// Scan is [Store.Read]. In the background it bypasses the page cache. A block's data is valid only until decode returns.
func (s *Store) Scan(h *History, from Position, limit int, background bool, decode segment.Decoder) error {
	if background {
		return s.readBriefly(h, vfs.Direct, from, limit, ScanBytes, decode)
	}
	return s.readBriefly(h, vfs.Cached, from, limit, ScanBytes, decode)
}

func (s *Store) readBriefly(h *History, mode vfs.Mode, from Position, limit, maxBytes int, decode segment.Decoder) error {
	buffer := blockBuffers.Get().(*[]byte)
	defer blockBuffers.Put(buffer)
	reuse := func(length int) []byte {
		*buffer = slices.Grow((*buffer)[:0], length)
		return (*buffer)[:length]
	}
	return s.read(h, mode, reuse, from, limit, maxBytes, decode)
}

// ReadEach calls read for each of count records that are only on disk, after the disk has been asked for that record's
// block. So the reads overlap, on one goroutine. Any failure is left for read to find.
func (s *Store) ReadEach(h *History, count, depth int, position func(i int) Position, read func(i int)) {
	tables := 0 // records whose part of the table has been asked for
	vfs.ReadAhead(count, depth, func(i int) {
		for ; tables < min(i+depth, count); tables++ {
			holder := h.segmentAt(position(tables))
			offset, length := holder.TableRange(position(tables))
			s.blobs.WillRead(*holder.ref.Load(), offset, length)
		}
		s.willReadBlock(h, position(i))
	}, read)
}

func (s *Store) willReadBlock(h *History, p Position) {
	listed := h.segmentAt(p).listing()
	if offset, length, err := listed.File(s.blobs).BlockRange(p); err == nil {
		s.blobs.WillRead(listed.Ref, offset, length)
	}
}
