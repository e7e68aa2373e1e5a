package blob

import (
	"errors"
	"fmt"
	"io"
	iofs "io/fs"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// streamBytes bounds one read, and so how long a log sync can wait behind it.
const streamBytes = 256 << 10

// Stream returns a sequential reader of a blob, which bypasses the page cache and needs no closing.
// It does not verify the data, so the caller must have checksums of its own.
func (s *Store) Stream(ref Ref) io.Reader {
	return newStream(ref.Size, func(blocks []byte, offset int64) error {
		return s.read(ref, vfs.Direct, func(r *reader) error { return readFull(r.file, blocks, offset) })
	})
}

// ReadUncached is [Store.ReadAt] for a range that will not be read again. It bypasses the page cache, and gets its memory from allocate.
func (s *Store) ReadUncached(ref Ref, offset int64, length int, allocate func(int) []byte) (data []byte, err error) {
	aligned := func(n int) []byte { return vfs.AlignedIn(allocate(n+vfs.BlockSize), n) }
	err = s.read(ref, vfs.Direct, func(r *reader) error {
		data, err = readBlocks(r.file, offset, length, aligned)
		return err
	})
	return data, err
}

// StreamDraft is Stream for the first size bytes of a draft. The size must be one that
// [Writer.Sync] returned.
func (s *Store) StreamDraft(name string, size int64) (io.ReadCloser, error) {
	file, err := s.fs.Open(tempPath(name), vfs.Direct)
	if errors.Is(err, iofs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w", tempPath(name), ErrMissing)
	} else if err != nil {
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{newStream(size, func(blocks []byte, offset int64) error { return readFull(file, blocks, offset) }), file}, nil
}

// A stream is a buffered reader that reads only whole aligned blocks.
type stream struct {
	size   int64 // bytes in the whole stream
	fill   func(blocks []byte, offset int64) error
	offset int64  // where the next disk read starts
	buffer []byte // aligned memory for one disk read
	unread []byte // the part of buffer that has not been returned yet
}

func newStream(size int64, fill func(blocks []byte, offset int64) error) *stream {
	return &stream{size: size, fill: fill, buffer: vfs.Aligned(int(padded(min(size, streamBytes))))}
}

func (s *stream) Read(p []byte) (int, error) {
	if len(s.unread) == 0 {
		length := min(s.size-s.offset, int64(len(s.buffer)))
		if length == 0 {
			return 0, io.EOF
		}
		if err := s.fill(s.buffer[:padded(length)], s.offset); err != nil {
			return 0, err
		}
		s.unread = s.buffer[:length]
		s.offset += length
	}
	n := copy(p, s.unread)
	s.unread = s.unread[n:]
	return n, nil
}
