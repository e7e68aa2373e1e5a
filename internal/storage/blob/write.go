package blob

import (
	"bytes"
	"errors"
	"fmt"
	iofs "io/fs"
	"maps"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// maxTransferBytes bounds one read or write, and so how long a log sync can wait behind it.
const maxTransferBytes = 256 << 10

// A Writer streams a new blob to the disk. It allows one caller at a time, and must end with
// Commit, Abort or Leave.
type Writer struct {
	store   *Store
	path    string   // the temporary file's name
	file    vfs.File // nil once the Writer has ended
	sum     chunkHasher
	buffer  []byte // aligned memory, holding the bytes that are not in the file yet
	written int64  // bytes in the file

	// These are used only for a draft.
	synced     int64 // bytes that Sync has made durable
	recyclable bool  // the file may have bytes of an earlier blob
	inherited  int64 // bytes that an earlier process wrote, and that are not written again
}

// Create starts a blob whose name is not yet known.
func (s *Store) Create(chunkBytes int) (*Writer, error) {
	return s.newWriter(s.newTempPath(), chunkBytes, s.fs.Create)
}

func (s *Store) newTempPath() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tempCount++
	return tempPath(fmt.Sprint(s.tempCount))
}

// Draft is Create for a blob that a later process may resume. A draft's temporary file has a name
// that the caller chooses, and survives a restart until the next collection.
//
// To resume, the later process reads the draft with [Store.StreamDraft], verifies it, and passes
// the number of intact bytes here. It must then write those same bytes again. They are hashed, but
// not written to the disk a second time.
func (s *Store) Draft(name string, chunkBytes int, intact int64) (*Writer, error) {
	open := func(path string, mode vfs.Mode) (vfs.File, error) {
		if intact > 0 {
			if file, err := s.fs.Open(path, mode); !errors.Is(err, iofs.ErrNotExist) {
				return file, err
			}
		}
		intact = 0
		return s.recycle(path, mode)
	}
	w, err := s.newWriter(tempPath(name), chunkBytes, open)
	if err == nil {
		w.inherited, w.recyclable = intact, true
	}
	return w, err
}

func tempPath(name string) string { return dir + "/" + name + tempSuffix }

func (s *Store) newWriter(path string, chunkBytes int, open func(string, vfs.Mode) (vfs.File, error)) (*Writer, error) {
	if chunkBytes < 1 || chunkBytes > MaxChunkBytes {
		return nil, fmt.Errorf("a chunk of %d bytes is out of range: use 1 to %d", chunkBytes, MaxChunkBytes)
	}
	file, err := s.create(path, func() (vfs.File, error) { return open(path, vfs.Direct) })
	if err != nil {
		return nil, err
	}
	n := padded(min(8*chunkBytes, maxTransferBytes))
	return &Writer{store: s, path: path, file: file, sum: newChunkHasher(chunkBytes), buffer: vfs.Aligned(n)[:0:n]}, nil
}

// Put stores data durably, unless the store already holds it.
func (s *Store) Put(data []byte, chunkBytes int) (Ref, error) {
	sum := newChunkHasher(chunkBytes)
	sum.write(data)
	if _, ref := sum.finish(); s.Has(ref) {
		return ref, nil
	}
	w, err := s.Create(chunkBytes)
	if err != nil {
		return Ref{}, err
	}
	defer w.Abort()
	if err := w.checkRoom(len(data)); err != nil {
		return Ref{}, err
	}
	w.sum = sum
	if err := w.append(data); err != nil {
		return Ref{}, err
	}
	return w.Commit()
}

// RepairTables writes again each blob whose table is corrupt but whose data still matches its name.
// It leaves the blobs whose data is corrupt.
func (s *Store) RepairTables() error {
	s.mu.Lock()
	refs := slices.SortedFunc(maps.Keys(s.held), func(a, b Ref) int { return bytes.Compare(a.Hash[:], b.Hash[:]) })
	s.mu.Unlock()
	for _, ref := range refs {
		if err := s.repairTable(ref); err != nil && !errors.Is(err, ErrDamaged) {
			return err
		}
	}
	return nil
}

