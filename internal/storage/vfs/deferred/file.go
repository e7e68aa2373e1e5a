package deferred

import (
	"errors"
	"io"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// An inode is a file, whatever its name is now.
type inode struct {
	origin  string   // its name on the disk; empty if it exists only in memory
	changes []change // oldest first
	bytes   int64    // its size, unless the disk has the file and there is no change
}

// A change is a write, or a truncation at the offset if it has no data.
type change struct {
	offset int64
	data   []byte
}

// apply makes the change to a part of the file that starts at an offset.
func (c change) apply(p []byte, offset int64) {
	at := c.offset - offset
	switch {
	case at >= int64(len(p)):
	case c.data == nil:
		clear(p[max(at, 0):])
	case at >= 0:
		copy(p[at:], c.data)
	case -at < int64(len(c.data)):
		copy(p, c.data[-at:])
	}
}

// A file is a handle that was opened before the flush.
type file struct {
	fs *FS
	*inode
	real     vfs.File // nil until the flush, if the file exists only in memory
	deferred bool     // the redo log has a call on this handle; guarded by fs.mu
}

func (f *file) later(now func(), call func() error) {
	f.fs.later(func() {
		f.deferred = true
		now()
	}, call)
}

// overlay returns the file's changes and size, or false if the disk alone has its contents.
func (f *file) overlay() (_ []change, bytes int64, ok bool) {
	if f.fs.Flushed() {
		return nil, 0, false
	}
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	return f.changes, f.bytes, !f.fs.Flushed() && (f.origin == "" || len(f.changes) > 0)
}

func (f *file) Size() (int64, error) {
	if _, bytes, ok := f.overlay(); ok {
		return bytes, nil
	}
	return f.real.Size()
}

func (f *file) ReadAt(p []byte, offset int64) (n int, err error) {
	changes, bytes, ok := f.overlay()
	if !ok {
		return f.real.ReadAt(p, offset)
	}
	if f.origin != "" {
		if n, err = f.real.ReadAt(p, offset); err != nil && !errors.Is(err, io.EOF) {
			return 0, err
		}
	}
	clear(p[n:])
	for _, c := range changes {
		c.apply(p, offset)
	}
	if left := max(0, bytes-offset); left < int64(len(p)) {
		return int(left), io.EOF
	}
	return len(p), nil
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	if f.fs.Flushed() {
		return f.real.WriteAt(p, offset)
	}
	if len(p) == 0 {
		return 0, nil
	}
	data := vfs.Aligned(len(p))
	copy(data, p)
	err := f.change(change{offset, data}, func() error {
		_, err := f.real.WriteAt(data, offset)
		return err
	})
	if err != nil {
		return 0, err
	}
	return len(p), nil
}

func (f *file) Truncate(bytes int64) error {
	if f.fs.Flushed() {
		return f.real.Truncate(bytes)
	}
	return f.change(change{offset: bytes}, func() error { return f.real.Truncate(bytes) })
}

func (f *file) change(c change, call func() error) error {
	before, err := f.Size()
	if err != nil {
		return err
	}
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	if len(f.changes) > 0 { // another goroutine may have just changed the size
		before = f.bytes
	}
	after := c.offset
	if c.data != nil {
		after = max(before, c.offset+int64(len(c.data)))
	}
	if err := f.fs.reserve(before, after); err != nil {
		return err
	}
	f.changes, f.bytes, f.deferred = append(f.changes, c), after, true
	f.fs.redo = append(f.fs.redo, call)
	return nil
}

func (f *file) Sync() error {
	if _, _, changed := f.overlay(); !changed {
		return f.real.Sync()
	}
	f.later(func() {}, func() error { return f.real.Sync() })
	return nil
}

func (f *file) Close() error {
	f.fs.mu.Lock()
	deferred := f.deferred
	f.fs.mu.Unlock()
	if f.fs.Flushed() || !deferred {
		return f.real.Close()
	}
	f.later(func() { f.fs.unclosed = append(f.fs.unclosed, f) }, func() error { return f.real.Close() })
	return nil
}

func (f *file) WillRead(offset int64, length int) {
	if f.real != nil {
		f.real.WillRead(offset, length)
	}
}

func (f *file) Deleted() bool { return f.real != nil && f.real.Deleted() }

func (f *file) Exclusive() bool { return false }
