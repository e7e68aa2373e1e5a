package vfs

import (
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"
)

const (
	reapBytes = 2 << 20 // at a step
	reapPause = 4 * time.Millisecond
	// Smaller files than minReapBytes, and any beyond maxReaping, are freed at once.
	minReapBytes = 1 << 20
	maxReaping   = 256
)

// A reaper gives the blocks of deleted files back a few at a time.
//
// Freeing a segment at once can hold up every sync on the disk for tens of
// milliseconds, above all where the file system discards what it frees. So the
// name goes at once, but a handle is kept, through which the file is shortened in
// small steps. If the process ends first, the kernel frees the rest.
type reaper struct {
	mu    sync.Mutex
	queue []*os.File // the first is being shortened, by a goroutine that ends with the last
}

func (r *reaper) remove(path string) error {
	if info, err := os.Lstat(path); err != nil || !info.Mode().IsRegular() || info.Size() < minReapBytes {
		return os.Remove(path)
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return os.Remove(path)
	}
	if err = os.Remove(path); err != nil || !r.enqueue(file) {
		_ = file.Close() // nothing was written
	}
	return err
}

func (r *reaper) enqueue(file *os.File) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.queue) == maxReaping {
		return false
	}
	if r.queue = append(r.queue, file); len(r.queue) == 1 {
		go r.run(file)
	}
	return true
}

func (r *reaper) run(file *os.File) {
	for file != nil {
		shorten(file)
		_ = file.Close()
		r.mu.Lock()
		if file, r.queue = nil, r.queue[1:]; len(r.queue) > 0 {
			file = r.queue[0]
		}
		r.mu.Unlock()
	}
}

// shorten empties a deleted file, unless anybody could still read it: by another
// name, by an open handle, or after a power cut that brought the name back.
func shorten(file *os.File) {
	time.Sleep(reapPause)
	var stat syscall.Stat_t
	if syscall.Fstat(int(file.Fd()), &stat) != nil || stat.Nlink > 0 || !soleHandle(file) ||
		syncDir(filepath.Dir(file.Name())) != nil {
		return
	}
	for size := stat.Size - reapBytes; size > 0 && file.Truncate(size) == nil; size -= reapBytes {
		time.Sleep(reapPause)
	}
}

// soleHandle asks for a write lease, which is granted only if no other handle is open.
func soleHandle(file *os.File) bool {
	_, _, refused := syscall.Syscall(syscall.SYS_FCNTL, file.Fd(), syscall.F_SETLEASE, syscall.F_WRLCK)
	_, _, _ = syscall.Syscall(syscall.SYS_FCNTL, file.Fd(), syscall.F_SETLEASE, syscall.F_UNLCK)
	return refused == 0
}
