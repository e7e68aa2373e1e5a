package blob

import (
	"errors"
	"fmt"
	"io"
	iofs "io/fs"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// ReadAt fills p from the blob, through the page cache. It does not verify the data, so the caller
// must have checksums of its own. It also reads a blob that is marked as damaged.
func (s *Store) ReadAt(ref Ref, p []byte, offset int64) error {
	if offset < 0 || offset > ref.Size-int64(len(p)) {
		return fmt.Errorf("%w: %v has no %d bytes at %d", ErrDamaged, ref, len(p), offset)
	}
	return s.read(ref, vfs.Cached, func(r *reader) error { return readFull(r.file, p, offset) })
}

// WillRead says that [Store.ReadAt] will soon be called for a range. See [vfs.File].
func (s *Store) WillRead(ref Ref, offset int64, length int) {
	if r, err := s.openReader(ref, vfs.Cached); err == nil {
		r.file.WillRead(offset, length)
		r.done()
	}
}

// ReadTable reads a blob's table from the disk and verifies it.
func (s *Store) ReadTable(ref Ref) (table Table, err error) {
	err = s.read(ref, vfs.Direct, func(r *reader) error {
		table, err = r.loadTable()
		return err
	})
	return table, err
}

// ReadChunk reads chunk i from the disk and verifies it. Reading chunk 0 also verifies the stored
// table again, so a pass over all chunks is a full scrub.
func (s *Store) ReadChunk(ref Ref, i int) (chunk []byte, err error) {
	if i < 0 || i >= ref.Chunks() {
		return nil, fmt.Errorf("%w: %v has no chunk %d", ErrMissing, ref, i)
	}
	err = s.read(ref, vfs.Direct, func(r *reader) error {
		var table Table
		if known := r.table.Load(); known != nil && i > 0 {
			table = *known
		} else if table, err = r.loadTable(); err != nil {
			return err
		}
		chunk, err = readChunk(r.file, ref, table, i)
		return err
	})
	return chunk, err
}

// ReadAll reads a whole blob and verifies it.
func (s *Store) ReadAll(ref Ref) (data []byte, err error) { return s.ReadInto(nil, ref) }

// ReadInto is ReadAll that reuses the memory of an earlier result, if that is large enough.
func (s *Store) ReadInto(earlier []byte, ref Ref) (data []byte, err error) {
	err = s.read(ref, vfs.Direct, func(r *reader) error {
		size := int(padded(ref.Size))
		if cap(earlier) < size {
			earlier = vfs.Aligned(size)
		}
		// One huge read would delay the log's syncs until it ended. Small reads, with hashing
		// between them, leave the disk free half of the time.
		blocks, sum := earlier[:size], newChunkHasher(int(ref.ChunkBytes))
		for at := int64(0); at < ref.Size; at += maxTransferBytes {
			if err := readFull(r.file, blocks[at:min(at+maxTransferBytes, int64(len(blocks)))], at); err != nil {
				return err
			}
			sum.write(blocks[at:min(at+maxTransferBytes, ref.Size)])
		}
		if _, found := sum.finish(); found != ref {
			return ErrDamaged
		}
		data = blocks[:ref.Size]
		return nil
	})
	return data, err
}

func (r *reader) loadTable() (Table, error) {
	b, err := readBlocks(r.file, r.ref.tableOffset(), r.ref.TableBytes(), vfs.Aligned)
	if err != nil {
		return nil, err
	}
	table := Table(b)
	if !table.Describes(r.ref) {
		return nil, ErrDamaged
	}
	r.table.Store(&table)
	return table, nil
}

// read calls use with the open blob. It marks the blob as damaged if the file is missing or use
// finds corruption.
func (s *Store) read(ref Ref, mode vfs.Mode, use func(*reader) error) error {
	r, err := s.openReader(ref, mode)
	if err == nil {
		err = use(r)
		r.done()
	}
	if errors.Is(err, iofs.ErrNotExist) {
		s.MarkDamaged(ref)
		err = ErrMissing
	} else if errors.Is(err, ErrDamaged) {
		s.MarkDamaged(ref)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", ref.Path(), err)
	}
	return nil
}

func readChunk(file vfs.File, ref Ref, table Table, i int) ([]byte, error) {
	offset, length := ref.Chunk(i)
	chunk, err := readBlocks(file, offset, length, vfs.Aligned)
	if err == nil && !table.Verifies(i, chunk) {
		return nil, ErrDamaged
	}
	return chunk, err
}

// readBlocks reads any range of a file that is open for direct I/O, by reading the whole blocks
// that contain the range.
func readBlocks(file vfs.File, offset int64, length int, aligned func(int) []byte) ([]byte, error) {
	if length == 0 {
		return nil, nil
	}
	skip := int(offset % vfs.BlockSize)
	b := aligned(padded(skip + length))
	if err := readFull(file, b, offset-int64(skip)); err != nil {
		return nil, err
	}
	return b[skip : skip+length : skip+length], nil
}

// readFull fills p. A file that is too short counts as damaged.
func readFull(file vfs.File, p []byte, offset int64) error {
	n, err := file.ReadAt(p, offset)
	switch {
	case n == len(p):
		return nil
	case errors.Is(err, io.EOF):
		return ErrDamaged
	}
	return err
}
