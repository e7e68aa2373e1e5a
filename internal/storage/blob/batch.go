package blob

import (
	"cmp"
	"errors"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// batchWriters is the queue depth that a batch puts to the disk.
const batchWriters = 8

// A Verified is the data of a blob, which matches the blob's name.
type Verified struct {
	ref    Ref
	blocks []byte // the contents of its file
}

// Verify checks the whole data of a blob against its name, and returns [ErrDamaged] if they differ.
func Verify(ref Ref, data []byte) (Verified, error) {
	sum := newChunkHasher(int(ref.ChunkBytes))
	sum.write(data)
	table, found := sum.finish()
	if found != ref {
		return Verified{}, ErrDamaged
	}
	blocks := vfs.Aligned(int(ref.tableOffset()) + padded(len(table)))
	copy(blocks, data)
	copy(blocks[ref.tableOffset():], table)
	return Verified{ref, blocks}, nil
}

// PutAll stores small blobs durably, by group commit. Their files are written and synced several at a
// time, and one sync of the directory serves them all.
func (s *Store) PutAll(blobs []Verified, scheduler work.Scheduler) error {
	files, errs := make([]finishedFile, len(blobs)), make([]error, len(blobs))
	scheduler.Parallel("writing of small blobs", batchWriters, len(blobs), func(_, i int) {
		files[i], errs[i] = s.writeWhole(blobs[i])
	})
	defer func() {
		for _, f := range files {
			s.release(f.path)
		}
	}()
	if err := cmp.Or(errs...); err != nil {
		return err
	}
	return s.rename(files...)
}

// writeWhole writes and syncs a blob's file, under a temporary name that the caller must release.
func (s *Store) writeWhole(b Verified) (finishedFile, error) {
	f := finishedFile{s.newTempPath(), b.ref}
	file, err := s.create(f.path, func() (vfs.File, error) { return s.fs.Create(f.path, vfs.Direct) })
	if err != nil {
		return f, err
	}
	_, err = file.WriteAt(b.blocks, 0)
	return f, errors.Join(err, syncAndClose(file))
}
