package vfs

import (
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestRecoveringLeavesNoCleanPageInTheCache(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	var system unix.Statfs_t
	must(unix.Statfs(dir, &system))
	if system.Type == unix.TMPFS_MAGIC {
		t.Skip("this file system is its own cache")
	}
	fs, err := OS(dir)
	must(err)
	must(WriteFileAtomic(fs, "log", make([]byte, 100)))
	cached := func(mode Mode) bool {
		file, err := fs.Open("log", mode)
		must(err)
		defer file.Close()
		page, err := unix.Mmap(int(file.(osFile).Fd()), 0, 100, unix.PROT_READ, unix.MAP_SHARED)
		must(err)
		defer unix.Munmap(page) //nolint:errcheck // it cannot fail
		var resident byte
		if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&page[0])), 100, uintptr(unsafe.Pointer(&resident))); errno != 0 {
			t.Fatal(errno)
		}
		return resident&1 != 0
	}
	if !cached(Cached) {
		t.Skip("this file system did not cache the page")
	}
	if cached(Cached | Recovering) {
		t.Error("the page is still cached")
	}
}
