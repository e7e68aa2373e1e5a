// Package deferred is a copy-on-write overlay with a redo log, for a data directory that may be the wrong one.
//
// An [FS] keeps every change in memory, where its own reads see it. [FS.Flush] makes the same calls on the disk, syncs
// included, and in the same order. So a crash during a flush leaves what a crash could have left without the overlay.
// From then on every call goes straight to the disk. [FS.Discard] leaves the disk as it was.
//
// Until the flush has ended, a sync makes durable only what the disk already held. The caller must promise none of its own changes before then.
package deferred

import (
	"errors"
	"io/fs"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// An FS defers the changes to a disk. Lock and Space always go to the disk.
type FS struct {
	vfs.FS
	flushed atomic.Bool

	// mu guards the remaining fields, and every inode. It is never held during I/O.
	mu        sync.Mutex
	names     map[string]*inode // the files that have been used; nil for a name that has been removed
	dirs      map[string]bool   // the directories that have been made
	redo      []func() error    // the deferred calls, in order
	unclosed  []*file           // the files whose Close is among those calls
	freeBytes int64             // how much the files may yet grow
}

// New begins to defer the changes to a disk. A change that would not fit there fails at once, since callers
// have ways around a full disk, and a flush has none.
func New(disk vfs.FS) (*FS, error) {
	space, err := disk.Space()
	return &FS{FS: disk, names: map[string]*inode{}, dirs: map[string]bool{}, freeBytes: space.FreeBytes}, err
}

// Flushed reports whether [FS.Flush] has succeeded.
func (d *FS) Flushed() bool { return d.flushed.Load() }

// Flush makes the deferred calls. No other call may run concurrently, except a read of a file that is open.
// After an error the FS can only be discarded.
func (d *FS) Flush() error {
	for _, call := range d.redo {
		if err := call(); err != nil {
			return err
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, node := range d.names {
		if node != nil {
			node.changes = nil
		}
	}
	d.names, d.dirs, d.redo, d.unclosed = nil, nil, nil, nil
	d.flushed.Store(true)
	return nil
}

// Discard drops whatever has not been flushed, once every file has been closed.
func (d *FS) Discard() {
	for _, f := range d.unclosed {
		if f.real != nil {
			_ = f.real.Close() // nothing was promised of the file, and a failed flush may have closed it
		}
	}
	d.redo, d.unclosed = nil, nil
}

// later changes the overlay, and adds the same change to the redo log.
func (d *FS) later(now func(), call func() error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now()
	d.redo = append(d.redo, call)
}

func missing(op, name string) error { return &fs.PathError{Op: op, Path: name, Err: fs.ErrNotExist} }

// lookUp returns what the overlay knows of a name.
func (d *FS) lookUp(name string) (node *inode, known, madeDir bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	node, known = d.names[name]
	return node, known, d.dirs[name]
}

// open returns a file, and the disk's handle on it unless it exists only in memory.
func (d *FS) open(name string, mode vfs.Mode) (*inode, vfs.File, error) {
	node, known, _ := d.lookUp(name)
	switch {
	case known && node == nil:
		return nil, nil, missing("open", name)
	case known && node.origin == "":
		return node, nil, nil
	case known:
		real, err := d.FS.Open(node.origin, mode)
		return node, real, err
	}
	real, err := d.FS.Open(name, mode)
	if err != nil {
		return nil, nil, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.names[name] == nil {
		d.names[name] = &inode{origin: name}
	}
	return d.names[name], real, nil
}

// find returns a file without opening it.
func (d *FS) find(name string) (*inode, error) {
	node, real, err := d.open(name, vfs.Cached)
	if real != nil && err == nil {
		err = real.Close()
	}
	return node, err
}

// Open implements [vfs.FS].
func (d *FS) Open(name string, mode vfs.Mode) (vfs.File, error) {
	if d.Flushed() {
		return d.FS.Open(name, mode)
	}
	node, real, err := d.open(name, mode)
	if err != nil {
		return nil, err
	}
	f := &file{fs: d, inode: node, real: real}
	if real == nil {
		f.later(func() {}, func() (err error) {
			f.real, err = d.FS.Open(name, mode)
			return err
		})
	}
	return f, nil
}

// Create implements [vfs.FS].
func (d *FS) Create(name string, mode vfs.Mode) (vfs.File, error) {
	if d.Flushed() {
		return d.FS.Create(name, mode)
	}
	if _, err := d.List(path.Dir(name)); err != nil {
		return nil, err
	}
	f := &file{fs: d, inode: &inode{}}
	f.later(func() { d.names[name] = f.inode }, func() (err error) {
		f.real, err = d.FS.Create(name, mode)
		return err
	})
	return f, nil
}

// Remove implements [vfs.FS].
func (d *FS) Remove(name string) error {
	if d.Flushed() {
		return d.FS.Remove(name)
	}
	_, err := d.find(name)
	if err == nil {
		d.later(func() { d.names[name] = nil }, func() error { return d.FS.Remove(name) })
	}
	return err
}

// Rename implements [vfs.FS].
func (d *FS) Rename(from, to string) error {
	if d.Flushed() {
		return d.FS.Rename(from, to)
	}
	node, err := d.find(from)
	if err == nil {
		d.later(func() { d.names[from], d.names[to] = nil, node }, func() error { return d.FS.Rename(from, to) })
	}
	return err
}

// List implements [vfs.FS].
func (d *FS) List(dir string) ([]string, error) {
	names, err := d.FS.List(dir)
	if d.Flushed() {
		return names, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if err != nil && (!d.dirs[dir] || !errors.Is(err, fs.ErrNotExist)) {
		return nil, err
	}
	names = slices.DeleteFunc(names, func(base string) bool {
		_, known := d.names[path.Join(dir, base)]
		return known
	})
	for name, node := range d.names {
		if node != nil && path.Dir(name) == dir {
			names = append(names, path.Base(name))
		}
	}
	for name := range d.dirs {
		if path.Dir(name) == dir {
			names = append(names, path.Base(name))
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

// MkdirAll implements [vfs.FS].
func (d *FS) MkdirAll(dir string) error {
	if d.Flushed() {
		return d.FS.MkdirAll(dir)
	}
	d.later(func() {
		for name := dir; name != "."; name = path.Dir(name) {
			d.dirs[name] = true
		}
	}, func() error { return d.FS.MkdirAll(dir) })
	return nil
}

// SyncDir implements [vfs.FS].
func (d *FS) SyncDir(dir string) error {
	if d.Flushed() {
		return d.FS.SyncDir(dir)
	}
	err := d.FS.SyncDir(dir) // for the names that a killed process has left
	if _, _, made := d.lookUp(dir); err != nil && (!made || !errors.Is(err, fs.ErrNotExist)) {
		return err
	}
	d.later(func() {}, func() error { return d.FS.SyncDir(dir) })
	return nil
}

// SetBallast does nothing before the flush. Its caller compares the ballast with [vfs.Space] at each measurement.
func (d *FS) SetBallast(bytes int64) error {
	if d.Flushed() {
		return d.FS.SetBallast(bytes)
	}
	return nil
}

// Identify implements [vfs.FS]. What exists only in memory has no identity yet.
func (d *FS) Identify(name string) (vfs.Identity, error) {
	node, known, madeDir := d.lookUp(name)
	switch {
	case known && node == nil:
		return vfs.Identity{}, missing("identify", name)
	case known && node.origin == "":
		return vfs.Identity{}, nil
	case known:
		name = node.origin
	}
	id, err := d.FS.Identify(name)
	if madeDir && errors.Is(err, fs.ErrNotExist) {
		return vfs.Identity{}, nil
	}
	return id, err
}

// reserve takes the space for a file to grow. The caller holds mu.
func (d *FS) reserve(fromBytes, toBytes int64) error {
	growth := max(0, vfs.RoundUp(toBytes)-vfs.RoundUp(fromBytes))
	if growth > max(0, d.freeBytes) {
		return syscall.ENOSPC
	}
	d.freeBytes -= growth
	return nil
}
