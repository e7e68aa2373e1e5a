package wal

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// Files are recycled. Each goes through this cycle, of which only the writes to the current file
// are on the path of a commit:
//
//	free -> growing -> spare -> current -> in use -> retired -> free
//
// A file gets its new number, durably, when it becomes the spare. If no spare is ready in time,
// Write extends the current file, which is slower but just as safe. Once the current file has
// reached its full size, Write prepares a file itself.
const (
	dir        = "wal"
	liveSuffix = ".log"
	freeSuffix = ".free"
	// secretShift cuts [Options.Secret] to 48 bits, so that a file's number fits in the 16 digits
	// of its name.
	secretShift = 16

	// firstFileBytes is the least size of a spare. A spare is as large as all the files in use, up
	// to [Options.FileBytes], so that a small log takes little space.
	firstFileBytes = 1 << 20
	// prewriteBytes is how many zeros one call of Prepare writes, and so the most that a commit
	// waits behind.
	prewriteBytes = 256 << 10
	// heavyWriteBytes is the mean size of write above which no zeros are written ahead. Zeros save
	// each write about 0.1 ms but double its bytes, and a log with such large writes is limited by
	// bandwidth (journal/less-write-amplification.md).
	heavyWriteBytes = 32 << 10
)

// A logFile is one open file of entries.
type logFile struct {
	vfs.File
	name   string
	born   int64 // see [vfs.Identity]
	number uint64
	size   int64 // bytes, without the hole that extend adds; once the file is in use, only Write changes this, under Log.mu
	closed bool
}

func (f *logFile) close() error {
	if f.closed {
		return nil
	}
	f.closed = true
	return f.Close()
}

func fileName(number uint64, suffix string) string {
	return fmt.Sprintf("%s/%016d%s", dir, number, suffix)
}

func parseName(base, suffix string) (number uint64, ok bool) {
	number, err := strconv.ParseUint(strings.TrimSuffix(base, suffix), 10, 62)
	return number, err == nil && fileName(number, suffix) == dir+"/"+base
}

func openFile(fs vfs.FS, name string, number uint64) (*logFile, error) {
	file, err := fs.Open(name, vfs.Direct|vfs.Recovering)
	if err != nil {
		return nil, err
	}
	size, err := file.Size()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &logFile{File: file, name: name, born: birthOf(fs, name), number: number, size: size}, nil
}

// makeRoom chooses the file for a write of this size, and leaves that file in l.current. In order
// of preference it is the current file if the write fits, a spare in which the write fits, the
// current file if that may still grow, and any other file.
func (l *Log) makeRoom(size int64) error {
	if l.current != nil && l.offset+size <= l.current.size {
		return nil
	}
	l.mu.Lock()
	file := l.spare
	if (file == nil || file.size < size) && l.current != nil && l.offset < l.fileBytes {
		l.mu.Unlock()
		return nil
	}
	l.spare = nil
	if file != nil {
		l.mu.Unlock()
		l.current, l.offset = file, 0
		return nil
	}
	// Take the number without releasing the lock. If growSpare is about to offer a spare with a
	// lower number, it can then tell that it has been overtaken.
	number := l.takeNumber()
	l.mu.Unlock()
	file, err := l.takeFree(number)
	if err != nil {
		return err
	}
	l.current, l.offset = file, 0
	return l.assignNumber(file, number)
}

// extend prepares the current file for a write that ends at this offset, and returns the size that
// the file will have after that write. Each new size costs a sync of the control file, so the file
// grows in large steps. A step is a hole, which most file systems store in no space.
func (l *Log) extend(end int64) (size int64, err error) {
	size = l.current.size
	if state := l.control.state; state.newestFile == l.current.number {
		size = max(size, state.newestBytes)
	}
	if end <= size {
		return size, nil
	}
	size = min(end+l.nextFileBytes(), l.fileBytes)
	if size <= end {
		return end, nil
	}
	err = l.current.Truncate(size)
	if errors.Is(err, syscall.ENOSPC) { // the write alone may still fit
		return end, nil
	}
	return size, err
}

// takeNumber returns an unused file number. The caller holds l.mu.
func (l *Log) takeNumber() uint64 {
	l.highestNumber++
	return l.highestNumber
}

// popFree removes a name from the list of free files, and returns it. It returns "" if there is none.
func (l *Log) popFree() (name string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.free) > 0 {
		name, l.free = l.free[0], l.free[1:]
	}
	return name
}

// takeFree opens a free file to recycle. If there is none, it creates a free file whose name has
// this number.
func (l *Log) takeFree(number uint64) (*logFile, error) {
	name := l.popFree()
	if name != "" {
		return openFile(l.fs, name, 0)
	}
	name = fileName(number, freeSuffix)
	file, err := l.fs.Create(name, vfs.Direct)
	if err != nil {
		return nil, err
	}
	return &logFile{File: file, name: name, born: birthOf(l.fs, name)}, nil
}

// assignNumber renames a free file to a live file with the given number. The name must be durable
// before any frame carries that number.
func (l *Log) assignNumber(file *logFile, number uint64) error {
	name := fileName(number, liveSuffix)
	if err := l.fs.Rename(file.name, name); err != nil {
		return err
	}
	file.name, file.number = name, number
	return l.fs.SyncDir(dir)
}

// Due reports whether [Log.Prepare] has work to do.
func (l *Log) Due() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.spare == nil || len(l.retired) > 0
}

