package generated

import (
	"errors"
	"hash/crc32"
	"io"
	"log/slog"
	"os"
	"path/filepath"
)

// A Pool is single-instance storage for the segments that the load adds, which in an hour come to 25 GB on each replica.
// A replica writes and syncs its own file as usual. That file is then replaced by a symbolic link to one copy that
// all replicas share. A blob's name is its hash, so only equal files are shared. Nothing leaves the pool until the run ends.
type Pool struct {
	Dirs     []string // each takes an equal share of the blobs
	MinBytes int64    // smaller blobs stay where they are; most are parts of checkpoints, and soon deleted
}

// shareOrWarn only warns, because a blob that is not shared costs nothing but space.
func (p Pool) shareOrWarn(dir, name string) {
	if err := p.share(dir, name); err != nil && !errors.Is(err, os.ErrNotExist) {
		slog.Warn("the lab cannot share a blob among replicas", "blob", name, "error", err)
	}
}

// share moves a blob of a data directory to the pool.
func (p Pool) share(dir, name string) error {
	own, base := filepath.Join(dir, name), filepath.Base(name)
	if info, err := os.Stat(own); err != nil || info.Size() < p.MinBytes {
		return err
	}
	shared := filepath.Join(p.Dirs[crc32.ChecksumIEEE([]byte(base))%uint32(len(p.Dirs))], base)
	if err := os.Link(own, shared); err != nil && !errors.Is(err, os.ErrExist) {
		if err := copyAtomically(own, shared); err != nil { // the pool is on another file system
			return err
		}
	}
	link := dir + "." + base
	if err := os.Symlink(shared, link); err != nil {
		return err
	}
	return os.Rename(link, own)
}

// copyAtomically never replaces a file, because a reader of that file would keep its space in use.
func copyAtomically(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	copied, err := os.CreateTemp(filepath.Dir(to), "copy")
	if err != nil {
		return err
	}
	if _, err = io.Copy(copied, source); err == nil {
		if err = os.Link(copied.Name(), to); errors.Is(err, os.ErrExist) {
			err = nil
		}
	}
	return errors.Join(err, copied.Close(), os.Remove(copied.Name()))
}
