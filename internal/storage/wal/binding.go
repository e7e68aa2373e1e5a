package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"path"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// A binding ties the hard state to the files in which it was stored, and so exposes a copy of those files. The original
// of a copy may have acknowledged more, or may still be running. So a copy keeps its data, but has no history.
//
// A zero field binds nothing. The file system may not show that fact, or 862f73da may have stored the hard state.
// An image of a whole device keeps every birth time, and only its volume can expose it.
type binding struct {
	controlBorn int64  // the birth time of the control file, which is often made anew: see renewal.go
	dirBorn     int64  // that of the log's directory, which differs even if the files are hard links
	newestBorn  int64  // that of controlState.newestFile, which may be the only file that a restore has found changed
	volume      uint64 // see [vfs.Identity]
}

// renewedControlName is where the next control file is written, before it takes the name of the present one.
const renewedControlName = controlName + ".new"

// bindingOf returns the binding of the files as they are now.
func bindingOf(disk vfs.FS, control string, newestFile uint64) (binding, error) {
	controlID, controlErr := disk.Identify(control)
	dirID, dirErr := disk.Identify(dir)
	newestBorn, newestErr := birthOfFile(disk, newestFile)
	return binding{controlID.Born, dirID.Born, newestBorn, controlID.Volume}, errors.Join(controlErr, dirErr, newestErr)
}

// birthOfFile returns the birth time of a file of entries, or zero if there is no such file.
func birthOfFile(disk vfs.FS, number uint64) (int64, error) {
	id, err := disk.Identify(fileName(number, liveSuffix))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	return id.Born, err
}

// isCopy reports whether the files that b was stored in are other files than the present ones.
func (b binding) isCopy(present binding) bool {
	// A file system does not lose its birth times, so files that have none now are on another file system.
	otherControl := b.controlBorn != 0 && b.controlBorn != present.controlBorn
	otherDir := b.dirBorn != 0 && b.dirBorn != present.dirBorn
	// A missing file is damage, and a container may hide the volume.
	return otherControl || otherDir || differ(b.newestBorn, present.newestBorn) || differ(b.volume, present.volume)
}

func differ[T int64 | uint64](a, b T) bool { return a != 0 && b != 0 && a != b }

// exposeCopy takes the history from the state that has been read, if the files are copies. It writes nothing.
func (c *controlFile) exposeCopy() error {
	copied, err := c.isCopy()
	if err == nil && copied {
		c.state.hardState = AsCopy(c.state.hardState)
	}
	return err
}

// isCopy reports whether the state that has been read was stored in other files, or has been written back over these.
func (c *controlFile) isCopy() (_ bool, err error) {
	if c.stampIsSpent, err = Overwritten(c.disk); err != nil || c.copies == 0 {
		return false, err
	}
	present, err := bindingOf(c.disk, controlName, c.state.newestFile)
	return c.stampIsSpent || c.binding.isCopy(present), err
}

// ErrLinked reports a copy that was made with hard links.
var ErrLinked = errors.New("the data directory is a copy that shares its files with another directory, by hard links, " +
	"so a write would damage that one: copy it again with `cp -a`, or use an empty directory")

// CheckUnlinked fails if a disk is a copy, and shares a file of its log with another directory. The log's files are
// written in place, and the original may be running on them. An original may have any number of links.
func CheckUnlinked(disk vfs.FS, state vsr.HardState) error {
	if !state.Copied {
		return nil
	}
	names, err := disk.List(dir)
	for _, name := range names {
		id, err := disk.Identify(path.Join(dir, name))
		if err != nil {
			return err
		}
		if id.Linked {
			return ErrLinked
		}
	}
	return err
}

// AsCopy returns the hard state of a copy of a disk.
func AsCopy(state vsr.HardState) vsr.HardState {
	hadHistory := state.HadHistory()
	state = WithoutHistory(state)
	state.Copied, state.OriginalSeated = true, hadHistory
	state.Disk, state.LastingID = 0, false // a founding stores an id before the history
	return state
}

// renew durably binds the state to the present files. The state then shows whether the disk is a copy, so the stamp need not.
func (c *controlFile) renew() error {
	if err := c.bindAnew(); err != nil || !c.stampIsSpent {
		return err
	}
	c.stampIsSpent = false
	return removeStamp(c.disk)
}

