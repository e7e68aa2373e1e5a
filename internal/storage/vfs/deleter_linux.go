package vfs

import (
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"
)

const (
	// truncateStepBytes is how much of a file one step frees, and as much again for each backlogBytes in the queue.
	// A discard takes about a millisecond whether it has 1 MiB or 8, so only larger steps clear a backlog.
	truncateStepBytes = 1 << 20
	maxStepFactor     = 16
	// After each step, the deleter pauses for pauseFactor times the step's duration, up to
	// maxPause. The pause is divided by one more for each backlogBytes in the queue.
	pauseFactor  = 20
	backlogBytes = 256 << 20
	maxPause     = 100 * time.Millisecond
	// A file is freed at once if it is smaller than minPacedBytes, or if maxQueuedFiles are waiting
	// already.
	minPacedBytes  = 64 << 10
	maxQueuedFiles = 256
)

// A pacedDeleter limits the rate at which the blocks of deleted files are freed, like RocksDB's
// DeleteScheduler.
//
// On a file system that discards (TRIMs) freed blocks, every sync on the disk waits for the
// discard. Each checkpoint frees segments and dozens of smaller files. So the deleter removes a
// file's name at once, but keeps a handle, through which it truncates the file in small steps. The
// cost of a step varies a hundredfold between disks, so each pause is in proportion to the step
// before it. If the process ends first, the kernel frees what is left.
type pacedDeleter struct {
	mu    sync.Mutex
	queue []deletedFile // a goroutine works on the first, and exits when the queue is empty
	bytes int64         // the total size of the files in the queue
}

// A deletedFile has lost its name, and its blocks have yet to be freed.
type deletedFile struct {
	file *os.File
	size int64 // bytes
}

// remove deletes a file's name before it returns, and may free the file's blocks later.
func (p *pacedDeleter) remove(path string) error {
	info, err := os.Lstat(path)
	if err != nil || !info.Mode().IsRegular() || info.Size() < minPacedBytes {
		return os.Remove(path)
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return os.Remove(path)
	}
	err = os.Remove(path)
	queued := err == nil && p.enqueue(deletedFile{file, info.Size()})
	if !queued {
		_ = file.Close() // nothing was written
	}
	return err
}

// enqueue adds a file to the queue, unless the queue is full.
func (p *pacedDeleter) enqueue(d deletedFile) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.queue) == maxQueuedFiles {
		return false
	}
	p.queue = append(p.queue, d)
	p.bytes += d.size
	if len(p.queue) == 1 {
		go p.run(d)
	}
	return true
}

// run frees the queued files, starting with d, until the queue is empty.
func (p *pacedDeleter) run(d deletedFile) {
	for d.file != nil {
		p.truncateGradually(d)
		p.stepAndPause(d.file.Close)
		p.mu.Lock()
		p.queue = p.queue[1:]
		p.bytes -= d.size
		d = deletedFile{}
		if len(p.queue) > 0 {
			d = p.queue[0]
		}
		p.mu.Unlock()
	}
}

// stepAndPause takes a step, pauses, and reports whether the step succeeded.
func (p *pacedDeleter) stepAndPause(step func() error) bool {
	began := time.Now()
	err := step()
	pause := min(pauseFactor*time.Since(began), maxPause)
	time.Sleep(pause / time.Duration(p.speedup()))
	return err == nil
}

func (p *pacedDeleter) speedup() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return 1 + p.bytes/backlogBytes
}

// truncateGradually frees all but the last step of a deleted file. It does nothing if anybody could
// still read the file: through a hard link, through an open handle, or after a power cut that
// brought the name back.
func (p *pacedDeleter) truncateGradually(d deletedFile) {
	if d.size <= truncateStepBytes {
		return
	}
	time.Sleep(4 * time.Millisecond) // a reader may be about to close its handle
	var stat syscall.Stat_t
	unreachable := syscall.Fstat(int(d.file.Fd()), &stat) == nil && stat.Nlink == 0 && soleHandle(d.file)
	if !unreachable {
		return
	}
	if err := syncDir(filepath.Dir(d.file.Name())); err != nil {
		return
	}
	for size := d.size - truncateStepBytes; size > 0; size -= min(p.speedup(), maxStepFactor) * truncateStepBytes {
		if ok := p.stepAndPause(func() error { return d.file.Truncate(size) }); !ok {
			return
		}
	}
}

// soleHandle reports whether no other handle is open on the file. It asks for a write lease, which
// Linux grants only in that case.
func soleHandle(file *os.File) bool {
	_, _, refused := syscall.Syscall(syscall.SYS_FCNTL, file.Fd(), syscall.F_SETLEASE, syscall.F_WRLCK)
	_, _, _ = syscall.Syscall(syscall.SYS_FCNTL, file.Fd(), syscall.F_SETLEASE, syscall.F_UNLCK)
	return refused == 0
}
