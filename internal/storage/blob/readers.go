package blob

import (
	"container/list"
	"errors"
	iofs "io/fs"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// maxReaders bounds the files that are kept open between reads, in each mode. See also [Store.KeepOpen].
const maxReaders = 256

// A reader is a reference-counted open file of a blob. The store's cache holds one reference, and
// so does each read in progress. Releasing the last reference closes the file.
type reader struct {
	ref   Ref
	file  vfs.File
	users atomic.Int32          // references
	table atomic.Pointer[Table] // the verified table, or nil if it has not been read
}

func (r *reader) done() {
	if r.users.Add(-1) == 0 {
		_ = r.file.Close() // nothing was written through it
	}
}

// A readerCache is an LRU cache of the files that are open in one mode.
type readerCache struct {
	byRef map[Ref]*list.Element
	order list.List // of *reader, least recently used first
	limit int
}

func newReaderCache() *readerCache {
	return &readerCache{byRef: map[Ref]*list.Element{}, limit: maxReaders}
}

// remove takes out a reader that is in the cache. The caller gets the cache's reference.
func (c *readerCache) remove(e *list.Element) *reader {
	r := c.order.Remove(e).(*reader)
	delete(c.byRef, r.ref)
	return r
}

// KeepOpen lets [Store.ReadAt] keep so many more files open. Opening a file costs several times a read from the page cache.
func (s *Store) KeepOpen(files int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.readers[vfs.Cached].limit = maxReaders + files
}

// openReader returns a reference to an open file of the blob, from the cache if possible.
func (s *Store) openReader(ref Ref, mode vfs.Mode) (*reader, error) {
	cache := s.readers[mode]
	s.mu.Lock()
	if e := cache.byRef[ref]; e != nil {
		cache.order.MoveToBack(e)
		r := e.Value.(*reader)
		r.users.Add(1)
		s.mu.Unlock()
		return r, nil
	}
	held := s.held[ref]
	readerDrops := s.readerDrops
	s.mu.Unlock()
	if !held {
		return nil, ErrMissing
	}

	file, err := s.fs.Open(ref.Path(), mode)
	if err != nil {
		return nil, err
	}
	r := &reader{ref: ref, file: file}
	r.users.Store(1)

	var evicted *reader
	s.mu.Lock()
	// If readers were dropped meanwhile, this file may just have been replaced, and must not be
	// cached.
	if s.readerDrops == readerDrops && cache.byRef[ref] == nil {
		r.users.Add(1)
		cache.byRef[ref] = cache.order.PushBack(r)
		if cache.order.Len() > cache.limit {
			evicted = cache.remove(cache.order.Front())
		}
	}
	s.mu.Unlock()
	if evicted != nil {
		evicted.done()
	}
	return r, nil
}

// Reopen makes the next read use the file that has the blob's name now. If no file has, Reopen marks the blob and
// returns [ErrMissing]. A deleted file then stays open, since it may be the last copy.
func (s *Store) Reopen(ref Ref) error {
	file, err := s.fs.Open(ref.Path(), vfs.Direct)
	if errors.Is(err, iofs.ErrNotExist) {
		s.MarkDamaged(ref)
		return ErrMissing
	} else if err != nil {
		return err
	}
	s.dropReaders(func(*readerCache) []Ref { return []Ref{ref} })
	return file.Close()
}

// CloseFiles closes the files that earlier reads have left open.
func (s *Store) CloseFiles() {
	s.dropReaders(func(c *readerCache) []Ref { return slices.Collect(maps.Keys(c.byRef)) })
}

// dropReaders removes some blobs' readers from each cache. Reads in progress can finish.
func (s *Store) dropReaders(which func(*readerCache) []Ref) {
	var dropped []*reader
	s.mu.Lock()
	s.readerDrops++
	for _, cache := range s.readers {
		for _, ref := range which(cache) {
			if e := cache.byRef[ref]; e != nil {
				dropped = append(dropped, cache.remove(e))
			}
		}
	}
	s.mu.Unlock()
	for _, r := range dropped {
		r.done()
	}
}
