package datadir

import (
	"errors"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// restoreMarker is the name of an empty file that exists while a restore writes a directory.
const restoreMarker = "RESTORING"

var (
	// ErrRestoring reports a directory that a restore has not finished.
	ErrRestoring = errors.New("a restore into this data directory was interrupted; run `ledgerlog restore` on it again")

	errRestoreNotEmpty = errors.New("the directory is not empty: a restore overwrites nothing, so name a new directory")
)

// BeginRestore durably makes [Claim] refuse a directory, until [EndRestore]. The directory must be
// empty, or hold an interrupted restore.
func BeginRestore(disk vfs.FS) error { return beginFilling(disk, restoreMarker, errRestoreNotEmpty) }

// EndRestore labels a directory, and durably undoes [BeginRestore].
func EndRestore(disk vfs.FS, cluster string, slot vsr.Slot, version vsr.Version) error {
	return endFilling(disk, restoreMarker, cluster, slot, version)
}
