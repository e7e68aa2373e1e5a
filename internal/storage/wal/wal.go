// Package wal is the write-ahead log. It stores the recent entries of the replicated log, and the
// replica's hard state. A replica acknowledges an entry only after [Log.Write] has made that entry
// durable.
//
// The log is a sequence of numbered, append-only files. Even a replacement is an append: an entry
// supersedes every earlier entry with the same or a higher index. So nothing is truncated in normal
// operation, and a crash leaves either the old entries or the new. Each write starts on a fresh
// block, so a torn write cannot damage a block that was already synced.
//
// A sync is cheapest when the file system has no metadata to update. So writes use direct I/O, and
// go to space that was written before. That space is a recycled file, as in RocksDB, or else a new
// file that was filled with zeros. Old frames in a recycled file are harmless: each frame is tied
// to the number of its file, and a recycled file gets a higher number.
//
// The hard state is in a small control file of its own, because it seldom changes and must survive
// damage to the entries.
//
// Start reading at wal.go for writes and open.go for recovery. frame.go and control.go define the
// formats, and files.go recycles the files. skipped.go lets a start leave older files for later.
package wal

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/repair"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

var (
	// ErrTrimmed reports an index from before the start of the log.
	ErrTrimmed = errors.New("wal: the entry has been trimmed")
	// ErrDamaged reports an entry that no longer reads back as it was written.
	ErrDamaged = errors.New("wal: the entry is damaged on disk")
)

// Options configure a log. A zero size means the default.
type Options struct {
	// RenewsLater says that the disk defers its writes, so that a new file has no identity yet. The caller calls [Log.Renew] once they are made.
	RenewsLater bool
	// FileBytes is the size at which the log moves on to another file. The first
	// files are smaller, and one write is never split, so a file can be larger.
	FileBytes int64
	// Secret should be random. It makes the files' numbers unpredictable. A client that knew a
	// number could write a memo that looks like a frame, and recovery might find that memo in a
	// torn entry or a recycled file.
	Secret uint64
	// Repairs, if set, is told when damage to the control file is repaired.
	Repairs *repair.Recorder
}

const (
	// DefaultFileBytes is the default of [Options.FileBytes].
	DefaultFileBytes = 32 << 20
	// keptBufferBytes is the largest write buffer that is kept for the next write.
	keptBufferBytes = 16 << 20
)

// A Log is an open write-ahead log.
//
// [Log.Write] allows one caller at a time. So do [Log.Trim], [Log.Prepare] and [Log.Shrink]
// together, and they may run concurrently with Write. The other methods may be called from any
// goroutine.
type Log struct {
	fs        vfs.FS
	fileBytes int64 // see Options.FileBytes
	stranded  int   // see Log.Stranded
	forgot    bool  // see Log.Forgot
	detached  bool  // see Report.Detached

	pastHole      []location // the entries for Log.ReadStranded; their files are closed
	firstPastHole vsr.Index  // the index of the first

	// Only Write uses these fields.
	control *controlFile
	current *logFile // the file being written; nil before the first write after Open or a reset
	offset  int64    // where the next write goes in current
	buffer  []byte   // aligned memory for one write
	failure error    // the first failure, which every later Write returns

	renewedAge time.Duration // the log's age when the control file was last renewed, or current was begun

	// Only Prepare uses this field.
	growing *logFile // the file that is being made into the spare, or nil

	// mu guards the remaining fields. It is never held during I/O.
	mu             sync.Mutex
	first          vsr.Index    // the index of the entry at locations[0]
	before         vsr.Hash     // the hash of the entry before first
	locations      []location   // one for each entry held
	skipped        *skippedPart // the part of the log before first that a start has not read, or nil
	files          []*logFile   // the files in use, oldest first
	retired        []*logFile   // files out of use that have not been renamed or deleted yet
	free           []string     // names of files that wait to be recycled
	strandedFiles  []string     // names of files that are kept until the disk is seated again, or is full
	spare          *logFile     // a file that is ready to become current, or nil
	highestNumber  uint64       // the highest number that any file has had
	zeroedBytes    int64        // the size of the file that is being made into the spare; zero if there is none
	usedShare      float64      // the part of the newest file in use that has been written
	meanWriteBytes int64        // a moving average of the size of a write
}

