package datadir

import (
	"errors"
	"path"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// importMarker is the name of an empty file that exists while an import writes a directory.
const importMarker = "IMPORTING"

var (
	// ErrImporting reports a directory that an import has not finished.
	ErrImporting = errors.New("an import into this data directory was interrupted; run `ledgerlog import` on it again")

	errImportNotEmpty = errors.New("the directory is not empty: an import overwrites nothing, so name a new directory")
)

// BeginImport durably makes [Claim] refuse a directory, until [EndImport]. The directory must be
// empty, or hold an interrupted import, whose files are deleted.
func BeginImport(disk vfs.FS) error {
	if err := beginFilling(disk, importMarker, errImportNotEmpty); err != nil {
		return err
	}
	return removeImported(disk)
}

// EndImport labels a directory, and durably undoes [BeginImport].
func EndImport(disk vfs.FS, cluster string, slot vsr.Slot, version vsr.Version) error {
	return endFilling(disk, importMarker, cluster, slot, version)
}

// AbandonImport leaves a directory as it was before [BeginImport].
func AbandonImport(disk vfs.FS) error {
	if err := removeImported(disk); err != nil {
		return err
	}
	return errors.Join(disk.Remove(importMarker), disk.SyncDir("."))
}

func removeImported(disk vfs.FS) error {
	names, err := disk.List(".")
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return name == importMarker || name == "lost+found" }) {
		err = errors.Join(err, removeTree(disk, name))
	}
	return errors.Join(err, disk.SyncDir("."))
}

// removeTree needs the disk of [vfs.OS], which also removes an empty directory.
func removeTree(disk vfs.FS, name string) (err error) {
	inside, _ := disk.List(name) // a file has nothing inside, and Remove reports any other failure
	for _, each := range inside {
		err = errors.Join(err, removeTree(disk, path.Join(name, each)))
	}
	return errors.Join(err, disk.Remove(name))
}
