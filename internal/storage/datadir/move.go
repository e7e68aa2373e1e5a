package datadir

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// The markers of package move. [Claim] refuses a directory that has either.
const (
	MovingMarker = "MOVING" // in the new directory, until the original has been retired
	MovedMarker  = "MOVED"  // in the original, for good
)

var (
	// ErrMoving reports a directory that a move has not finished.
	ErrMoving = errors.New("a move into this data directory was interrupted; run the same `ledgerlog move` again")
	// ErrMoved reports the original of a move.
	ErrMoved = errors.New("this data directory was retired by `ledgerlog move`; start the replica on the new directory, which the file " + MovedMarker + " names")
)

func checkNotMoved(disk vfs.FS) error {
	for _, marker := range [...]struct {
		name string
		err  error
	}{{MovedMarker, ErrMoved}, {MovingMarker, ErrMoving}} {
		if file, err := disk.Open(marker.name, vfs.Cached); err == nil {
			return errors.Join(marker.err, file.Close())
		} else if !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("looking for the marker of a move: %w", err)
		}
	}
	return nil
}
