package datadir

import (
	"errors"
	"io/fs"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// salvageMarker is the name of a file that exists while a directory is being salvaged.
const salvageMarker = "SALVAGING"

// ErrSalvaging reports a directory that holds neither the old log nor the new one.
var ErrSalvaging = errors.New("a salvage of this data directory was interrupted; run `ledgerlog salvage` on it again")

// BeginSalvage durably makes [Claim] refuse a directory, until [EndSalvage].
func BeginSalvage(disk vfs.FS) error { return vfs.WriteFileAtomic(disk, salvageMarker, nil) }

// EndSalvage durably undoes [BeginSalvage].
func EndSalvage(disk vfs.FS) error {
	if err := disk.Remove(salvageMarker); err != nil {
		return err
	}
	return disk.SyncDir(".")
}

func checkNotSalvaging(disk vfs.FS) error {
	marker, err := disk.Open(salvageMarker, vfs.Cached)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	}
	return errors.Join(ErrSalvaging, marker.Close())
}