// bindAnew stores the state in a new control file. An earlier copy is then exposed even if it is
// written over these files, which keeps their birth times. A full disk keeps its control file.
func (c *controlFile) bindAnew() (err error) {
	if c.copies == 0 { // nothing is stored yet
		if c.file != nil {
			c.binding, err = bindingOf(c.disk, controlName, 0)
		}
		return err
	}
	err = c.replaceFile()
	if !vfs.IsNoSpace(err) {
		return err
	}
	if err := c.disk.Remove(renewedControlName); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return c.rebind()
}

// replaceFile atomically puts a new control file, with the same state, in place of the present one.
func (c *controlFile) replaceFile() error {
	file, err := c.disk.Create(renewedControlName, vfs.Direct)
	if err != nil {
		return err
	}
	bound, err := bindingOf(c.disk, renewedControlName, c.state.newestFile)
	if err == nil {
		blocks := vfs.Aligned(controlBlocks * vfs.BlockSize)
		for i := range uint64(controlBlocks) { // two versions, each in the blocks to which store would write it
			encodeControl(blocks[i*vfs.BlockSize:], c.state, bound, c.version+2-(c.version+i)%2)
		}
		_, err = file.WriteAt(blocks, 0)
	}
	if err == nil {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	c.replacing.Lock()
	defer c.replacing.Unlock()
	if err := c.disk.Rename(renewedControlName, controlName); err != nil {
		return err
	}
	if file, err = c.disk.Open(controlName, vfs.Direct); err != nil {
		return err
	}
	_ = c.file.Close() // the file has no name, so nothing in it matters
	c.file, c.binding, c.version, c.copies = file, bound, c.version+2, 2
	return c.disk.SyncDir(dir)
}

// rebind durably binds the state to the present files, in the present control file.
func (c *controlFile) rebind() (err error) {
	if c.binding, err = bindingOf(c.disk, controlName, c.state.newestFile); err != nil {
		return err
	}
	if err := c.ensureTwoCopies(c.state); err != nil {
		return err
	}
	return c.overwrite(c.state)
}

// Renew makes the control file anew, and binds the hard state to the present files. See [Options.RenewsLater].
// No other call may run concurrently. A log that has failed, or has been deleted, is left as it is.
func (l *Log) Renew() error {
	if l.failure != nil || l.CheckPresent() != nil {
		return nil //nolint:nilerr // that failure has stopped the replica, and has been reported
	}
	if err := l.control.renew(); err != nil {
		l.failure = fmt.Errorf("wal: %w", err)
	}
	return l.failure
}

// ExposesCopies reports whether the file system shows birth times. Without those, a copy passes for its original.
func (l *Log) ExposesCopies() bool { return l.control.binding.controlBorn != 0 }

// Rebind makes a copy of a stopped replica's directory pass for its original, unless a replica has already started on
// the copy. That is safe only if the original holds nothing more, and never runs again. Tests use it to make
// images that nothing exposes.
func Rebind(disk vfs.FS) error { return rewriteControl(disk, (*controlFile).rebind) }

// Retire makes a stopped replica's directory count as a copy, for every release, and also if a backup is written over it.
func Retire(disk vfs.FS) error {
	return rewriteControl(disk, func(c *controlFile) error {
		c.state.hardState = AsCopy(c.state.hardState)
		return c.renew()
	})
}

// IsCopy reports whether a start would find that a directory has been copied since a replica last ran on it.
func IsCopy(disk vfs.FS) (bool, error) {
	c, err := readControl(disk)
	if err != nil || c.file == nil {
		return false, err
	}
	copied, err := c.isCopy()
	return copied, errors.Join(err, c.close())
}

// IsOriginal reports whether a directory is known to be the very one in which a replica has stored its history.
func IsOriginal(disk vfs.FS) (bool, error) {
	c, err := readControl(disk)
	if err != nil {
		return false, err
	}
	err = c.exposeCopy()
	return c.binding.controlBorn != 0 && c.state.hardState.EverSeated, errors.Join(err, c.close())
}

// rewriteControl calls rewrite on the control file, if that holds a state.
func rewriteControl(disk vfs.FS, rewrite func(*controlFile) error) error {
	c, err := readControl(disk)
	if err != nil {
		return err
	}
	if c.copies > 0 {
		err = rewrite(c)
	}
	return errors.Join(err, c.close())
}
