package vfs

import (
	"errors"
	"io"
	"path"
	"unsafe"
)

// ErrLocked reports that another process holds the lock on an [FS].
var ErrLocked = errors.New("locked by another process")

// RoundUp returns the least multiple of [BlockSize] that is at least n.
func RoundUp[N int | int64](n N) N { return (n + BlockSize - 1) &^ (BlockSize - 1) }

// Aligned returns n zero bytes that start at a multiple of [BlockSize] in
// memory, as [Direct] files need.
//
//go:noinline
func Aligned(n int) []byte {
	// This function is never inlined, so the bytes are on the heap and never move. Go's allocator
	// aligns multiples of the block size in practice, but does not promise to.
	if n%BlockSize == 0 {
		if b := make([]byte, n); IsAligned(b) {
			return b
		}
	}
	return AlignedIn(make([]byte, n+BlockSize), n)
}

// AlignedIn returns n aligned bytes of a buffer on the heap, which must be a block longer.
func AlignedIn(b []byte, n int) []byte {
	skip := int(-address(b) % BlockSize)
	return b[skip : skip+n : skip+n]
}

// IsAligned reports whether b is empty or starts where [Aligned] would put it.
func IsAligned(b []byte) bool { return len(b) == 0 || address(b)%BlockSize == 0 }

func address(b []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(b))) }

// ReadFile returns the whole of a file, without what a failed sync has left in the page cache.
func ReadFile(fs FS, name string) ([]byte, error) {
	file, err := fs.Open(name, Cached|Recovering)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	n, err := file.ReadAt(data, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return data[:n], nil
}

// WriteFileAtomic makes data the durable contents of a file. A crash leaves the
// old contents or the new, and perhaps a file of that name plus ".tmp", which
// the next call replaces.
func WriteFileAtomic(fs FS, name string, data []byte) error {
	temporary := name + ".tmp"
	file, err := fs.Create(temporary, Cached)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(data, 0); err == nil {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err := fs.Rename(temporary, name); err != nil {
		return err
	}
	return fs.SyncDir(path.Dir(name))
}

// ReadAheadDepth is how many reads one look-up job has the disk work on. A sync of the log may wait behind all of them.
const ReadAheadDepth = 16

// ReadAhead does count reads on one goroutine, depth of them at a time. For each it calls announce, which should call [File.WillRead], and later read.
//
// A goroutine for each read would cost two wake-ups a read. And a goroutine keeps its processor during a short read,
// so a few such reads would leave none for commits.
func ReadAhead(count, depth int, announce, read func(i int)) {
	for i := range min(depth, count) {
		announce(i)
	}
	for i := range count {
		read(i)
		if next := i + depth; next < count {
			announce(next)
		}
	}
}
