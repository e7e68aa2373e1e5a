package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// ErrDeleted reports that a file of an open log has been deleted or moved by someone else. The disk has then
// forgotten what the replica promised, so the replica must stop voting. Only a restart recovers from that.
var ErrDeleted = errors.New("the write-ahead log was deleted while the replica ran; start the replica again, and it will rebuild from its peers")

// syncNamed syncs a file, and fails if the file has been deleted. A sync alone would succeed.
func syncNamed(file vfs.File) error {
	if err := file.Sync(); err != nil {
		return err
	}
	if file.Deleted() {
		return ErrDeleted
	}
	return nil
}

// CheckPresent returns [ErrDeleted] if the log's directory has been moved, or any file in use has been deleted or renamed.
// [Log.Write] notices only the file that it writes, and an idle log writes none.
func (l *Log) CheckPresent() error {
	if l.control.deleted() || slices.ContainsFunc(l.filesInUse(), l.lost) {
		return ErrDeleted
	}
	file, err := l.fs.Open(controlName, vfs.Direct)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w (%w)", ErrDeleted, err)
	} else if err == nil {
		_ = file.Close() // nothing was written
	}
	return nil // other errors, such as a lack of file descriptors, say nothing about the log
}

func (l *Log) filesInUse() []*logFile {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.files)
}

// lost reports whether a file has been deleted or renamed, and not by a trim.
func (l *Log) lost(file *logFile) bool {
	return (file.Deleted() || l.misplaced(file)) && slices.Contains(l.filesInUse(), file)
}

// misplaced reports whether a file's name no longer leads to that file. The count
// of links misses a rename, and the deletion of a file that a backup has linked.
func (l *Log) misplaced(file *logFile) bool {
	present, err := l.fs.Identify(file.name)
	return errors.Is(err, fs.ErrNotExist) || differ(present.Born, file.born)
}

// birthOf returns a file's birth time, or zero if that is not known.
func birthOf(disk vfs.FS, name string) int64 {
	id, _ := disk.Identify(name)
	return id.Born
}