// A location says where one entry's frame is stored.
type location struct {
	file   *logFile
	offset int64    // where the frame starts in the file, in bytes
	size   int      // bytes in the entry, without the frame's header and padding
	hash   vsr.Hash // the entry's hash
	total  int64    // a running sum of size through this entry, from an arbitrary start
}

func (p location) end() int64 { return p.offset + int64(frameBytes(p.size)) }

// First returns the index of the first entry held, or Last()+1 if there is none.
func (l *Log) First() vsr.Index {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.skipped != nil && !l.skipped.damaged {
		return l.skipped.after.Index + 1
	}
	return l.first
}

// Last returns the index at which the durable log ends.
func (l *Log) Last() vsr.Index {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.next() - 1
}

// After returns the number of entries held after an index, and their total size. It leaves out a [skippedPart].
func (l *Log) After(i vsr.Index) (entries, bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	from := max(i+1, l.first)
	if from >= l.next() {
		return 0, 0
	}
	first, last := l.locations[from-l.first], l.locations[len(l.locations)-1]
	return int64(l.next() - from), last.total - first.total + int64(first.size)
}

func (l *Log) addLocation(p location) {
	p.total = int64(p.size)
	if n := len(l.locations); n > 0 {
		p.total += l.locations[n-1].total
	}
	l.locations = append(l.locations, p)
}

// Has reports whether the log holds an entry with p's index and hash. It leaves out a [skippedPart].
func (l *Log) Has(p vsr.Point) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return p.Index >= l.first && p.Index < l.next() && l.locations[p.Index-l.first].hash == p.Hash
}

func (l *Log) next() vsr.Index { return l.first + vsr.Index(len(l.locations)) }

// Stranded returns how many intact entries [Open] discarded because they came after a missing or
// damaged entry. A power cut can strand part of the last write. Any more than that means
// corruption.
func (l *Log) Stranded() int { return l.stranded }

// Forgot reports whether [Open] found proof that a synced write is damaged or missing.
func (l *Log) Forgot() bool { return l.forgot }

// Write durably stores the hard state, applies any reset, and appends the entries. After a failure
// the contents of the disk are unknown, so every later call fails too.
func (l *Log) Write(w vsr.Write) error {
	if l.failure == nil {
		if err := l.write(w); err != nil {
			l.failure = fmt.Errorf("wal: %w", err)
		}
	}
	return l.failure
}

func (l *Log) write(w vsr.Write) error {
	state := l.control.state
	state.hardState = w.HardState
	if w.Reset != nil {
		state.firstFile = max(state.firstFile, l.lastFile()+1)
	}
	if state != l.control.state || w.Rewrite {
		if err := l.control.store(state); err != nil {
			return err
		}
		if state.hardState.EverSeated { // so it holds everything that was committed before its seat
			l.freeStranded()
		}
	}
	if w.Reset != nil {
		l.reset(*w.Reset)
	}
	if len(w.Entries) == 0 {
		return nil
	}
	if !l.joins(w.Entries) {
		return fmt.Errorf("%d entries from %v do not join the log, which ends at %d", len(w.Entries), w.Entries[0].Point, l.Last())
	}
	return l.append(w.Entries)
}

// lastFile returns the number of the last file that holds entries, or zero.
func (l *Log) lastFile() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.files) == 0 {
		return 0
	}
	return l.files[len(l.files)-1].number
}

