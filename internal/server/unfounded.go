package server

import (
	"os"
	"path/filepath"

	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/datadir"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// unfoundedBeside lists the directories beside the data directory that hold a ledger of this cluster which awaits `init`.
// If a replica is blank beside such a ledger, a path was probably mistyped. A device that hangs ends the search.
func (o *Options) unfoundedBeside() []string {
	own, err := filepath.Abs(o.Dir)
	if err != nil {
		return nil
	}
	var found []string
	search := func() {
		entries, _ := os.ReadDir(filepath.Dir(own)) // a parent that cannot be listed shows nothing
		for _, entry := range entries {
			if dir := filepath.Join(filepath.Dir(own), entry.Name()); dir != own && awaitsFounding(dir, o.Config.Name) {
				found = append(found, dir)
			}
		}
	}
	if !endsInTime(search) {
		return nil
	}
	return found
}

// awaitsFounding reports whether a directory is a cluster's, and its newest checkpoint seats nobody, as package salvage leaves it.
func awaitsFounding(dir, cluster string) bool {
	disk, err := vfs.ReadOnly(dir)
	if err != nil {
		return false
	}
	label, err := datadir.Read(disk)
	if err != nil || label.Cluster != cluster {
		return false
	}
	markers, err := checkpoint.Markers(disk)
	if err != nil || len(markers) == 0 {
		return false
	}
	blobs, err := blob.Inspect(disk)
	if err != nil {
		return false
	}
	defer blobs.Close()
	newest, err := checkpoint.Read(blobs, markers[0].Manifest)
	return err == nil && newest.Base.Roster.Seated() == 0
}
