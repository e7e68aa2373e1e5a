package generated

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"path/filepath"
	"sync/atomic"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// present marks a chunk that has been written.
const present = 1

// A stub stands in for the file of a generated segment. A blob's file has the data, and then the table of chunk hashes. The
// stub's real file has one byte for each chunk, which says whether that chunk was written, and then the same table.
//
// A write of anything but the right chunk fails, and a chunk that was never written reads as zeros. So a replica can
// read back only what it was really sent, also after a restart.
type stub struct {
	vfs.File
	Segment
	number  int
	history *History
	ring    *ring
}

func (s *stub) tableOffset() int64 { return vfs.RoundUp(s.Ref.Size) }

func (s *stub) blobBytes() int64 { return s.tableOffset() + int64(vfs.RoundUp(s.Ref.TableBytes())) }

// savedBytes is how much earlier the table begins in the real file than in the blob's.
func (s *stub) savedBytes() int64 { return s.tableOffset() - int64(s.Ref.Chunks()) }

func (s *stub) Size() (int64, error) {
	size, err := s.File.Size()
	if size == 0 {
		return 0, err
	}
	return size + s.savedBytes(), err
}

func (s *stub) Truncate(size int64) error { return s.File.Truncate(max(size-s.savedBytes(), 0)) }

func (s *stub) Sync() error { return errors.Join(s.ring.file.Sync(), s.File.Sync()) }

func (s *stub) ReadAt(p []byte, offset int64) (done int, err error) {
	for done < len(p) && err == nil {
		var n int
		n, err = s.readPiece(p[done:], offset+int64(done))
		done += n
	}
	return done, err
}

// readPiece reads up to the end of a chunk, of the padding after the last chunk, or of the table.
func (s *stub) readPiece(p []byte, offset int64) (int, error) {
	if offset >= s.tableOffset() {
		return s.File.ReadAt(p, offset-s.savedBytes())
	}
	if offset >= s.Ref.Size {
		return copy(p, make([]byte, s.tableOffset()-offset)), nil
	}
	chunk := offset / int64(s.Ref.ChunkBytes)
	start, length := s.Ref.Chunk(int(chunk))
	p = p[:min(int64(len(p)), start+int64(length)-offset)]
	var mark [1]byte
	if _, err := s.File.ReadAt(mark[:], chunk); err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	if mark[0] == present {
		s.history.read(s.number, p, offset)
	} else {
		clear(p)
	}
	return len(p), nil
}

func (s *stub) WriteAt(p []byte, offset int64) (int, error) {
	if offset >= s.tableOffset() {
		return s.File.WriteAt(p, offset-s.savedBytes())
	}
	chunk := min(int(offset/int64(s.Ref.ChunkBytes)), s.Ref.Chunks()-1)
	start, length := s.Ref.Chunk(chunk)
	wholeChunk := offset == start && length <= len(p) && len(p) <= vfs.RoundUp(length)
	if !wholeChunk || crc32.Checksum(p[:length], castagnoli) != s.Checksums[chunk] {
		return 0, fmt.Errorf("the %d bytes written at %d are not a chunk of the generated segment %v", len(p), offset, s.Ref)
	}
	if err := s.ring.write(p); err != nil {
		return 0, err
	}
	if _, err := s.File.WriteAt([]byte{present}, int64(chunk)); err != nil {
		return 0, err
	}
	return len(p), nil
}

// ringBytes is about a second of the fastest copy.
const ringBytes = 1 << 30

// A ring is a circular file that is never read. It gives the real disk the writes and syncs of a copy.
type ring struct {
	file         vfs.File
	stride       int64 // one chunk in so many is written
	chunks       atomic.Int64
	writtenBytes atomic.Int64
}

func newRing(path string, skippedWrites uint16) (*ring, error) {
	disk, err := vfs.OS(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	file, err := disk.Create(filepath.Base(path), vfs.Direct)
	if err != nil {
		return nil, err
	}
	// As in a real download, no write extends the file.
	return &ring{file: file, stride: 1 + int64(skippedWrites)}, file.Truncate(ringBytes)
}

func (r *ring) write(p []byte) error {
	if r.chunks.Add(1)%r.stride != 0 {
		return nil
	}
	if size := vfs.RoundUp(len(p)); size != len(p) || !vfs.IsAligned(p) {
		p = append(vfs.Aligned(size)[:0], p...)[:size]
	}
	offset := r.writtenBytes.Add(int64(len(p))) - int64(len(p))
	_, err := r.file.WriteAt(p, offset%ringBytes)
	return err
}
