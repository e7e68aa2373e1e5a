package blob

import (
	"errors"
	iofs "io/fs"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// With retention, a segment expires for each that is written. So a draft overwrites the file of an expired segment, as the write-ahead
// log does with its files. The file system then allocates, frees and discards nothing, and the log's syncs wait behind none of that.
// journal/recycled-segment-files.md has the measurements.

const (
	// maxSpares is two checkpoints' worth of segments, at the default sizes.
	maxSpares = 6
	// spareRoomDivisor gives the share of the free space that spares may take.
	spareRoomDivisor = 16
)

// A spare is the file of a collected blob. It has a temporary name, so the next process deletes it.
type spare struct {
	path  string
	bytes int64
}

// limitSpares returns the bytes that spares may take in all. If they take more, it leaves them to the collection.
func (s *Store) limitSpares() (roomBytes int64, _ error) {
	if s.MinRecycledBytes == 0 {
		return 0, nil
	}
	space, err := s.fs.Space()
	roomBytes = space.FreeBytes / spareRoomDivisor
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.spareBytes() > roomBytes {
		for _, each := range s.spares {
			delete(s.writing, each.path)
		}
		s.spares = nil
	}
	return roomBytes, err
}

// spareBytes returns the size of all spares. The caller holds s.mu.
func (s *Store) spareBytes() (bytes int64) {
	for _, each := range s.spares {
		bytes += each.bytes
	}
	return bytes
}

// recyclable reports whether a blob's file should become a spare. A damaged file may lie on bad sectors.
func (s *Store) recyclable(ref Ref, roomBytes int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	fits := len(s.spares) < maxSpares && s.spareBytes()+ref.Size <= roomBytes
	return s.MinRecycledBytes > 0 && ref.Size >= s.MinRecycledBytes && fits && !s.marks.Has(ref)
}

// addSpare makes a spare of a file. The caller holds s.namesMu.
func (s *Store) addSpare(path string, bytes int64) error {
	added := spare{s.newTempPath(), bytes}
	if err := s.fs.Rename(path, added.path); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.spares, s.writing[added.path] = append(s.spares, added), true
	return nil
}

func (s *Store) takeSpare() (path string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.spares) > 0 {
		path, s.spares = s.spares[0].path, s.spares[1:]
		delete(s.writing, path)
	}
	return path
}

// recycle is [vfs.FS.Create], except that the file may have any contents. The caller holds s.namesMu for reading.
func (s *Store) recycle(path string, mode vfs.Mode) (vfs.File, error) {
	from := s.takeSpare()
	if from == "" {
		return s.fs.Create(path, mode)
	}
	if err := s.fs.Rename(from, path); errors.Is(err, iofs.ErrNotExist) {
		return s.fs.Create(path, mode)
	} else if err != nil {
		return nil, err
	}
	// Without this sync, a power cut could bring back the old blob's name with the new contents.
	if err := s.fs.SyncDir(dir); err != nil {
		return nil, err
	}
	file, err := s.fs.Open(path, mode)
	if err != nil || file.Exclusive() {
		return file, err
	}
	_ = file.Close() // nothing was written. A reader or a hard link still has the old blob, which must stay as it is.
	return s.fs.Create(path, mode)
}
