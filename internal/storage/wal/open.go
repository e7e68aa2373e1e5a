package wal

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// Open returns the log that continues base, which is the newest checkpoint or
// zero. A log that doesn't reach base, or doesn't match it, is reset to it, and
// one that is torn or damaged after base ends at the damage. An intact entry or promise
// in an unknown format is not damage: Open fails, and changes nothing.
//
// What Open returns is durable, and what it leaves out is gone for good. If no
// copy of the promise is intact, the disk has no history, and its view is that
// of its last entry.
func Open(disk vfs.FS, base vsr.Base, options Options) (*Log, vsr.Disk, error) {
	return Scan(disk, base).Open(options)
}

// A ScanResult is the half of [Open] that only reads, and so can be done on a guess at
// the base. It must end with Open or Discard.
type ScanResult struct {
	log   *Log
	found *replay
	err   error
}

// Scan reads and verifies the log that continues base.
func Scan(disk vfs.FS, base vsr.Base) *ScanResult {
	l, found, err := load(disk, base)
	return &ScanResult{l, found, err}
}

// Err returns why the log cannot be opened, if the survey has shown that it cannot.
func (f *ScanResult) Err() error { return f.err }

// Discard closes the files, unchanged.
func (f *ScanResult) Discard() {
	if f.err == nil {
		_ = f.log.Close() // nothing was written
	}
}

// Open does the rest of [Open].
func (f *ScanResult) Open(options Options) (*Log, vsr.Disk, error) {
	l, found := f.log, f.found
	if f.err != nil {
		return nil, vsr.Disk{}, f.err
	}
	l.fileBytes = vfs.RoundUp(cmp.Or(options.FileBytes, DefaultFileBytes))
	l.highestNumber = max(l.highestNumber, options.Secret>>secretShift)
	if err := l.makeConsistent(found); err != nil {
		return nil, vsr.Disk{}, errors.Join(fmt.Errorf("wal: %w", err), l.Close())
	}
	if l.control.damaged {
		options.Repairs.Record(controlName, "wrote every copy of the promise again")
	}
	return l, found.disk, nil
}

// A Report is what [Open] would find.
type Report struct {
	Disk            vsr.Disk
	First           vsr.Index // as [Log.First]
	Stranded        int       // as [Log.Stranded]
	HardStateCopies int       // 2 on a sound disk that has stored one
	Files           int
	Bytes           int64
}

// Inspect verifies the log of a stopped replica, and changes nothing.
func Inspect(disk vfs.FS, base vsr.Base) (Report, error) {
	l, found, err := load(disk, base)
	if err != nil {
		return Report{}, err
	}
	report := Report{Disk: found.disk, First: l.first, Stranded: l.stranded, HardStateCopies: l.control.copies, Files: len(l.files)}
	for _, file := range l.files {
		report.Bytes += file.size
	}
	return report, l.Close()
}

// load reads all that is on disk, and writes nothing.
func load(disk vfs.FS, base vsr.Base) (*Log, *replay, error) {
	control, err := readControl(disk)
	if err != nil {
		return nil, nil, fmt.Errorf("wal: %w", err)
	}
	l := &Log{fs: disk, control: control, highestNumber: control.state.firstFile}
	found := &replay{base: base, disk: vsr.Disk{Base: base}}
	first := 0
	if err = l.list(); err == nil {
		first, err = found.firstNeeded(l.files)
	}
	for i := first; i < len(l.files) && err == nil; i++ {
		err = found.scan(l.files[i])
	}
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("wal: %w", err), l.Close())
	}
	covered, before := found.covered()
	l.first, l.before = base.Index+1-vsr.Index(len(covered)), before
	l.locations, l.stranded = append(covered, found.locations...), found.stranded
	found.disk.HardState = control.state.hardState
	if control.copies == 0 {
		found.disk.View = found.disk.Head().View
	}
	return l, found, nil
}

