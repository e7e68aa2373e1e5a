package storage

import (
	"cmp"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
)

// maxWaitingIDBytes bounds the memory of [waitingIDs]. It holds the parts of 16 joined gaps.
const maxWaitingIDBytes = 16 * maxJoinedIDs * idBytes

const idBytes = 16

// waitingIDs is a cache of the ids of copied segments that wait for their neighbours, to be indexed as one joined gap.
// With long memos a segment has few ids, and without this cache a copy would read three segments in four back from the disk.
//
// A segment that is not in the cache is read from the disk, so any entry may be dropped.
type waitingIDs struct {
	mu      sync.Mutex
	entries map[blob.Ref]checkedIDs
	bytes   int
}

// checkedIDs has a checksum, because a flipped bit would hide an id from the index.
type checkedIDs struct {
	ids      []byte
	checksum uint32
}

func (w *waitingIDs) put(ref blob.Ref, entry checkedIDs) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.entries == nil || w.bytes+len(entry.ids) > maxWaitingIDBytes {
		w.entries, w.bytes = map[blob.Ref]checkedIDs{}, 0
	}
	w.bytes += len(entry.ids) - len(w.entries[ref].ids)
	w.entries[ref] = entry
}

// take removes a segment's ids from the cache. It returns nil if they are absent or corrupt.
func (w *waitingIDs) take(ref blob.Ref) (ids [][16]byte) {
	w.mu.Lock()
	entry := w.entries[ref]
	delete(w.entries, ref)
	w.bytes -= len(entry.ids)
	w.mu.Unlock()
	if len(entry.ids) == 0 || crc32.ChecksumIEEE(entry.ids) != entry.checksum {
		return nil
	}
	ids = make([][16]byte, 0, len(entry.ids)/idBytes)
	for id := range slices.Chunk(entry.ids, idBytes) {
		ids = append(ids, [16]byte(id))
	}
	return ids
}

func (w *waitingIDs) clear() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.entries, w.bytes = nil, 0
}

// segmentWith returns the segment of c that is stored as ref.
func (c *OpenCheckpoint) segmentWith(ref blob.Ref) (_ checkpoint.Segment, held bool) {
	i, held := slices.BinarySearchFunc(c.held, c.segmentStarts[ref.Hash], func(each checkpoint.Segment, first Position) int {
		return cmp.Compare(each.First, first)
	})
	if !held || c.held[i].Ref != ref {
		return checkpoint.Segment{}, false
	}
	return c.held[i], true
}

// keepJoinableIDs reads the ids of the fresh segments that are small enough to be joined, and returns the other segments.
func (s *Store) keepJoinableIDs(target *OpenCheckpoint, fresh InMemorySegments) (others InMemorySegments) {
	others = InMemorySegments{}
	limit := joinedIDs(target.Contents.Oldest, target.Contents.End())
	for ref, contents := range fresh {
		each, held := target.segmentWith(ref)
		if !held || each.Thinned() || each.Count >= limit {
			others[ref] = contents
			continue
		}
		entry := checkedIDs{ids: make([]byte, 0, each.Count*idBytes)}
		err := segment.ScanIDs(contents, each.Span, s.format.DecodeIDs, func(ids [][16]byte) {
			start := len(entry.ids)
			for i := range ids {
				entry.ids = append(entry.ids, ids[i][:]...)
			}
			entry.checksum = crc32.Update(entry.checksum, crc32.IEEETable, entry.ids[start:])
		})
		if err == nil { // otherwise the read from the disk finds out what is wrong
			s.claims.ids.put(ref, entry)
		}
	}
	return others
}
