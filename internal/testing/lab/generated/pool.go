package generated

import (
	"errors"
	"hash/crc32"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// A Pool is single-instance storage for the segments that the load adds, which in an hour come to 25 GB on each replica.
// A replica writes and syncs its own file as usual. That file is then replaced by a symbolic link to one copy that
// all replicas share. A blob's name is its hash, so only equal files are shared. Nothing leaves the pool until the run ends.
type Pool struct {
	Dirs     []string // each takes an equal share of the blobs
	MinBytes int64    // smaller blobs stay where they are; most are parts of checkpoints, and soon deleted
}

// shareOrWarn only warns, because a blob that is not shared costs nothing but space.
// All replicas end a segment at once. Sharing it at once, and at full speed, stalled every log for 50 ms.
func (p Pool) shareOrWarn(dir, name string) {
	time.Sleep(rand.N(2 * time.Second))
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
	// The file keeps a name until it can be freed gradually, as a replica frees its files.
	outside, err := vfs.OS(filepath.Dir(dir))
	if err != nil {
		return err
	}
	if err := os.Link(own, link+".old"); err != nil {
		return errors.Join(err, os.Remove(link))
	}
	return errors.Join(os.Rename(link, own), outside.Remove(filepath.Base(link)+".old"))
}

// detach puts an empty file in the place of a link to the pool. It leaves any other file as it is.
func detach(path string) error {
	if info, err := os.Lstat(path); err != nil || info.Mode().IsRegular() {
		return err
	}
	return errors.Join(os.Remove(path), os.WriteFile(path, nil, 0o600))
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
	for err == nil {
		_, err = io.CopyN(copied, source, 256<<10)
		time.Sleep(time.Millisecond)
	}
	if errors.Is(err, io.EOF) {
		if err = os.Link(copied.Name(), to); errors.Is(err, os.ErrExist) {
			err = nil
		}
	}
	return errors.Join(err, copied.Close(), os.Remove(copied.Name()))
}