func (l *Log) list() error {
	names, err := l.fs.List(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, base := range names {
		if number, ok := parseName(base, freeSuffix); ok {
			l.highestNumber, l.free = max(l.highestNumber, number), append(l.free, dir+"/"+base)
		}
		number, ok := parseName(base, liveSuffix)
		if !ok {
			continue
		}
		file, err := openFile(l.fs, dir+"/"+base, number)
		if err != nil {
			return err
		}
		l.highestNumber = max(l.highestNumber, number)
		if number < l.control.state.firstFile {
			l.retired = append(l.retired, file)
		} else {
			l.files = append(l.files, file)
		}
	}
	return nil
}

// makeConsistent makes the disk hold just what was found on it. Frames past the end of
// the log don't join it today, but could once the hole before them was filled,
// so they are cut off. For the same reason no file is written by two processes.
func (l *Log) makeConsistent(found *replay) error {
	if err := l.fs.MkdirAll(dir); err != nil {
		return err
	}
	state := l.control.state
	state.hardState = found.disk.HardState
	keep := 0
	if len(l.locations) > 0 {
		last := l.locations[len(l.locations)-1]
		keep = slices.Index(l.files, last.file) + 1
		last.file.size = min(last.file.size, last.end())
		if err := last.file.Truncate(last.file.size); err != nil {
			return err
		}
		if err := last.file.Sync(); err != nil {
			return err
		}
	} else if len(l.files) > 0 {
		state.firstFile = l.lastFile() + 1
	}
	if err := l.control.ensureTwoCopies(l.fs, state); err != nil {
		return err
	}
	l.retired, l.files = append(l.retired, l.files[keep:]...), l.files[:keep:keep]
	if err := l.release(); err != nil {
		return err
	}
	return l.fs.SyncDir(dir)
}

// A replay goes through the frames in the order in which they were written.
type replay struct {
	base      vsr.Base
	disk      vsr.Disk
	locations []location     // of the entries after base
	earlier   []coveredFrame // every frame at or before base's index
	stranded  int
	buffer    []byte
}

type coveredFrame struct {
	location
	parent vsr.Hash
}

// firstNeeded returns the last file that begins at or before base. Its first entry
// replaced all that was written until then after base, so earlier files could add only
// entries that the checkpoint covers. They are up to half of the log, and stay unread.
func (r *replay) firstNeeded(files []*logFile) (int, error) {
	const peekBytes = 512 << 10 // nearly any entry
	for i, file := range slices.Backward(files) {
		data, err := r.read(file, min(file.size, peekBytes))
		if err != nil {
			return 0, err
		}
		// Any later frame may be in the body of a first entry that the peek has cut short.
		for f, err := range frames(data, file.number) {
			if err == nil && f.offset == 0 && f.entry.Index <= r.base.Index {
				return i, nil
			}
			break
		}
	}
	return 0, nil
}

// read returns the beginning of a file, which lasts until the next call.
func (r *replay) read(file *logFile, length int64) ([]byte, error) {
	size := int(vfs.RoundUp(length))
	if len(r.buffer) < size {
		r.buffer = vfs.Aligned(size)
	}
	n, err := file.ReadAt(r.buffer[:size], 0)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return r.buffer[:n], err
}

func (r *replay) scan(file *logFile) error {
	data, err := r.read(file, file.size)
	if err != nil {
		return err
	}
	for f, err := range frames(data, file.number) {
		if err != nil {
			return fmt.Errorf("%s: %w", file.name, err)
		}
		r.add(f.entry, location{file: file, offset: f.offset, size: len(f.entry.Encoded()), hash: f.entry.Hash})
	}
	// The uncommitted tail outlives the buffer.
	tail := r.disk.Tail
	for i, p := range r.locations[len(r.locations)-len(tail):] {
		if p.file == file {
			if tail[i], _, err = vsr.DecodeEntry(bytes.Clone(tail[i].Encoded())); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *replay) add(e *vsr.Entry, p location) {
	switch {
	case e.Index <= r.base.Index: // it replaced whatever followed base until then
		r.earlier = append(r.earlier, coveredFrame{p, e.Parent})
		r.disk, r.locations, r.stranded = vsr.Disk{Base: r.base}, r.locations[:0], 0
	case r.disk.Replay(e):
		r.locations, r.stranded = append(r.locations[:e.Index-r.base.Index-1], p), 0
	default:
		r.stranded++
	}
}

// covered returns the unbroken run of entries that ends at base, which peers may
// still ask for, and the hash before it. It follows parents back from base.
func (r *replay) covered() (locations []location, before vsr.Hash) {
	before = r.base.Hash
	for _, l := range slices.Backward(r.earlier) {
		if l.hash == before {
			locations, before = append(locations, l.location), l.parent
		} else if len(locations) == 0 {
			break // the log had moved to another branch
		}
	}
	slices.Reverse(locations)
	return locations, before
}
