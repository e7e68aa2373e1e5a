package wal

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// This uses a real directory, because the fault lies in how an operating system treats open files.
func TestALogThatIsDeletedWhileOpenStoresNoPromise(t *testing.T) {
	entries := chain(vsr.Point{View: 1}, 2, 7)
	for name, c := range map[string]struct {
		pattern string
		write   vsr.Write
	}{
		"entries":    {"*" + liveSuffix, vsr.Write{Entries: entries[1:]}},
		"hard state": {"promise", vsr.Write{HardState: vsr.HardState{View: 2}}},
	} {
		t.Run(name, func(t *testing.T) {
			l, root := openReal(t, entries[:1])
			names, err := filepath.Glob(filepath.Join(root, dir, c.pattern))
			check(t, err)
			for _, name := range names {
				check(t, os.Remove(name))
				check(t, os.WriteFile(name, nil, 0o600)) // as the restoring of an image would
			}
			if err := l.CheckPresent(); !errors.Is(err, ErrDeleted) {
				t.Errorf("the check returned %v", err)
			}
			if err := l.Write(c.write); !errors.Is(err, ErrDeleted) {
				t.Errorf("the write returned %v", err)
			}
		})
	}
}

func TestALogThatIsMovedWhileOpenIsMissed(t *testing.T) {
	l, root := openReal(t, chain(vsr.Point{View: 1}, 1, 7))
	check(t, os.Rename(filepath.Join(root, dir), filepath.Join(root, "elsewhere")))
	if err := l.CheckPresent(); !errors.Is(err, ErrDeleted) {
		t.Errorf("the check returned %v", err)
	}
}

// A renamed file keeps its one link, as a deleted file does if a backup has linked it.
func TestALogWhoseFileIsRenamedWhileOpenIsMissed(t *testing.T) {
	for _, replaced := range []bool{false, true} {
		disk := memfs.New()
		l, _ := open(t, disk, vsr.Base{}, 0)
		entries := chain(vsr.Point{View: 1}, 2, 7)
		check(t, l.Write(vsr.Write{Entries: entries[:1]}))
		check(t, l.CheckPresent())
		name := l.files[0].name
		check(t, disk.Rename(name, name+".1"))
		if replaced { // as a log rotator does
			check(t, vfs.WriteFileAtomic(disk, name, nil))
		}
		if err := l.CheckPresent(); !errors.Is(err, ErrDeleted) {
			t.Errorf("with replaced %t, the check returned %v", replaced, err)
		}
		if err := l.Write(vsr.Write{Entries: entries[1:]}); !errors.Is(err, ErrDeleted) {
			t.Errorf("with replaced %t, the write returned %v", replaced, err)
		}
	}
}

// openReal returns a log of some entries, in a real directory.
func openReal(t *testing.T, entries []*vsr.Entry) (l *Log, root string) {
	root = t.TempDir()
	disk, err := vfs.OS(root)
	check(t, err)
	l, _ = open(t, disk, vsr.Base{}, 0)
	t.Cleanup(func() { _ = l.Close() })
	check(t, l.Write(vsr.Write{Entries: entries}))
	check(t, l.CheckPresent())
	return l, root
}
