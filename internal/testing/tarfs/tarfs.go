// Package tarfs reads the archives in which tests keep data directories.
package tarfs

import (
	"archive/tar"
	"compress/gzip"
	"errors"
	"io"
	"os"
	"path"
	"testing/fstest"

	"github.com/klauspost/compress/zstd"
)

// Read returns the files and directories of a .tar.gz or .tar.zst file. Only Zstandard looks
// far enough back to find what the directories of several replicas have in common.
func Read(name string) (fstest.MapFS, error) {
	file, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var plain io.Reader
	if path.Ext(name) == ".zst" {
		plain, err = zstd.NewReader(file, zstd.WithDecoderConcurrency(1)) // which needs no closing
	} else {
		plain, err = gzip.NewReader(file)
	}
	if err != nil {
		return nil, err
	}
	files, archive := fstest.MapFS{}, tar.NewReader(plain)
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return files, nil
		} else if err != nil {
			return nil, err
		}
		data, err := io.ReadAll(archive)
		if err != nil {
			return nil, err
		}
		files[path.Clean(header.Name)] = &fstest.MapFile{Data: data, Mode: header.FileInfo().Mode()}
	}
}
