package wal

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// The files of such a copy are the original's own, and the original may be running.
func TestACopyByHardLinksOpensOnlyOnceItsOriginalIsGone(t *testing.T) {
	originalPath, copyPath := t.TempDir(), t.TempDir()
	original, err := vfs.OS(originalPath)
	check(t, err)
	linked, err := vfs.OS(copyPath)
	check(t, err)
	l, err := writeInPairs(original, chain(vsr.Point{View: 1}, 8, 100))
	check(t, err)
	check(t, l.Close())
	if !l.ExposesCopies() {
		t.Skip("this file system shows no birth times")
	}
	before := filesOfLog(t, original)
	for distinct := false; !distinct; { // birth times advance only with the kernel's tick
		check(t, errors.Join(os.RemoveAll(filepath.Join(copyPath, dir)), linked.MkdirAll(dir)))
		id, err := linked.Identify(dir)
		check(t, err)
		distinct = id.Born != l.control.binding.dirBorn
	}
	for name := range before {
		check(t, os.Link(filepath.Join(originalPath, name), filepath.Join(copyPath, name)))
	}

	if err := reopen(linked); !errors.Is(err, ErrLinked) {
		t.Errorf("opening the copy gives %v", err)
	}
	if !maps.EqualFunc(before, filesOfLog(t, original), bytes.Equal) {
		t.Error("the original was changed")
	}
	requireState(t, original, seated)
	check(t, os.RemoveAll(originalPath))
	requireState(t, linked, copied)
}

// filesOfLog returns the contents of a log's files, by name.
func filesOfLog(t *testing.T, disk vfs.FS) map[string][]byte {
	names, err := disk.List(dir)
	check(t, err)
	files := map[string][]byte{}
	for _, name := range names {
		name = filepath.Join(dir, name)
		files[name], err = vfs.ReadFile(disk, name)
		check(t, err)
	}
	return files
}
