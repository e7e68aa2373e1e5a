package vfs

import (
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"
)

const (
	truncateStepBytes = 1 << 20 // at a step
	// After a step it rests this many times as long as the step took, and less
	// in proportion once more than backlogBytes wait.
	pauseFactor  = 20
	backlogBytes = 256 << 20
	maxPause     = 100 * time.Millisecond
	// Smaller files than minPacedBytes, and any beyond maxQueuedFiles, are freed at once.
	minPacedBytes  = 64 << 10
	maxQueuedFiles = 256
)

// A reaper gives the blocks of deleted files back a few at a time.
//
// Where the file system discards what it frees, every sync on the disk waits for
// that, and each checkpoint frees segments and dozens of smaller files. So the name
// goes at once, but a handle is kept, through which the file is shortened in small
// steps. What a step costs varies a hundredfold between disks, so the rests follow
// it. If the process ends first, the kernel frees the rest.
type pacedDeleter struct {
	mu    sync.Mutex
	queue []deletedFile // the first is being shortened, by a goroutine that ends with the last
	bytes int64
}

type deletedFile struct {
	file *os.File
	size int64
}

func (p *pacedDeleter) remove(path string) error {
	info, err := os.Lstat(path)
	if err != nil || !info.Mode().IsRegular() || info.Size() < minPacedBytes {
		return os.Remove(path)
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return os.Remove(path)
	}
	if err = os.Remove(path); err != nil || !p.enqueue(deletedFile{file, info.Size()}) {
		_ = file.Close() // nothing was written
	}
	return err
}

func (p *pacedDeleter) enqueue(d deletedFile) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.queue) == maxQueuedFiles {
		return false
	}
	p.queue, p.bytes = append(p.queue, d), p.bytes+d.size
	if len(p.queue) == 1 {
		go p.run(d)
	}
	return true
}

func (p *pacedDeleter) run(d deletedFile) {
	for d.file != nil {
		p.truncateGradually(d)
		p.stepAndPause(d.file.Close)
		p.mu.Lock()
		p.queue, p.bytes = p.queue[1:], p.bytes-d.size
		d = (deletedFile{})
		if len(p.queue) > 0 {
			d = p.queue[0]
		}
		p.mu.Unlock()
	}
}

// gently takes a step and rests, and reports whether the step succeeded.
func (p *pacedDeleter) stepAndPause(step func() error) bool {
	began := time.Now()
	err := step()
	pause := min(pauseFactor*time.Since(began), maxPause)
	p.mu.Lock()
	speedup := 1 + p.bytes/backlogBytes
	p.mu.Unlock()
	time.Sleep(pause / time.Duration(speedup))
	return err == nil
}

// shorten empties a deleted file, unless anybody could still read it: by another
// name, by an open handle, or after a power cut that brought the name back.
func (p *pacedDeleter) truncateGradually(d deletedFile) {
	if d.size <= truncateStepBytes {
		return
	}
	time.Sleep(4 * time.Millisecond) // for a reader that is about to let go
	var stat syscall.Stat_t
	if syscall.Fstat(int(d.file.Fd()), &stat) != nil || stat.Nlink > 0 || !soleHandle(d.file) ||
		syncDir(filepath.Dir(d.file.Name())) != nil {
		return
	}
	for size := d.size - truncateStepBytes; size > 0 && p.stepAndPause(func() error { return d.file.Truncate(size) }); {
		size -= truncateStepBytes
	}
}

// soleHandle asks for a write lease, which is granted only if no other handle is open.
func soleHandle(file *os.File) bool {
	_, _, refused := syscall.Syscall(syscall.SYS_FCNTL, file.Fd(), syscall.F_SETLEASE, syscall.F_WRLCK)
	_, _, _ = syscall.Syscall(syscall.SYS_FCNTL, file.Fd(), syscall.F_SETLEASE, syscall.F_UNLCK)
	return refused == 0
}