func (s *Store) repairTable(ref Ref) error {
	if _, err := s.ReadTable(ref); !errors.Is(err, ErrDamaged) {
		return err
	}
	data, err := s.ReadAll(ref)
	if err == nil {
		_, err = s.Put(data, int(ref.ChunkBytes)) // ReadTable has marked the blob, so Put writes it
	}
	return err
}

// Write appends p to the blob.
func (w *Writer) Write(p []byte) (int, error) {
	if err := w.checkRoom(len(p)); err != nil {
		return 0, err
	}
	w.sum.write(p)
	if err := w.append(p); err != nil {
		return 0, err
	}
	return len(p), nil
}

func (w *Writer) checkRoom(bytes int) error {
	if !withinBounds(uint64(w.sum.size)+uint64(bytes), uint64(w.sum.chunkBytes)) {
		return fmt.Errorf("a blob may have at most %d chunks: use chunks larger than %d bytes", MaxChunks, w.sum.chunkBytes)
	}
	return nil
}

func (w *Writer) append(p []byte) error {
	for len(p) > 0 {
		n := min(len(p), cap(w.buffer)-len(w.buffer))
		w.buffer, p = append(w.buffer, p[:n]...), p[n:]
		if len(w.buffer) == cap(w.buffer) {
			if err := w.flush(); err != nil {
				return err
			}
		}
	}
	return nil
}

// pad fills the buffer with zeros up to the next block boundary.
func (w *Writer) pad() {
	n := len(w.buffer)
	w.buffer = w.buffer[:padded(n)]
	clear(w.buffer[n:])
}

func (w *Writer) flush() (err error) {
	end := w.written + int64(len(w.buffer))
	if end > max(w.written, w.inherited) {
		_, err = w.file.WriteAt(w.buffer, w.written)
	}
	w.written = end
	w.buffer = w.buffer[:0]
	return err
}

// Sync makes a draft durable, except for the bytes that are still in the buffer. It returns the
// number of durable bytes.
func (w *Writer) Sync() (stored int64, err error) {
	if w.written > w.synced {
		err = w.file.Sync()
		if err == nil && w.synced == 0 {
			err = w.store.fs.SyncDir(dir)
		}
		w.synced = w.written
	}
	return w.written, err
}

// Ref returns the name that Commit would give the blob.
func (w *Writer) Ref() Ref {
	_, ref := w.sum.finish()
	return ref
}

// Commit makes the blob durable and returns its name.
func (w *Writer) Commit() (Ref, error) {
	defer w.Abort()
	table, ref := w.sum.finish()
	w.pad()
	if err := w.append(table); err != nil {
		return Ref{}, err
	}
	w.pad()
	if err := w.flush(); err != nil {
		return Ref{}, err
	}
	if err := w.cutOffOldBytes(); err != nil {
		return Ref{}, err
	}
	file := w.file
	w.file = nil
	return ref, w.store.publish(file, w.path, ref)
}

// cutOffOldBytes shortens a recycled file to what has been written.
func (w *Writer) cutOffOldBytes() error {
	if !w.recyclable {
		return nil
	}
	size, err := w.file.Size()
	if err == nil && size > w.written {
		err = w.file.Truncate(w.written)
	}
	return err
}

// Abort discards the blob. After Commit it does nothing.
func (w *Writer) Abort() {
	if w.file == nil {
		return
	}
	// If either call fails, the next collection deletes the file.
	_ = w.file.Close()
	_ = w.store.fs.Remove(w.path)
	w.store.release(w.path)
	w.file = nil
}

// Leave closes a draft without committing it, and keeps its file for a later process.
func (w *Writer) Leave() {
	if w.file != nil {
		_ = w.file.Close() // a later process relies only on what Sync reported
		w.store.release(w.path)
		w.file = nil
	}
}

// Scratch returns an anonymous temporary file for direct I/O. Its space is freed when it is closed
// or the process ends.
func (s *Store) Scratch() (vfs.File, error) {
	w, err := s.Create(1)
	if err != nil {
		return nil, err
	}
	defer s.release(w.path)
	if err := s.fs.Remove(w.path); err != nil {
		return nil, errors.Join(err, w.file.Close())
	}
	return w.file, nil
}
