//go:build linux

package lab

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ledgerlog/ledgerlog/internal/base/stagetrace"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/image"
)

// A workspace is the directory that holds one run's data. It is locked during the run, so that the
// next run can recognise and delete a directory that a killed run left behind.
type workspace struct {
	dir  string
	lock *os.File
	host string // a loopback address that is this run's alone
	used []string
}

func openWorkspace(parent string) (*workspace, error) {
	if err := os.MkdirAll(parent, 0o755); err != nil {
		return nil, err
	}
	guard, err := lockDir(parent, true)
	if err != nil {
		return nil, err
	}
	defer guard.Close()
	leftovers, _ := filepath.Glob(filepath.Join(parent, "run-*"))
	for _, dir := range leftovers {
		removeUnlessLocked(dir)
	}
	// With its own loopback address, a replica's port stays free while the replica is down, because
	// other programs take their ports on 127.0.0.1.
	w := &workspace{host: fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))}
	if w.dir, err = os.MkdirTemp(parent, "run-"); err != nil {
		return nil, err
	}
	w.lock, err = lockDir(w.dir, true)
	return w, err
}

func lockDir(dir string, wait bool) (*os.File, error) {
	file, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	how := unix.LOCK_EX
	if !wait {
		how |= unix.LOCK_NB
	}
	if err := unix.Flock(int(file.Fd()), how); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func removeUnlessLocked(dir string) {
	if lock, err := lockDir(dir, false); err == nil {
		_ = os.RemoveAll(dir)
		_ = lock.Close()
	}
}

func (w *workspace) path(format string, args ...any) string {
	return filepath.Join(w.dir, fmt.Sprintf(format, args...))
}

func (w *workspace) close() error { return errors.Join(os.RemoveAll(w.dir), w.lock.Close()) }

// freeAddress returns an address that nothing listens on, and that it has not
// returned before.
func (w *workspace) freeAddress() (string, error) {
	// A child that was forked meanwhile would hold the listener open until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	for {
		listener, err := net.Listen("tcp", w.host+":0")
		if err != nil {
			return "", err
		}
		address := listener.Addr().String()
		if err := listener.Close(); err != nil || !slices.Contains(w.used, address) {
			w.used = append(w.used, address)
			return address, err
		}
	}
}

// Build compiles one of the project's commands into a directory. It works from
// anywhere inside the source tree.
func Build(ctx context.Context, command, dir string) (string, error) {
	binary := filepath.Join(dir, command)
	build := exec.CommandContext(ctx, "go", "build", buildTags(), "-o", binary, "github.com/ledgerlog/ledgerlog/cmd/"+command)
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building %s (run inside the source tree, or give --binary): %w\n%s", command, err, output)
	}
	return binary, nil
}

// buildTags returns the flag that makes a program trace if the lab does.
func buildTags() string { return "-tags=" + wordIf(stagetrace.On, "trace") }

// cloneDir makes an image of a replica's directory, which passes for the original.
func cloneDir(from, to string) error {
	if err := copyDir(from, to); err != nil {
		return err
	}
	return image.Rebind(to)
}

// copyDir copies a replica's directory. Files that are never written again are
// shared by hard link.
func copyDir(from, to string) error {
	return filepath.WalkDir(from, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		name, _ := filepath.Rel(from, path)
		switch {
		case entry.IsDir():
			return os.MkdirAll(filepath.Join(to, name), 0o700)
		case name == vfs.BallastName:
			return nil
		case immutable(name):
			return os.Link(path, filepath.Join(to, name))
		}
		return copyFile(path, filepath.Join(to, name))
	})
}

func immutable(name string) bool {
	return slices.Contains([]string{"blobs", "index", "postings"}, filepath.Dir(name)) && !unfinished(name)
}

func unfinished(name string) bool {
	return filepath.Ext(name) == ".tmp" || filepath.Ext(name) == ".part"
}

func copyFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	copied, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(copied, source)
	return errors.Join(err, copied.Sync(), copied.Close())
}

func moveDir(from, to string) error {
	if os.Rename(from, to) == nil {
		return nil
	}
	return os.CopyFS(to, os.DirFS(from)) // it is on another file system
}

// memoryDir returns a directory in memory with plenty of free space, or "" if there is none.
// Writing the recording there keeps it off the replicas' disk.
func memoryDir() string {
	var shared unix.Statfs_t
	if unix.Statfs("/dev/shm", &shared) != nil || shared.Bavail*uint64(shared.Bsize) < 16<<30 {
		return ""
	}
	return fmt.Sprintf("/dev/shm/ledgerlab-%d", os.Getuid())
}

// diskBytes returns the space that a directory's files would take if none were shared.
func diskBytes(dir string) (bytes int64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		// Files come and go during the walk. The ballast is free space that a replica sets aside.
		if err == nil && info.Name() != vfs.BallastName {
			bytes += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return nil
	})
	return bytes
}

// measureSync returns the median time to overwrite and sync one block: the
// disk's part in the least latency that a commit can have.
func (w *workspace) measureSync() (time.Duration, error) {
	disk, err := vfs.OS(w.dir)
	if err != nil {
		return 0, err
	}
	file, err := disk.Create("sync-probe", vfs.Direct)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	block, times := vfs.Aligned(vfs.BlockSize), make([]time.Duration, 51)
	for i := range times {
		started := time.Now()
		if _, err := file.WriteAt(block, 0); err != nil {
			return 0, err
		}
		if err := file.Sync(); err != nil {
			return 0, err
		}
		times[i] = time.Since(started)
	}
	slices.Sort(times)
	return times[len(times)/2], nil
}

func (w *workspace) describeMachine() (Machine, error) {
	var disk unix.Statfs_t
	sync, err := w.measureSync()
	err = errors.Join(err, unix.Statfs(w.dir, &disk))
	return Machine{Cores: runtime.NumCPU(), SyncMs: milliseconds(sync), InMemory: disk.Type == unix.TMPFS_MAGIC}, err
}
