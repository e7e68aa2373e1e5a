package deferred

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"testing"

	"pgregory.net/rapid"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// A user makes calls on one file system.
type user struct {
	disk  vfs.FS
	files []vfs.File
}

// A call returns a description of its result.
type call func(*user) string

func outcome(err error, values ...any) string {
	return fmt.Sprint(err != nil, errors.Is(err, fs.ErrNotExist), values)
}

func drawCall(t *rapid.T) call {
	names := rapid.SampledFrom([]string{"a", "b", "d/a", "d/b", "e/f/a"})
	name, other := names.Draw(t, "name"), rapid.SampledFrom([]string{"a", "b", "d/a"}).Draw(t, "other")
	handle, offset := rapid.IntRange(0, 7).Draw(t, "handle"), rapid.Int64Range(0, 20).Draw(t, "offset")
	data := rapid.SliceOfN(rapid.ByteMin(1), 1, 12).Draw(t, "data")
	opening := func(open func(vfs.FS, string, vfs.Mode) (vfs.File, error)) call {
		return func(u *user) string {
			f, err := open(u.disk, name, vfs.Cached)
			if err == nil {
				u.files = append(u.files, f)
			}
			return outcome(err)
		}
	}
	onFile := func(use func(vfs.File) string) call {
		return func(u *user) string {
			if len(u.files) == 0 {
				return ""
			}
			return use(u.files[handle%len(u.files)])
		}
	}
	calls := []call{
		opening(vfs.FS.Create), opening(vfs.FS.Open),
		func(u *user) string { return outcome(u.disk.Remove(name)) },
		func(u *user) string { return outcome(u.disk.Rename(name, other)) },
		func(u *user) string { return outcome(u.disk.MkdirAll(path.Dir(name))) },
		func(u *user) string { return outcome(u.disk.SyncDir(path.Dir(name))) },
		func(u *user) string {
			list, err := u.disk.List(path.Dir(name))
			return outcome(err, list)
		},
		func(u *user) string {
			if len(u.files) == 0 {
				return ""
			}
			f := u.files[0]
			u.files = u.files[1:]
			return outcome(f.Close())
		},
		onFile(func(f vfs.File) string { return outcome(f.Sync()) }),
		onFile(func(f vfs.File) string { return outcome(f.Truncate(offset)) }),
		onFile(func(f vfs.File) string {
			n, err := f.WriteAt(data, offset)
			return outcome(err, n)
		}),
		onFile(func(f vfs.File) string {
			p := append([]byte(nil), data...)
			n, err := f.ReadAt(p, offset)
			size, _ := f.Size()
			return outcome(err, p[:n], size)
		}),
	}
	return calls[rapid.IntRange(0, len(calls)-1).Draw(t, "call")]
}

func contents(disk vfs.FS, name string) map[string]string {
	names, err := disk.List(name)
	if err != nil {
		data, _ := vfs.ReadFile(disk, name)
		return map[string]string{name: string(data)}
	}
	all := map[string]string{name: "a directory"}
	for _, base := range names {
		maps.Copy(all, contents(disk, path.Join(name, base)))
	}
	return all
}

func seeded(t rapid.TB) *memfs.FS {
	disk := memfs.New()
	err := errors.Join(disk.MkdirAll("d"), vfs.WriteFileAtomic(disk, "a", []byte("old contents")), vfs.WriteFileAtomic(disk, "d/b", []byte("more")))
	if err != nil {
		t.Fatal(err)
	}
	return disk
}

func TestDeferredCallsHaveTheirUsualResultsAndReachTheDiskOnlyByAFlush(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		plain, under := seeded(t), seeded(t)
		overlay, err := New(under)
		if err != nil {
			t.Fatal(err)
		}
		want, got := &user{disk: plain}, &user{disk: overlay}
		run := func(calls int) {
			for range calls {
				c := drawCall(t)
				if want, got := c(want), c(got); got != want {
					t.Fatalf("a call gives %s, not %s", got, want)
				}
			}
		}
		same := func(what string, got, want vfs.FS) {
			if got, want := contents(got, "."), contents(want, "."); !maps.Equal(got, want) {
				t.Fatalf("%s holds %q, not %q", what, got, want)
			}
		}
		run(60)
		same("the overlay", overlay, plain)
		same("the disk before the flush", under, seeded(t))
		if err := overlay.Flush(); err != nil {
			t.Fatal(err)
		}
		same("the disk after the flush", under, plain)
		same("the disk after a power cut", under.Crash(rand.New(rand.NewPCG(1, 1))), plain.Crash(rand.New(rand.NewPCG(1, 1))))
		run(20)
		same("the disk after more calls", under, plain)
	})
}

type fullDisk struct{ vfs.FS }

func (fullDisk) Space() (vfs.Space, error) { return vfs.Space{}, nil }

func TestAFullDiskRefusesAWriteAtOnceUnlessItNeedsNoSpace(t *testing.T) {
	overlay, _ := New(fullDisk{seeded(t)})
	if err := vfs.WriteFileAtomic(overlay, "new", []byte("x")); !vfs.IsNoSpace(err) {
		t.Errorf("a new file gives %v", err)
	}
	f, _ := overlay.Open("a", vfs.Cached)
	if _, err := f.WriteAt([]byte("new"), 0); err != nil {
		t.Errorf("a write in place gives %v", err)
	}
}

func TestASyncMakesWhatAKilledProcessLeftDurableAtOnce(t *testing.T) {
	under := memfs.New()
	left, _ := under.Create("left", vfs.Cached)
	_, _ = left.WriteAt([]byte("unsynced"), 0)
	overlay, _ := New(under)
	f, _ := overlay.Open("left", vfs.Cached)
	if err := errors.Join(f.Sync(), overlay.SyncDir(".")); err != nil {
		t.Fatal(err)
	}
	for seed := range uint64(20) {
		if got := contents(under.Crash(rand.New(rand.NewPCG(seed, 1))), ".")["left"]; got != "unsynced" {
			t.Fatalf("after a power cut the file holds %q", got)
		}
	}
}
