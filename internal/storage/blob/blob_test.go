package blob

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func noise(size int) []byte {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(b)
	return b
}

func download(from, to *Store, ref Ref) (fetched int, err error) {
	d, err := to.Download(ref, must(from.ReadTable(ref)))
	if err != nil {
		return 0, err
	}
	defer d.Close()
	for _, i := range slices.Backward(d.Missing()) {
		if err := d.Write(must(d.Verify(i, must(from.ReadChunk(ref, i))))); err != nil {
			return fetched, err
		}
		fetched++
	}
	return fetched, d.Commit()
}

func TestBlobsOfEveryShapeAreStoredAndCopied(t *testing.T) {
	for _, fs := range []vfs.FS{memfs.New(), must(vfs.OS(t.TempDir()))} {
		from, to := must(Open(memfs.New())), must(Open(fs))
		for _, chunkBytes := range []int{100, 4096, 8192} {
			for _, size := range []int{0, 1, 100, 4096, 8193, 70_000} {
				data := noise(size)
				ref := must(from.Put(data, chunkBytes))
				must(download(from, to, ref))
				reopened := must(Open(fs))
				half := make([]byte, size/2)
				if err := reopened.ReadAt(ref, half, int64(size-len(half))); err != nil || !bytes.HasSuffix(data, half) {
					t.Errorf("%v: ReadAt: %v", ref, err)
				}
				if ref != Sum(data, chunkBytes) || !bytes.Equal(must(reopened.ReadAll(ref)), data) {
					t.Errorf("%v came back changed", ref)
				}
				reopened.Close()
			}
		}
	}
}

func TestAPowerCutAtAnyCallLeavesTheBlobWholeOrAbsent(t *testing.T) {
	data, from := noise(20_000), must(Open(memfs.New()))
	ref := must(from.Put(data, 4096))
	for name, store := range map[string]func(*Store) error{
		"put":      func(s *Store) error { _, err := s.Put(data, 4096); return err },
		"download": func(s *Store) error { _, err := download(from, s, ref); return err },
	} {
		for calls, done := 0, false; !done; calls++ {
			for seed := range uint64(10) {
				fs := memfs.New()
				s := must(Open(fs))
				fs.FailAfter(calls, errors.New("power cut"))
				done = store(s) == nil
				s = must(Open(fs.Crash(rand.New(rand.NewPCG(seed, 0)))))
				if !s.Has(ref) && (done || store(s) != nil) {
					t.Fatalf("%s, cut after %d calls: the blob is lost", name, calls)
				}
				if _, err := s.ReadAll(ref); err != nil {
					t.Fatalf("%s, cut after %d calls: %v", name, calls, err)
				}
			}
		}
	}
}

func TestAFailedSyncLeavesNoBlobOnlyInMemory(t *testing.T) {
	for _, chunkBytes := range []int{100, vfs.BlockSize} { // cached and direct
		from := must(Open(memfs.New()))
		ref := must(from.Put(noise(5*chunkBytes), chunkBytes))
		for calls, done := 0, false; !done; calls++ {
			fs := memfs.New()
			s := must(Open(fs))
			fs.FailAfter(calls, errors.New("failed"))
			_, err := download(from, s, ref)
			done, fs = err == nil, fs.CloneAfterFailedSync()
			s = must(Open(fs))
			if !s.Has(ref) {
				must(download(from, s, ref))
			}
			if _, err := must(Open(fs.Crash(rand.New(rand.NewPCG(1, 0))))).ReadAll(ref); err != nil {
				t.Fatalf("chunks of %d bytes, failure after %d calls: %v", chunkBytes, calls, err)
			}
		}
	}
}

