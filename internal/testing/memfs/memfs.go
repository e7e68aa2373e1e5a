// Package memfs is an in-memory [vfs.FS] with fault injection, for tests and the simulator. It
// tracks what has been synced, and so knows what a power cut could lose or tear.
//
// It behaves as badly as the contract of vfs.FS allows: see [FS.Crash]. It is deterministic: the
// same calls and the same random source give the same disk. Copies of a disk are cheap, because
// files are copied on write.
//
// Start reading at faults.go for crashes and corruption, and unreadable.go for sector errors.
package memfs

import (
	"io"
	"io/fs"
	"path"
	"slices"
	"sync"
	"syscall"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// An FS is one disk, as one process sees it.
type FS struct {
	mu       sync.Mutex
	dirs     map[string]int64  // the birth times of all directories, which are durable at once
	names    map[string]*inode // the files that the process sees
	durable  map[string]*inode // the files as of their directories' last syncs
	unsynced []nameChange      // the changes that lead from durable to names, in order

	used     int64 // bytes in all files that have a name
	scratch  int64 // bytes written to open files that have none
	ballast  int64 // bytes; see vfs.FS.SetBallast
	capacity int64 // bytes, or 0 for no limit
	inodes   int   // the most files, or 0 for no limit
	births   int64 // the latest birth time
	locked   bool

	calls   int   // calls so far; see FailAfter
	failure error // the error to inject, or nil
	failAt  int   // the number of the last call that succeeds

	failedSync *inode // the file whose sync was the first call to fail, if any
}

// A nameChange is the creation, removal or renaming of a file. For a creation, from is empty. For a
// removal, to is empty.
type nameChange struct {
	from, to string
	node     *inode
}

func (c nameChange) apply(names map[string]*inode) {
	delete(names, c.from)
	if c.to != "" {
		names[c.to] = c.node
	}
}

func (c nameChange) touches(dir string) bool {
	return c.from != "" && path.Dir(c.from) == dir || c.to != "" && path.Dir(c.to) == dir
}

func (c nameChange) crossesDirs() bool {
	return c.from != "" && c.to != "" && path.Dir(c.from) != path.Dir(c.to)
}

// New returns a blank disk.
func New() *FS {
	return &FS{dirs: map[string]int64{".": 1}, births: 1, names: map[string]*inode{}, durable: map[string]*inode{}}
}

// FailAfter lets this many more calls succeed, and fails every later call with err. If the first
// call to fail is a write, about half of its data is written. A nil err cancels the failure. Close
// is not counted and never fails.
func (m *FS) FailAfter(calls int, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.failure, m.failAt = err, m.calls+calls
}

// Calls returns how many calls [FS.FailAfter] would have counted so far.
func (m *FS) Calls() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.calls
}

// SetCapacity sets the size of the disk. A write that would take the files and the ballast past
// that size fails with ENOSPC. Zero removes the limit.
func (m *FS) SetCapacity(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.capacity = bytes
}

// Bytes returns the total size of all files that have a name.
func (m *FS) Bytes() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.used
}

// count notes a call and returns its injected failure, if any.
func (m *FS) count() error {
	m.calls++
	if m.calls > m.failAt {
		return m.failure
	}
	return nil
}

func missing(op, name string) error { return &fs.PathError{Op: op, Path: name, Err: fs.ErrNotExist} }

func (m *FS) change(c nameChange) {
	replaced := m.names[c.to]
	if c.to == "" {
		replaced = c.node
	}
	if replaced != nil {
		replaced.removed = true
		m.used -= int64(replaced.data.size)
	}
	c.apply(m.names)
	m.unsynced = append(m.unsynced, c)
}

// Create implements [vfs.FS].
func (m *FS) Create(name string, mode vfs.Mode) (vfs.File, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.count(); err != nil {
		return nil, err
	}
	name = path.Clean(name)
	if m.dirs[path.Dir(name)] == 0 {
		return nil, missing("create", name)
	}
	if old := m.names[name]; old != nil {
		m.change(nameChange{from: name, node: old})
	} else if m.inodes > 0 && len(m.names) >= m.inodes {
		return nil, &fs.PathError{Op: "create", Path: name, Err: syscall.ENOSPC}
	}
	node := &inode{born: m.nextBirth()}
	m.change(nameChange{to: name, node: node})
	node.handles++
	return &file{fs: m, node: node, name: name, mode: mode}, nil
}

