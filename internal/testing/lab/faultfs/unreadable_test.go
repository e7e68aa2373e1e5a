//go:build linux

package faultfs

import (
	"errors"
	"syscall"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

func TestASectorIsUnreadableUntilItIsWrittenAgain(t *testing.T) {
	succeed := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	const size, bad = 4 * sectorSize, 2 * sectorSize
	dir, err := vfs.OS(t.TempDir())
	succeed(err)
	succeed(vfs.WriteFileAtomic(dir, "file", make([]byte, size)))
	file, err := Wrap(dir).Open("file", vfs.Cached)
	succeed(err)
	defer file.Close()
	succeed(MakeUnreadable(file, bad+9, size))

	for _, read := range []struct {
		from, to int64
		want     error
	}{
		{0, bad, nil},
		{3, size, syscall.EIO},
		{bad + 99, bad + 199, syscall.EIO},
		{bad + sectorSize, size, nil},
	} {
		if _, err := file.ReadAt(make([]byte, read.to-read.from), read.from); !errors.Is(err, read.want) {
			t.Errorf("a read of [%d, %d) gave %v, want %v", read.from, read.to, err, read.want)
		}
	}
	_, err = file.WriteAt(make([]byte, sectorSize), bad)
	succeed(err)
	_, err = file.ReadAt(make([]byte, size), 0)
	succeed(err)
}
