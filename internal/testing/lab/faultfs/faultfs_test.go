//go:build linux

package faultfs

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func volatile(t *testing.T) (fs *FS, root string) {
	root = t.TempDir()
	fs = Wrap(must(vfs.OS(root)))
	check(fs.Volatile(root, filepath.Join(t.TempDir(), "attic")))
	return fs, root
}

func TestPowerLossKeepsOnlyWhatWasSynced(t *testing.T) {
	fs, root := volatile(t)
	want := map[string]string{}
	for _, name := range []string{"overwritten", "cut", "removed", "moved", "replaced", "recreated"} {
		check(vfs.WriteFileAtomic(fs, name, []byte(name)))
		want[name] = name
	}
	overwritten := must(fs.Open("overwritten", vfs.Cached))
	must(overwritten.WriteAt([]byte("O"), 0))
	check(overwritten.Sync())
	want["overwritten"] = "Overwritten"
	must(overwritten.WriteAt([]byte("more than it ever held"), 2))
	check(overwritten.Close())
	check(must(fs.Open("cut", vfs.Cached)).Truncate(1))
	check(fs.Remove("removed"))
	check(fs.Rename("moved", "replaced"))
	must(fs.Create("recreated", vfs.Cached))
	check(must(fs.Create("synced but unnamed", vfs.Cached)).Sync())

	if loss := must(fs.LosePower(nil)); loss != (Loss{Writes: 2, Names: 4}) {
		t.Errorf("lost %+v", loss)
	}
	got := map[string]string{}
	for _, entry := range must(os.ReadDir(root)) {
		got[entry.Name()] = string(must(os.ReadFile(filepath.Join(root, entry.Name()))))
	}
	if !maps.Equal(got, want) {
		t.Errorf("the disk holds %v, want %v", got, want)
	}
}

func TestATornWriteMixesWholeSectors(t *testing.T) {
	fs, root := volatile(t)
	const size = 64 * vfs.BlockSize
	check(vfs.WriteFileAtomic(fs, "log", bytes.Repeat([]byte("o"), size)))
	fresh := vfs.Aligned(size)
	copy(fresh, bytes.Repeat([]byte("n"), size))
	must(must(fs.Open("log", vfs.Direct)).WriteAt(fresh, 0))
	must(fs.LosePower(rand.New(rand.NewPCG(1, 1))))

	kinds := map[string]bool{}
	for got := must(os.ReadFile(filepath.Join(root, "log"))); len(got) > 0; got = got[sectorBytes:] {
		kinds[string(got[:sectorBytes])] = true
	}
	if len(kinds) != 2 {
		t.Errorf("found %d kinds of sector, want old and new", len(kinds))
	}
}

func TestAFullDiskOnlyOverwrites(t *testing.T) {
	fs := Wrap(must(vfs.OS(t.TempDir())))
	check(vfs.WriteFileAtomic(fs, "log", []byte("four")))
	fs.Set(Condition{Full: true, Slowdown: 2})
	f := must(fs.Open("log", vfs.Cached))
	must(f.WriteAt([]byte("FOUR"), 0))
	_, grow := f.WriteAt([]byte("five!"), 0)
	_, create := fs.Create("other", vfs.Cached)
	if !errors.Is(grow, syscall.ENOSPC) || !errors.Is(create, syscall.ENOSPC) {
		t.Errorf("growing gave %v and creating gave %v", grow, create)
	}
}

func TestAFullDiskRefusesAWriteIntoAHole(t *testing.T) {
	fs := Wrap(must(vfs.OS(t.TempDir())))
	f := must(fs.Create("log", vfs.Cached))
	check(f.Truncate(100))
	must(f.WriteAt([]byte("four"), 0))
	fs.Set(Condition{Full: true})
	check(f.Truncate(200))
	must(f.WriteAt([]byte("FOUR"), 0))
	if _, err := f.WriteAt([]byte("five!"), 0); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("the write gave %v", err)
	}
}

func TestNoFileIsExtendedBeyondAFiniteDisk(t *testing.T) {
	root := t.TempDir()
	f := must(Limit(must(vfs.OS(root)), root, 100).Create("log", vfs.Cached))
	check(f.Truncate(60))
	extend := f.Truncate(120)
	_, write := f.WriteAt(make([]byte, 50), 60)
	if !errors.Is(extend, syscall.ENOSPC) || !errors.Is(write, syscall.ENOSPC) {
		t.Errorf("extending gave %v and writing gave %v", extend, write)
	}
}
