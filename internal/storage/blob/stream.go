package blob

import (
	"io"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// streamBytes bounds one read, and so how long a log sync can wait behind it.
const streamBytes = 256 << 10

// Stream reads a blob from start to end, past the page cache and without verifying
// it: the caller has checksums of its own. It needs no closing.
func (s *Store) Stream(ref Ref) io.Reader {
	return &stream{store: s, ref: ref, buffer: vfs.Aligned(int(padded(min(ref.Size, streamBytes))))}
}

type stream struct {
	store  *Store
	ref    Ref
	offset int64  // of the next read
	buffer []byte // aligned
	unread []byte
}

func (s *stream) Read(p []byte) (int, error) {
	if len(s.unread) == 0 {
		length := min(s.ref.Size-s.offset, int64(len(s.buffer)))
		if length == 0 {
			return 0, io.EOF
		}
		err := s.store.read(s.ref, vfs.Direct, func(r *reader) error {
			return readFull(r.file, s.buffer[:padded(length)], s.offset)
		})
		if err != nil {
			return 0, err
		}
		s.unread, s.offset = s.buffer[:length], s.offset+length
	}
	n := copy(p, s.unread)
	s.unread = s.unread[n:]
	return n, nil
}
