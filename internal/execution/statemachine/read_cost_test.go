package statemachine

import (
	"slices"
	"sync"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// A waitCounter models a disk with a long queue: one wait ends all the reads that have been announced before it.
type waitCounter struct {
	vfs.FS
	mu        sync.Mutex
	waits     int
	announced map[fileByte]int // the count of waits when each byte was first asked for
}

type fileByte struct {
	name   string
	offset int64
}

type waitedFile struct {
	vfs.File
	name string
	disk *waitCounter
}

func (d *waitCounter) Open(name string, mode vfs.Mode) (vfs.File, error) {
	file, err := d.FS.Open(name, mode)
	return waitedFile{file, name, d}, err
}

func (f waitedFile) WillRead(offset int64, length int) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	for at := offset; at < offset+int64(length) && f.disk.announced != nil; at++ {
		if _, known := f.disk.announced[fileByte{f.name, at}]; !known {
			f.disk.announced[fileByte{f.name, at}] = f.disk.waits
		}
	}
}

func (f waitedFile) ReadAt(p []byte, offset int64) (int, error) {
	f.WillRead(offset, len(p))
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if f.disk.announced != nil && f.disk.announced[fileByte{f.name, offset + int64(len(p)) - 1}] == f.disk.waits {
		f.disk.waits++
	}
	return f.File.ReadAt(p, offset)
}

// newLogOnDisk returns a log that has just been opened, and the ids of 100 transfers in different blocks.
func newLogOnDisk(t *testing.T) (l *expiringLog, disk *waitCounter, old []ledger.ID) {
	l = newExpiringLog(t, Options{})
	for i, op := range l.pay(100*32, false) {
		if i%32 == 0 {
			old = append(old, op.ID)
		}
	}
	l.checkpointAfter(0)
	disk = &waitCounter{FS: l.fs.Clone()}
	var options Options
	options.Thresholds.ParallelReadBytes = 1 // as for segments of the usual size
	l.Machine = open(t, disk, options)
	settle(t, l.Machine)
	disk.announced = map[fileByte]int{}
	return l, disk, old
}

func TestADeepLookUpWaitsForTheDiskAsOftenAsOneIDDoes(t *testing.T) {
	l, disk, old := newLogOnDisk(t)
	records, _, err := l.LookupAtDepth(ledger.Party(0).Scoped(old...), len(old))
	check(t, err)
	if slices.Contains(records, nil) || disk.waits == 0 || disk.waits > 3 { // the index, the segment's table, and the block
		t.Errorf("%d ids took %d waits", len(old), disk.waits)
	}
}

func TestOnDiskNamesTheIDsThatMemoryCannotAnswer(t *testing.T) {
	l, disk, old := newLogOnDisk(t)
	recent := l.pay(1, false)[0].ID
	disk.waits = 0
	got := l.OnDisk(ledger.Party(0).Scoped(recent, old[0], ledger.ID{0xff}, old[1]))
	if !slices.Equal(got, []int{1, 3}) || disk.waits > 0 {
		t.Errorf("got %v, after %d waits for the disk", got, disk.waits)
	}
}
