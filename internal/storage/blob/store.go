// Package blob is a content-addressed store of immutable files: segments, checkpoint parts and
// manifests.
//
// A blob is cut into chunks of equal size. Its [Table] lists the chunks' hashes, and its name, a
// [Ref], holds the hash of that table. This is a Merkle tree of two levels, as in BitTorrent.
// Whoever knows a name can verify the table, and then each chunk by itself. So a replica can copy
// one blob from several peers in any order, without trusting them. It can also resume after a
// crash, with no record of progress but the bytes themselves.
//
// A blob's file is written under a temporary name, synced and renamed, and is never written again while anybody can read it as that blob.
// Even a repair makes a new file, so replicas may share blobs by hard link. Bulk reads and writes
// bypass the page cache, because the write-back of a large copy would delay the log's syncs.
//
// Start reading at ref.go for the names. write.go makes new blobs, download.go copies them from
// peers, read.go and stream.go read them, and store.go lists and deletes them.
// marks.go keeps the set of those that are corrupt or missing, and recycle.go reuses the files of those that are deleted.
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
	tempSuffix    = ".tmp"  // a Writer's file, which a later process can use only if it is a draft
)

var (
	// ErrMissing reports a blob that the store does not hold.
	ErrMissing = errors.New("blob is missing")
	// ErrDamaged reports bytes that do not match their hash.
	ErrDamaged = errors.New("blob is damaged")
)

// A Store holds one replica's blobs. It is safe for concurrent use.
type Store struct {
	// MinRecycledBytes is the size from which the file of a collected blob may be recycled. Zero means that none is.
	// Set it before any other use of the store.
	MinRecycledBytes int64

	fs vfs.FS

	// namesMu is held while a file is created, renamed or collected, so that the collection and the
	// commit of one blob cannot interleave. Files may be created side by side. It is taken before mu.
	namesMu sync.RWMutex

	// mu guards the remaining fields. It is never held during I/O.
	mu          sync.Mutex
	held        map[Ref]bool // the blobs that have a file
	marks       Marks
	writing     map[string]bool // the paths of open Writers and Downloads, and of spares
	spares      []spare         // the files that wait to be recycled, oldest first
	tempCount   int             // temporary files made so far, which numbers them
	readers     [2]*readerCache // for vfs.Cached and vfs.Direct
	readerDrops int             // counts the calls of dropReaders
}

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
	return newStore(fs, names), nil
}

// Has reports whether the store holds a blob and knows of no damage to it. It
// never waits for the disk.
func (s *Store) Has(ref Ref) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.held[ref] && !s.marks.Has(ref)
}

// Collect is garbage collection. It deletes each blob and partial download that keep rejects, each
// partial download of a blob that is already held, and each temporary file. It spares files that
// are open for writing. It calls keep just before each deletion.
func (s *Store) Collect(keep func(Hash) bool) error {
	room, err := s.limitSpares()
	if err != nil {
		return err
	}
	names, err := s.fs.List(dir)
	for i := 0; err == nil && i < len(names); i++ {
		err = s.collect(names[i], keep, room)
	}
	return err
}

func (s *Store) collect(name string, keep func(Hash) bool, roomBytes int64) error {
	s.namesMu.Lock()
	defer s.namesMu.Unlock()
	base, partial := strings.CutSuffix(name, partialSuffix)
	ref, named := parseName(base)
	wanted := named && keep(ref.Hash) && !(partial && s.Has(ref))
	foreign := !named && !strings.HasSuffix(name, tempSuffix)
	if wanted || foreign {
		return nil
	}
	path := dir + "/" + name
	s.mu.Lock()
	writing := s.writing[path]
	s.mu.Unlock()
	if writing {
		return nil
	}
	dispose := s.fs.Remove
	if named && !partial {
		if s.recyclable(ref, roomBytes) {
			dispose = func(path string) error { return s.addSpare(path, ref.Size) }
		}
		s.replaced(ref, false)
	}
	if err := dispose(path); !errors.Is(err, iofs.ErrNotExist) {
		return err
	}
	return nil
}

// create opens a file for writing, and protects the file from collection until [Store.release].
func (s *Store) create(path string, open func() (vfs.File, error)) (vfs.File, error) {
	s.namesMu.RLock()
	defer s.namesMu.RUnlock()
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

// publish syncs and closes a finished file, and durably renames it to its blob's name.
func (s *Store) publish(file vfs.File, path string, ref Ref) error {
	defer s.release(path)
	if err := syncAndClose(file); err != nil {
		return err
	}
	return s.rename(finishedFile{path, ref})
}

func syncAndClose(file vfs.File) error { return errors.Join(file.Sync(), file.Close()) }

// A finishedFile holds a whole blob durably, under a temporary name.
type finishedFile struct {
	path string
	ref  Ref
}

// rename gives files their blobs' names, durably.
func (s *Store) rename(files ...finishedFile) error {
	s.namesMu.Lock()
	defer s.namesMu.Unlock()
	for _, f := range files {
		if err := s.fs.Rename(f.path, f.ref.Path()); err != nil {
			return err
		}
	}
	if err := s.fs.SyncDir(dir); err != nil {
		return err
	}
	for _, f := range files {
		s.replaced(f.ref, true)
	}
	return nil
}

// replaced records that a blob's file was replaced or is being deleted, and closes the cached
// readers of the old file.
func (s *Store) replaced(ref Ref, stored bool) {
	s.mu.Lock()
	if stored {
		s.held[ref] = true
	} else {
		delete(s.held, ref)
	}
	if stored && s.marks.Has(ref) {
		s.unmark(func(marked Ref) bool { return marked == ref })
	}
	s.mu.Unlock()
	s.dropReaders(func(*readerCache) []Ref { return []Ref{ref} })
}

// Close closes the files that reads have left open.
func (s *Store) Close() { s.CloseFiles() }
