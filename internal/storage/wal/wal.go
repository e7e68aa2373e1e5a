// Package wal keeps the recent part of the log on disk, with the promise that
// goes with it. Every acknowledgement that a replica sends waits for it.
//
// The log is a run of numbered files that are only ever appended to. Even a
// replacement is an append: an entry supersedes whatever came before it at its
// own index or above, so a crash leaves the old log or the new. Each write
// starts on a fresh block, so it cannot tear one that was already synced.
//
// Syncing is cheapest when the file system has nothing of its own to record.
// So writes bypass the page cache and land in space that was written before:
// a trimmed file under a new number, or else, unless they are large, zeros. What
// such a file held in its earlier life is harmless, because every entry is framed with the number
// of the file that it was written to, and a file's number only rises.
//
// The promise lives in a small file of its own, since it seldom changes and must
// outlive damage to the log.
package wal

import (
	"errors"
	"fmt"
	"sync"

	"github.com/ledgerlog/ledgerlog/internal/storage/repair"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

var (
	// ErrTrimmed reports an index from before the start of the log.
	ErrTrimmed = errors.New("wal: the entry has been trimmed")
	// ErrDamaged reports an entry that no longer reads back as it was written.
	ErrDamaged = errors.New("wal: the entry is damaged on disk")
)

// Options are a log's own. Zero means the default.
type Options struct {
	// FileBytes is the size at which the log moves on to another file. The first
	// files are smaller, and one write is never split, so a file can be larger.
	FileBytes int64
	// Secret should be random. It keeps clients from guessing the files' numbers, and so
	// from writing memos that would pass for frames in a torn entry or a reused file.
	Secret uint64
	// Repairs, if set, is told when damage to the control file is repaired.
	Repairs *repair.Recorder
}

const (
	// DefaultFileBytes is the default of [Options.FileBytes].
	DefaultFileBytes = 32 << 20
	// keptBufferBytes bounds the write buffer that outlives a call.
	keptBufferBytes = 16 << 20
)

// A Log is an open log. [Log.Write] belongs to one goroutine at a time, and
// [Log.Trim] and [Log.Prepare] together to another. The rest are for any.
type Log struct {
	fs        vfs.FS
	fileBytes int64
	stranded  int

	// Write's own.
	control *controlFile
	current *logFile // nil until the first write of this process, or after a reset
	offset  int64    // of current's next write
	buffer  []byte
	failure error

	// Prepare's own.
	growing *logFile // the spare to be

	mu            sync.Mutex // never held across I/O
	first         vsr.Index  // of places[0]
	before        vsr.Hash   // of the entry before the first
	locations     []location
	files         []*logFile // those in use, oldest first
	retired       []*logFile // out of use, but still named as if in use
	free          []string   // names of files that wait to be reused
	spare         *logFile   // ready to become current
	highestNumber uint64     // the highest number that any file has had

	meanWriteBytes int64 // of a write, lately
}

// A location is where one entry's frame lies.
type location struct {
	file   *logFile
	offset int64
	size   int // of the entry alone
	hash   vsr.Hash
}

func (p location) end() int64 { return p.offset + int64(frameBytes(p.size)) }

// First returns the index of the first entry held, or Last()+1 if there is none.
func (l *Log) First() vsr.Index {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.first
}

// Last returns the index at which the durable log ends.
func (l *Log) Last() vsr.Index {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.next() - 1
}

// Has reports whether the durable log passes through p.
func (l *Log) Has(p vsr.Point) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return p.Index >= l.first && p.Index < l.next() && l.locations[p.Index-l.first].hash == p.Hash
}

func (l *Log) next() vsr.Index { return l.first + vsr.Index(len(l.locations)) }

// Stranded returns how many intact entries [Open] gave up because they lay past
// a hole. A power cut can strand part of the last write; any more means rot.
func (l *Log) Stranded() int { return l.stranded }

// Write makes a change durable. After a failure nobody knows what the disk
// holds, so every later call fails too.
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
	if state != l.control.state {
		if err := l.control.store(state); err != nil {
			return err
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

func (l *Log) reset(after vsr.Point) {
	l.current = nil
	l.mu.Lock()
	defer l.mu.Unlock()
	l.first, l.before, l.locations = after.Index+1, after.Hash, nil
	l.retired, l.files = append(l.retired, l.files...), nil
}

// joins reports whether Open would find these entries again. Better to stop now
// than to acknowledge what a restart would lose.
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
	default: // below the first, a checkpoint overtook this write while it was queued
		return e.Index < l.first || e.Parent == l.before
	}
}

func (l *Log) append(entries []*vsr.Entry) error {
	size := 0
	for _, e := range entries {
		size += frameBytes(len(e.Encoded()))
	}
	size = vfs.RoundUp(size)
	if err := l.makeRoom(int64(size)); err != nil {
		return err
	}
	file, start := l.current, l.offset
	blocks := l.blocks(size)
	at := 0
	for _, e := range entries {
		at += putFrame(blocks[at:], file.number, start+int64(at), e)
	}
	clear(blocks[at:])
	if _, err := file.WriteAt(blocks, start); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	l.offset += int64(size)
	l.publish(entries, file, start)
	return nil
}

func (l *Log) blocks(size int) []byte {
	if size > keptBufferBytes {
		return vfs.Aligned(size)
	}
	if size > len(l.buffer) {
		l.buffer = vfs.Aligned(min(max(size, 2*len(l.buffer)), keptBufferBytes))
	}
	return l.buffer[:size]
}

// publish shows durable entries to readers.
func (l *Log) publish(entries []*vsr.Entry, file *logFile, offset int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if offset == 0 {
		l.files = append(l.files, file)
	}
	file.size = max(file.size, l.offset)
	l.meanWriteBytes += (l.offset - offset - l.meanWriteBytes) / 64
	if e := entries[0]; e.Index <= l.first {
		l.first, l.before = e.Index, e.Parent
	}
	l.locations = l.locations[:entries[0].Index-l.first]
	for _, e := range entries {
		p := location{file: file, offset: offset, size: len(e.Encoded()), hash: e.Hash}
		l.locations, offset = append(l.locations, p), p.end()
	}
}

// Close releases the files. No other call may be under way, but for Read.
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
