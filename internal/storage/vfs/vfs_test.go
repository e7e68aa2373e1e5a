package vfs_test

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"slices"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// eachFS runs a test on both file systems. What the simulator proves holds for
// real disks only as far as the two agree.
func eachFS(t *testing.T, test func(t *testing.T, disk vfs.FS)) {
	t.Run("os", func(t *testing.T) {
		disk, err := vfs.OS(t.TempDir() + "/made/on/demand")
		check(t, err)
		test(t, disk)
	})
	t.Run("memory", func(t *testing.T) { test(t, memfs.New()) })
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestNames(t *testing.T) {
	eachFS(t, func(t *testing.T, disk vfs.FS) {
		check(t, disk.MkdirAll("a/b"))
		for _, name := range []string{"top", "a/z", "a/y", "a/x", "a/b/deep"} {
			check(t, vfs.WriteFileAtomic(disk, name, []byte(name)))
		}
		check(t, disk.Rename("a/z", "a/y"))
		check(t, disk.Remove("a/x"))
		for dir, want := range map[string][]string{".": {"a", "top"}, "a": {"b", "y"}, "a/b": {"deep"}} {
			if got, err := disk.List(dir); err != nil || !slices.Equal(got, want) {
				t.Errorf("List(%q) = %q, %v; want %q", dir, got, err, want)
			}
		}
		if got, err := vfs.ReadFile(disk, "a/y"); err != nil || string(got) != "a/z" {
			t.Errorf("the renamed file holds %q, %v", got, err)
		}

		_, open := disk.Open("a/x", vfs.Cached)
		_, create := disk.Create("nowhere/x", vfs.Cached)
		_, list := disk.List("nowhere")
		for i, err := range []error{open, create, list, disk.Remove("a/x"), disk.Rename("a/x", "a/w"), disk.SyncDir("nowhere")} {
			if !errors.Is(err, fs.ErrNotExist) {
				t.Errorf("call %d on a missing name gave %v", i, err)
			}
		}
	})
}

func TestHandleOutlivesItsName(t *testing.T) {
	eachFS(t, func(t *testing.T, disk vfs.FS) {
		check(t, vfs.WriteFileAtomic(disk, "f", []byte("old")))
		old, err := disk.Open("f", vfs.Cached)
		check(t, err)
		replacement, err := disk.Create("f", vfs.Cached)
		check(t, err)
		check(t, replacement.Close())
		got := make([]byte, 3)
		if _, err := old.ReadAt(got, 0); err != nil || string(got) != "old" {
			t.Errorf("read %q, %v", got, err)
		}
		check(t, old.Close())
		if _, err := old.ReadAt(got, 0); !errors.Is(err, fs.ErrClosed) {
			t.Errorf("a read after Close gave %v", err)
		}
	})
}

func TestDirectFileWithHoleAndRaggedEnd(t *testing.T) {
	eachFS(t, func(t *testing.T, disk vfs.FS) {
		file, err := disk.Create("f", vfs.Direct)
		check(t, err)
		defer file.Close()
		block := vfs.Aligned(vfs.BlockSize)
		copy(block, "hello, world")
		_, err = file.WriteAt(block, vfs.BlockSize)
		check(t, err)
		check(t, file.Truncate(vfs.BlockSize+5))
		check(t, file.Sync())

		got, want := vfs.Aligned(3*vfs.BlockSize), append(make([]byte, vfs.BlockSize), "hello"...)
		if n, err := file.ReadAt(got, 0); !errors.Is(err, io.EOF) || !bytes.Equal(got[:n], want) {
			t.Errorf("read %d bytes, %v", n, err)
		}
		if size, err := file.Size(); err != nil || size != int64(len(want)) {
			t.Errorf("size %d, %v", size, err)
		}
	})
}

func TestLock(t *testing.T) {
	eachFS(t, func(t *testing.T, disk vfs.FS) {
		for range 2 {
			lock, err := disk.Lock()
			check(t, err)
			if _, err := disk.Lock(); !errors.Is(err, vfs.ErrLocked) {
				t.Fatalf("a second lock gave %v", err)
			}
			check(t, lock.Close())
		}
	})
}

func TestAligned(t *testing.T) {
	for _, n := range []int{0, 1, 100, 4096, 5000, 3 * 4096, 7 * 4096, 1 << 20} {
		if b := vfs.Aligned(n); len(b) != n || !vfs.IsAligned(b) || n > 1 && vfs.IsAligned(b[1:]) {
			t.Errorf("Aligned(%d) is wrong", n)
		}
	}
}
