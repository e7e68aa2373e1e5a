package vfs

import (
	"os"
	"path/filepath"
	"testing"
)

func TestOnlyAFileThatNobodyCanReadIsTruncated(t *testing.T) {
	const size = 3 * truncateStepBytes
	for name, keep := range map[string]func(path string) error{
		"nobody":      func(string) error { return nil },
		"a hard link": func(path string) error { return os.Link(path, path+".link") },
		"a reader": func(path string) error {
			reader, err := os.Open(path)
			t.Cleanup(func() { _ = reader.Close() })
			return err
		},
	} {
		path := filepath.Join(t.TempDir(), "file")
		file, err := os.Create(path)
		if err != nil {
			t.Fatal(err)
		}
		leases := soleHandle(file) // not every file system has them
		for _, err := range []error{file.Truncate(size), keep(path), os.Remove(path)} {
			if err != nil {
				t.Fatal(err)
			}
		}
		new(pacedDeleter).truncateGradually(deletedFile{file, size})
		left, err := osFile{File: file}.Size()
		if want := leases && name == "nobody"; err != nil || (left < size) != want {
			t.Errorf("kept by %s, the file has %d bytes left (%v)", name, left, err)
		}
		t.Log(name, "leaves", left)
		_ = file.Close()
	}
}