func TestADownloadRejectsWrongDataAndResumes(t *testing.T) {
	fs, from := memfs.New(), must(Open(memfs.New()))
	ref := must(from.Put(noise(1000), 100))
	to, table := must(Open(fs)), must(from.ReadTable(ref))
	if _, err := to.Download(ref, noise(len(table))); !errors.Is(err, ErrDamaged) {
		t.Errorf("a wrong table gave %v", err)
	}
	d := must(to.Download(ref, table))
	if _, err := d.Verify(3, must(from.ReadChunk(ref, 4))); !errors.Is(err, ErrDamaged) {
		t.Errorf("a wrong chunk gave %v", err)
	}
	if err := d.Write(must(d.Verify(4, must(from.ReadChunk(ref, 4))))); err != nil {
		t.Fatal(err)
	}
	if fetched := must(download(from, must(Open(fs.Clone())), ref)); fetched != 9 {
		t.Errorf("the next process fetched %d chunks of 10, want 9", fetched)
	}
}

func TestARepairFetchesOnlyBadChunksIntoANewFile(t *testing.T) {
	for _, damage := range []struct{ offset, chunk, fetched int }{{250, 2, 1}, {vfs.BlockSize + 40, 0, 0}} { // data, table
		fs, from := memfs.New(), must(Open(memfs.New()))
		s, ref := must(Open(fs)), must(from.Put(noise(1000), 100))
		must(s.Put(noise(1000), 100))
		must(s.ReadChunk(ref, 1))
		link := must(fs.Open(ref.Path(), vfs.Cached))
		must(link.WriteAt([]byte("bad"), int64(damage.offset)))
		if _, err := s.ReadChunk(ref, damage.chunk); !errors.Is(err, ErrDamaged) || s.Has(ref) {
			t.Fatalf("corruption at %d gave %v", damage.offset, err)
		}
		if fetched := must(download(from, s, ref)); fetched != damage.fetched || !s.Has(ref) {
			t.Errorf("the repair fetched %d chunks, want %d", fetched, damage.fetched)
		}
		must(s.ReadChunk(ref, damage.chunk))
		old := make([]byte, 3)
		must(link.ReadAt(old, int64(damage.offset)))
		if string(old) != "bad" {
			t.Error("the repair wrote to the old file")
		}
	}
}

func TestCollectSparesWhatIsKeptOrOpen(t *testing.T) {
	fs, from := memfs.New(), must(Open(memfs.New()))
	must(must(Open(fs)).Create(100)) // left by an earlier process
	s := must(Open(fs))
	kept, other := must(s.Put(noise(1), 100)), must(s.Put(noise(2), 100))
	wanted, unwanted := must(from.Put(noise(3), 100)), must(from.Put(noise(4), 100))
	for _, ref := range []Ref{wanted, unwanted} {
		must(s.Download(ref, must(from.ReadTable(ref)))).Close()
	}
	w := must(s.Create(100))
	if err := s.Collect(func(h Hash) bool { return h == kept.Hash || h == wanted.Hash }); err != nil {
		t.Fatal(err)
	}
	must(w.Commit())
	if _, err := s.ReadAll(other); !errors.Is(err, ErrMissing) || !s.Has(kept) || len(must(fs.List(dir))) != 3 {
		t.Errorf("left %v; the collected blob gave %v", must(fs.List(dir)), err)
	}
}

func FuzzRef(f *testing.F) {
	ref := Sum(noise(10), 4)
	f.Add(ref.Append(nil))
	f.Add([]byte(ref.Path()[len(dir)+1:]))
	f.Fuzz(func(t *testing.T, b []byte) {
		named, ok := parseName(string(b))
		if ref := ReadRef(wire.NewReader(b)); ref.Chunks() > MaxChunks || ok && named.Chunks() > MaxChunks {
			t.Errorf("accepted %v or %v", ref, named)
		} else if again, ok := parseName(ref.Path()[len(dir)+1:]); !ok || again != ref {
			t.Errorf("%v came back from its name as %v", ref, again)
		}
	})
}

func TestASmallBlobWithAnyWrongByteIsRejected(t *testing.T) {
	data := noise(100)
	ref := Sum(data, 4096)
	must(Verify(ref, data))
	for i := range data {
		wrong := slices.Clone(data)
		wrong[i] ^= 1
		if _, err := Verify(ref, wrong); !errors.Is(err, ErrDamaged) {
			t.Fatalf("with byte %d changed, got %v", i, err)
		}
	}
}
