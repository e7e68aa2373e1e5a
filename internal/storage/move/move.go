// Package move takes a stopped replica's directory to another disk, together with its history. A plain copy
// would count as blank. At no moment can a replica start with history on both directories.
//
// A move is a two-phase commit. [Move.Prepare] fills the new directory, which has a marker that keeps
// a replica from starting there. [Move.Commit] puts the same marker in the original, which decides the move,
// and only then removes the first marker. A move that was interrupted before its decision leaves the
// original in service, and begins again. After the decision, only that very copy can be finished.
package move

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/ledgerlog/ledgerlog/internal/storage/datadir"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
)

// A Move is one attempt. The caller holds the locks of both directories.
type Move struct {
	From, To         vfs.FS
	FromPath, ToPath string // as an operator knows the directories
	Attempt          uint64 // random
}

var (
	// ErrDone reports that the same move has already been finished.
	ErrDone = errors.New("the directory has already been moved there")

	errNotEmpty = errors.New("the new directory is not empty: a move overwrites nothing, so name an empty one")
)

// lostAndFound is the directory that an empty file system has.
const lostAndFound = "lost+found"

func (m *Move) route() string { return fmt.Sprintf("from %q\nto %q\n", m.FromPath, m.ToPath) }

// Prepare copies the original, unless an earlier attempt has done so and has been decided. It does not change the original.
func (m *Move) Prepare(ctx context.Context) error {
	decided, fromErr := readMarker(m.From, datadir.MovedMarker)
	begun, toErr := readMarker(m.To, datadir.MovingMarker)
	if err := errors.Join(fromErr, toErr); err != nil {
		return err
	}
	if decided != "" {
		return m.checkResumes(decided, begun)
	}
	if err := datadir.CheckMovable(m.From); err != nil {
		return err
	}
	if err := m.begin(begun); err != nil {
		return err
	}
	if err := m.copyTree(ctx, ".", make([]byte, copyBytes)); err != nil {
		return err
	}
	// The original of a copy may be running, so a move must not give a copy any history.
	if copied, err := wal.IsCopy(m.From); copied || err != nil {
		return err
	}
	return wal.Rebind(m.To)
}

// checkResumes fails unless the new directory is the unfinished copy for which the original was retired.
func (m *Move) checkResumes(decided, begun string) error {
	if begun == decided {
		return nil
	}
	if _, err := datadir.Read(m.To); err == nil && begun == "" && strings.HasPrefix(decided, m.route()) {
		return errors.Join(ErrDone, m.To.SyncDir("."))
	}
	return fmt.Errorf("%w; it cannot be moved a second time", datadir.ErrMoved)
}

// begin durably marks the new directory with this attempt, and then deletes what an earlier attempt has copied.
// The replica may have run on the original since.
func (m *Move) begin(begun string) error {
	names, err := m.To.List(".")
	if err != nil {
		return err
	}
	if !strings.HasPrefix(begun, m.route()) && slices.ContainsFunc(names, func(name string) bool { return name != lostAndFound && name != datadir.MovingMarker+".tmp" }) {
		return errNotEmpty
	}
	if err := vfs.WriteFileAtomic(m.To, datadir.MovingMarker, fmt.Appendf(nil, "%sattempt %016x\n", m.route(), m.Attempt)); err != nil {
		return err
	}
	return removeFiles(m.To, ".")
}

// Commit retires the original, and then lets a replica start on the new directory. Prepare must have succeeded.
func (m *Move) Commit() error {
	marker, err := vfs.ReadFile(m.To, datadir.MovingMarker)
	if err != nil {
		return err
	}
	if err := m.decide(marker); err != nil {
		return err
	}
	// The marker alone would not stop an earlier release, and an operator may delete the marker.
	if err := wal.Retire(m.From); err != nil {
		return err
	}
	if err := m.To.Remove(datadir.MovingMarker); err != nil {
		return err
	}
	return m.To.SyncDir(".")
}

// decide durably puts the marker in the original, whose disk may be full.
func (m *Move) decide(marker []byte) error {
	if err := m.From.SetBallast(0); err != nil {
		return err
	}
	if decided, err := readMarker(m.From, datadir.MovedMarker); decided != "" || err != nil {
		return errors.Join(err, m.From.SyncDir("."))
	}
	return datadir.MarkMoved(m.From, marker)
}

// readMarker returns a marker's text, or "" if there is no marker.
func readMarker(disk vfs.FS, name string) (string, error) {
	text, err := vfs.ReadFile(disk, name)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return string(text), err
}

// listData lists a directory, less what is not a replica's data. isDir is false for a file.
func listData(disk vfs.FS, dir string) (paths []string, isDir bool, err error) {
	names, err := disk.List(dir)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil, false, nil
	}
	for _, name := range names {
		name = path.Join(dir, name)
		if name != lostAndFound && name != vfs.BallastName && name != datadir.MovingMarker {
			paths = append(paths, name)
		}
	}
	return paths, true, err
}

// removeFiles removes a file, or durably removes every file under a directory.
func removeFiles(disk vfs.FS, name string) error {
	paths, isDir, err := listData(disk, name)
	if err == nil && !isDir {
		return disk.Remove(name)
	}
	for _, child := range paths {
		err = errors.Join(err, removeFiles(disk, child))
	}
	return errors.Join(err, disk.SyncDir(name))
}

// copyBytes is how much of a file is copied between two checks for an interruption.
const copyBytes = 4 << 20

// copyTree durably copies a file's contents, or a directory with all that is under it.
func (m *Move) copyTree(ctx context.Context, name string, buffer []byte) error {
	paths, isDir, err := listData(m.From, name)
	if err != nil {
		return err
	}
	if !isDir {
		return m.copyFile(ctx, name, buffer)
	}
	if err := m.To.MkdirAll(name); err != nil {
		return err
	}
	for _, child := range paths {
		if err := m.copyTree(ctx, child, buffer); err != nil {
			return err
		}
	}
	return m.To.SyncDir(name)
}

func (m *Move) copyFile(ctx context.Context, name string, buffer []byte) (err error) {
	source, err := m.From.Open(name, vfs.Cached|vfs.Recovering)
	if err != nil {
		return err
	}
	defer source.Close()
	copied, err := m.To.Create(name, vfs.Cached)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, copied.Close()) }()
	for offset := int64(0); ctx.Err() == nil; offset += int64(len(buffer)) {
		n, readErr := source.ReadAt(buffer, offset)
		if _, err := copied.WriteAt(buffer[:n], offset); err != nil {
			return err
		}
		if errors.Is(readErr, io.EOF) {
			return copied.Sync()
		} else if readErr != nil {
			return readErr
		}
	}
	return ctx.Err()
}
