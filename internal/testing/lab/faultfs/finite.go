//go:build linux

package faultfs

import (
	"io/fs"
	"path/filepath"
	"sync"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// A Finite makes a real directory behave like a disk of its own, of a given size. A write
// that would take the directory's files past that size fails, as on a full disk.
type Finite struct {
	vfs.FS
	dir string

	mutex         sync.Mutex
	capacityBytes int64 // zero means no limit
	usedBytes     int64 // as last counted, plus all growth since
}

// Limit wraps the file system of a directory. A capacity of zero sets no limit.
func Limit(inner vfs.FS, dir string, capacityBytes int64) *Finite {
	return &Finite{FS: inner, dir: dir, capacityBytes: capacityBytes, usedBytes: DirBytes(dir)}
}

// Resize changes the capacity.
func (d *Finite) Resize(capacityBytes int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.capacityBytes, d.usedBytes = capacityBytes, DirBytes(d.dir)
}

// DirBytes adds up the sizes of the files under a directory.
func DirBytes(dir string) (bytes int64) {
	// Files are created and deleted during the walk, so an error means only that a file takes no
	// space.
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return nil
		}
		if info, err := entry.Info(); err == nil {
			bytes += info.Size()
		}
		return nil
	})
	return bytes
}

// take reports whether the files may grow by the given number of bytes, and if so counts the
// growth.
func (d *Finite) take(bytes int64) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.capacityBytes == 0 || bytes <= 0 {
		return true
	}
	if d.usedBytes+bytes > d.capacityBytes {
		d.usedBytes = DirBytes(d.dir) // files may have been deleted since the last count
	}
	if d.usedBytes+bytes > d.capacityBytes {
		return false
	}
	d.usedBytes += bytes
	return true
}

func (d *Finite) limited() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.capacityBytes != 0
}

// Space implements [vfs.FS].
func (d *Finite) Space() (vfs.Space, error) {
	space, err := d.FS.Space()
	d.mutex.Lock()
	capacity := d.capacityBytes
	d.mutex.Unlock()
	if err == nil && capacity != 0 {
		space.TotalBytes, space.FreeBytes = capacity, max(capacity-DirBytes(d.dir), 0)
	}
	return space, err
}

// SetBallast implements [vfs.FS].
func (d *Finite) SetBallast(bytes int64) error {
	space, err := d.FS.Space()
	if err != nil {
		return err
	}
	if !d.take(bytes - space.BallastBytes) {
		return full(vfs.BallastName)
	}
	return d.FS.SetBallast(bytes)
}

// Create implements [vfs.FS].
func (d *Finite) Create(name string, mode vfs.Mode) (vfs.File, error) {
	inner, err := d.FS.Create(name, mode)
	if err != nil {
		return nil, err
	}
	return finiteFile{inner, d, name}, nil
}

// Open implements [vfs.FS].
func (d *Finite) Open(name string, mode vfs.Mode) (vfs.File, error) {
	inner, err := d.FS.Open(name, mode)
	if err != nil {
		return nil, err
	}
	return finiteFile{inner, d, name}, nil
}

type finiteFile struct {
	vfs.File
	disk *Finite
	name string
}

func (f finiteFile) WriteAt(p []byte, offset int64) (int, error) {
	if err := f.reserve(offset + int64(len(p))); err != nil {
		return 0, err
	}
	return f.File.WriteAt(p, offset)
}

// Truncate counts a hole as used space, as [DirBytes] does.
func (f finiteFile) Truncate(size int64) error {
	if err := f.reserve(size); err != nil {
		return err
	}
	return f.File.Truncate(size)
}

// reserve takes the space that the file needs to reach an offset.
func (f finiteFile) reserve(end int64) error {
	if !f.disk.limited() {
		return nil
	}
	size, err := f.Size()
	if err == nil && !f.disk.take(end-size) {
		err = full(f.name)
	}
	return err
}

// Space implements [vfs.FS].
func (fs *FS) Space() (vfs.Space, error) {
	space, err := fs.FS.Space()
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if fs.condition.Full {
		space.FreeBytes = 0
	}
	return space, err
}
