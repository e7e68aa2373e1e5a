// Package blob keeps immutable files that are named by their contents:
// segments, checkpoint parts and manifests.
//
// A blob is cut into chunks of equal size. Its name is the hash of the table of
// their hashes, so whoever knows a name can check the table, and then each chunk
// by itself, whoever sent it and in whatever order. That is what lets a replica
// copy one blob from several peers, trust none of them, and go on after a crash
// with no record of progress other than the bytes themselves.
//
// A blob's file is written under another name, synced and renamed, and is never
// written again. Even a repair makes a new file, so replicas may share blobs by
// hard link. Bulk reads and writes bypass the page cache: write-back of a large
// copy would otherwise delay the log's syncs.
package blob

import (
	"errors"
	"fmt"
	iofs "io/fs"
	"strings"
	"sync"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

const (
	dir           = "blobs"
	partialSuffix = ".part" // a download, which a later process may resume
	tempSuffix    = ".tmp"  // a Writer's file; only a draft is of use to a later process
)

var (
	// ErrMissing reports a blob that the store does not hold.
	ErrMissing = errors.New("blob is missing")
	// ErrDamaged reports bytes that do not match their hash.
	ErrDamaged = errors.New("blob is damaged")
)

// A Store is one replica's blobs. It is safe for concurrent use.
type Store struct {
	fs vfs.FS

	// naming is held while a name is made or removed, so that a collection and a
	// commit of the same blob cannot interleave. It is taken before mu.
	namesMu sync.Mutex

	mu          sync.Mutex // never held during I/O
	held        map[Ref]blobState
	writing     map[string]bool // the paths of open Writers and Downloads
	tempCount   int
	readers     []*reader // least recently used first
	changes     uint64    // how often held has changed
	readerDrops int       // how often readers were dropped
}

type blobState uint8

const (
	absent blobState = iota
	intact           // as far as anyone has looked
	damaged
)

// Open lists the blobs in fs. It reads none of them.
func Open(fs vfs.FS) (*Store, error) {
	names, err := fs.List(dir)
	if errors.Is(err, iofs.ErrNotExist) {
		err = fs.MkdirAll(dir)
	} else if err == nil {
		// A killed process may have left names that a power cut would still undo.
		err = fs.SyncDir(dir)
	}
	if err != nil {
		return nil, fmt.Errorf("open the %s directory: %w", dir, err)
	}
	s := &Store{fs: fs, held: make(map[Ref]blobState, len(names)), writing: map[string]bool{}}
	for _, name := range names {
		if ref, ok := parseName(name); ok {
			s.held[ref] = intact
		}
	}
	return s, nil
}

// Has reports whether the store holds a blob and knows of no damage to it. It
// never waits for the disk.
func (s *Store) Has(ref Ref) bool { return s.state(ref) == intact }

// Changes returns a number that differs whenever Has may give another answer.
func (s *Store) Changes() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.changes
}

func (s *Store) state(ref Ref) blobState {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.held[ref]
}

// MarkDamaged makes Has false until the blob is stored again. Its sound chunks
// can still be read, so two replicas with different damage can mend each other.
// The mark is not stored: a later process finds the damage anew.
func (s *Store) MarkDamaged(ref Ref) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held[ref] == intact {
		s.held[ref] = damaged
		s.changes++
	}
}

// Collect deletes every blob and partial copy that keep rejects, but none that
// is open for writing. It asks keep just before each deletion.
func (s *Store) Collect(keep func(Hash) bool) error {
	names, err := s.fs.List(dir)
	for i := 0; err == nil && i < len(names); i++ {
		err = s.collect(names[i], keep)
	}
	return err
}

func (s *Store) collect(name string, keep func(Hash) bool) error {
	s.namesMu.Lock()
	defer s.namesMu.Unlock()
	base, partial := strings.CutSuffix(name, partialSuffix)
	ref, named := parseName(base)
	if named && keep(ref.Hash) && !(partial && s.Has(ref)) || !named && !strings.HasSuffix(name, tempSuffix) {
		return nil
	}
	path := dir + "/" + name
	s.mu.Lock()
	writing := s.writing[path]
	s.mu.Unlock()
	if writing {
		return nil
	}
	if named && !partial {
		s.replaced(ref, absent)
	}
	if err := s.fs.Remove(path); !errors.Is(err, iofs.ErrNotExist) {
		return err
	}
	return nil
}

// create opens a file for writing, and shields it from collection until
// [Store.release].
func (s *Store) create(path string, open func() (vfs.File, error)) (vfs.File, error) {
	s.namesMu.Lock()
	defer s.namesMu.Unlock()
	file, err := open()
	if err == nil {
		s.mu.Lock()
		s.writing[path] = true
		s.mu.Unlock()
	}
	return file, err
}

func (s *Store) release(path string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.writing, path)
}

// publish closes a finished file and durably gives it its blob's name.
func (s *Store) publish(file vfs.File, path string, ref Ref) error {
	defer s.release(path)
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return err
	}
	s.namesMu.Lock()
	defer s.namesMu.Unlock()
	if err := s.fs.Rename(path, ref.Path()); err != nil {
		return err
	}
	if err := s.fs.SyncDir(dir); err != nil {
		return err
	}
	s.replaced(ref, intact)
	return nil
}

// replaced records that the file which had a blob's name has it no longer.
func (s *Store) replaced(ref Ref, now blobState) {
	s.mu.Lock()
	s.changes++
	s.held[ref] = now
	if now == absent {
		delete(s.held, ref)
	}
	s.mu.Unlock()
	s.dropReaders(func(r *reader) bool { return r.ref == ref })
}

// Close closes the files that reads have left open.
func (s *Store) Close() { s.dropReaders(func(*reader) bool { return true }) }
