package storage

import (
	"errors"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
	"github.com/ledgerlog/ledgerlog/internal/storage/postings"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// DiscardThrough leaves a closed store with nothing but the target of its install, as if a blank store had
// copied those blobs. It can be repeated after a crash. It changes nothing, and reports that it is
// superseded, if the store has a checkpoint after the given entry.
func DiscardThrough(disk vfs.FS, index vsr.Index) (superseded bool, err error) {
	markers, err := checkpoint.Markers(disk)
	if err != nil {
		return false, err
	}
	own := func(m checkpoint.Marker) bool { return !m.Copying }
	newest := slices.IndexFunc(markers, own)
	switch {
	case newest < 0:
		return false, checkpoint.DropBookmarks(disk)
	case markers[newest].Index > index:
		return true, nil
	}
	// The markers go last, since they are what shows that there is work left.
	if err := errors.Join(idindex.Delete(disk), postings.Delete(disk), checkpoint.DropBookmarks(disk)); err != nil {
		return false, err
	}
	return false, checkpoint.Sweep(disk, slices.DeleteFunc(markers, own))
}
