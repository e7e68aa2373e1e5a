package wal

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// A file goes round this cycle, and all of it but the writing happens off the
// commit path:
//
//	free -> growing -> spare -> current -> in use -> retired -> free
//
// It takes its new number, durably, on becoming the spare. If no spare is ready
// in time, the writer extends the current file, which is slower but no less
// safe, and in the end numbers a file itself.
const (
	dir        = "wal"
	liveSuffix = ".log"
	freeSuffix = ".free"
	// secretShift leaves 48 bits of a secret for a number, which then fits a name's 16 digits.
	secretShift = 16

	// The spare is as large as the log in use, from firstFileBytes up to
	// [Options.FileBytes], so that a small log takes little disk.
	firstFileBytes = 1 << 20
	// prewriteBytes is one step of zeros: the most that a commit waits behind.
	prewriteBytes = 256 << 10
	// Zeros save each write about 0.1 ms, and double its bytes. A log whose writes are
	// larger than this on average is short of bandwidth, and does better without.
	heavyWriteBytes = 32 << 10
)

type logFile struct {
	vfs.File
	name   string
	number uint64
	size   int64 // once in use, changed only by Write and under the log's lock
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
	file, err := fs.Open(name, vfs.Direct)
	if err != nil {
		return nil, err
	}
	size, err := file.Size()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &logFile{File: file, name: name, number: number, size: size}, nil
}

// makeRoom leaves a current file that is fit for a write of this size.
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
	// The number is taken under the same lock, so that a spare that is about to
	// be offered can tell that it has been overtaken.
	number := l.takeNumber()
	l.mu.Unlock()
	file, err := l.takeFree(number)
	if err != nil {
		return err
	}
	l.current, l.offset = file, 0
	return l.assignNumber(file, number)
}

func (l *Log) takeNumber() uint64 {
	l.highestNumber++
	return l.highestNumber
}

// takeFree opens a free file, or else makes one whose name has this number.
func (l *Log) takeFree(number uint64) (*logFile, error) {
	var name string
	l.mu.Lock()
	if len(l.free) > 0 {
		name, l.free = l.free[0], l.free[1:]
	}
	l.mu.Unlock()
	if name != "" {
		return openFile(l.fs, name, 0)
	}
	name = fileName(number, freeSuffix)
	file, err := l.fs.Create(name, vfs.Direct)
	if err != nil {
		return nil, err
	}
	return &logFile{File: file, name: name}, nil
}

// enlist gives a free file a new number. The name must be durable before any
// frame carries that number.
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

// Prepare takes one short step toward having the next file ready before Write
// needs it. Only speed depends on its being called.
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

// zeros is made once. Memory that has only ever been read is the kernel's shared
// page, and to reuse it for anything else interrupts every core, once for each page.
var zeros = sync.OnceValue(func() []byte { return vfs.Aligned(prewriteBytes) })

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
	if number == l.highestNumber { // else Write took a later one, and the next step renumbers this
		l.spare, l.growing = file, nil
	}
	return nil
}

func (l *Log) spareBytes() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.meanWriteBytes > heavyWriteBytes {
		return 0
	}
	var used int64
	for _, file := range l.files {
		used += file.size
	}
	return min(vfs.RoundUp(max(used, firstFileBytes)), l.fileBytes)
}

// Trim gives up the entries through this index, which a durable checkpoint must
// cover. Files go whole, so [Open] may find some of those entries again.
func (l *Log) Trim(through vsr.Index) error {
	l.mu.Lock()
	through = min(through, l.next()-1)
	if through >= l.first {
		n := through + 1 - l.first
		l.first, l.before, l.locations = through+1, l.locations[n-1].hash, l.locations[n:]
	}
	// The last file stays even if it is spent: Write may be adding to it.
	for len(l.files) > 1 && (len(l.locations) == 0 || l.locations[0].file != l.files[0]) {
		l.retired, l.files = append(l.retired, l.files[0]), l.files[1:]
	}
	l.mu.Unlock()
	if err := l.release(); err != nil {
		return fmt.Errorf("wal: trimming: %w", err)
	}
	return nil
}

// release frees the retired files. It keeps about as many for reuse as the log
// has in use, which is what it will need before the next trim, and deletes the
// rest. Neither has to be durable.
func (l *Log) release() error {
	for {
		l.mu.Lock()
		if len(l.retired) == 0 {
			l.mu.Unlock()
			return nil
		}
		file, wanted := l.retired[0], len(l.free) < len(l.files)+2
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
