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

// withLinkedStamp returns a seated disk, and the paths of its stamp and of a backup's hard link to that stamp.
func withLinkedStamp(t *testing.T, mark vsr.Watermark) (_ vfs.FS, stampPath, linkPath string) {
	root := t.TempDir()
	disk, err := vfs.OS(root)
	check(t, err)
	l, err := writeInPairs(disk, chain(vsr.Point{View: 1}, 8, 100))
	check(t, errors.Join(err, l.Close(), Stamp(disk, mark)))
	if !l.ExposesCopies() {
		t.Skip("this file system shows no birth times")
	}
	stampPath, linkPath = filepath.Join(root, stampName), filepath.Join(root, "link")
	check(t, os.Link(stampPath, linkPath))
	return disk, stampPath, linkPath
}

func TestAStampThatIsLinkedBackMakesACopy(t *testing.T) {
	disk, stampPath, linkPath := withLinkedStamp(t, anyMark)
	linked, err := stampOf(disk, stampName)
	check(t, err)
	for probe := linked; probe == linked; { // birth times advance only with the kernel's tick
		check(t, vfs.WriteFileAtomic(disk, "probe", nil))
		probe, err = stampOf(disk, "probe")
		check(t, err)
	}
	check(t, errors.Join(Stamp(disk, anyMark), os.Rename(linkPath, stampPath)))
	requireState(t, disk, copied)
}

func TestAnOriginalWithHardLinksOpensAlthoughItFallsShortOfItsStamp(t *testing.T) {
	disk, _, _ := withLinkedStamp(t, vsr.Watermark{View: 1, Stored: vsr.Point{Index: 9, View: 1}})
	requireState(t, disk, WithoutHistory(seated))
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
