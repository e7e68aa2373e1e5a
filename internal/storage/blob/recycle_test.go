package blob

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

const oldBytes = 40_000

// withOldBlob returns a store that recycles files, and its only blob.
func withOldBlob(fs vfs.FS) (*Store, Ref) {
	s := must(Open(fs))
	s.MinRecycledBytes = 1
	return s, must(s.Put(noise(oldBytes), 4096))
}

// replace collects every blob, and then writes a draft.
func replace(s *Store, data []byte) error {
	if err := s.Collect(func(Hash) bool { return false }); err != nil {
		return err
	}
	w, err := s.Draft("next", 4096, 0)
	if err != nil {
		return err
	}
	defer w.Abort()
	if _, err = w.Write(data); err == nil {
		_, err = w.Commit()
	}
	return err
}

func TestARecycledFileEndsAsANewOneWould(t *testing.T) {
	for _, size := range []int{100, oldBytes + 1, 3 * oldBytes} {
		fs, fresh, data := memfs.New(), memfs.New(), noise(size)
		s, old := withOldBlob(fs)
		born, ref := must(fs.Identify(old.Path())).Born, must(must(Open(fresh)).Put(data, 4096))
		if err := replace(s, data); err != nil || must(fs.Identify(ref.Path())).Born != born {
			t.Fatalf("the file was not recycled: %v", err)
		}
		if !bytes.Equal(must(vfs.ReadFile(fs, ref.Path())), must(vfs.ReadFile(fresh, ref.Path()))) || fs.Bytes() != fresh.Bytes() {
			t.Errorf("a blob of %d bytes differs in a recycled file", size)
		}
	}
}

func TestAPowerCutWhileAFileIsRecycledLeavesNoBlobDamaged(t *testing.T) {
	data := noise(oldBytes - 5000)
	for calls, done := 0, false; !done; calls++ {
		for seed := range uint64(20) {
			fs := memfs.New()
			s, old := withOldBlob(fs)
			fs.FailAfter(calls, errors.New("power cut"))
			done = replace(s, data) == nil
			s = must(Open(fs.Crash(rand.New(rand.NewPCG(seed, 0)))))
			for _, ref := range []Ref{old, Sum(data, 4096)} {
				needed := s.Has(ref) || done && ref != old
				if _, err := s.ReadAll(ref); needed && err != nil {
					t.Fatalf("cut after %d calls: %v", calls, err)
				}
			}
			if err := s.Collect(func(Hash) bool { return false }); err != nil || len(must(s.fs.List(dir))) > 0 {
				t.Fatalf("cut after %d calls: a file is left, or %v", calls, err)
			}
		}
	}
}

func TestAFileThatAnybodyCanReadIsNotRecycled(t *testing.T) {
	for _, keeper := range []string{"nobody", "handle", "link"} {
		root := t.TempDir()
		s, old := withOldBlob(must(vfs.OS(root)))
		path, link := filepath.Join(root, old.Path()), filepath.Join(root, "link")
		before := must(os.Stat(path))
		switch keeper {
		case "handle":
			defer must(os.Open(path)).Close()
		case "link":
			if err := os.Link(path, link); err != nil {
				t.Fatal(err)
			}
		}
		if err := replace(s, noise(9)); err != nil {
			t.Fatal(err)
		}
		recycled := os.SameFile(before, must(os.Stat(filepath.Join(root, Sum(noise(9), 4096).Path()))))
		if recycled != (keeper == "nobody") && runtime.GOOS == "linux" {
			t.Errorf("with the old file kept by %s, recycled is %t", keeper, recycled)
		}
	}
}

func TestSparesGiveWayToAFullDisk(t *testing.T) {
	fs := memfs.New()
	s, _ := withOldBlob(fs)
	var left []int64
	for range 2 {
		if err := s.Collect(func(Hash) bool { return false }); err != nil {
			t.Fatal(err)
		}
		left = append(left, min(fs.Bytes(), 1))
		fs.SetCapacity(10 * oldBytes)
	}
	if !slices.Equal(left, []int64{1, 0}) {
		t.Errorf("before and after the disk shrank, a spare was left: %v", left)
	}
}
