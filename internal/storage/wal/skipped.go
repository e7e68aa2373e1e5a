package wal

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// A skippedPart is the log from the checkpoint to a later, committed entry, in files that a start has not read.
// It is loaded lazily: by [Log.ScanSkipped] in short steps, or all at once by the first [Log.Read] that needs one of its entries.
// So no entry is returned before its whole part has been verified, and joined by hash to the rest of the log.
//
// Damage to the part is like damage that comes while the replica runs. It costs the disk no history, so the caller
// must know that no peer can depend on these entries: see journal/a-start-reads-what-it-needs.md.
type skippedPart struct {
	after   vsr.Base   // the checkpoint's entry
	files   []*logFile // from the one with that entry, through the first that the start has read
	damaged bool       // a scan has failed to join the part to the log; guarded by Log.mu

	paced *partScan // only ScanSkipped uses it
}

// ScanAfter is [Scan], but leaves unread the files that hold only entries before settled, which must be committed.
// It reads everything if the rest of the log lacks settled, or shows any damage that a power cut does not explain.
func ScanAfter(disk vfs.FS, base, settled vsr.Base) *ScanResult {
	if settled.Index <= base.Index {
		return Scan(disk, base)
	}
	scan := Scan(disk, settled)
	if scan.err != nil {
		return scan
	}
	l := scan.log
	intact := !l.forgot && !l.detached && l.Has(settled.Point)
	if intact && l.first <= base.Index+1 {
		return scan
	}
	if !intact || l.locations[0].offset > 0 {
		scan.Discard()
		return Scan(disk, base)
	}
	files := l.files[:slices.Index(l.files, l.locations[0].file)+1]
	first, err := (&replay{base: base}).firstNeeded(files)
	if err != nil {
		scan.Discard()
		return &ScanResult{err: fmt.Errorf("wal: %w", err)}
	}
	l.skipped = &skippedPart{after: base, files: slices.Clone(files[first:])}
	return scan
}

// Skips reports whether the scan has left unread any entry after an index. The scan must have succeeded.
func (f *ScanResult) Skips(after vsr.Index) bool { return f.log.Skips(after) }

// Skips reports whether any entry after an index is in the part that [ScanAfter] left unread, and that part has not proved intact since.
func (l *Log) Skips(after vsr.Index) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.skipped != nil && after+1 < l.first
}

// ScanSkipped verifies about so many more bytes of the files that [ScanAfter] left unread. It allows one caller at a time.
// It returns [ErrDamaged] if the files lack an entry.
func (l *Log) ScanSkipped(bytes int64) error {
	l.mu.Lock()
	part := l.skipped
	l.mu.Unlock()
	if part == nil {
		return nil
	}
	if part.paced == nil {
		part.paced = newPartScan(part)
	}
	return l.advance(part.paced, bytes)
}

// scanSkippedFor verifies the skipped part, if that part should have an entry.
func (l *Log) scanSkippedFor(index vsr.Index) error {
	l.mu.Lock()
	part := l.skipped
	needed := part != nil && index > part.after.Index && index < l.first
	damaged := needed && part.damaged
	l.mu.Unlock()
	if damaged {
		return ErrDamaged
	} else if !needed {
		return nil
	}
	return l.advance(newPartScan(part), math.MaxInt64)
}

// A partScan is one pass over a skipped part. Several may run at once, and the first to end decides.
type partScan struct {
	replay
	part   *skippedPart
	unread []*logFile
	filled int64 // bytes of unread[0] that are in the buffer
}

func newPartScan(part *skippedPart) *partScan {
	return &partScan{replay: replay{base: part.after, disk: vsr.Disk{Base: part.after}}, part: part, unread: part.files}
}

// step reads the next piece of a file, and applies the file's frames after its last piece.
func (s *partScan) step() error {
	file := s.unread[0]
	size := vfs.RoundUp(file.size)
	if int64(len(s.buffer)) < size {
		s.buffer = vfs.Aligned(int(size))
	}
	n, err := file.ReadAt(s.buffer[s.filled:min(s.filled+prewriteBytes, size)], s.filled)
	s.filled += int64(n)
	if ended := errors.Is(err, io.EOF) || err == nil && s.filled == size; !ended {
		return err
	}
	data := s.buffer[:s.filled]
	s.unread, s.filled = s.unread[1:], 0
	return s.apply(file, data)
}

// advance goes on with a scan for about so many bytes. If that ends the scan, the part's entries join the log.
func (l *Log) advance(s *partScan, bytes int64) (err error) {
	for ; bytes > 0 && len(s.unread) > 0 && err == nil; bytes -= prewriteBytes {
		err = s.step()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.skipped != s.part: // the part has joined, or has been trimmed, which may have closed its files
		return nil
	case err != nil:
		return fmt.Errorf("wal: %w", err)
	case len(s.unread) > 0:
		return nil
	}
	count := int(l.first - 1 - s.base.Index)
	if len(s.locations) < count || s.locations[count-1].hash != l.before {
		s.part.damaged = true
		return ErrDamaged
	}
	all := append(s.locations[:count], l.locations...)
	l.first, l.before, l.locations, l.skipped = s.base.Index+1, s.base.Hash, nil, nil
	for _, p := range all {
		l.addLocation(p)
	}
	return nil
}
