package repair

import (
	"errors"
	"io"
	"strings"
	"syscall"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// poison stands in for each byte that the disk cannot read. It is not zero, because zeros
// are common in sound files, and mean "never written" in some.
const poison = 0xEB

// UnreadableAsCorrupt wraps a file system so that a latent sector error looks like silent
// corruption: the read succeeds, and each block that the disk cannot read holds garbage.
//
// Every byte that a replica stores is covered by a checksum. So every reader already detects a
// block of garbage, discards no more than it must, and arranges a repair. No reader needs a second
// path for read errors, which might disagree with its path for corruption.
//
// Only reads of a file's contents are affected. Any other failure is still an error. In particular,
// so is a failed write or sync, after which the contents of the disk are unknown.
func UnreadableAsCorrupt(disk vfs.FS, recorder *Recorder) vfs.FS { return poisoningFS{disk, recorder} }

type poisoningFS struct {
	vfs.FS
	recorder *Recorder
}

func (fs poisoningFS) Create(name string, mode vfs.Mode) (vfs.File, error) {
	return fs.wrap(fs.FS.Create, name, mode)
}

func (fs poisoningFS) Open(name string, mode vfs.Mode) (vfs.File, error) {
	return fs.wrap(fs.FS.Open, name, mode)
}

func (fs poisoningFS) wrap(open func(string, vfs.Mode) (vfs.File, error), name string, mode vfs.Mode) (vfs.File, error) {
	file, err := open(name, mode)
	if err != nil {
		return nil, err
	}
	return &poisoningFile{file, name, fs.recorder}, nil
}

type poisoningFile struct {
	vfs.File
	name     string // the file's name when it was opened
	recorder *Recorder
}

func (f *poisoningFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if !isMediaError(err) {
		return n, err
	}
	return f.readEachBlock(p, offset)
}

// readEachBlock reads a range again, one block at a time. That confines the loss to the
// bad blocks, and loses nothing if the error was transient.
func (f *poisoningFile) readEachBlock(p []byte, offset int64) (n int, err error) {
	size, err := f.Size()
	if err != nil {
		return 0, err
	}
	for n < len(p) {
		at := offset + int64(n)
		blockStart := at - at%vfs.BlockSize
		part := p[n:min(len(p), int(blockStart+vfs.BlockSize-offset))]
		got, err := f.File.ReadAt(part, at)
		if isMediaError(err) {
			// A file that has been renamed may be open under both of its names.
			f.recorder.unreadable(block{strings.TrimSuffix(f.name, ".tmp"), blockStart}, err)
			got, err = fillWithPoison(part, size-at)
		}
		n += got
		if err != nil {
			return n, err
		}
	}
	return n, nil
}

// fillWithPoison imitates a read into p that starts bytesLeft before the end of a file.
func fillWithPoison(p []byte, bytesLeft int64) (n int, err error) {
	n = int(min(int64(len(p)), max(bytesLeft, 0)))
	for i := range n {
		p[i] = poison
	}
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

// isMediaError reports whether a read failed because of what is stored at that place.
// Linux gives EIO through the page cache. A direct read can give the block layer's own
// codes: ENODATA for a medium error, and EILSEQ for a failed integrity check. A file
// system that keeps checksums may give EBADMSG.
func isMediaError(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return errno == syscall.EIO || errno == syscall.ENODATA || errno == syscall.EILSEQ || errno == syscall.EBADMSG
}
