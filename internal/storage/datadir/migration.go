package datadir

import (
	"errors"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// migrationMarker is the name of an empty file that exists while a migration writes a directory.
const migrationMarker = "MIGRATING"

var (
	// ErrNeedsMigration reports a directory of format 1.
	ErrNeedsMigration = errors.New("the data directory has format 1, and must be migrated; do not wipe it. " +
		"Stop every replica, run `ledgerlog migrate DIR` on each directory, and follow what it prints: one directory is converted " +
		"into a new one, the other replicas start on empty ones, and `ledgerlog init` founds the cluster again. See docs/upgrades.md")
	// ErrMigrating reports a directory that a migration has not finished.
	ErrMigrating = errors.New("a migration into this data directory was interrupted; run the same `ledgerlog migrate` again")
)

// BeginMigration durably makes [Claim] refuse a directory, until [EndMigration]. The directory must be
// empty, or hold an interrupted migration.
func BeginMigration(disk vfs.FS) error {
	return beginFilling(disk, migrationMarker, errors.New("the new directory is not empty: if a migration has filled it, start its replica, and otherwise name an empty one"))
}

// beginFilling durably puts a marker in a directory that is empty or has that marker.
func beginFilling(disk vfs.FS, markerName string, notEmpty error) error {
	names, err := disk.List(".")
	if err != nil {
		return err
	}
	if !slices.Contains(names, markerName) {
		if slices.ContainsFunc(names, func(name string) bool { return name != "lost+found" }) {
			return notEmpty
		}
		marker, err := disk.Create(markerName, vfs.Cached)
		if err != nil {
			return err
		}
		if err := errors.Join(marker.Sync(), marker.Close()); err != nil {
			return err
		}
	}
	return disk.SyncDir(".")
}

// EndMigration labels a directory, and durably undoes [BeginMigration].
func EndMigration(disk vfs.FS, cluster string, slot vsr.Slot, version vsr.Version) error {
	return endFilling(disk, migrationMarker, cluster, slot, version)
}

func endFilling(disk vfs.FS, markerName, cluster string, slot vsr.Slot, version vsr.Version) error {
	if err := RaiseVersion(disk, cluster, slot, version); err != nil {
		return err
	}
	if err := disk.Remove(markerName); err != nil {
		return err
	}
	return disk.SyncDir(".")
}

func checkNotFilling(disk vfs.FS) error {
	names, err := disk.List(".")
	if slices.Contains(names, migrationMarker) {
		return ErrMigrating
	}
	if slices.Contains(names, restoreMarker) {
		return ErrRestoring
	}
	if slices.Contains(names, importMarker) {
		return ErrImporting
	}
	return err
}
