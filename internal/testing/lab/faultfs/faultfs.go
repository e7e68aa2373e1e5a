//go:build linux

// Package faultfs injects disk faults into a real directory: it can be slow, stalled, full or
// unreadable, or lose power. Start reading at [FS].
//
// Killing a process loses none of its writes, because the kernel still holds them. To simulate a
// power cut, the FS therefore keeps an undo log of every change that has not been synced. When the
// power fails, the FS blocks all further changes for ever, and undoes the unsynced changes.
package faultfs

import (
	"fmt"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// A Condition is how a disk misbehaves. The zero Condition is a sound disk.
type Condition struct {
	Slowdown float64 // each read, write and sync takes this many times as long
	Stalled  bool    // no read, write or sync returns
	Full     bool    // no file can be made, and a write can only overwrite
	// ReadDelay is added to each read, as if none were cached. It runs from the read's announcement, so reads can overlap.
	ReadDelay time.Duration
	// BytesPerSecond caps writes and direct reads together, as a cloud's volume does. Calls wait in one queue.
	BytesPerSecond int64
}

// An FS wraps the file system of a real directory.
type FS struct {
	vfs.FS
	undo *undoLog // nil if the power never fails

	mutex     sync.Mutex
	changed   sync.Cond
	condition Condition
	announced announcements
	busyUntil time.Time // when the transfers that wait under BytesPerSecond will have ended
}

// Wrap returns a sound disk that cannot lose power.
func Wrap(inner vfs.FS) *FS {
	fs := &FS{FS: inner}
	fs.changed.L = &fs.mutex
	return fs
}

// Set changes the disk's condition.
func (fs *FS) Set(condition Condition) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.condition = condition
	fs.changed.Broadcast()
}

// await returns the condition once the disk is not stalled.
func (fs *FS) await() Condition {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	for fs.condition.Stalled {
		fs.changed.Wait()
	}
	return fs.condition
}

// timed runs one call at the disk's present speed.
func (fs *FS) timed(call func() error) error {
	slowdown, started := fs.await().Slowdown, time.Now()
	err := call()
	if slowdown > 1 {
		sleep(time.Duration(float64(time.Since(started)) * (slowdown - 1)))
	}
	return err
}

// transfer waits for the disk's queue, and then for as long as the bytes take at the capped throughput.
func (fs *FS) transfer(bytes int) {
	limit := fs.await().BytesPerSecond
	if limit == 0 {
		return
	}
	fs.mutex.Lock()
	wait := max(time.Until(fs.busyUntil), 0) + time.Duration(int64(bytes)*int64(time.Second)/limit)
	fs.busyUntil = time.Now().Add(wait)
	fs.mutex.Unlock()
	sleep(wait)
}

// sleep is not time.Sleep, which would round a few microseconds up to a millisecond.
func sleep(d time.Duration) {
	rest := unix.NsecToTimespec(int64(d))
	for d > 0 && unix.Nanosleep(&rest, &rest) == unix.EINTR {
	}
}

func full(name string) error { return fmt.Errorf("write %s: %w", name, unix.ENOSPC) }

// Create implements [vfs.FS].
func (fs *FS) Create(name string, mode vfs.Mode) (vfs.File, error) {
	if fs.await().Full {
		return nil, full(name)
	}
	f := &file{fs: fs, name: name, mode: mode}
	err := fs.undo.changeName("", name, func() (err error) {
		f.File, err = fs.FS.Create(name, mode)
		return err
	})
	return f.opened(err)
}

// Open implements [vfs.FS].
func (fs *FS) Open(name string, mode vfs.Mode) (vfs.File, error) {
	inner, err := fs.FS.Open(name, mode)
	return (&file{File: inner, fs: fs, name: name, mode: mode}).opened(err)
}

// Remove implements [vfs.FS].
func (fs *FS) Remove(name string) error {
	return fs.undo.changeName("", name, func() error { return fs.FS.Remove(name) })
}

// Rename implements [vfs.FS].
func (fs *FS) Rename(from, to string) error {
	return fs.undo.changeName(from, to, func() error { return fs.FS.Rename(from, to) })
}

// SyncDir implements [vfs.FS].
func (fs *FS) SyncDir(dir string) error {
	return fs.undo.syncNames(path.Clean(dir), func() error {
		return fs.timed(func() error { return fs.FS.SyncDir(dir) })
	})
}

type file struct {
	vfs.File
	fs       *FS
	name     string
	mode     vfs.Mode
	contents *contents // nil if the power never fails
	// holeBytes is the length of the hole that Truncate has left at the file's end. A write there needs space.
	holeBytes atomic.Int64
}

func (f *file) opened(err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	if f.contents, err = f.fs.undo.open(f.name); err != nil {
		_ = f.File.Close()
		return nil, err
	}
	return f, nil
}

func (f *file) ReadAt(p []byte, offset int64) (n int, err error) {
	if delay := f.fs.await().ReadDelay; delay > 0 {
		sleep(delay - f.fs.announced.age(f.name, offset, len(p)))
	}
	if f.mode&vfs.Direct != 0 {
		f.fs.transfer(len(p))
	}
	err = f.fs.timed(func() error { n, err = f.File.ReadAt(p, offset); return err })
	if holdsBadSector(p[:n], offset) {
		return 0, fmt.Errorf("read %s: %w", f.name, unix.EIO)
	}
	return n, err
}

func (f *file) WillRead(offset int64, length int) {
	f.fs.announced.add(f.name, offset, length)
	f.File.WillRead(offset, length)
}

func (f *file) WriteAt(p []byte, offset int64) (n int, err error) {
	if isFull, hole := f.fs.await().Full, f.holeBytes.Load(); isFull || hole > 0 {
		size, err := f.Size()
		if err != nil {
			return 0, err
		}
		end := offset + int64(len(p))
		if isFull && end > size-hole {
			return 0, full(f.name)
		}
		f.holeBytes.Store(min(hole, max(size-end, 0)))
	}
	f.fs.transfer(len(p))
	err = f.fs.timed(func() error {
		return f.contents.change(offset, offset+int64(len(p)), func() error {
			n, err = f.File.WriteAt(p, offset)
			return err
		})
	})
	return n, err
}

func (f *file) Truncate(size int64) error {
	old, err := f.Size()
	if err != nil {
		return err
	}
	f.holeBytes.Store(max(f.holeBytes.Load()+size-old, 0))
	return f.contents.change(min(size, old), old, func() error { return f.File.Truncate(size) })
}

func (f *file) Sync() error {
	return f.contents.sync(func() error { return f.fs.timed(f.File.Sync) })
}

func (f *file) Close() error {
	f.contents.close()
	return f.File.Close()
}
