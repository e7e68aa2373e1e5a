// Package image makes the old disks that no replica can detect, on real directories.
package image

import (
	"errors"
	"io/fs"
	"os"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
)

// Rebind makes a copy of a data directory pass for its original, as an image of a whole device does.
// It does nothing to a directory that is missing or blank.
func Rebind(dir string) error {
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	disk, err := vfs.OS(dir)
	if err != nil {
		return err
	}
	return wal.Rebind(disk)
}
