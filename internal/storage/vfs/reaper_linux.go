package vfs

import (
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"
)

const (
	reapBytes = 1 << 20 // at a step
	// After a step it rests this many times as long as the step took, and less
	// in proportion once more than hurryBytes wait.
	restFactor = 20
	hurryBytes = 256 << 20
	maxRest    = 100 * time.Millisecond
	// Smaller files than minReapBytes, and any beyond maxReaping, are freed at once.
	minReapBytes = 64 << 10
	maxReaping   = 256
)

// A reaper gives the blocks of deleted files back a few at a time.
//
// Where the file system discards what it frees, every sync on the disk waits for
// that, and each checkpoint frees segments and dozens of smaller files. So the name
// goes at once, but a handle is kept, through which the file is shortened in small
// steps. What a step costs varies a hundredfold between disks, so the rests follow
// it. If the process ends first, the kernel frees the rest.
type reaper struct {
	mu    sync.Mutex
	queue []doomed // the first is being shortened, by a goroutine that ends with the last
	bytes int64
}

type doomed struct {
	file *os.File
	size int64
}

func (r *reaper) remove(path string) error {
	info, err := os.Lstat(path)
	if err != nil || !info.Mode().IsRegular() || info.Size() < minReapBytes {
		return os.Remove(path)
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return os.Remove(path)
	}
	if err = os.Remove(path); err != nil || !r.enqueue(doomed{file, info.Size()}) {
		_ = file.Close() // nothing was written
	}
	return err
}

func (r *reaper) enqueue(d doomed) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.queue) == maxReaping {
		return false
	}
	r.queue, r.bytes = append(r.queue, d), r.bytes+d.size
	if len(r.queue) == 1 {
		go r.run(d)
	}
	return true
}

func (r *reaper) run(d doomed) {
	for d.file != nil {
		r.shorten(d)
		r.gently(d.file.Close)
		r.mu.Lock()
		r.queue, r.bytes = r.queue[1:], r.bytes-d.size
		d = (doomed{})
		if len(r.queue) > 0 {
			d = r.queue[0]
		}
		r.mu.Unlock()
	}
}

// gently takes a step and rests, and reports whether the step succeeded.
func (r *reaper) gently(step func() error) bool {
	began := time.Now()
	err := step()
	rest := min(restFactor*time.Since(began), maxRest)
	r.mu.Lock()
	hurry := 1 + r.bytes/hurryBytes
	r.mu.Unlock()
	time.Sleep(rest / time.Duration(hurry))
	return err == nil
}

// shorten empties a deleted file, unless anybody could still read it: by another
// name, by an open handle, or after a power cut that brought the name back.
func (r *reaper) shorten(d doomed) {
	if d.size <= reapBytes {
		return
	}
	time.Sleep(4 * time.Millisecond) // for a reader that is about to let go
	var stat syscall.Stat_t
	if syscall.Fstat(int(d.file.Fd()), &stat) != nil || stat.Nlink > 0 || !soleHandle(d.file) ||
		syncDir(filepath.Dir(d.file.Name())) != nil {
		return
	}
	for size := d.size - reapBytes; size > 0 && r.gently(func() error { return d.file.Truncate(size) }); {
		size -= reapBytes
	}
}

// soleHandle asks for a write lease, which is granted only if no other handle is open.
func soleHandle(file *os.File) bool {
	_, _, refused := syscall.Syscall(syscall.SYS_FCNTL, file.Fd(), syscall.F_SETLEASE, syscall.F_WRLCK)
	_, _, _ = syscall.Syscall(syscall.SYS_FCNTL, file.Fd(), syscall.F_SETLEASE, syscall.F_UNLCK)
	return refused == 0
}