// Pressing is [Log.Due], but spreads the zeros of a file of full size over the time that the current file takes to fill.
// Written back to back, those would delay every sync for a tenth of a second (journal/the-hops-of-a-commit.md).
func (l *Log) Pressing() bool {
	const lead = 1.5 // so the spare is ready when the current file is two thirds full
	l.mu.Lock()
	defer l.mu.Unlock()
	fullSize := len(l.files) > 0 && l.files[len(l.files)-1].size >= l.fileBytes
	ahead := fullSize && float64(l.zeroedBytes) > lead*l.usedShare*float64(l.fileBytes)
	return l.spare == nil && !ahead || len(l.retired) > 0
}

// Prepare takes one short step toward having the next file ready before Write needs it. The log is
// correct without Prepare, but slower.
func (l *Log) Prepare() error {
	err := l.release()
	if err == nil && l.Due() {
		err = l.growSpare()
	}
	if err != nil {
		return fmt.Errorf("wal: preparing the next file: %w", err)
	}
	return nil
}

// zeros is one shared buffer. The kernel backs memory that has only been read with its zero page,
// and a later write to such memory interrupts every core, once for each page. A fresh buffer for
// each step would leave that cost to the memory's next user
// (journal/page-faults-and-deletion-off-the-commit-path.md).
var zeros = sync.OnceValue(func() []byte { return vfs.Aligned(prewriteBytes) })

// growSpare writes one step of zeros to the next file. When the file is large enough, growSpare
// syncs it, numbers it, and makes it the spare.
func (l *Log) growSpare() (err error) {
	if l.growing == nil {
		l.mu.Lock()
		number := l.takeNumber()
		l.mu.Unlock()
		if l.growing, err = l.takeFree(number); err != nil {
			return err
		}
	}
	file := l.growing
	from := file.size &^ (vfs.BlockSize - 1)
	if step := min(l.spareBytes()-from, prewriteBytes); step > 0 {
		if _, err := file.WriteAt(zeros()[:step], from); err != nil {
			return err
		}
		file.size = from + step
		if step == prewriteBytes {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.zeroedBytes = file.size
			return nil
		}
	}
	if err := file.Sync(); err != nil {
		return err
	}
	l.mu.Lock()
	number := l.takeNumber()
	l.mu.Unlock()
	if err := l.assignNumber(file, number); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	// If Write has taken a higher number meanwhile, the next step numbers this file again.
	if number == l.highestNumber {
		l.spare, l.growing, l.zeroedBytes = file, nil, 0
	}
	return nil
}

// spareBytes returns the size up to which the next file is filled with zeros.
func (l *Log) spareBytes() int64 {
	l.mu.Lock()
	heavy := l.meanWriteBytes > heavyWriteBytes
	l.mu.Unlock()
	if heavy {
		return 0
	}
	return l.nextFileBytes()
}

// nextFileBytes returns how much room to make for later entries; see firstFileBytes.
func (l *Log) nextFileBytes() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	var used int64
	for _, file := range l.files {
		used += file.size
	}
	return min(vfs.RoundUp(max(used, firstFileBytes)), l.fileBytes)
}

// Trim discards the entries up to and including this index, which a durable checkpoint must cover.
// Only whole files are removed, so [Open] may find some of those entries again.
func (l *Log) Trim(through vsr.Index) error {
	l.mu.Lock()
	through = min(through, l.next()-1)
	if through+1 >= l.first {
		l.skipped = nil
	}
	if through >= l.first {
		n := through + 1 - l.first
		l.first, l.before = through+1, l.locations[n-1].hash
		l.locations = l.locations[n:]
	}
	// The last file stays even if all its entries are trimmed, because Write may be appending to
	// it.
	for len(l.files) > 1 && l.files[0] != l.oldestNeededFile() {
		l.retired, l.files = append(l.retired, l.files[0]), l.files[1:]
	}
	l.mu.Unlock()
	if err := l.release(); err != nil {
		return fmt.Errorf("wal: trimming: %w", err)
	}
	return nil
}

// oldestNeededFile returns the file of the first entry held, or nil. The caller holds l.mu.
func (l *Log) oldestNeededFile() *logFile {
	switch {
	case l.skipped != nil:
		return l.skipped.files[0]
	case len(l.locations) > 0:
		return l.locations[0].file
	}
	return nil
}

// Shrinkable reports whether [Log.Shrink] has a file to delete.
func (l *Log) Shrinkable() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.free)+len(l.strandedFiles) > 0
}

// Shrink deletes one of the files that wait to be recycled, if there is any. Such a file holds no
// entry of the log, and only adds speed. Stranded entries go too, or a full disk might never have room to fetch them again.
func (l *Log) Shrink() error {
	l.freeStranded()
	name := l.popFree()
	if name == "" {
		return nil
	}
	if err := l.fs.Remove(name); err != nil {
		return fmt.Errorf("wal: deleting an unused file: %w", err)
	}
	return nil
}

// release recycles or deletes the retired files. It keeps about as many for recycling as the log
// has in use, which is what the log will need before the next trim. Neither a renaming nor a
// deletion has to be durable here.
func (l *Log) release() error {
	for {
		l.mu.Lock()
		if len(l.retired) == 0 {
			l.mu.Unlock()
			return nil
		}
		file := l.retired[0]
		wanted := len(l.free) < len(l.files)+2
		l.retired = slices.Delete(l.retired, 0, 1)
		l.mu.Unlock()
		if err := l.dispose(file, wanted); err != nil {
			return err
		}
	}
}

func (l *Log) dispose(file *logFile, reuse bool) error {
	if err := file.close(); err != nil {
		return err
	}
	if !reuse {
		return l.fs.Remove(file.name)
	}
	name := fileName(file.number, freeSuffix)
	if err := l.fs.Rename(file.name, name); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.free = append(l.free, name)
	return nil
}
