//go:build linux

package faultfs

import (
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
)

const sectorBytes = 512

// An undoLog records the changes that a power cut could undo. If the receiver is nil, its methods
// and those of [contents] only make the wrapped call.
type undoLog struct {
	root, trash string

	// power is read-locked by every call that changes the disk or learns that a change is durable.
	// A power cut write-locks it and never unlocks it.
	power sync.RWMutex

	mutex  sync.Mutex
	serial int
	names  []nameChange
	files  map[uint64]*contents // by inode
}

// A nameChange is a creation, removal or renaming whose directory is not synced.
type nameChange struct {
	serial   int
	from, to string // from is set only for a renaming
	replaced string // in the trash directory: the file that was at to, if any
}

// contents is one file's unsynced changes.
type contents struct {
	log     *undoLog
	shadow  *os.File // the undo log's own handle, which outlives the others
	handles int      // guarded by the log's mutex

	mutex   sync.Mutex
	synced  int // the number of earlier changes, which are durable and no longer listed
	changes []change
}

// A change overwrote, extended or cut the bytes from offset to end.
type change struct {
	offset, end int64
	old         []byte // as much of that range as the file had
	oldSize     int64
}

// Volatile lets the disk lose power. It must be called before any other method. The argument root
// is the wrapped directory. The argument trash is a directory on the same file system, which keeps
// removed files until their removal is durable.
func (fs *FS) Volatile(root, trash string) error {
	fs.undo = &undoLog{root: root, trash: trash, files: map[uint64]*contents{}}
	return errors.Join(os.RemoveAll(trash), os.Mkdir(trash, 0o700))
}

func (u *undoLog) path(name string) string { return filepath.Join(u.root, name) }

func (u *undoLog) changeName(from, to string, call func() error) error {
	if u == nil {
		return call()
	}
	u.power.RLock()
	defer u.power.RUnlock()
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.serial++
	change := nameChange{u.serial, from, to, filepath.Join(u.trash, strconv.Itoa(u.serial))}
	if err := os.Link(u.path(to), change.replaced); errors.Is(err, os.ErrNotExist) {
		change.replaced = ""
	} else if err != nil {
		return err
	}
	if err := call(); err != nil {
		_ = os.Remove(change.replaced)
		return err
	}
	u.names = append(u.names, change)
	return nil
}

func (u *undoLog) syncNames(dir string, call func() error) error {
	if u == nil {
		return call()
	}
	u.mutex.Lock()
	covered := u.serial
	u.mutex.Unlock()
	if err := call(); err != nil {
		return err
	}
	u.power.RLock()
	defer u.power.RUnlock()
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.names = slices.DeleteFunc(u.names, func(c nameChange) bool {
		durable := c.serial <= covered && path.Dir(c.to) == dir
		if durable && c.replaced != "" {
			_ = os.Remove(c.replaced)
		}
		return durable
	})
	maps.DeleteFunc(u.files, func(_ uint64, c *contents) bool { return c.handles == 0 && c.retire() })
	return nil
}

func (u *undoLog) open(name string) (*contents, error) {
	if u == nil {
		return nil, nil
	}
	shadow, err := os.OpenFile(u.path(name), os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	inode := statOf(shadow).Ino
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.files[inode] == nil {
		u.files[inode] = &contents{log: u, shadow: shadow}
	} else {
		_ = shadow.Close()
	}
	u.files[inode].handles++
	return u.files[inode], nil
}

func statOf(f *os.File) (stat syscall.Stat_t) {
	_ = syscall.Fstat(int(f.Fd()), &stat) // cannot fail on an open file
	return stat
}

func (c *contents) close() {
	if c != nil {
		c.log.mutex.Lock()
		defer c.log.mutex.Unlock()
		c.handles--
	}
}

// retire closes the shadow of a file that a power cut could not affect.
func (c *contents) retire() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.changes) > 0 && statOf(c.shadow).Nlink > 0 {
		return false
	}
	_ = c.shadow.Close()
	return true
}

func (c *contents) change(offset, end int64, call func() error) error {
	if c == nil {
		return call()
	}
	c.log.power.RLock()
	defer c.log.power.RUnlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	size := statOf(c.shadow).Size
	old := make([]byte, max(0, min(end, size)-offset))
	if _, err := c.shadow.ReadAt(old, offset); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	c.changes = append(c.changes, change{offset, end, old, size})
	return call()
}

func (c *contents) sync(call func() error) error {
	if c == nil {
		return call()
	}
	c.mutex.Lock()
	covered := c.synced + len(c.changes)
	c.mutex.Unlock()
	if err := call(); err != nil {
		return err
	}
	c.log.power.RLock()
	defer c.log.power.RUnlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if covered > c.synced {
		c.changes, c.synced = slices.Delete(c.changes, 0, covered-c.synced), covered
	}
	return nil
}

// A Loss counts what was not yet durable when the power went.
type Loss struct{ Writes, Names int }

// LosePower undoes the unsynced changes. If tear is nil it undoes all of them. Otherwise it undoes
// random sectors of each write, and a random suffix of the changes of name. Afterwards no call that
// changes or syncs the disk returns, and the process must be killed.
func (fs *FS) LosePower(tear *rand.Rand) (loss Loss, err error) {
	u := fs.undo
	if u == nil {
		return loss, errors.New("this disk was not set up to lose power")
	}
	u.power.Lock()
	u.mutex.Lock()
	for _, inode := range slices.Sorted(maps.Keys(u.files)) {
		c := u.files[inode]
		loss.Writes += len(c.changes)
		for _, change := range slices.Backward(c.changes) {
			err = errors.Join(err, change.undo(c.shadow, tear))
		}
	}
	loss.Names = len(u.names)
	if tear != nil {
		u.names = u.names[tear.IntN(len(u.names)+1):]
	}
	for _, change := range slices.Backward(u.names) {
		err = errors.Join(err, u.undoName(change))
	}
	return loss, err
}

func (c change) undo(f *os.File, tear *rand.Rand) error {
	if tear == nil {
		_, err := f.WriteAt(c.old, c.offset)
		return errors.Join(err, f.Truncate(c.oldSize))
	}
	// Where the file grew, its new size survives, and a lost sector reads as zeros.
	old := append(c.old, make([]byte, c.end-c.offset-int64(len(c.old)))...)
	lostShare := tear.Float64()
	for at := c.offset; at < c.end; {
		next := min(c.end, (at/sectorBytes+1)*sectorBytes)
		if tear.Float64() < lostShare {
			if _, err := f.WriteAt(old[at-c.offset:next-c.offset], at); err != nil {
				return err
			}
		}
		at = next
	}
	return nil
}

func (u *undoLog) undoName(c nameChange) (err error) {
	if c.from != "" {
		err = os.Rename(u.path(c.to), u.path(c.from))
	} else {
		err = os.Remove(u.path(c.to))
	}
	if errors.Is(err, os.ErrNotExist) { // it was a removal, or has durably moved to another directory
		err = nil
	}
	if c.replaced != "" {
		err = errors.Join(err, os.Rename(c.replaced, u.path(c.to)))
	}
	return err
}
