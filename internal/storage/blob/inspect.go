package blob

import (
	"errors"
	"fmt"
	iofs "io/fs"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// Inspect is [Open] for a caller that only reads. It changes nothing.
func Inspect(fs vfs.FS) (*Store, error) {
	names, err := fs.List(dir)
	if err != nil && !errors.Is(err, iofs.ErrNotExist) {
		return nil, fmt.Errorf("open the %s directory: %w", dir, err)
	}
	return newStore(fs, names), nil
}

// newStore returns the store whose directory holds files of these names.
func newStore(fs vfs.FS, names []string) *Store {
	s := &Store{fs: fs, held: make(map[Ref]bool, len(names)), writing: map[string]bool{}}
	s.readers = [2]*readerCache{newReaderCache(), newReaderCache()}
	for _, name := range names {
		if ref, ok := parseName(name); ok {
			s.held[ref] = true
		}
	}
	return s
}

// Count returns how many blobs have a file.
func (s *Store) Count() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.held)
}
