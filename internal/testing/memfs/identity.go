package memfs

import (
	"errors"
	"maps"
	"path"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// nextBirth returns a birth time that nothing on this disk, or on a disk that it came from, has had.
func (m *FS) nextBirth() int64 {
	m.births++
	return m.births
}

// Identify implements [vfs.FS]. It is not counted, and no failure is injected into it.
func (m *FS) Identify(name string) (vfs.Identity, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	name = path.Clean(name)
	if node := m.names[name]; node != nil {
		return vfs.Identity{Born: node.born}, nil
	}
	if born, ok := m.dirs[name]; ok {
		return vfs.Identity{Born: born}, nil
	}
	return vfs.Identity{}, missing("identify", name)
}

// Copy is like [FS.Clone], but copies the files one by one, as cp or tar does. So they have new birth times.
// Clone and [FS.Crash] keep those times, as an image of the device does.
func (m *FS) Copy() *FS {
	c := m.Clone()
	for _, name := range slices.Sorted(maps.Keys(c.dirs)) {
		c.dirs[name] = c.nextBirth()
	}
	for _, names := range [...]map[string]*inode{c.durable, c.names} {
		for _, name := range slices.Sorted(maps.Keys(names)) {
			names[name].born = c.nextBirth()
		}
	}
	return c
}

// Overwrite durably changes the contents of a file in place, as damage does. A new file would pass for a copy.
func (m *FS) Overwrite(name string, data []byte) error {
	file, err := m.Open(name, vfs.Cached)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	return errors.Join(err, file.Truncate(int64(len(data))), file.Sync(), file.Close())
}