// Open implements [vfs.FS].
func (m *FS) Open(name string, mode vfs.Mode) (vfs.File, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.count(); err != nil {
		return nil, err
	}
	node := m.names[path.Clean(name)]
	if node == nil {
		return nil, missing("open", name)
	}
	if mode&vfs.Recovering != 0 {
		node.cache = nil
	}
	node.handles++
	return &file{fs: m, node: node, name: name, mode: mode}, nil
}

// Remove implements [vfs.FS].
func (m *FS) Remove(name string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.count(); err != nil {
		return err
	}
	name = path.Clean(name)
	if m.names[name] == nil {
		return missing("remove", name)
	}
	m.change(nameChange{from: name, node: m.names[name]})
	return nil
}

// Rename implements [vfs.FS].
func (m *FS) Rename(from, to string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.count(); err != nil {
		return err
	}
	from, to = path.Clean(from), path.Clean(to)
	switch {
	case m.names[from] == nil:
		return missing("rename", from)
	case m.dirs[path.Dir(to)] == 0:
		return missing("rename", to)
	case from != to:
		m.change(nameChange{from: from, to: to, node: m.names[from]})
	}
	return nil
}

// List implements [vfs.FS].
func (m *FS) List(dir string) ([]string, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.count(); err != nil {
		return nil, err
	}
	dir = path.Clean(dir)
	if m.dirs[dir] == 0 {
		return nil, missing("list", dir)
	}
	prefix := dir + "/"
	if dir == "." {
		prefix = ""
	}
	var list []string
	add := func(name string) {
		if parent, base := path.Split(name); parent == prefix && base != "." {
			list = append(list, base)
		}
	}
	for name := range m.names {
		add(name)
	}
	for name := range m.dirs {
		add(name)
	}
	slices.Sort(list)
	return list, nil
}

// MkdirAll implements [vfs.FS].
func (m *FS) MkdirAll(dir string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.count(); err != nil {
		return err
	}
	for dir = path.Clean(dir); m.dirs[dir] == 0; dir = path.Dir(dir) {
		m.dirs[dir] = m.nextBirth()
	}
	return nil
}

// SyncDir implements [vfs.FS].
func (m *FS) SyncDir(dir string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.count(); err != nil {
		return err
	}
	dir = path.Clean(dir)
	if m.dirs[dir] == 0 {
		return missing("sync", dir)
	}
	// A rename between directories is atomic, so syncing either directory makes it durable in both.
	// All earlier changes become durable with it.
	through := -1
	for i, c := range m.unsynced {
		if c.crossesDirs() && c.touches(dir) {
			through = i
		}
	}
	left := m.unsynced[:0]
	for i, c := range m.unsynced {
		if i <= through || c.touches(dir) {
			c.apply(m.durable)
		} else {
			left = append(left, c)
		}
	}
	clear(m.unsynced[len(left):])
	m.unsynced = left
	return nil
}

// Lock implements [vfs.FS].
func (m *FS) Lock() (io.Closer, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.count(); err != nil {
		return nil, err
	}
	if m.locked {
		return nil, vfs.ErrLocked
	}
	m.locked = true
	return lock{m}, nil
}

type lock struct{ fs *FS }

func (l lock) Close() error {
	l.fs.mu.Lock()
	defer l.fs.mu.Unlock()
	l.fs.locked = false
	return nil
}

// resize accounts for a file that is about to take this size.
func (m *FS) resize(node *inode, size int) error {
	growth := int64(size - node.data.size)
	if !m.fits(growth) {
		return syscall.ENOSPC
	}
	if node.removed {
		node.scratch += growth
		m.scratch += growth
	} else {
		m.used += growth
	}
	return nil
}
