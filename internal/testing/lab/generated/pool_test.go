package generated

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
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