// reset retires all files, and makes the log continue after the given point.
func (l *Log) reset(after vsr.Point) {
	l.current = nil
	l.mu.Lock()
	defer l.mu.Unlock()
	l.first, l.before = after.Index+1, after.Hash
	l.locations, l.skipped = nil, nil
	l.retired = append(l.retired, l.files...)
	l.files = nil
}

// joins reports whether the entries form a hash chain that attaches to the log. Open would discard
// any others, and it is better to stop now than to acknowledge what a restart would lose.
func (l *Log) joins(entries []*vsr.Entry) bool {
	for i, e := range entries[1:] {
		if !e.Follows(entries[i].Point) {
			return false
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	switch e := entries[0]; {
	case e.Index > l.next():
		return false
	case e.Index > l.first:
		return e.Parent == l.locations[e.Index-l.first-1].hash
	default: // an index below l.first means that Trim overtook this write while it was queued
		return e.Index < l.first || e.Parent == l.before
	}
}

// append stores the entries with one write and one sync. If the file is new or has been extended,
// append then stores the file's number and size in the control file. So no entry is acknowledged
// beyond the size that the control file gives, and no power cut leaves the file smaller than that.
func (l *Log) append(entries []*vsr.Entry) error {
	size := writeMarkBytes
	for _, e := range entries {
		size += frameBytes(len(e.Encoded()))
	}
	size = vfs.RoundUp(size)
	if err := l.makeRoom(int64(size)); err != nil {
		return err
	}
	if err := l.renewIfDue(entries[0]); err != nil {
		return err
	}
	file, start := l.current, l.offset
	fileSize, err := l.extend(start + int64(size))
	if err != nil {
		return err
	}
	blocks := l.blocks(size)
	at := 0
	for _, e := range entries {
		at += putFrame(blocks[at:], file.number, start+int64(at), e)
	}
	at += copy(blocks[at:], writeMark(file.number, start))
	clear(blocks[at:])
	if _, err := file.WriteAt(blocks, start); err != nil {
		return err
	}
	if err := syncNamed(file); err != nil {
		return err
	}
	if l.misplaced(file) {
		return ErrDeleted
	}
	if state := l.control.state; state.newestFile != file.number || state.newestBytes != fileSize {
		state.newestFile, state.newestBytes = file.number, fileSize
		if err := l.control.store(state); err != nil {
			return err
		}
	}
	l.offset += int64(size)
	l.publish(entries, file, start)
	return nil
}

// blocks returns an aligned buffer of the given size, with arbitrary contents.
func (l *Log) blocks(size int) []byte {
	if size > keptBufferBytes {
		return vfs.Aligned(size)
	}
	if size > len(l.buffer) {
		l.buffer = vfs.Aligned(min(max(size, 2*len(l.buffer)), keptBufferBytes))
	}
	return l.buffer[:size]
}

// publish makes durable entries visible to readers, in place of any that they supersede.
func (l *Log) publish(entries []*vsr.Entry, file *logFile, offset int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if offset == 0 {
		l.files = append(l.files, file)
	}
	file.size = max(file.size, l.offset)
	l.usedShare = float64(l.offset) / float64(file.size)
	l.meanWriteBytes += (l.offset - offset - l.meanWriteBytes) / 64
	if e := entries[0]; e.Index <= l.first {
		l.first, l.before, l.skipped = e.Index, e.Parent, nil
	}
	l.locations = l.locations[:entries[0].Index-l.first]
	for _, e := range entries {
		p := location{file: file, offset: offset, size: len(e.Encoded()), hash: e.Hash}
		l.addLocation(p)
		offset = p.end()
	}
}

// Close closes the files. Only Read may run concurrently with it.
func (l *Log) Close() error {
	l.mu.Lock()
	open := append([]*logFile{l.current, l.growing, l.spare}, l.files...)
	open = append(open, l.retired...)
	l.mu.Unlock()
	err := l.control.close()
	for _, file := range open {
		if file != nil {
			err = errors.Join(err, file.close())
		}
	}
	return err
}
