package generated

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

func TestReplicasShareOnlyTheirLargeBlobs(t *testing.T) {
	pool, dirs := Pool{Dirs: []string{t.TempDir(), t.TempDir()}, MinBytes: 5}, [2]string{t.TempDir(), t.TempDir()}
	for name, shared := range map[string]bool{"large": true, "tiny": false} {
		var files [2]os.FileInfo
		for i, dir := range dirs {
			path := filepath.Join(dir, name)
			if err := errors.Join(os.WriteFile(path, []byte(name), 0o600), pool.share(dir, name)); err != nil {
				t.Fatal(err)
			}
			if text, err := os.ReadFile(path); string(text) != name {
				t.Fatalf("the blob %s now holds %q: %v", name, text, err)
			}
			files[i], _ = os.Stat(path)
		}
		if os.SameFile(files[0], files[1]) != shared {
			t.Errorf("the blob %s should be shared: %t", name, shared)
		}
	}
}

// A replica overwrites the file of an expired segment, which a slower replica may still need.
func TestARecycledFileLeavesThePool(t *testing.T) {
	dir := t.TempDir()
	disk, err := vfs.OS(dir)
	fs := &FS{FS: disk, dir: dir, Catalog: Catalog{Pool: Pool{Dirs: []string{t.TempDir()}}}}
	err = errors.Join(err, fs.MkdirAll("blobs"), os.WriteFile(filepath.Join(dir, "blobs/old"), []byte("old"), 0o600), fs.Pool.share(dir, "blobs/old"),
		fs.Rename("blobs/old", "blobs/1.tmp"), os.WriteFile(filepath.Join(dir, "blobs/1.tmp"), []byte("new"), 0o600))
	if err != nil {
		t.Fatal(err)
	}
	if text, err := os.ReadFile(filepath.Join(fs.Pool.Dirs[0], "old")); string(text) != "old" {
		t.Errorf("the shared blob now holds %q: %v", text, err)
	}
}
