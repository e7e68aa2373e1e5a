package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// A directory is a [Bucket] whose objects are files. Several machines may share it, as over NFS.
type directory string

const (
	// uploadsDir holds each object until it is whole.
	uploadsDir = ".uploads"
	// abandonedAfter is how long an unfinished upload lies untouched before another writer deletes it.
	abandonedAfter = time.Hour
	// syncEveryBytes bounds the dirty pages of an upload, behind which the syncs of a log on the same disk would wait.
	syncEveryBytes = 1 << 20
)

func parseDirectory(u *url.URL) (func() (Bucket, error), error) {
	if u.Host != "" || u.RawQuery != "" || !filepath.IsAbs(u.Path) {
		return nil, errors.New("a file URL has three slashes, an absolute path and no parameters, as in file:///mnt/archive")
	}
	return func() (Bucket, error) { return detach(directory(u.Path)), nil }, nil
}

// CheckWriter refuses root as a writer to another user's directory, since that user could not read what root wrote.
// The directory's permissions stop everyone else.
func CheckWriter(address string, user int) error {
	u, err := url.Parse(address)
	if err != nil || u.Scheme != "file" || user != 0 {
		return err
	}
	info, err := os.Stat(filepath.Join(u.Path, LogsDir)) // which a replica has created
	if err != nil {
		return err
	}
	if owner := info.Sys().(*syscall.Stat_t).Uid; owner != 0 {
		return fmt.Errorf("the archive belongs to user %d, who could not read what you would write there: "+
			"run this command as that user, for example with `sudo -u '#%[1]d'`", owner)
	}
	return nil
}

func (d directory) path(name string) string {
	return filepath.Join(string(d), filepath.FromSlash(name))
}

func (d directory) Create(ctx context.Context, name string, body Body, size int64) error {
	err := d.store(ctx, name, body, size, os.Link) // unlike a rename, a link fails if the name is taken
	if errors.Is(err, fs.ErrExist) {
		return ErrExists
	}
	return err
}

func (d directory) Replace(ctx context.Context, name string, body Body, size int64) error {
	return d.store(ctx, name, body, size, os.Rename)
}

func (d directory) store(ctx context.Context, name string, body Body, size int64, publish func(from, to string) error) error {
	parent, err := vfs.OS(filepath.Dir(d.path(name))) // which creates the directory durably
	if err != nil {
		return err
	}
	file, err := d.beginUpload()
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	for left := size; left > 0 && err == nil; left -= syncEveryBytes {
		_, err = io.CopyN(file, body, min(left, syncEveryBytes))
		err = errors.Join(err, file.Sync(), ctx.Err())
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err := publish(file.Name(), d.path(name)); err != nil {
		return err
	}
	return parent.SyncDir(".")
}

// beginUpload creates a temporary file, and deletes those that killed writers have left.
func (d directory) beginUpload() (*os.File, error) {
	dir := d.path(uploadsDir)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	others, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, other := range others {
		if info, err := other.Info(); err == nil && time.Since(info.ModTime()) > abandonedAfter {
			_ = os.Remove(filepath.Join(dir, other.Name())) // another writer may have come first
		}
	}
	return os.CreateTemp(dir, "")
}

func (d directory) Read(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	file, err := lookUp(d, name, os.Open)
	if err != nil {
		return nil, err
	}
	return readCloser{io.NewSectionReader(file, offset, length), file}, nil
}

// lookUp calls a function on the path of a name. It returns [ErrMissing] only if the name
// does not exist while the directory is the archive, both before that call and after it.
func lookUp[T any](d directory, name string, call func(path string) (T, error)) (found T, err error) {
	for range 2 {
		if found, err = call(d.path(name)); !errors.Is(err, fs.ErrNotExist) {
			return found, err
		}
		if err := d.checkMounted(); err != nil {
			return found, err
		}
	}
	return found, ErrMissing
}

// checkMounted tells the archive from the directory beneath its mount point, and from no directory.
func (d directory) checkMounted() error {
	for _, name := range []string{ReadmeName, LogsDir} {
		if _, err := os.Stat(d.path(name)); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if _, err := os.Stat(string(d)); err != nil {
		return err
	}
	return fmt.Errorf("%s holds no archive, since it has neither %s nor %s: check the path and its mount; "+
		"if a running cluster's archive has been emptied, run `ledgerlog archive repair`", string(d), ReadmeName, LogsDir)
}

// Stamps goes by the time of the inode's last change, which no program can set.
func (d directory) Stamps(ctx context.Context, dir string, names []string) ([]Stamp, error) {
	stamps := make([]Stamp, len(names))
	for i, name := range names {
		if info, err := lookUp(d, path.Join(dir, name), stat); err == nil {
			stamps[i] = Stamp{info.Size, strconv.FormatInt(info.Ctim.Nano(), 10)}
		} else if !errors.Is(err, ErrMissing) {
			return nil, err
		}
		noteProgress(ctx)
	}
	return stamps, ctx.Err()
}

func stat(path string) (info unix.Stat_t, _ error) {
	if err := unix.Stat(path, &info); err != nil {
		return info, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	return info, nil
}

func (d directory) List(ctx context.Context, dir, after string, limit int) ([]string, error) {
	file, err := lookUp(d, dir, os.Open)
	if errors.Is(err, ErrMissing) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	var names []string
	for ctx.Err() == nil {
		page, err := file.Readdirnames(maxPage)
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		names = append(names, slices.DeleteFunc(page, func(name string) bool { return name <= after })...)
		noteProgress(ctx)
	}
	if dir == "" { // which opens even beneath the mount
		if err := d.checkMounted(); err != nil {
			return nil, err
		}
	}
	slices.Sort(names)
	return names[:min(limit, len(names))], ctx.Err()
}

func (d directory) Delete(_ context.Context, name string) error {
	remove := func(path string) (struct{}, error) { return struct{}{}, os.Remove(path) }
	if _, err := lookUp(d, name, remove); !errors.Is(err, ErrMissing) {
		return err
	}
	return nil
}
